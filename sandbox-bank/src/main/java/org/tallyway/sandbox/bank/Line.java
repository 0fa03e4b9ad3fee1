package org.tallyway.sandbox.bank;

import java.util.List;
import java.util.Optional;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * One line of the bank's journal.
 *
 * @param instruction present if the line is an execution
 */
public record Line(AttemptId attempt, Verdict verdict, Optional<Instruction> instruction)
    implements Wire {
  private static final int USUAL_BYTES = 128;

  /** What follows a verdict. The order is part of the stored format. */
  private enum Rest {
    NOTHING,
    INSTRUCTION,
    INSTRUCTION_WITH_REF
  }

  static byte[] record(List<Line> lines) {
    return new Encoder(lines.size() * USUAL_BYTES).u8(VERSION).list(lines).toArray();
  }

  static List<Line> parseRecord(byte[] record) {
    return Decoder.parse(
        record,
        in ->
            in.list(
                record.length,
                from ->
                    new Line(
                        AttemptId.decode(from),
                        from.choice(Verdict.values()),
                        instructionIn(from))));
  }

  private static Optional<Instruction> instructionIn(Decoder in) {
    Rest rest = in.choice(Rest.values());
    return rest == Rest.NOTHING
        ? Optional.empty()
        : Optional.of(Instruction.decode(in, rest == Rest.INSTRUCTION_WITH_REF));
  }

  @Override
  public void encode(Encoder out) {
    out.put(attempt)
        .choice(verdict)
        .choice(
            instruction
                .map(it -> it.ref().isEmpty() ? Rest.INSTRUCTION : Rest.INSTRUCTION_WITH_REF)
                .orElse(Rest.NOTHING));
    instruction.ifPresent(out::put);
  }
}
