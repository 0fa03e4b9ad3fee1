package org.tallyway.replication.model;

import java.util.Optional;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** A node's term, and whom it voted for in that term. */
public record Ballot(int term, Optional<String> vote) implements Wire {
  public static Ballot unspent(int term) {
    return new Ballot(term, Optional.empty());
  }

  @Override
  public void encode(Encoder out) {
    out.i32(term).bool(vote.isPresent());
    vote.ifPresent(out::text);
  }

  public static Ballot decode(Decoder in) {
    return new Ballot(in.i32(), in.optional(Members::decodeName));
  }
}
