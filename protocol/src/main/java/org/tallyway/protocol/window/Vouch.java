package org.tallyway.protocol.window;

import java.util.List;
import org.tallyway.protocol.crypto.Domain;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signable;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * A watch's word that it holds and has audited every window of a lane up to {@code window}.
 *
 * @param root that window's root
 * @param excluded the windows it does not vouch for, because they failed the audit
 */
public record Vouch(int lane, long window, Hash root, Hash countsRoot, List<Span> excluded)
    implements Signable {
  public static final int MAX_EXCLUDED = 1024;

  /** The windows from {@code first} to {@code last}, both included. */
  public record Span(long first, long last) implements Wire {
    public static Span decode(Decoder in) {
      return new Span(Windows.decodeWindow(in), Windows.decodeWindow(in));
    }

    @Override
    public void encode(Encoder out) {
      out.number(first).number(last);
    }
  }

  public static Vouch decode(Decoder in) {
    return new Vouch(
        Genesis.decodeLane(in),
        Windows.decodeWindow(in),
        Hash.decode(in),
        Hash.decode(in),
        in.list(MAX_EXCLUDED, Span::decode));
  }

  @Override
  public void encode(Encoder out) {
    out.number(lane).number(window).put(root).put(countsRoot).list(excluded);
  }

  @Override
  public byte[] signedBytes(Genesis genesis) {
    return Domain.VOUCH.message(genesis.logId(lane), this);
  }

  public boolean covers(long earlier) {
    return earlier <= window
        && excluded.stream().noneMatch(span -> span.first() <= earlier && earlier <= span.last());
  }
}
