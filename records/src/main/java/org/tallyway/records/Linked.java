package org.tallyway.records;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.tallyway.client.records.DatedOutcome;
import org.tallyway.client.records.OpenList;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.records.LinkedRowTable.LinkedRow;

/**
 * All that has been joined about one id: its decision's history, who names it, and what is open.
 */
final class Linked implements Wire {
  /**
   * What is open from one moment until the next step. Nothing is, if the rest is 0.
   *
   * @param mayBePaidMinor a part of what is under way
   */
  record Step(long atMs, OpenList list, long restMinor, long underWayMinor, long mayBePaidMinor)
      implements Wire {
    private static final OpenList[] LISTS = OpenList.values();

    static Step closed(long atMs) {
      return new Step(atMs, OpenList.OWED, 0, 0, 0);
    }

    static Step decode(Decoder in) {
      return new Step(in.number(), in.choice(LISTS), in.number(), in.number(), in.number());
    }

    @Override
    public void encode(Encoder out) {
      out.number(atMs).choice(list).number(restMinor).number(underWayMinor).number(mayBePaidMinor);
    }

    Step from(long laterMs) {
      return new Step(laterMs, list, restMinor, underWayMinor, mayBePaidMinor);
    }

    boolean isOpen() {
      return restMinor > 0;
    }
  }

  final IdKey key;
  final List<DatedOutcome> history = new ArrayList<>();
  final Set<IdKey> successors = new LinkedHashSet<>();

  /** The first few whose {@code ref} names it. A scan for the rest costs as much as all else. */
  final List<IdKey> firstFollowers = new ArrayList<>();

  boolean hasMoreFollowers;

  List<Step> steps = List.of();
  private Optional<Brief> decision = Optional.empty();

  Linked(IdKey key) {
    this.key = key;
  }

  static Linked decode(IdKey key, Decoder in) {
    var linked = new Linked(key);
    linked.decision = in.optional(Brief::decode);
    linked.hasMoreFollowers = in.bool();
    linked.firstFollowers.addAll(in.list(in.remaining(), IdKey::decode));
    linked.history.addAll(in.list(in.remaining(), DatedOutcome::decode));
    linked.successors.addAll(in.list(in.remaining(), IdKey::decode));
    linked.steps = in.list(in.remaining(), Step::decode);
    return linked;
  }

  @Override
  public void encode(Encoder out) {
    out.optional(decision).bool(hasMoreFollowers).list(firstFollowers);
    out.list(history).list(List.copyOf(successors)).list(steps);
  }

  boolean isSeen() {
    return decision.isPresent();
  }

  /** Only for one that {@link #isSeen}. */
  Brief decision() {
    return decision.orElseThrow();
  }

  boolean hasCurrencyOf(Linked other) {
    return decision().currency().equals(other.decision().currency());
  }

  /** When any of these has a row, in order. */
  static Set<Long> momentsOf(List<Linked> some) {
    Set<Long> moments = new TreeSet<>();
    some.forEach(each -> each.history.forEach(row -> moments.add(row.atMs())));
    return moments;
  }

  boolean isAnotherThan(Brief other) {
    return isSeen() && !decision().equals(other);
  }

  void take(LinkedRow row) {
    decision = Optional.of(row.decision());
    history.add(row.after());
  }

  /** After every row of that millisecond. */
  DatedOutcome stateAt(long utcMs) {
    for (DatedOutcome state : history.reversed()) {
      if (state.atMs() <= utcMs) {
        return state;
      }
    }
    return DatedOutcome.NONE;
  }

  Standing standingAt(long utcMs) {
    return Standing.of(stateAt(utcMs));
  }

  Step stepAt(long utcMs) {
    return steps.reversed().stream()
        .filter(step -> step.atMs() <= utcMs)
        .findFirst()
        .orElse(Step.closed(0));
  }
}
