package org.tallyway.ledgerapi;

import java.util.List;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.spend.Settlement;

/**
 * How some attempts ended, with the banks' grounds for those that were rejected. They are one
 * command, so that nobody can read of a rejection before its code is there.
 *
 * @param returns what had come back already of those that were executed. Nobody asks a bank about a
 *     settled attempt, so a crash between two commands would lose these. Release 0.5.0 takes none.
 */
public record Settlements(List<Settlement> all, List<Grounds> grounds, List<Return> returns)
    implements Wire {
  public Settlements(List<Settlement> all, List<Grounds> grounds) {
    this(all, grounds, List.of());
  }

  public static Settlements of(Settlement only) {
    return new Settlements(List.of(only), List.of());
  }

  void encodeWithReturns(Encoder out) {
    out.list(returns).put(this);
  }

  static Settlements decodeWithReturns(Decoder in) {
    List<Return> returns = in.list(LedgerWire.MAX_ITEMS, Return::decode);
    Settlements bare = decode(in);
    return new Settlements(bare.all, bare.grounds, returns);
  }

  /** Without the returns. */
  @Override
  public void encode(Encoder out) {
    out.list(all);
    if (!grounds.isEmpty()) {
      out.list(grounds);
    }
  }

  static Settlements decode(Decoder in) {
    List<Settlement> all = in.list(LedgerWire.MAX_ITEMS, Settlement::decode);
    if (in.remaining() == 0) {
      return new Settlements(all, List.of());
    }
    List<Grounds> grounds = in.list(all.size(), Grounds::decode);
    InvalidException.require(!grounds.isEmpty(), "an empty list of grounds must be left out");
    return new Settlements(all, grounds);
  }
}
