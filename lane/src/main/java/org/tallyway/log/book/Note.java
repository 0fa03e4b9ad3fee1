package org.tallyway.log.book;

import java.util.ArrayList;
import java.util.List;
import org.tallyway.client.payout.Remarks;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * News of one unfinished decision.
 *
 * @param outcome {@code UNKNOWN} if there is no news of that
 * @param remarks a reason in them counts only if it fits where the decision then stands
 */
public record Note(long slot, PaymentOutcome outcome, Next next, Remarks remarks) implements Wire {
  private static final PaymentOutcome[] OUTCOMES = PaymentOutcome.values();
  private static final Next[] NEXTS = Next.values();

  /** What the log does next with a payout that is not sent. The order is part of the format. */
  public enum Next {
    NO_CHANGE,
    /** Nobody has it in hand, so the leader may take it at once. */
    CARRY,
    /** It goes no further until a person resumes, pays or cancels it. */
    STOP,
    /** Nobody has it in hand, and it waits for the decision that its {@code ref} names. */
    AWAIT_REF,
    /** A person wants it paid. If it was listed as never sent, its age counts from now. */
    RESUME,
    /** Its times lie in the future, so they count from now. */
    REDATE,
    /**
     * A gateway does not know the outcome. It also says so of what the ledger has as at the bank,
     * so that is news only of a payout that was not sent.
     */
    DOUBT,
    /** As {@link #CARRY}, and someone is waiting for the money, though it may be logged as bulk. */
    HURRY,
    /**
     * Its bank has just taken payouts that stood before it. Release 0.3.0 made a {@link Turn} so.
     */
    TURN,
    /**
     * The turn before this note rests on it: its bank has accepted it, and may yet give it back.
     */
    WITNESS,
    /** Its cancellation has not ended, and it is never sent again. */
    CANCEL,
    /** It was stopped for its {@code ref}, which now lets it go. That ends no listing. */
    GO_ON,
    /**
     * As {@link #STOP}, because a stop covers it. It is listed as over a limit once it is known to
     * be unsent, even if the stop has ended by then. It needs peer version 6.
     */
    HOLD_BACK
  }

  public Note(long slot, PaymentOutcome outcome, Next next) {
    this(slot, outcome, next, Remarks.NONE);
  }

  /** With no news of its outcome. */
  public Note(long slot, Next next) {
    this(slot, PaymentOutcome.UNKNOWN, next);
  }

  public static Note decode(Decoder in) {
    return new Note(in.number(), in.choice(OUTCOMES), in.choice(NEXTS), Remarks.decode(in));
  }

  /** A note that is like the one before it, but for a later slot, takes only the distance. */
  public static void encodeAll(Encoder out, List<Note> notes) {
    out.number(notes.size());
    Note last = null;
    for (Note note : notes) {
      if (last != null && note.slot > last.slot && note.equals(last.at(note.slot))) {
        out.number(note.slot - last.slot);
      } else {
        out.number(0).put(note);
      }
      last = note;
    }
  }

  public static List<Note> decodeAll(Decoder in) {
    List<Note> notes = new ArrayList<>();
    for (int left = in.number(in.remaining()); left > 0; left--) {
      long distance = notes.isEmpty() ? in.number(0) : in.number();
      notes.add(distance == 0 ? decode(in) : notes.getLast().at(notes.getLast().slot + distance));
    }
    return notes;
  }

  private Note at(long other) {
    return new Note(other, outcome, next, remarks);
  }

  /** As format version 2 stored it. */
  public static Note decodeBare(Decoder in) {
    return new Note(in.number(), in.choice(OUTCOMES), in.choice(NEXTS));
  }

  @Override
  public void encode(Encoder out) {
    encodeBare(out);
    out.put(remarks);
  }

  public void encodeBare(Encoder out) {
    out.number(slot).choice(outcome).choice(next);
  }
}
