package org.tallyway.protocol.demand;

import org.tallyway.protocol.crypto.Domain;
import org.tallyway.protocol.crypto.Signature;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;

/** A demand, and the asker's right to make it. */
public record Filing(Demand demand, Credential credential) implements Wire {
  /** Why the board should hear a demand. */
  public sealed interface Credential {}

  /** The receipt inside an inclusion demand is enough. */
  public record OwnReceipt() implements Credential {}

  /** A public part, from any lane, with the tag that an entry demand asks about. */
  public record TagHolder(PublicPart part) implements Credential {}

  /**
   * A board account's signature, which may back any kind of demand.
   *
   * @param expiresAtMs board time, so that nobody can spend the account's turns on old filings
   */
  public record ByAccount(String account, long expiresAtMs, Signature signature)
      implements Credential {}

  public static Filing ofReceipt(PublicPart part) {
    return new Filing(new Demand.Inclusion(part), new OwnReceipt());
  }

  public static Filing byAccount(
      Demand demand, String account, long expiresAtMs, SigningKey key, Genesis genesis) {
    return new Filing(
        demand,
        new ByAccount(
            account, expiresAtMs, key.sign(signedBytes(demand, account, expiresAtMs, genesis))));
  }

  static byte[] signedBytes(Demand demand, String account, long expiresAtMs, Genesis genesis) {
    return Domain.FILING.message(
        genesis.fingerprint(), out -> out.put(demand.id()).text(account).number(expiresAtMs));
  }

  public static Filing decode(Decoder in) {
    Demand demand = Demand.decode(in);
    Credential credential =
        switch (in.u8()) {
          case 0 -> new OwnReceipt();
          case 1 -> new TagHolder(PublicPart.decode(in));
          case 2 ->
              new ByAccount(in.text(Genesis.MAX_NAME_BYTES), in.number(), Signature.decode(in));
          default -> throw new InvalidException("the credential's kind is unknown");
        };
    return new Filing(demand, credential);
  }

  @Override
  public void encode(Encoder out) {
    out.put(demand);
    switch (credential) {
      case OwnReceipt() -> out.u8(0);
      case TagHolder(PublicPart part) -> out.u8(1).put(part);
      case ByAccount(String account, long expiresAtMs, Signature signature) ->
          out.u8(2).text(account).number(expiresAtMs).put(signature);
    }
  }
}
