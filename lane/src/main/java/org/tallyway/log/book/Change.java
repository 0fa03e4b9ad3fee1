package org.tallyway.log.book;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.tallyway.client.payout.Remarks;
import org.tallyway.client.payout.WaitReason;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;

/** One event of the feed: how a decision stands, now that its outcome or remarks have changed. */
public record Change(long slot, PaymentOutcome outcome, Remarks remarks) {
  public Change(long slot, PaymentOutcome outcome) {
    this(slot, outcome, Remarks.NONE);
  }

  Change with(Optional<WaitReason> reason) {
    return new Change(slot, outcome, remarks.with(reason));
  }

  /** Whether it tells of a part that came back. */
  public boolean hasPart() {
    return remarks.returnedMinor() > 0;
  }

  boolean isExecution() {
    return outcome == PaymentOutcome.UNKNOWN;
  }

  /** Reads to the end of the bytes. Format version 2 ends before the remarks. */
  public static List<Change> decodeAll(Decoder in) {
    PaymentOutcome[] outcomes = PaymentOutcome.values();
    List<Change> changes =
        new ArrayList<>(
            in.list(Integer.MAX_VALUE, from -> new Change(from.number(), from.choice(outcomes))));
    for (int left = in.remaining() == 0 ? 0 : in.number(changes.size()); left > 0; left--) {
      int at = in.number(changes.size() - 1);
      Change bare = changes.get(at);
      changes.set(at, new Change(bare.slot, bare.outcome, Remarks.decode(in)));
    }
    return changes;
  }

  /** Few have remarks, so those follow apart. */
  public static void encodeAll(Encoder out, List<Change> changes) {
    out.list(changes, (to, change) -> to.number(change.slot).choice(change.outcome));
    out.list(
        IntStream.range(0, changes.size())
            .filter(at -> !changes.get(at).remarks.equals(Remarks.NONE))
            .boxed()
            .toList(),
        (to, at) -> to.number(at).put(changes.get(at).remarks));
  }
}
