package org.tallyway.client.engine;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.tallyway.client.board.StatusFeed;
import org.tallyway.client.board.TrustFeed;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.runtime.Loop;

/** What receipts are checked against: the board's newest status, if the board can be reached. */
public final class KnownStatus {
  /** An engine that cannot reach the board must still be able to decide. */
  private static final Duration BOARD_PATIENCE = Duration.ofSeconds(1);

  /** A process that has just started may need this long for its first read, on a busy machine. */
  private static final Duration START_PATIENCE = Duration.ofSeconds(15);

  private final Optional<Genesis> genesis;
  private final Optional<StatusFeed> feed;
  private final CompletableFuture<Boolean> firstRead = new CompletableFuture<>();
  private final CompletableFuture<Boolean> started = new CompletableFuture<>();

  /** Follows the board until the loop stops. */
  public KnownStatus(Loop loop, Endpoints endpoints) {
    this(loop, endpoints.trust().map(known -> new TrustFeed(known, loop)));
  }

  KnownStatus(Loop loop, Optional<TrustFeed> trust) {
    this(
        trust.map(known -> known.get().genesis()),
        trust.map(known -> new StatusFeed(known.board(), loop, StatusFeed.Pace.LIGHT)));
  }

  KnownStatus(Optional<Genesis> genesis, Optional<StatusFeed> feed) {
    this.genesis = genesis;
    this.feed = feed;
    feed.ifPresentOrElse(
        following -> following.onRise(_ -> started.complete(true)), () -> started.complete(false));
    started.completeOnTimeout(false, START_PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
    started.thenAccept(firstRead::complete);
    readAgain().thenAccept(firstRead::complete);
  }

  /** Completes, on any thread, once the board has answered or had its chance to. */
  public CompletableFuture<Boolean> firstRead() {
    return firstRead;
  }

  /** Reads the board again, in case the operator has just changed its key. It never fails. */
  public CompletableFuture<Boolean> refresh() {
    return started.isDone() ? readAgain() : started.copy();
  }

  private CompletableFuture<Boolean> readAgain() {
    return feed.map(StatusFeed::refresh)
        .orElse(CompletableFuture.completedFuture(false))
        .completeOnTimeout(false, BOARD_PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** A check against what is known now. */
  public ReceiptCheck check() {
    return new ReceiptCheck(
        genesis, feed.flatMap(StatusFeed::latest).map(StatusFeed.Reading::status));
  }
}
