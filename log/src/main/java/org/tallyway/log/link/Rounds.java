package org.tallyway.log.link;

import java.lang.System.Logger.Level;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Keeps work going of which each round starts the next. A failed round does not halt the node,
 * since the next leader would meet the same payout, and the lane must go on sealing.
 */
public final class Rounds {
  private static final System.Logger LOG = System.getLogger(Rounds.class.getName());

  private Rounds() {}

  /** The same for a round that may also throw as it begins. */
  public static <T> CompletableFuture<T> begun(T fruitless, Supplier<CompletableFuture<T>> round) {
    return orElse(fruitless, CompletableFuture.completedFuture(round).thenCompose(Supplier::get));
  }

  /** The same round, except that a failure is reported and gives {@code fruitless}. */
  public static <T> CompletableFuture<T> orElse(T fruitless, CompletableFuture<T> round) {
    return round.exceptionally(
        failure -> {
          LOG.log(Level.ERROR, "A round of work on payouts failed, and is tried again.", failure);
          return fruitless;
        });
  }
}
