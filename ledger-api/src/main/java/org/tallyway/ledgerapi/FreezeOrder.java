package org.tallyway.ledgerapi;

import org.tallyway.protocol.crypto.Domain;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.crypto.Sha256;
import org.tallyway.protocol.crypto.Signature;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * The log's freezes, for a gateway to take to every shard. The operator's key signs them, since an
 * engine that makes two calls holds the gateways' token. A copy that is sent again adds nothing.
 *
 * @param countFor see {@link ShardFreezes.Offer}
 */
public record FreezeOrder(Freezes freezes, String countFor, PublicKey key, Signature signature)
    implements Wire {
  public static final String PATH = "/v1/freeze-orders";
  public static final String TYPE = "application/octet-stream";

  /**
   * @param everywhere whether every shard has all of these freezes, which include the order's
   * @param partial whether no shard is sure of its freezes. One may then be missing, or have been
   *     lifted since a backup.
   */
  public record Answer(
      Freezes freezes, boolean everywhere, ShardFreezes.Granted granted, boolean partial)
      implements Wire {
    public static final Answer NONE =
        new Answer(Freezes.NONE, false, ShardFreezes.Granted.NONE, false);

    public static Answer decode(Decoder in) {
      return new Answer(Freezes.decode(in), in.bool(), ShardFreezes.Granted.decode(in), in.bool());
    }

    @Override
    public void encode(Encoder out) {
      out.put(freezes).bool(everywhere).put(granted).bool(partial);
    }
  }

  public static FreezeOrder sign(
      Freezes freezes, String countFor, Genesis genesis, SigningKey key) {
    return new FreezeOrder(freezes, countFor, key.publicKey(), key.sign(signed(freezes, genesis)));
  }

  public boolean isSigned(Genesis genesis) {
    return key.verifies(signed(freezes, genesis), signature);
  }

  public static FreezeOrder decode(Decoder in) {
    return new FreezeOrder(
        Freezes.decode(in), in.text(in.remaining()), PublicKey.decode(in), Signature.decode(in));
  }

  @Override
  public void encode(Encoder out) {
    out.put(freezes).text(countFor).put(key).put(signature);
  }

  /** The native signer takes no message over 1 MiB, and freezes pile up. */
  private static byte[] signed(Freezes freezes, Genesis genesis) {
    return Domain.FREEZES.message(genesis.fingerprint(), Sha256.of(freezes.toBytes()));
  }
}
