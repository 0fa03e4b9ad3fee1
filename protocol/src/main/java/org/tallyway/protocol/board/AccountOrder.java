package org.tallyway.protocol.board;

import java.util.OptionalLong;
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
 * @param expiresAtMs the board time after which it is void. A refusal uses no number, so without
 *     this whoever saw a refused order could hand it in later. The board takes it from level 3.
 */
public record AccountOrder(long sequence, Action action, OptionalLong expiresAtMs)
    implements Signable {
  /** Why the board refuses an order that comes too late. */
  public static final String EXPIRED = "the order has expired";

  /** Stands before the action of an order that expires. */
  private static final int DATED = 3;

  /** An order that never expires. */
  public AccountOrder(long sequence, Action action) {
    this(sequence, action, OptionalLong.empty());
  }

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
    int first = in.u8();
    OptionalLong expiresAtMs = first == DATED ? OptionalLong.of(in.number()) : OptionalLong.empty();
    Action action =
        switch (first == DATED ? in.u8() : first) {
          case 0 -> new PostBond(in.number());
          case 1 -> new WithdrawBond();
          case 2 -> new RotateKey(PublicKey.decode(in));
          default -> throw new InvalidException("the order's kind is unknown");
        };
    return new AccountOrder(sequence, action, expiresAtMs);
  }

  @Override
  public void encode(Encoder out) {
    out.number(sequence);
    expiresAtMs.ifPresent(timeMs -> out.u8(DATED).number(timeMs));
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
