package org.tallyway.runtime;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.config.Limit;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.Practice;
import org.tallyway.runtime.http.PracticePort;
import org.tallyway.runtime.http.Routes;

/**
 * A node that stands by meets much of its code only when it takes over, under full load. So it runs
 * that code on made-up payments once it has started. No start waits for this, and real work ends it
 * (journal/short-restarts.md).
 */
public final class Standby {
  private static final System.Logger LOG = System.getLogger(Standby.class.getName());

  /** Begins the name of each thread of a warm-up. What they log is not about the node. */
  public static final String THREADS = "practice-";

  /** The optimising compiler wants about this many calls. */
  private static final int USUAL_REQUESTS = 10_000;

  /** After a restart, the payouts that have waited need every processor for this long. */
  private static final Duration AFTER_START = Duration.ofSeconds(8);

  private static final Duration LOOK = Duration.ofMillis(250);
  private static final Duration BETWEEN_NEIGHBOURS = Duration.ofSeconds(1);

  /** On a fuller host the compilers would take the processors from the payments. */
  private static final int MOST_NODES_FOR_PROCESSOR = 2;

  private final NodeContext context;
  private final BooleanSupplier standsBy;
  private final long requests;
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

  private Standby(NodeContext context, BooleanSupplier standsBy, long requests) {
    this.context = context;
    this.standsBy = standsBy;
    this.requests = requests;
  }

  /** Has the work done later, on a thread of its own, if the node then stands by. */
  public static void warmUp(NodeContext context, BooleanSupplier standsBy, Consumer<Standby> work) {
    Node self = context.config().self();
    List<Node> onHost =
        context.trust().nodes().stream()
            .filter(node -> node.httpAddress().host().equals(self.httpAddress().host()))
            .toList();
    boolean hasRoom =
        onHost.size() <= MOST_NODES_FOR_PROCESSOR * Runtime.getRuntime().availableProcessors();
    long requests = context.config().limit(Limit.WARM_UP_REQUESTS, hasRoom ? USUAL_REQUESTS : 0);
    long before =
        Stream.of(Role.LOG, Role.GATEWAY, Role.LEDGER)
            .flatMap(role -> onHost.stream().filter(node -> node.role() == role))
            .takeWhile(node -> !node.name().equals(self.name()))
            .count();
    var standby = new Standby(context, standsBy, requests);
    Executor thread = context.newWorker("warm-up");
    Halt.excuseIf(standby::excuses);
    Duration pause = AFTER_START.plus(BETWEEN_NEIGHBOURS.multipliedBy(before));
    Runnable begin =
        () -> {
          if (standby.isWanted()) {
            thread.execute(() -> standby.run(work));
          }
        };
    if (requests > 0) {
      standby.onceStarted(() -> context.loop().schedule(pause, begin));
    }
  }

  /** A replica may wait long for its roll call, and the payouts that wait come only after that. */
  private void onceStarted(Runnable then) {
    context
        .loop()
        .schedule(
            LOOK,
            () -> {
              if (context.awaitsItsGroup()) {
                onceStarted(then);
              } else {
                then.run();
              }
            });
  }

  private void run(Consumer<Standby> work) {
    try {
      work.accept(this);
    } catch (RuntimeException thrown) {
      failure.compareAndSet(null, thrown);
    }
    if (failure.get() != null) {
      LOG.log(
          System.Logger.Level.WARNING,
          "The warm-up ended early, so the first requests may be slow",
          failure.get());
    }
    LOG.log(System.Logger.Level.INFO, "The warm-up is over");
  }

  /** Every standby runs the same warm-up at the same age, so a fault in it must stop none. */
  private boolean excuses(Halt.Halted halted) {
    boolean own = Thread.currentThread().getName().startsWith(THREADS);
    if (own) {
      failure.compareAndSet(null, halted);
    }
    return own;
  }

  public NodeContext context() {
    return context;
  }

  /** A port that is served as the node's own is, with or without TLS. Call it on no loop. */
  public PracticePort openPort(Loop loop, Consumer<Routes> routes) {
    Node self = context.config().self();
    return new PracticePort(
        loop,
        routes,
        self.url(),
        self.https() ? context.credentials().get() : null,
        HttpClient.Settings.forNodes(context::trust));
  }

  public long requests() {
    return requests;
  }

  /** The work must end soon after this turns false. */
  public boolean isWanted() {
    return failure.get() == null && !context.isStopping() && standsBy.getAsBoolean();
  }

  /** Blocks for a few seconds at most. */
  public void practise(Practice practice) {
    NodeConfig config = context.config();
    practice.run(
        requests,
        this::isWanted,
        config.self().url(),
        config.self().https() ? context.credentials().get() : null,
        HttpClient.Settings.forNodes(context::trust));
  }
}
