package org.tallyway.board.state;

import java.util.Optional;
import org.tallyway.protocol.demand.Answer;
import org.tallyway.protocol.demand.OpenDemand;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * One demand's file. It is dropped some time after its answer, and never once it has convicted.
 *
 * @param filed the index of its filing notice
 * @param conviction the index of the conviction that it led to
 */
public record Docket(
    OpenDemand demand, long filed, Optional<Given> answer, Optional<Long> conviction)
    implements Wire {

  /** An answer, and the index of its notice. */
  public record Given(Answer answer, long notice) implements Wire {
    @Override
    public void encode(Encoder out) {
      out.put(answer).number(notice);
    }
  }

  static Docket decode(Decoder in) {
    return new Docket(
        OpenDemand.decode(in), in.number(),
        in.optional(given -> new Given(Answer.decode(given), given.number())),
            in.optional(Decoder::number));
  }

  @Override
  public void encode(Encoder out) {
    out.put(demand).number(filed).optional(answer).bool(conviction.isPresent());
    conviction.ifPresent(out::number);
  }

  public boolean isOpen() {
    return answer.isEmpty() && conviction.isEmpty();
  }

  public Docket answered(Answer given, long notice) {
    return new Docket(demand, filed, Optional.of(new Given(given, notice)), conviction);
  }

  public Docket convicted(long index) {
    return new Docket(demand, filed, answer, Optional.of(index));
  }
}
