package org.tallyway.sandbox.scale;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.tallyway.client.board.Certified;
import org.tallyway.client.board.Progress;
import org.tallyway.client.demand.WatchedDemands;
import org.tallyway.protocol.amendment.Charter;
import org.tallyway.protocol.demand.Answer;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.demand.Filing;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.Windows;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.sandbox.cluster.Readiness;

/** Files many demands, with repeats and forgeries among them, and follows each to its answer. */
public final class Flood {
  private static final int LARGEST_LOT = 900;
  private static final int REPEAT_ONE_IN = 20;
  private static final int FORGE_ONE_IN = 100;
  private static final int CALLS_AT_ONCE = 8;

  /** Asking after the demands takes about this many a second, up to a longest pause. */
  private static final int ASKED_PER_SECOND = 15_000;

  private static final Duration SHORTEST_PAUSE = Duration.ofMillis(500);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(30);
  private static final int BOARD_NODES_KILLED = Genesis.PARTIES - Genesis.QUORUM;

  /**
   * One flood.
   *
   * @param over the demands are spread evenly over this time
   * @param giveUp how long to ask, if an answer within the deadline is not to be expected
   * @param cold whether to drop the archives from the page cache first
   * @param kill whether to kill three board nodes and a log replica once half the demands are filed
   * @param statements whether to read statements meanwhile
   */
  public record Plan(
      int demands,
      Duration over,
      Optional<Duration> giveUp,
      long seed,
      boolean cold,
      boolean kill,
      boolean statements) {}

  /**
   * What came of it.
   *
   * @param filed new demands that the board took meanwhile; fewer if some were answered before
   * @param slowestAnswerMs from a demand's first sending until its answer was read
   * @param workerMs the same, for one more demand, sent through a watch at the flood's height
   */
  public record Report(
      int demands,
      long filed,
      long answered,
      long slowestAnswerMs,
      long workerMs,
      List<String> killed,
      BoardMonitor.Seen board,
      Statements.Read statements,
      Map<String, Long> replies,
      Map<String, Long> faults)
      implements Findings {}

  private final Site site;
  private final Plan plan;
  private final OldReceipts printer;
  private final Statements statements;
  private final List<PublicPart> receipts;
  private final Counts replies = new Counts();
  private final Counts faults = new Counts();
  private final Set<PublicPart> everQueued = ConcurrentHashMap.newKeySet();
  private final Semaphore calls = new Semaphore(CALLS_AT_ONCE, true);
  private final AtomicLong answered = new AtomicLong();
  private final AtomicLong slowestAnswerMs = new AtomicLong();
  private final AtomicLong workerMs = new AtomicLong();
  private final List<String> killed = new ArrayList<>();
  private final List<List<PublicPart>> lots;
  private final CountDownLatch unsentLots;
  private volatile boolean ended;

  /** Signs the receipts, and files nothing yet. */
  public Flood(Site site, Plan plan) throws IOException, InterruptedException {
    this.site = site;
    this.plan = plan;
    statements = new Statements(site, faults);
    printer = new OldReceipts(site);
    receipts = printer.spread(plan.demands() + 1, plan.seed());
    int lot = Math.clamp(plan.demands() / Math.max(1, plan.over().toSeconds()), 1, LARGEST_LOT);
    lots = receipts.stream().limit(plan.demands()).gather(Gatherers.windowFixed(lot)).toList();
    unsentLots =
        new CountDownLatch(plan.over().isZero() ? lots.size() : Math.ceilDiv(lots.size(), 2));
    if (plan.cold()) {
      site.evictArchives();
    }
  }

  /** Blocks until the board has no open demand left. */
  public Report run() throws InterruptedException {
    var monitor = new BoardMonitor(site, faults);
    BlockingTasks bystanders =
        new BlockingTasks()
            .start(1, _ -> askAsWorker())
            .start(plan.statements() ? 1 : 0, _ -> statements.readUntil(() -> ended))
            .start(plan.kill() ? 1 : 0, _ -> kill(monitor));
    new BlockingTasks().start(lots.size(), lot -> press(lot, monitor)).finish();
    ended = true;
    bystanders.finish();
    monitor.awaitNoDemands();
    BoardMonitor.Seen seen = monitor.stop();
    return new Report(
        plan.demands(),
        monitor.filed(),
        answered.get(),
        slowestAnswerMs.get(),
        workerMs.get(),
        killed,
        seen,
        statements.times(),
        replies.byName(),
        faults.byName());
  }

  private void press(int number, BoardMonitor monitor) throws InterruptedException {
    Thread.sleep(plan.over().multipliedBy(number).dividedBy(lots.size()));
    var waited = new Stopwatch();
    var pending = send(lots.get(number), noise(lots.get(number).size()), waited);
    unsentLots.countDown();
    long together = plan.over().isZero() ? plan.demands() : pending.demands().size();
    long pauseMs =
        Math.clamp(
            1000 * together / ASKED_PER_SECOND,
            SHORTEST_PAUSE.toMillis(),
            LONGEST_PAUSE.toMillis());
    Duration deadline = Duration.ofMillis(site.genesis().timing().demandMs());
    while (!pending.isEmpty() && !waited.isPast(plan.giveUp().orElse(deadline))) {
      Thread.sleep(ThreadLocalRandom.current().nextLong(pauseMs / 2, pauseMs));
      monitor.requireBoard();
      pending = send(pending.demands(), new Noise(List.of(), pending.forgeries()), waited);
    }
    faults.add("a forgery was never turned away", pending.forgeries().size());
    if (plan.giveUp().isEmpty()) {
      faults.add(
          "a demand was not answered within a deadline of its sending", pending.demands().size());
    }
  }

  private record Noise(List<PublicPart> repeats, List<PublicPart> forgeries) {}

  /**
   * @param forgeries those with no answer, or called queued, as a node calls whatever its leader
   *     has not answered
   */
  private record Pending(List<PublicPart> demands, List<PublicPart> forgeries) {
    boolean isEmpty() {
      return demands.isEmpty() && forgeries.isEmpty();
    }
  }

  /** Repeats come from the flood's own demands, so that it stays its size. */
  private Noise noise(int lot) {
    List<PublicPart> flood = receipts.subList(0, plan.demands());
    return new Noise(
        Stream.generate(() -> Site.any(flood)).limit(Math.ceilDiv(lot, REPEAT_ONE_IN)).toList(),
        Stream.generate(() -> printer.forgery(Site.any(flood)))
            .limit(Math.ceilDiv(lot, FORGE_ONE_IN))
            .toList());
  }

  private Pending send(List<PublicPart> own, Noise noise, Stopwatch waited)
      throws InterruptedException {
    List<PublicPart> sent =
        Stream.of(own, noise.repeats(), noise.forgeries()).flatMap(List::stream).toList();
    List<Progress> results;
    calls.acquire();
    try {
      results = site.board().demand(sent.stream().map(Filing::ofReceipt).toList()).join().value();
    } catch (CompletionException failed) {
      replies.add("calls that no board node took");
      return new Pending(own, noise.forgeries());
    } finally {
      calls.release();
    }
    List<PublicPart> pending = new ArrayList<>();
    List<PublicPart> queuedForgeries = new ArrayList<>();
    for (int i = 0; i < sent.size(); i++) {
      Progress result = results.get(i);
      boolean forged = i >= own.size() + noise.repeats().size();
      replies.add(
          (forged ? "forgery " : "") + result.getClass().getSimpleName().toLowerCase(Locale.ROOT));
      if (forged && mayBeQueued(sent.get(i), result)) {
        queuedForgeries.add(sent.get(i));
      } else if (forged) {
        faults.unless(
            result instanceof Progress.Refused || result instanceof Progress.Overloaded,
            "a forgery was taken");
      } else if (result.isPending()) {
        if (i < own.size()) {
          pending.add(sent.get(i));
        }
      } else if (isAnswered(sent.get(i), result) && i < own.size()) {
        answered.incrementAndGet();
        slowestAnswerMs.accumulateAndGet(waited.millis(), Math::max);
      }
    }
    return new Pending(pending, queuedForgeries);
  }

  /** A copy that an overloaded board turns away says nothing of one that it had queued. */
  private boolean mayBeQueued(PublicPart forgery, Progress result) {
    if (result instanceof Progress.Queued) {
      everQueued.add(forgery);
      return true;
    }
    return result instanceof Progress.Overloaded && everQueued.contains(forgery);
  }

  /** The client has already checked the answer's proof against the board's certificate. */
  private boolean isAnswered(PublicPart receipt, Progress settled) {
    boolean right =
        settled instanceof Progress.Answered(Answer.Leaves leaves, _)
            && leaves
                .proof()
                .at(Windows.indexOf(receipt.slot()))
                .filter(placed -> placed.leaf().equals(receipt.leafBytes()))
                .isPresent();
    faults.unless(right, "a sound demand did not end with its own leaf");
    return right;
  }

  private void askAsWorker() throws InterruptedException {
    unsentLots.await();
    var waited = new Stopwatch();
    PublicPart receipt = receipts.getLast();
    Progress outcome =
        WatchedDemands.through(
                site.urls(Role.WATCH), Charter.of(site.genesis()), site.asideHttp(), site.aside())
            .settle(() -> new Demand.Inclusion(receipt))
            .thenApply(Certified::value)
            .completeOnTimeout(
                new Progress.Queued(), site.genesis().timing().demandMs(), TimeUnit.MILLISECONDS)
            .join();
    if (isAnswered(receipt, outcome)) {
      workerMs.set(waited.millis());
    }
  }

  private void kill(BoardMonitor monitor) throws InterruptedException {
    while (!ended && monitor.filed() < plan.demands() / 2) {
      Thread.sleep(SHORTEST_PAUSE);
    }
    for (Node victim :
        Stream.concat(
                leaderFirst(Role.BOARD).limit(BOARD_NODES_KILLED), leaderFirst(Role.LOG).limit(1))
            .toList()) {
      site.node(victim.name()).process().ifPresent(ProcessHandle::destroyForcibly);
      killed.add(victim.name());
    }
  }

  private Stream<Node> leaderFirst(Role role) {
    return Readiness.ask(site.asideHttp(), site.trust().nodes(role)).stream()
        .sorted(Comparator.comparing(report -> !report.health().leader()))
        .map(Readiness::node);
  }
}
