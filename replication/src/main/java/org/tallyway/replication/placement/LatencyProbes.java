package org.tallyway.replication.placement;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.replication.log.GroupLog;
import org.tallyway.replication.wire.Links;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.RecentTimes;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcResult;

/**
 * Times this replica's disk, and its round trip to each other voter. The question shares the
 * entries' connection and loop, so whatever holds them up holds it up. Its answer is the voter's
 * own {@link Reading}.
 */
final class LatencyProbes {
  /** The time given to a voter that does not answer. */
  static final Duration UNREACHABLE = Duration.ofSeconds(1);

  private static final int KEPT = 10;

  /** No rule acts on round trips this short. */
  private static final long SHORT_NANOS = Duration.ofMillis(5).toNanos();

  /** Half the time for which a reading counts. */
  private static final long LONGEST_REST_NANOS = UNREACHABLE.toNanos() / 2;

  private static final byte[] QUESTION = {};

  private record Heard(Reading reading, long at) {}

  private final Loop loop;
  private final GroupLog log;
  private final Links links;
  private final RpcMethod method;
  private final Map<String, RecentTimes> trips = new TreeMap<>();
  private final Map<String, Heard> heard = new TreeMap<>();
  private final RecentTimes syncs = new RecentTimes(KEPT);
  private final RecentTimes pauses = new RecentTimes(KEPT);
  private final Map<String, Long> answeredUpTo = new TreeMap<>();
  private long pauseNanos;
  private long heldUpNanos;
  private long soundedAt;
  private int shortTrips;
  private long lastSyncNanos;
  private boolean syncing;
  private long syncingSince;

  LatencyProbes(Loop loop, GroupLog log, Links links, RpcMethod method) {
    this.loop = loop;
    this.log = log;
    this.links = links;
    this.method = method;
    syncs.add(0);
    pauses.add(0);
  }

  /** With {@code mayRest}, it asks less often while every voter answers at once. */
  void sound(List<String> others, boolean mayRest) {
    trips.keySet().retainAll(others);
    answeredUpTo.keySet().retainAll(others);
    long now = loop.nanoTime();
    heard.values().removeIf(last -> now - last.at() > UNREACHABLE.toNanos());
    long unanswered =
        others.stream()
            .filter(node -> answeredUpTo.getOrDefault(node, soundedAt) != soundedAt)
            .count();
    long forQuorum = 2 * unanswered > others.size() ? now - soundedAt : 0;
    heldUpNanos =
        Math.max(Math.max(forQuorum, pauseNanos), Math.max(syncOwedFor().toNanos(), lastSyncNanos));
    pauses.add(pauseNanos);
    pauseNanos = 0;
    timeDisk(now);
    if (mayRest
        && shortTrips == others.size()
        && now - soundedAt < LONGEST_REST_NANOS
        && trips.values().stream()
            .allMatch(times -> times.count() == KEPT && times.usual() < SHORT_NANOS)) {
      return;
    }
    soundedAt = now;
    shortTrips = 0;
    for (String node : others) {
      links
          .to(node)
          .ifPresent(
              peer -> peer.call(method, QUESTION, UNREACHABLE, end -> ended(node, now, end)));
    }
  }

  /** Takes the time by which a timer of this node's was late. */
  void notePause(long nanos) {
    pauseNanos = Math.max(pauseNanos, nanos);
  }

  /** The longest wait for the disk, the processor or a quorum between the last two soundings. */
  long heldUpJustNow() {
    return heldUpNanos;
  }

  List<Reading.Trip> trips() {
    return trips.entrySet().stream()
        .map(to -> new Reading.Trip(to.getKey(), to.getValue().least(), to.getValue().usual()))
        .toList();
  }

  /**
   * An entry's usual wait on this node. A sync that outlasts the kept times would otherwise seem
   * quick whenever it has just begun.
   */
  long sync() {
    // With a backlog, one timing is many syncs long.
    long last = Math.max(log.recentSyncNanos(), syncing ? lastSyncNanos : 0);
    return Math.max(
        Math.max(syncs.usual(), pauses.usual()), last > Placement.PERIOD.toNanos() ? last : 0);
  }

  /** For how long the disk has owed the sync that is being timed. */
  Duration syncOwedFor() {
    return Duration.ofNanos(syncing ? loop.nanoTime() - syncingSince : 0);
  }

  /** The readings of the other voters that have answered lately. */
  Map<String, Reading> readings() {
    Map<String, Reading> readings = new TreeMap<>();
    heard.forEach((node, last) -> readings.put(node, last.reading()));
    return readings;
  }

  Optional<Reading> lastOf(String node) {
    return Optional.ofNullable(heard.get(node)).map(Heard::reading);
  }

  boolean hasAnsweredWithin(String node, long nanos) {
    Heard last = heard.get(node);
    return last != null && loop.nanoTime() - last.at() <= nanos;
  }

  private void ended(String node, long sentAt, RpcResult result) {
    long now = loop.nanoTime();
    boolean answered = false;
    if (result instanceof RpcResult.Reply(byte[] body)) {
      answered = true;
      answeredUpTo.put(node, sentAt);
      shortTrips += sentAt == soundedAt && now - sentAt < SHORT_NANOS ? 1 : 0;
      heard.put(node, new Heard(Decoder.parse(body, Reading::decode), now));
    }
    trips
        .computeIfAbsent(node, _ -> new RecentTimes(KEPT))
        .add(answered ? now - sentAt : UNREACHABLE.toNanos());
  }

  private void timeDisk(long now) {
    if (syncing) {
      syncs.add(now - syncingSince);
      return;
    }
    syncing = true;
    syncingSince = now;
    log.afterSync(
        () -> {
          syncing = false;
          lastSyncNanos = loop.nanoTime() - now;
          syncs.add(lastSyncNanos);
        });
  }
}
