package org.tallyway.log.node;

import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import org.tallyway.client.engine.Endpoints;
import org.tallyway.log.LogCore;
import org.tallyway.log.book.PayoutRules;
import org.tallyway.log.link.GatewayLink;
import org.tallyway.log.link.Gateways;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.state.Operator;
import org.tallyway.log.store.Bookkeeper;
import org.tallyway.log.store.LaneStores;
import org.tallyway.log.windows.RebootProof;
import org.tallyway.objects.LocalFolder;
import org.tallyway.objects.StoredObjects;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.replication.practice.PracticePair;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.MadeUpDecision;
import org.tallyway.runtime.Standby;
import org.tallyway.runtime.http.PracticePort;
import org.tallyway.runtime.metrics.Metrics;

/**
 * A throwaway lane of two replicas inside a follower's process. They are real {@link LogCore}s on
 * real stores, sockets and Raft, and they take turns to lead under load. So the follower has
 * compiled a leader's whole path, with its takeover and its repeats, before it needs it.
 *
 * <p>The lane has its own genesis, keys, board, gateway, loopback ports and folder, and shares
 * nothing with the node's but code. See journal/a-warm-successor.md.
 */
final class PracticeLane {
  private static final System.Logger LOG = System.getLogger(PracticeLane.class.getName());

  /** A slow machine has better uses for its processors. */
  private static final long TIME_ALLOWED_NANOS = Duration.ofSeconds(20).toNanos();

  private static final long TURN_NANOS = Duration.ofMillis(1500).toNanos();
  private static final int RECENT_IDS = 1 << 14;
  private static final int IN_HAND = 20_000;

  private record Replica(LogCore core, PracticeEngine.Way way) {
    boolean leads() {
      return core.lane().replica().leading();
    }
  }

  private final Standby standby;
  private final PracticePair pair;
  private final SecureRandom random = new SecureRandom();
  private final Loop outside;
  private final SigningKey key = SigningKey.generate(random);
  private final BankKey bankKey = new BankKey(Hash.random(random));
  private final PracticeBoard board;
  private final PracticePort gateway;

  private PracticeLane(Standby standby, PracticePair pair) {
    this.standby = standby;
    this.pair = pair;
    outside = pair.newLoop("outside");
    board = new PracticeBoard(outside, key.publicKey(), random);
    gateway = standby.openPort(outside, new PracticeGateway(outside)::addTo);
  }

  /** Blocks until the lane has answered the standby's requests, or is no longer wanted. */
  static void run(Standby standby) {
    try (var pair = new PracticePair(standby.context())) {
      new PracticeLane(standby, pair).practise();
    }
  }

  private void practise() {
    Replica leader = start(pair.members().getFirst());
    Replica follower = start(pair.members().getLast());
    var engine = new PracticeEngine();
    long began = System.nanoTime();
    long turnBegan = began;
    for (long now = began;
        engine.executed() < standby.requests() && standby.isWanted();
        now = System.nanoTime()) {
      if (now - began > TIME_ALLOWED_NANOS) {
        LOG.log(
            engine.executed() == 0 ? System.Logger.Level.WARNING : System.Logger.Level.INFO,
            "The warm-up ended early, after {0} requests, so the first real ones may be slow.",
            engine.executed());
        return;
      }
      if (follower.leads()) {
        Replica former = leader;
        leader = follower;
        follower = former;
      }
      if (leader.leads()) {
        engine.beat(leader.way(), follower.way());
      }
      if (now - turnBegan >= TURN_NANOS) {
        turnBegan = now;
        leader.core().stepDown();
      }
      LockSupport.parkNanos(PracticeEngine.BEAT.toNanos());
    }
  }

  private Replica start(PracticePair.Member member) {
    var operator =
        new Operator(board.genesis(), List.of(key), Map.of(MadeUpDecision.BANK, bankKey));
    Executor readers = pair.newWorkers("read", 1);
    var threads =
        new LogCore.Threads(
            member.loop(),
            outside,
            pair.newLoop("forward"),
            pair.newWorkers("work", 1),
            readers,
            readers);
    var service = new Endpoints.Service(List.of(gateway.url()), gateway.token());
    var payouts =
        new PayoutWorld(
            operator,
            new PayoutRules(Instant::now, PayoutRules.USUAL_FIRST_TRY, PayoutRules.USUAL_MAX_AGE),
            new Gateways(
                () -> service,
                loop ->
                    new GatewayLink.Clients(
                        gateway.client(loop, true), gateway.client(loop, false))),
            pair.newLoop("payouts"),
            pair.newLoop("dispatch"),
            readers,
            readers,
            readers,
            IN_HAND);
    StoredObjects objects =
        StoredObjects.localOnly(
            LocalFolder.withoutSyncs(member.dataDir().resolve(LocalFolder.NAME)));
    LaneStores stores = StoreWiring.of(0, pair::newWorkers, objects, Bookkeeper::of);
    var core =
        new LogCore(
            new LogCore.World(
                member.name(),
                0,
                operator,
                threads,
                member.rpc(),
                _ -> PracticePair.NAMES,
                member.replication(),
                stores,
                RECENT_IDS,
                board,
                () -> false,
                Long.MAX_VALUE,
                List::of,
                List::of,
                random,
                RebootProof.none(),
                payouts,
                new Metrics()));
    PracticePort port =
        standby.openPort(
            pair.newLoop("front"),
            routes -> LogRoutes.addTo(core.controls().addTo(routes), core, operator));
    return new Replica(core, new PracticeEngine.Way(port, port.client(outside, true)));
  }
}
