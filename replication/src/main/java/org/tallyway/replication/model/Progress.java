package org.tallyway.replication.model;

import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** How far an operator's request has got, with a sentence for them to read. */
public record Progress(Progress.Stage stage, String detail) implements Wire {
  private static final int MAX_DETAIL_BYTES = 8192;

  /** While a request is waiting, asking again moves it on. */
  public enum Stage {
    DONE,
    WAITING,
    REFUSED
  }

  public static Progress done(String detail) {
    return new Progress(Stage.DONE, detail);
  }

  public static Progress waiting(String detail) {
    return new Progress(Stage.WAITING, detail);
  }

  public static Progress refused(String detail) {
    return new Progress(Stage.REFUSED, detail);
  }

  @Override
  public void encode(Encoder out) {
    out.choice(stage).text(detail);
  }

  public static Progress decode(Decoder in) {
    return new Progress(in.choice(Stage.values()), in.text(MAX_DETAIL_BYTES));
  }
}
