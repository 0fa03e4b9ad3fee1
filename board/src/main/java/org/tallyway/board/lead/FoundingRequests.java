package org.tallyway.board.lead;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.tallyway.board.block.Block;
import org.tallyway.board.block.WriteKind;
import org.tallyway.ledgerapi.ShardFounding;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.runtime.Loop;

/**
 * The foundings that ledger nodes have asked this very node to record. A founding has no signature,
 * but a ledger asks every party, so each can tell a leader that invents one or leaves one out. On
 * the loop.
 */
public final class FoundingRequests {
  /** A ledger asks again every 2 s at least, until the board has its answer. */
  private static final long MEMORY_NANOS = Duration.ofSeconds(5).toNanos();

  /** Long enough for a leader to be asked twice. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(5).toNanos();

  private record Unmet(long firstAtNanos, long lastAtNanos) {}

  private final Loop loop;

  /** By the item's bytes, when it was last asked for. */
  private final Map<Bytes, Long> asked = new HashMap<>();

  /** By shard, the requests in this term that found no founding on the board. */
  private final Map<Integer, Unmet> unmet = new HashMap<>();

  public FoundingRequests(Loop loop) {
    this.loop = loop;
  }

  /** Notes a ledger's request for a shard that the board has, and that has no founding yet. */
  public void heard(ShardFounding founding) {
    long now = loop.nanoTime();
    forgetOld(now);
    asked.put(Bytes.wrap(founding.toBytes()), now);
    unmet.merge(
        founding.shard(), new Unmet(now, now), (old, _) -> new Unmet(old.firstAtNanos(), now));
  }

  /** Whether this node was asked for every founding in the block. */
  public boolean cover(Block block) {
    return block.kind() != WriteKind.FOUNDINGS || asked.keySet().containsAll(block.items());
  }

  /** Why this node holds the leader to be leaving a founding out, if it does. */
  public Optional<String> grievance() {
    forgetOld(loop.nanoTime());
    return unmet.values().stream()
        .filter(each -> each.lastAtNanos() - each.firstAtNanos() >= PATIENCE_NANOS)
        .findAny()
        .map(_ -> "it leaves out a founding that a ledger keeps asking for");
  }

  /** Gives a new leader its full time. */
  public void termBegan() {
    unmet.clear();
  }

  private void forgetOld(long nowNanos) {
    asked.values().removeIf(at -> nowNanos - at >= MEMORY_NANOS);
    unmet.values().removeIf(each -> nowNanos - each.lastAtNanos() >= MEMORY_NANOS);
  }
}
