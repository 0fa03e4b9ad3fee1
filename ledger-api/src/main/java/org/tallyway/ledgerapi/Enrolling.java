package org.tallyway.ledgerapi;

import java.util.List;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * One process's word on its banks. It cannot undo that of a later process with the same name.
 *
 * @param seen what the shard answered when this process introduced itself
 */
public record Enrolling(Seen seen, List<Enrolment> banks) implements Wire {
  /**
   * @param overtaken whether the caller must introduce itself again, and gets no answers
   * @param hearingMillis see {@link Enrolment.Running}
   */
  public record Reply(boolean overtaken, List<Enrolment.Answer> answers, long hearingMillis) {
    public static final Reply OVERTAKEN = new Reply(true, List.of(), 0);

    public static final LedgerWire.Format<Reply> FORMAT =
        new LedgerWire.Format<>(
            (reply, out) ->
                out.bool(reply.overtaken).list(reply.answers).number(reply.hearingMillis),
            in ->
                new Reply(
                    in.bool(),
                    in.list(LedgerWire.MAX_ITEMS, Enrolment.Answer::decode),
                    in.number()));

    List<Enrolment.Answer> withHearing() {
      return answers.stream()
          .map(each -> new Enrolment.Answer(each.recorded(), each.running().after(hearingMillis)))
          .toList();
    }
  }

  public static Enrolling decode(Decoder in) {
    return new Enrolling(Seen.decode(in), in.list(LedgerWire.MAX_ITEMS, Enrolment::decode));
  }

  @Override
  public void encode(Encoder out) {
    out.put(seen).list(banks);
  }
}
