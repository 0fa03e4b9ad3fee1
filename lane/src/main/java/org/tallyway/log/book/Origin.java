package org.tallyway.log.book;

import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.http.Caller;

/**
 * Who sent a decision. Decisions that follow each other with one origin store it once.
 *
 * @param caller the name of the token; empty in the data of older releases
 * @param batch empty if the decision is in none
 */
public record Origin(String caller, String batch) implements Wire {
  public static final Origin NONE = new Origin("", "");
  public static final Origin OPERATOR = of(Caller.OPERATOR);
  public static final int MAX_BATCH_BYTES = 128;

  public static Origin of(Caller caller) {
    return new Origin(caller.name(), "");
  }

  public static Origin decode(Decoder in) {
    return new Origin(in.text(Caller.MAX_NAME_BYTES), in.text(MAX_BATCH_BYTES));
  }

  @Override
  public void encode(Encoder out) {
    out.text(caller).text(batch);
  }
}
