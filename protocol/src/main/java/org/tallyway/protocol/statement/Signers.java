package org.tallyway.protocol.statement;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.Set;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.genesis.Genesis;

/**
 * Whose word counts in a statement.
 *
 * @param watches the listed watches that the operator does not run
 * @param paymentSide the keys of the payment side's account, and of its own watches
 */
public record Signers(Set<PublicKey> watches, Set<PublicKey> paymentSide) {
  public static final Signers NONE = new Signers(Set.of(), Set.of());

  /**
   * Outcomes that may stand under {@code status}: fresh, and from a pinned watch.
   *
   * @param sealedUtcMs when the lane's count was sealed, which may be after {@code status}
   */
  public Outcomes verify(
      WatchWord<Outcomes> word, Status status, long sealedUtcMs, Genesis genesis) {
    Outcomes outcomes = word.verify(watches, genesis);
    outcomes.checkFresh(status);
    require(
        paymentSide.contains(word.watch())
            || outcomes
                .pinning()
                .filter(pinning -> paymentSide.contains(pinning.watch()))
                .map(pinning -> pinning.verify(paymentSide, genesis))
                .filter(its -> its.watch().equals(word.watch()))
                .filter(its -> its.untilUtcMs() >= Math.max(status.utcMs(), sealedUtcMs))
                .isPresent(),
        "the outcomes are from a watch that the payment side has not pinned");
    return outcomes;
  }
}
