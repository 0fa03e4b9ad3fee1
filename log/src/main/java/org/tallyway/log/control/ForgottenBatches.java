package org.tallyway.log.control;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.tallyway.log.state.Lane;
import org.tallyway.runtime.Loop;

/** Tells people of batches that stay open, since their payouts neither age nor need a person. */
public final class ForgottenBatches {
  private static final Duration PATIENCE = Duration.ofHours(1);
  private static final Duration PERIOD = Duration.ofSeconds(2);

  private final Lane lane;
  private final Loop loop;

  /** Followers count too, so that a change of leader does not begin the wait again. */
  private final Map<String, Long> firstSeen = new TreeMap<>();

  private volatile List<String> overdue = List.of();

  public ForgottenBatches(Lane lane, Loop loop) {
    this.lane = lane;
    this.loop = loop;
    // The first lane has every batch.
    if (lane.number() == 0) {
      loop.every(PERIOD, this::review);
    }
  }

  /** Any thread. */
  public Stream<String> concerns() {
    List<String> names = overdue;
    return names.stream()
        .limit(1)
        .filter(_ -> lane.replica().leading())
        .map(
            first ->
                "Batches have been open for over an hour, and are not being paid: %s, of %s in all. See `tallyway batch list`, and approve or cancel each."
                    .formatted(first, names.size()));
  }

  private void review() {
    long now = loop.nanoTime();
    lane.machine()
        .map(machine -> machine.clearing().standings().keySet())
        .ifPresent(
            open -> {
              firstSeen.keySet().retainAll(open);
              overdue =
                  open.stream()
                      .filter(
                          name ->
                              now - firstSeen.computeIfAbsent(name, _ -> now) > PATIENCE.toNanos())
                      .toList();
            });
  }
}
