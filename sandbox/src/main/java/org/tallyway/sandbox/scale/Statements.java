package org.tallyway.sandbox.scale;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.tallyway.client.archive.HttpArchive;
import org.tallyway.client.statement.HistorySource;
import org.tallyway.client.statement.StatementFetcher;
import org.tallyway.protocol.amendment.Charter;
import org.tallyway.protocol.decision.Passbook;
import org.tallyway.sandbox.scale.preload.Accounts;
import org.tallyway.sandbox.scale.preload.History;
import org.tallyway.sandbox.scale.preload.SeededLog;

/** Fetches and verifies the statements of preloaded accounts. */
final class Statements {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final Duration PAUSE = Duration.ofSeconds(1);
  private static final int LONG_ONE_IN = 30;

  /** How long some statements took. */
  record Times(long read, long meanMs, long slowestMs) {
    static Times of(LongSummaryStatistics ms) {
      return new Times(ms.getCount(), Math.round(ms.getAverage()), Math.max(0, ms.getMax()));
    }
  }

  /** Of accounts drawn at random, and of the one with 1,500 entries. */
  record Read(Times ordinary, Times longServing) {}

  private final Site site;
  private final Counts faults;
  private final SeededLog log;
  private final LongSummaryStatistics ordinary = new LongSummaryStatistics();
  private final LongSummaryStatistics longServing = new LongSummaryStatistics();

  Statements(Site site, Counts faults) throws IOException {
    this.site = site;
    this.faults = faults;
    log = SeededLog.open(site.directory(), site.operator()).getFirst();
  }

  /** Reads one after another, each from any node that answers. */
  void readUntil(BooleanSupplier ended) throws InterruptedException {
    History history = site.history();
    for (int turn = 1; !ended.getAsBoolean(); turn++) {
      Thread.sleep(PAUSE);
      int now = turn;
      IntFunction<List<URI>> servers = lane -> site.archives(lane, now);
      int any = log.accountOf(ThreadLocalRandom.current().nextLong(history.leaves()));
      try {
        if (turn % LONG_ONE_IN == 0) {
          longServing.accept(
              read(servers, history.longServingAccount(), history.longServingEntries()).ms());
        } else {
          ordinary.accept(read(servers, any, history.entriesOfFirstInTurn() - 1).ms());
        }
      } catch (CompletionException failed) {
        faults.add("the board gave no certificate for a statement");
      }
    }
  }

  /** Call it once {@link #readUntil} has returned. */
  Read times() {
    return new Read(Times.of(ordinary), Times.of(longServing));
  }

  /** {@code preloaded} is how many entries the account has at least in each lane. */
  Proofs.Statement read(IntFunction<List<URI>> servers, int account, long preloaded) {
    Passbook passbook = Accounts.of(site.operator()).passbook(account);
    var clock = new Stopwatch();
    var archive = new HttpArchive(site.http(), site.genesis(), servers);
    List<StatementFetcher.Sources> sources =
        IntStream.range(0, site.preloadedLanes())
            .mapToObj(lane -> List.of(HistorySource.of(archive, passbook, lane)))
            .map(logs -> new StatementFetcher.Sources(List.of(), logs, Optional.empty()))
            .toList();
    try {
      var verdict =
          new StatementFetcher(Charter.of(site.genesis()), passbook, sources, PATIENCE)
              .fetch(site.board().status(0, false).join().certificate(), _ -> {});
      faults.unless(
          verdict.matchesCount() && verdict.entries() >= site.preloadedLanes() * preloaded,
          "a statement is not whole");
      return new Proofs.Statement(verdict.entries(), clock.millis());
    } catch (IOException unwritten) {
      throw new UncheckedIOException(unwritten);
    }
  }
}
