package org.tallyway.client.board.json;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import org.tallyway.protocol.evidence.Conviction;
import org.tallyway.protocol.merkle.Proven;

/** A conviction, spelled out. Its {@code proof} under a certificate is what shows it to be true. */
public final class ConvictionJson {
  private ConvictionJson() {}

  /** Adds the fields to an open object. */
  public static void write(JsonGenerator out, Proven<Conviction> proven) throws IOException {
    Conviction conviction = proven.item();
    out.writeNumberField("index", proven.index());
    out.writeStringField("offence", conviction.evidence().offence().code());
    out.writeNumberField("lane", conviction.charge().lane());
    out.writeNumberField("window", conviction.charge().window());
    out.writeNumberField("bond_number", conviction.charge().bond());
    out.writeNumberField("forfeited", conviction.forfeited());
    out.writeStringField("reporter", conviction.reporter());
    out.writeNumberField("height", conviction.facts().height());
    out.writeNumberField("time_ms", conviction.facts().timeMs());
    out.writeNumberField("utc_ms", conviction.utcMs());
    out.writeBinaryField("evidence", conviction.evidence().toBytes());
    out.writeBinaryField("proof", proven.toBytes());
  }
}
