package org.tallyway.archive.counts;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class ReadsTest {
  private static final int MANY_PAGES = 1 << 14;
  private static final Executor OWN_THREAD = Thread.ofPlatform().daemon()::start;

  @Test
  void accountsAreFetchedWhileASealHasAllOfItsThreadsBusy() {
    var begun = new Semaphore(0);
    var mayEnd = new Semaphore(0);
    Runnable seal =
        () -> {
          var _ =
              Reads.BACKGROUND.each(
                  MANY_PAGES,
                  1,
                  page -> {
                    begun.release();
                    mayEnd.acquireUninterruptibly();
                    return page;
                  });
        };
    var sealed = CompletableFuture.runAsync(seal, OWN_THREAD);
    begun.acquireUninterruptibly(Reads.BACKGROUND.threads.getParallelism());
    try {
      assertThat(
              CompletableFuture.supplyAsync(
                  () -> Reads.URGENT.each(MANY_PAGES, 1, page -> page).size(), OWN_THREAD))
          .succeedsWithin(Duration.ofSeconds(20))
          .isEqualTo(MANY_PAGES);
    } finally {
      mayEnd.release(MANY_PAGES);
      sealed.join();
    }
  }
}
