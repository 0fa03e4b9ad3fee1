package org.tallyway.log.callers;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.control.LogControls;
import org.tallyway.log.lanes.Lasting;
import org.tallyway.log.lanes.Leaders;
import org.tallyway.log.lanes.WorkingLanes;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.Terms;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.flow.Countdown;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.SameRelease;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.runtime.rpc.RpcRequest;
import org.tallyway.runtime.rpc.RpcResult;
import org.tallyway.runtime.store.Settings;

/**
 * Gets {@link Settings} into every lane's log, and knows whether this node's copy is current. A
 * change succeeds only once all lanes have it, so the word of any one lane's leader shows that a
 * node has missed none (journal/callers.md). Any thread may call, and futures never fail.
 */
public final class SettingsExchange {
  /** For how long after it asked a leader a node relies on the answer. */
  static final Duration LEASE = Duration.ofMillis(1800);

  private static final Duration PERIOD = Duration.ofMillis(300);
  private static final RpcMethod OFFER = RpcMethod.of("log.settings.offer", Role.LOG);
  private static final RpcMethod REFRESH = RpcMethod.of("log.settings.refresh", Role.LOG);
  private static final byte[] NOTHING = {};

  /** The caller's lane, and all that it has. */
  private record Offer(int lane, Settings settings) implements Wire {
    static Offer decode(Decoder in) {
      return new Offer(Genesis.decodeLane(in), Settings.decode(in));
    }

    @Override
    public void encode(Encoder out) {
      out.number(lane).put(settings);
    }
  }

  private final Lane lane;
  private final Loop replicaLoop;
  private final Leaders leaders;
  private final Loop loop;
  private final WorkingLanes working;
  private final Supplier<Optional<Status>> boardNow;
  private final Rpc rpc;
  private final IntFunction<List<String>> nodesOfLane;
  private final Genesis genesis;
  private final InstantSource clock;
  private final LateOrders late;
  private final Map<String, RpcPeer> peers = new HashMap<>();
  private final SharedRounds refreshes;
  private final SharedRounds commits;
  private final SharedRounds refreshesOfAll;

  /** Only what some lane has committed. */
  private volatile Settings known = Settings.NONE;

  private volatile long confirmedAt;
  private volatile boolean wanted;
  private @Nullable CompletableFuture<?> survey;
  private int turn;

  /** That of the last {@link #change} that came to this node. Guarded by this. */
  private CompletableFuture<Long> lastVersion = completedFuture(0L);

  SettingsExchange(Controls.Parts parts, LateOrders late) {
    this.late = late;
    lane = parts.lane();
    replicaLoop = parts.replicaLoop();
    leaders = parts.leaders();
    loop = leaders.loop();
    working = parts.working();
    boardNow = parts.boardNow();
    rpc = parts.rpc();
    nodesOfLane = parts.nodesOfLane();
    genesis = parts.payouts().operator().genesis();
    clock = parts.payouts().rules().clock();
    confirmedAt = loop.nanoTime() - LEASE.toNanos();
    refreshes = new SharedRounds(loop, _ -> askEachLane());
    commits = new SharedRounds(loop, this::offerToEachLane);
    refreshesOfAll = new SharedRounds(loop, _ -> refreshAllNodes());
    leaders.serve(OFFER, this::consider);
    rpc.serve(
        REFRESH,
        loop,
        request ->
            refresh()
                .thenAccept(
                    current -> {
                      if (current) {
                        request.reply(NOTHING);
                      } else {
                        request.decline("no leader answers");
                      }
                    }));
    loop.execute(() -> loop.every(PERIOD, this::review));
  }

  /** The answer to a change that has not reached every lane. */
  public static Problem unknown() {
    return new Problem(
        503,
        LogControls.UNKNOWN,
        "A lane has not confirmed the change. If any has it, the others will get it. Send it again to be sure.");
  }

  /** All that this node has heard of. It is the same object until there is news. */
  public Settings known() {
    return known;
  }

  /** Whether {@link #known}, read after this, has every change that has succeeded. */
  public boolean isCurrent() {
    boolean current = isConfirmedWithin(LEASE);
    if (!current) {
      wanted = true;
    }
    return current;
  }

  /**
   * Sets some keys once their order is recorded, over any values that were ordered earlier. It
   * gives the same as {@link #announce}, or fails as {@code recorded} does.
   */
  public synchronized CompletableFuture<Boolean> change(
      CompletableFuture<Map<String, Bytes>> recorded) {
    Runnable requireFresh = late.begin();
    CompletableFuture<Boolean> refreshed = recorded.thenCompose(_ -> refresh());
    // By the time, so that an earlier change whose fate is unknown loses too.
    lastVersion =
        lastVersion.thenCombine(
            refreshed.thenCompose(_ -> recorded).exceptionally(_ -> Map.of()),
            (last, values) ->
                Math.max(
                    values.keySet().stream().mapToLong(known::versionOf).reduce(last, Math::max)
                        + 1,
                    clock.millis()));
    return lastVersion.thenCompose(
        version ->
            refreshed.thenCompose(
                current -> {
                  // From here on, its version makes it lose to every later change.
                  requireFresh.run();
                  return current
                      ? announce(news(recorded.join(), version))
                      : completedFuture(false);
                }));
  }

  private static Settings news(Map<String, Bytes> values, long version) {
    return values.entrySet().stream()
        .map(each -> Settings.of(each.getKey(), version, each.getValue()))
        .reduce(Settings.NONE, Settings::with);
  }

  /** Has every change that had succeeded before this call. It alone may fail, with a 503. */
  public CompletableFuture<Settings> current() {
    return refresh()
        .thenApply(
            current -> {
              if (!current) {
                throw Problem.unavailable(
                    "No lane has a leader that is known to have its whole history.");
              }
              return known;
            });
  }

  /** True once {@link #known} has every change that had succeeded before this call. */
  public CompletableFuture<Boolean> refresh() {
    return refreshes.next(Settings.NONE);
  }

  private CompletableFuture<Boolean> askEachLane() {
    var current = new CompletableFuture<Boolean>();
    int lanes = lanes();
    Runnable ended = Countdown.of(lanes, () -> current.complete(false));
    for (int each = 0; each < lanes; each++) {
      var _ =
          offer(each, Settings.NONE)
              .thenAccept(
                  confirmed -> {
                    if (confirmed) {
                      current.complete(true);
                    }
                    ended.run();
                  });
    }
    return current;
  }

  /** True once the news lasts in every lane, and each node has it or is not current. */
  CompletableFuture<Boolean> announce(Settings news) {
    return commit(news)
        .thenCompose(
            all ->
                whenLasting()
                    .thenCombine(
                        all ? refreshesOfAll.next(Settings.NONE) : completedFuture(false),
                        Boolean::logicalAnd));
  }

  /** True once every lane has the news, and no restore could lose it unnoticed. */
  public CompletableFuture<Boolean> spread(Settings news) {
    return commit(news).thenCompose(all -> whenLasting().thenApply(lasts -> all && lasts));
  }

  private CompletableFuture<Boolean> whenLasting() {
    return Controls.all(IntStream.range(0, lanes()).mapToObj(each -> Lasting.in(leaders, each)))
        .thenApply(lasts -> !lasts.contains(false));
  }

  /** True once every lane has the news. */
  CompletableFuture<Boolean> commit(Settings news) {
    return commits.next(news);
  }

  private CompletableFuture<Boolean> offerToEachLane(Settings news) {
    int lanes = lanes();
    return Controls.all(IntStream.range(0, lanes).mapToObj(each -> offer(each, news)))
        .thenComposeAsync(
            taken ->
                lanes() > lanes ? offerToEachLane(news) : completedFuture(!taken.contains(false)),
            loop);
  }

  int lanes() {
    return Math.max(working.count(), known.lanes());
  }

  private boolean isConfirmedWithin(Duration time) {
    return loop.nanoTime() - confirmedAt < time.toNanos();
  }

  /** A deployment that has no settings pays nothing for them. */
  private void review() {
    lane.newestTerms().ifPresent(terms -> known = known.with(terms.settings()));
    if (wanted || !known.isEmpty() || !known.reaches(lane.number(), genesis)) {
      var _ = surveyed();
      var _ = offer(lane.number(), Settings.NONE);
      turn = (turn + 1) % lanes();
      turn = turn == lane.number() ? (turn + 1) % lanes() : turn;
      if (turn != lane.number()
          && (lane.replica().leading() || !isConfirmedWithin(PERIOD.multipliedBy(2)))) {
        var _ = offer(turn, Settings.NONE);
      }
    }
  }

  /**
   * This node's disk may be from a backup, so it tries each other lane before it speaks for all.
   */
  private CompletableFuture<?> surveyed() {
    if (survey == null) {
      survey =
          Controls.all(
              IntStream.range(0, lanes())
                  .filter(each -> each != lane.number())
                  .mapToObj(each -> call(each, NOTHING)));
    }
    return survey;
  }

  /** Says whether that lane has the news, and every change that has succeeded. */
  private CompletableFuture<Boolean> offer(int to, Settings news) {
    long askedAt = loop.nanoTime();
    return call(to, new Offer(lane.number(), known.with(news)).toBytes())
        .thenApplyAsync(
            theirs -> {
              boolean whole = theirs.filter(settings -> settings.reaches(to, genesis)).isPresent();
              // No change waits for the lease of a node whose lane is not counted.
              if (whole && known.reaches(lane.number(), genesis) && askedAt - confirmedAt > 0) {
                confirmedAt = askedAt;
              }
              return whole;
            },
            loop);
  }

  private CompletableFuture<Optional<Settings>> call(int to, byte[] body) {
    return Controls.ask(leaders, to, OFFER, body, Settings::decode)
        .thenApplyAsync(
            theirs -> {
              theirs.ifPresent(settings -> known = known.with(settings));
              return theirs;
            },
            loop);
  }

  /** A node that does not answer may only be cut off, and has then lost its lease by the end. */
  private CompletableFuture<Boolean> refreshAllNodes() {
    var done = new CompletableFuture<Boolean>();
    List<String> nodes =
        IntStream.range(0, lanes())
            .boxed()
            .flatMap(each -> nodesOfLane.apply(each).stream())
            .toList();
    Runnable answered = Countdown.of(nodes.size(), () -> done.complete(true));
    loop.schedule(LEASE, () -> done.complete(true));
    for (String node : nodes) {
      peers
          .computeIfAbsent(node, _ -> rpc.connect(node, loop))
          .call(
              REFRESH,
              NOTHING,
              LEASE,
              result -> {
                if (result instanceof RpcResult.Reply) {
                  answered.run();
                }
              });
    }
    return done;
  }

  /**
   * An empty call is a survey's, and is answered at once, or two surveys would wait for each other.
   */
  private void consider(RpcRequest request) {
    if (request.body().length == 0) {
      answer(request, true);
      return;
    }
    Offer offer = Decoder.parse(request.body(), Offer::decode);
    surveyed().thenRunAsync(() -> merge(offer, request), loop);
  }

  /** Whole copies are compared here, since the replica's loop must be free to seal. */
  private void merge(Offer offer, RpcRequest request) {
    Settings ours = lane.newestTerms().map(Terms::settings).orElse(Settings.NONE);
    Settings merged = ours.with(known).with(offer.settings());
    Settings next = ours.reaches(lane.number(), genesis) ? counting(offer.lane(), merged) : merged;
    List<byte[]> news = commands(ours, next);
    List<byte[]> bans = commands(ours, next.under(NamedCallers.BANS));
    replicaLoop.execute(
        () -> {
          // A ban merges with whatever a catch-up puts back, so it need not wait for that.
          if (!lane.isWhole() && !bans.isEmpty()) {
            var _ = lane.replica().submitInOrder(bans);
          }
          CompletableFuture<Boolean> current =
              news.isEmpty() ? lane.replica().awaitCurrent() : lane.submitInOrder(news);
          current.thenAccept(is -> answer(request, is && lane.isWhole()));
        });
  }

  /** Every change waits for each lane that is counted, so only one that is in force may be. */
  private Settings counting(int caller, Settings all) {
    boolean bounded = all.boundsLanes() || SameRelease.isFinished();
    if (!all.reaches(caller, genesis) && caller < working.added()) {
      return (bounded ? all.boundingLanes(caller + 1) : all).withGroups(caller + 1);
    }
    // An old view of the board could lack a lane that has inherited.
    return boardNow
        .get()
        .filter(_ -> bounded && !all.boundsLanes())
        .map(now -> Math.max(now.lanes().size(), Math.max(working.added(), lane.cession().below())))
        .filter(inForce -> inForce < all.groups())
        .map(all::boundingLanes)
        .orElse(all);
  }

  private static List<byte[]> commands(Settings ours, Settings next) {
    return ours.covers(next)
        ? List.of()
        : Terms.NONE.with(next).commandsFrom(Terms.NONE.with(ours));
  }

  /** An empty reply sends the caller to look for the new leader. */
  private void answer(RpcRequest request, boolean current) {
    Optional<Settings> ours =
        lane.machine().filter(_ -> current).map(machine -> machine.terms().settings());
    loop.execute(() -> request.reply(ours.map(Settings::toBytes).orElse(NOTHING)));
  }
}
