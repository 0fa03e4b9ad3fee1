package org.tallyway.replication.placement;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.ToLongFunction;
import org.tallyway.replication.model.Members;

/** Works out from the voters' readings how long a command would take under each. In nanoseconds. */
record Survey(Members members, Map<String, Reading> readings) {
  private static final long UNREACHABLE = LatencyProbes.UNREACHABLE.toNanos();

  /** The sync of a voter that does not answer, which must not pass for quicker than a slow disk. */
  private static final long NEVER = Duration.ofMinutes(1).toNanos();

  /** The round trip between two voters, at its shortest. */
  long distance(String one, String other) {
    return one.equals(other)
        ? 0
        : trip(one, other).or(() -> trip(other, one)).map(Reading.Trip::least).orElse(UNREACHABLE);
  }

  /** From this leader to its quorum and back, if nothing were in the way. */
  long leastCommit(String leader) {
    return quorumTime(voter -> distance(leader, voter));
  }

  /** The same as things are, with lost packets, waits for the processor, and disks. */
  long usualCommit(String leader) {
    return Math.max(sync(leader), quorumTime(voter -> usualTrip(leader, voter) + sync(voter)));
  }

  /** How much of a commit under this leader would be waiting rather than distance. */
  long strain(String leader) {
    return Math.max(0, usualCommit(leader) - leastCommit(leader));
  }

  /** Whether it has lately been slow, or is starved beside a voter that could lead in its place. */
  boolean isShunned(String voter) {
    int percent = of(voter).withheldPercent();
    return of(voter).resting()
        || readings.values().stream()
            .filter(other -> other.fit() && !other.resting())
            .anyMatch(other -> StarvationRule.isStarvedBeside(percent, other.withheldPercent()));
  }

  Reading of(String voter) {
    return Objects.requireNonNull(readings.get(voter));
  }

  /** A starved node asks only while it runs, so the others' view of it counts too. */
  private long usualTrip(String one, String other) {
    return one.equals(other)
        ? 0
        : List.of(trip(one, other), trip(other, one)).stream()
            .flatMap(Optional::stream)
            .mapToLong(Reading.Trip::usual)
            .max()
            .orElse(UNREACHABLE);
  }

  private Optional<Reading.Trip> trip(String from, String to) {
    return Optional.ofNullable(readings.get(from)).flatMap(reading -> reading.to(to));
  }

  private long sync(String voter) {
    return Optional.ofNullable(readings.get(voter)).map(Reading::sync).orElse(NEVER);
  }

  private long quorumTime(ToLongFunction<String> answer) {
    return members.voters().stream().mapToLong(answer).sorted().toArray()[members.quorum() - 1];
  }
}
