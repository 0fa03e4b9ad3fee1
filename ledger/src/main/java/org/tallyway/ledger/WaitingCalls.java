package org.tallyway.ledger;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.tallyway.protocol.payment.SlotId;

/**
 * Calls that wait at the {@link Door}, in the order of their coming. But a lane's turn goes to its
 * earliest receipts, so those that were turned away and come again do not go to the back.
 *
 * @param <T> a call
 */
final class WaitingCalls<T> {
  private record Place(int lane, long slot, long arrival) {}

  private static final Comparator<Place> EARLIER =
      Comparator.comparingLong(Place::slot).thenComparingLong(Place::arrival);

  private final SequencedMap<T, Optional<Place>> asTheyCame = new LinkedHashMap<>();
  private final Map<Integer, NavigableMap<Place, T>> byLane = new HashMap<>();
  private long arrivals;

  /**
   * @param first empty for a call that keeps its own turn
   */
  void add(T call, Optional<SlotId> first) {
    Optional<Place> place = first.map(slot -> new Place(slot.lane(), slot.slot(), arrivals++));
    asTheyCame.put(call, place);
    place.ifPresent(its -> laneOf(its).put(its, call));
  }

  boolean isEmpty() {
    return asTheyCame.isEmpty();
  }

  T longestWaiting() {
    return asTheyCame.firstEntry().getKey();
  }

  T removeNext() {
    T next =
        asTheyCame
            .firstEntry()
            .getValue()
            .map(place -> laneOf(place).firstEntry().getValue())
            .orElseGet(this::longestWaiting);
    remove(next);
    return next;
  }

  void remove(T call) {
    Objects.requireNonNull(asTheyCame.remove(call)).ifPresent(place -> laneOf(place).remove(place));
  }

  private NavigableMap<Place, T> laneOf(Place place) {
    return byLane.computeIfAbsent(place.lane(), _ -> new TreeMap<>(EARLIER));
  }
}
