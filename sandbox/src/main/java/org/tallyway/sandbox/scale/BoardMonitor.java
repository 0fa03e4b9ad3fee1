package org.tallyway.sandbox.scale;

import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.tallyway.client.archive.HttpArchive;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.BoardClient;
import org.tallyway.client.board.Certified;
import org.tallyway.protocol.archive.LeavesRequest;
import org.tallyway.protocol.board.Standing;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.merkle.Proven;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.sandbox.cluster.ClusterException;
import org.tallyway.sandbox.scale.preload.History;

/** Follows the board and the archives from the side, while a scenario loads them. */
final class BoardMonitor {
  private static final Duration POLL = Duration.ofMillis(100);
  private static final Duration QUIET = Duration.ofSeconds(2);
  private static final Duration BOARD_PATIENCE = Duration.ofSeconds(60);

  /**
   * What was seen.
   *
   * @param slowestSealMs board time from a reservation to its seal, which includes the time before
   *     the window closed
   * @param longestSealGapMs real time in which some lane had no new seal
   * @param slowestProofMs of proofs of old entries, asked of every node in turn
   */
  record Seen(
      double writesPerS,
      long seals,
      long slowestSealMs,
      long longestSealGapMs,
      long proofs,
      long slowestProofMs,
      long mostOpenDemands) {}

  private final Site site;
  private final Counts faults;
  private final BoardApi board;
  private final Status first;
  private final Stopwatch clock = new Stopwatch();
  private final BlockingTasks blockingTasks = new BlockingTasks();
  private volatile Status latest;
  private volatile Stopwatch sinceBlock = new Stopwatch();
  private volatile boolean stopped;
  private long longestSealGapMs;
  private long mostOpenDemands;
  private long proofs;
  private long slowestProofMs;

  BoardMonitor(Site site, Counts faults) {
    this.site = site;
    this.faults = faults;
    board = BoardClient.overHttp(site.trust(), site.aside(), site.asideHttp());
    first = board.status(0, false).join().status();
    latest = first;
    blockingTasks.start(1, _ -> followStatus()).start(1, _ -> askForProofs());
  }

  /** Ends a scenario whose board has stopped, which would otherwise wait out every deadline. */
  void requireBoard() {
    if (sinceBlock.isPast(BOARD_PATIENCE)) {
      throw new ClusterException(
          "the board has made no block for " + BOARD_PATIENCE.toSeconds() + " s",
          "See `tallyway status`.");
    }
  }

  /** Waits until the board has answered every demand, those still in its waiting room included. */
  void awaitNoDemands() throws InterruptedException {
    long filed;
    do {
      filed = filed();
      Thread.sleep(QUIET);
      requireBoard();
    } while ((filed() > filed || latest.openDemands() > 0) && latest.standing() == Standing.ACTIVE);
  }

  /** How many demands have been filed since the start. Each answered one has two notices. */
  long filed() {
    Status now = latest;
    return (now.notices().size() - first.notices().size() + now.openDemands() - first.openDemands())
        / 2;
  }

  Seen stop() {
    stopped = true;
    blockingTasks.finish();
    double writesPerS =
        Math.rint(1e4 * (double) (latest.height() - first.height()) / (double) clock.millis()) / 10;
    faults.add(
        "the operator was convicted", latest.convictions().size() - first.convictions().size());
    long seals = 0;
    long slowestSealMs = 0;
    for (int lane = 0; lane < site.preloadedLanes(); lane++) {
      for (long from = first.lane(lane).sealedWindows();
          from < latest.lane(lane).sealedWindows(); ) {
        for (Proven<WindowRecord> each :
            board.windows(lane, from, BoardApi.MAX_ITEMS).join().value()) {
          WindowRecord sealed = each.item();
          long reservedAtMs = sealed.reserved().deadlineMs() - site.genesis().timing().sealMs();
          slowestSealMs = Math.max(slowestSealMs, sealed.sealedAtMs() - reservedAtMs);
          from++;
          seals++;
        }
      }
    }
    return new Seen(
        writesPerS,
        seals,
        slowestSealMs,
        longestSealGapMs,
        proofs,
        slowestProofMs,
        mostOpenDemands);
  }

  private void followStatus() throws InterruptedException {
    var sinceSeal = new Stopwatch[site.preloadedLanes()];
    Arrays.setAll(sinceSeal, _ -> new Stopwatch());
    while (!stopped) {
      Thread.sleep(POLL);
      Status now =
          board.status(0, false).thenApply(Certified::status).exceptionally(_ -> latest).join();
      for (int lane = 0; lane < sinceSeal.length; lane++) {
        longestSealGapMs = Math.max(longestSealGapMs, sinceSeal[lane].millis());
        if (now.lane(lane).sealedWindows() > latest.lane(lane).sealedWindows()) {
          sinceSeal[lane] = new Stopwatch();
        }
      }
      mostOpenDemands = Math.max(mostOpenDemands, now.openDemands());
      if (now.height() > latest.height()) {
        sinceBlock = new Stopwatch();
      }
      latest = now;
    }
  }

  private void askForProofs() throws InterruptedException {
    History history = site.history();
    while (!stopped) {
      Thread.sleep(POLL);
      int lane = (int) (proofs % site.preloadedLanes());
      List<URI> inTurn = site.archives(lane, proofs / site.preloadedLanes());
      long slot = History.slot(ThreadLocalRandom.current().nextLong(history.leaves()));
      var wait = new Stopwatch();
      faults.unless(
          new HttpArchive(site.asideHttp(), site.genesis(), _ -> inTurn)
              .leaves(LeavesRequest.of(lane, slot))
              .join()
              .isPresent(),
          "no node proved a sealed entry");
      slowestProofMs = Math.max(slowestProofMs, wait.millis());
      proofs++;
    }
  }
}
