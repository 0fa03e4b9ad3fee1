package org.tallyway.ledger.store;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.Fate;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.spend.AttemptNumber;
import org.tallyway.spend.ClaimState;

/**
 * A claim that has not been shrunk. It ties its slot to one leaf, whatever becomes of the attempt.
 *
 * @param bank the bank of the attempt; empty for a cancellation
 * @param grantedAt this replica's monotonic time of the grant; not replicated, and not stored
 * @param contradicted whether a watch found a different leaf in the seal
 */
public record WholeClaim(
    Hash leaf, ClaimState state, long attempt, String bank, long grantedAt, boolean contradicted) {
  /**
   * The stored format's numbers. A forgotten claim is stored as held, under its reserved attempt.
   */
  private static final List<ClaimState> STORED =
      List.of(
          ClaimState.HELD,
          ClaimState.RELEASED,
          ClaimState.EXECUTED,
          ClaimState.REJECTED,
          ClaimState.CANCELLED,
          ClaimState.ORPHAN);

  public WholeClaim asContradicted() {
    return new WholeClaim(leaf, state, attempt, bank, grantedAt, true);
  }

  public boolean isHeld() {
    return state.isHeld();
  }

  public boolean isOrphan() {
    return state == ClaimState.ORPHAN;
  }

  /** How the receipt ended, if it has. */
  public @Nullable Fate fate() {
    return state.fate();
  }

  public long ageMillis(long now) {
    return TimeUnit.NANOSECONDS.toMillis(now - grantedAt);
  }

  void encode(Encoder out) {
    int number = STORED.indexOf(state == ClaimState.FORGOTTEN ? ClaimState.HELD : state);
    out.put(leaf).u8(number).i64(attempt).text(bank).bool(contradicted);
  }

  static WholeClaim decode(Decoder in, long grantedAt) {
    Hash leaf = Hash.decode(in);
    int number = in.u8();
    InvalidException.require(number < STORED.size(), "a claim's state is unknown");
    long attempt = in.i64();
    boolean forgotten = STORED.get(number) == ClaimState.HELD && AttemptNumber.isForgotten(attempt);
    return new WholeClaim(
        leaf,
        forgotten ? ClaimState.FORGOTTEN : STORED.get(number),
        attempt,
        in.text(Genesis.MAX_NAME_BYTES),
        grantedAt,
        in.bool());
  }
}
