package org.tallyway.ledger;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import org.tallyway.client.board.marks.HeldMark;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.runtime.Loop;

/**
 * Whether another copy of the shard could still grant. To renew its lease, a copy must change the
 * block's mark or six notes. So once the mark and four notes have stood still for a lease, no copy
 * has one. A resumption then replaces only what it saw standing still, which keeps it so. See
 * journal/resuming-beside-the-original.md. On the replica's loop.
 */
final class Stillness {
  /** The second is for clocks that run at different rates. */
  static final Duration NEEDED = Lease.LENGTH.plusSeconds(1);

  /** A resumption that the board has not taken by then is void, and can be ordered again. */
  private static final Duration TIME_TO_RECORD = Duration.ofSeconds(30);

  /**
   * An older reading says nothing of now. It is well under {@link #NEEDED}, so that no note can
   * have changed and come to rest again unseen.
   */
  private static final Duration FRESH = Duration.ofSeconds(10);

  /** No board node has this name. */
  private static final String BLOCK = "";

  /** It held this value from {@code since} until at least {@code until}. */
  private record Reading(Object value, long since, long until) {
    boolean isStill(long now) {
      return until - since >= NEEDED.toNanos() && now - until < FRESH.toNanos();
    }
  }

  private final Loop loop;
  private final Map<String, Reading> readings = new HashMap<>();
  private Map<String, Object> atResumption = Map.of();
  private long resumedAt;

  Stillness(Loop loop) {
    this.loop = loop;
  }

  void sawMark(HeldMark held, long askedAt) {
    saw(BLOCK, held, askedAt);
  }

  void sawNote(String node, Bytes held, long askedAt) {
    saw(node, held, askedAt);
  }

  private void saw(String place, Object value, long askedAt) {
    Reading last = readings.get(place);
    long since = last != null && last.value().equals(value) ? last.since() : loop.nanoTime();
    readings.put(place, new Reading(value, since, askedAt));
  }

  /** Empty while another copy may hold a lease. A copy that runs again changes the value. */
  OptionalLong since(boolean notesCount) {
    Reading block = readings.get(BLOCK);
    if (block == null || !block.isStill(loop.nanoTime())) {
      return OptionalLong.empty();
    }
    if (!notesCount) {
      return OptionalLong.of(block.since());
    }
    return readings.entrySet().stream()
        .filter(each -> !each.getKey().equals(BLOCK) && each.getValue().isStill(loop.nanoTime()))
        .mapToLong(each -> Math.max(each.getValue().since(), block.since()))
        .sorted()
        .skip(Genesis.QUORUM - 1L)
        .findFirst();
  }

  /** Call as a resumption is proposed. */
  void resuming() {
    resumedAt = loop.nanoTime();
    atResumption =
        readings.entrySet().stream()
            .filter(each -> each.getValue().isStill(resumedAt))
            .collect(Collectors.toMap(Map.Entry::getKey, each -> each.getValue().value()));
  }

  boolean markStoodStill(HeldMark held) {
    return held.equals(atResumption.get(BLOCK))
        && loop.nanoTime() - resumedAt < TIME_TO_RECORD.toNanos();
  }

  boolean noteStoodStill(String node, Bytes held) {
    return held.equals(atResumption.get(node));
  }
}
