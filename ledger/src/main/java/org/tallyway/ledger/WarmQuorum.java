package org.tallyway.ledger;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tallyway.replication.Replica;
import org.tallyway.replication.Replica.Holding;

/**
 * How much of one leader's log is <em>sure</em>: held by a majority of warm {@link Peers}. Raft's
 * own majority will not do, since it may be of processes that were started on old disks while this
 * one was frozen. No clock decides what is sure. On the replica's loop.
 */
final class WarmQuorum {
  /** After this, hearing the watches is likely to be quicker than waiting for a warm voter. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(1).toNanos();

  private final Replica<?> replica;
  private final Peers peers;

  /** For each life that is not yet warm, an entry that was proposed after it had begun. */
  private final Map<Long, Long> laterEntries = new HashMap<>();

  private long sure;
  private long owed;
  private long owedSince;

  WarmQuorum(Replica<?> replica, Peers peers) {
    this.replica = replica;
    this.peers = peers;
  }

  boolean holds(long index) {
    return heldByMost() >= index;
  }

  long sureIndex(long applied) {
    if (sure < applied) {
      sure = Math.max(sure, Math.min(applied, heldByMost()));
    }
    return sure;
  }

  /** Takes the word of all the watches, or of a person, that nothing is missing before an entry. */
  void assume(long index) {
    sure = Math.max(sure, index);
  }

  /** Whether entries are being committed without a warm majority. Call it often. */
  boolean isLost(long applied, long now) {
    if (sureIndex(applied) >= owed) {
      owed = applied;
      owedSince = now;
    }
    return now - owedSince > PATIENCE_NANOS;
  }

  /** The processes that Raft counts, and that are not warm. */
  List<Holding> strangers() {
    return replica.holdings().stream()
        .filter(holding -> holding.index() > 0 && !peers.isWarm(holding))
        .toList();
  }

  /** Whether a stranger can become warm only by way of a new entry. */
  boolean needsAnEntry() {
    return strangers().stream().anyMatch(stranger -> !laterEntries.containsKey(stranger.life()));
  }

  /** Notes that these processes had begun before an entry was proposed. */
  void began(List<Holding> processes, long entry) {
    processes.forEach(process -> laterEntries.putIfAbsent(process.life(), entry));
  }

  /** A sure entry that is younger than a process follows all that its forerunners confirmed. */
  void warmStrangers() {
    for (Holding stranger : strangers()) {
      Long entry = laterEntries.get(stranger.life());
      if (entry != null && entry <= Math.min(sure, stranger.index())) {
        peers.warmUp(stranger);
      }
    }
  }

  /** Below zero unless most voters are warm. */
  private long heldByMost() {
    List<String> voters = replica.voters();
    long[] held =
        replica.holdings().stream()
            .filter(holding -> voters.contains(holding.node()) && peers.isWarm(holding))
            .mapToLong(Holding::index)
            .sorted()
            .toArray();
    int majority = voters.size() / 2 + 1;
    return held.length < majority ? -1 : held[held.length - majority];
  }
}
