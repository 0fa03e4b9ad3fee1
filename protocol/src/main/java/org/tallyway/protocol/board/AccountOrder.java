package org.tallyway.protocol.board;

import org.tallyway.protocol.crypto.Domain;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signable;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;

/**
 * An order that the operator signs with its offline account key.
 *
 * @param sequence how many orders the board took before this one, so that none is replayed
 */
public record AccountOrder(long sequence, Action action) implements Signable {
  /** What the order asks for. */
  public sealed interface Action {}

  /** Moves {@code amount} from the operator's balance into a bond. */
  public record PostBond(long amount) implements Action {}

  /** Starts the wait for a withdrawal or, once the wait is over, ends it. */
  public record WithdrawBond() implements Action {}

  /** Names the key that signs for every window not yet reserved. */
  public record RotateKey(PublicKey key) implements Action {}

  public static AccountOrder decode(Decoder in) {
    long sequence = in.number();
    Action action =
        switch (in.u8()) {
          case 0 -> new PostBond(in.number());
          case 1 -> new WithdrawBond();
          case 2 -> new RotateKey(PublicKey.decode(in));
          default -> throw new InvalidException("the order's kind is unknown");
        };
    return new AccountOrder(sequence, action);
  }

  @Override
  public void encode(Encoder out) {
    out.number(sequence);
    switch (action) {
      case PostBond(long amount) -> out.u8(0).number(amount);
      case WithdrawBond() -> out.u8(1);
      case RotateKey(PublicKey key) -> out.u8(2).put(key);
    }
  }

  @Override
  public byte[] signedBytes(Genesis genesis) {
    return Domain.ORDER.message(genesis.fingerprint(), this);
  }
}
