package org.tallyway.ledger;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.tallyway.ledgerapi.LedgerWire;
import org.tallyway.replication.Replica;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcRequest;

/**
 * Moves the lead to a replica that the shard's callers can reach. They call only those that their
 * own trust files list, and one that finds no leader keeps asking each of them. So a leader that
 * misses a caller asks the other voters whether it is looking there. One that misses the board asks
 * whether they reach that. On the replica's loop.
 */
final class Reach {
  private static final System.Logger LOG = System.getLogger(Reach.class.getName());
  private static final RpcMethod SEEKERS = RpcMethod.of("ledger.seekers", Role.LEDGER);
  private static final RpcMethod REACHES_BOARD = RpcMethod.of("ledger.reachesBoard", Role.LEDGER);

  private static final long PERIOD_NANOS = Duration.ofMillis(500).toNanos();

  /** Longer than a gateway waits between its sweeps, which it makes even when idle. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(2).toNanos();

  /** If no replica suits every caller, the lead must not circle for ever at full speed. */
  private static final long LONGEST_PATIENCE_NANOS = Duration.ofSeconds(32).toNanos();

  private final Loop loop;
  private final Replica<?> replica;
  private final Peers peers;
  private final BoardRecord board;
  private final Supplier<Pins> pins;
  private final Map<String, Long> calledAt = new HashMap<>();
  private long patience = PATIENCE_NANOS;
  private long nextReview;
  private long handedOverAt;

  Reach(Ledger.World world, Replica<?> replica, Peers peers, BoardRecord board) {
    loop = world.loop();
    pins = world.pins();
    this.replica = replica;
    this.peers = peers;
    this.board = board;
    nextReview = loop.nanoTime();
    handedOverAt = nextReview;
    world
        .rpc()
        .serve(
            SEEKERS,
            loop,
            request -> request.reply(LedgerWire.NAMES.encode(callers(PERIOD_NANOS))));
    world
        .rpc()
        .serve(
            REACHES_BOARD,
            loop,
            request ->
                request.reply(
                    LedgerWire.YES_OR_NO.encode(!replica.leading() && board.isWithinReach())));
  }

  /** Notes a call by a gateway or a pinned watch, whether or not this replica leads. */
  void called(RpcRequest request) {
    calledAt.put(request.caller(), loop.nanoTime());
  }

  void leadershipGained() {
    if (loop.nanoTime() - handedOverAt > 4 * LONGEST_PATIENCE_NANOS) {
      patience = PATIENCE_NANOS;
    }
    nextReview = loop.nanoTime() + patience;
  }

  /**
   * Call it often on a leader.
   *
   * @param needsEveryWatch if not, any one will do, as any one gateway does
   */
  void review(boolean needsEveryWatch) {
    long overdue = loop.nanoTime() - nextReview;
    if (overdue < 0) {
      return;
    }
    if (overdue > PERIOD_NANOS) {
      // This process was frozen, so its callers' silence says nothing, and they must dial again.
      nextReview = loop.nanoTime() + 2 * PATIENCE_NANOS;
      return;
    }
    nextReview = loop.nanoTime() + PERIOD_NANOS;
    peers.askEach(
        SEEKERS,
        (voter, reply) ->
            LedgerWire.NAMES.decode(reply).stream()
                .filter(missed(needsEveryWatch))
                .findFirst()
                .ifPresent(caller -> handOver(voter, caller)));
    if (board.seemsCutOff()) {
      peers.askEach(
          REACHES_BOARD,
          (voter, reply) -> {
            if (LedgerWire.YES_OR_NO.decode(reply) && board.seemsCutOff()) {
              handOver(voter, "the board");
            }
          });
    }
  }

  private Predicate<String> missed(boolean needsEveryWatch) {
    List<String> present = callers(PATIENCE_NANOS);
    Set<String> watches = pins.get().counted().keySet();
    boolean hasWatch = present.stream().anyMatch(watches::contains);
    boolean hasGateway = !watches.containsAll(present);
    return caller ->
        !present.contains(caller)
            && (watches.contains(caller) ? needsEveryWatch || !hasWatch : !hasGateway);
  }

  private void handOver(String voter, String caller) {
    if (replica.handOverTo(voter)) {
      handedOverAt = loop.nanoTime();
      patience = Math.min(2 * patience, LONGEST_PATIENCE_NANOS);
      nextReview = handedOverAt + patience;
      LOG.log(
          Level.WARNING,
          "Handing over to {0}, since {1} reaches that replica and not this one. Check that its"
              + " trust file lists this node.",
          voter,
          caller);
    }
  }

  private List<String> callers(long withinNanos) {
    long now = loop.nanoTime();
    calledAt.values().removeIf(at -> now - at > PATIENCE_NANOS);
    return calledAt.entrySet().stream()
        .filter(call -> now - call.getValue() <= withinNanos)
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }
}
