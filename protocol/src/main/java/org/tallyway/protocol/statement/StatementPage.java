package org.tallyway.protocol.statement;

import java.util.List;
import java.util.Optional;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * Part of one tag's history in one lane. Everything in it is proven under its own certificate.
 *
 * @param count absent while the lane has no sealed window, or if the server disputes its counts
 * @param entries by rising ordinal; a server leaves out any that it does not have
 */
public record StatementPage(
    Certificate certificate, int lane, Optional<ProvenCount> count, List<ProvenEntry> entries)
    implements Wire {
  public static final int MAX_ENTRIES = 1000;

  public static StatementPage decode(Decoder in) {
    return new StatementPage(
        Certificate.decode(in),
        Genesis.decodeLane(in),
        in.optional(ProvenCount::decode),
        in.list(MAX_ENTRIES, ProvenEntry::decode));
  }

  @Override
  public void encode(Encoder out) {
    out.put(certificate).number(lane).optional(count).list(entries);
  }
}
