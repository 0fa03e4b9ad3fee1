package org.tallyway.gateway.bank;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * A wait for each thing that has failed, which doubles while it keeps failing. No promise rests on
 * it, so it forgets the oldest when it is full. Any thread may call.
 *
 * @param <K> names a thing
 */
public final class BackOffs<K> {
  private static final int MOST_REMEMBERED = 20_000;

  /** What nobody has tried for this long after its wait is taken to be gone. */
  private static final long MEMORY_NANOS = Duration.ofMinutes(1).toNanos();

  private static final long MOMENT_NANOS = Duration.ofSeconds(5).toNanos();

  private record Wait(long since, long nanos, long until) {}

  private final long firstNanos;
  private final Duration longest;

  /** The wait that began longest ago comes first. */
  private final LinkedHashMap<K, Wait> waits = new LinkedHashMap<>();

  public BackOffs(Duration first, Duration longest) {
    firstNanos = first.toNanos();
    this.longest = longest;
  }

  /** Begins the next wait. A failure during a wait was already under way, and changes nothing. */
  public void failed(K key, long now) {
    failed(key, now, longest);
  }

  /** The same, for a kind of failure whose wait may grow to another length. */
  public synchronized void failed(K key, long now, Duration limit) {
    if (!isWaiting(key, now)) {
      Wait last = waits.get(key);
      long nanos = last == null ? firstNanos : Math.min(2 * last.nanos(), limit.toNanos());
      keep(key, new Wait(last == null ? now : last.since(), nanos, now + nanos));
    }
  }

  /** Begins a long wait at once, for a failure that trying again soon would only repeat. */
  public synchronized void failedForLong(K key, long now, Duration wait) {
    long since = failingSince(key).orElse(now);
    keep(key, new Wait(since, wait.toNanos(), now + wait.toNanos()));
  }

  private void keep(K key, Wait wait) {
    waits.putLast(key, wait);
    if (waits.size() > MOST_REMEMBERED) {
      waits.pollFirstEntry();
    }
  }

  /** Puts back a failure that has been forgotten, with its wait over. */
  public synchronized void recall(K key, long since, long now) {
    if (!remembers(key, now)) {
      waits.putLast(key, new Wait(since, firstNanos, now));
    }
  }

  public synchronized boolean isWaiting(K key, long now) {
    forgetTheOld(now);
    Wait wait = waits.get(key);
    return wait != null && wait.until() - now > 0;
  }

  /** Whether it has failed lately. */
  public synchronized boolean remembers(K key, long now) {
    forgetTheOld(now);
    return waits.containsKey(key);
  }

  /** When the first of its present failures was. */
  public synchronized OptionalLong failingSince(K key) {
    Wait wait = waits.get(key);
    return wait == null ? OptionalLong.empty() : OptionalLong.of(wait.since());
  }

  public synchronized boolean isEmpty(long now) {
    forgetTheOld(now);
    return waits.isEmpty();
  }

  /** What is waiting, or was a moment ago. What is still wanted is tried again within that. */
  public synchronized List<K> failing(long now) {
    return waits.entrySet().stream()
        .filter(entry -> now - entry.getValue().until() < MOMENT_NANOS)
        .map(Map.Entry::getKey)
        .toList();
  }

  public synchronized void forget(K key) {
    waits.remove(key);
  }

  /** Lets everything be tried at once. What fails again waits longer than it last did. */
  public synchronized void endWaits(long now) {
    waits.replaceAll((_, wait) -> new Wait(wait.since(), wait.nanos(), now));
  }

  private void forgetTheOld(long now) {
    while (!waits.isEmpty() && now - waits.firstEntry().getValue().until() > MEMORY_NANOS) {
      waits.pollFirstEntry();
    }
  }
}
