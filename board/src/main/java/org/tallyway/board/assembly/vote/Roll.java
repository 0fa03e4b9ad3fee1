package org.tallyway.board.assembly.vote;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.tallyway.board.assembly.message.Stance;
import org.tallyway.protocol.genesis.Genesis;

/** The latest stance of each party, this one included, and how lately each was heard. */
public final class Roll {
  private static final int HUNG_UP = Integer.MAX_VALUE;

  /** While one life of a party is heard, an earlier one that still speaks is not. */
  private static final int TICKS_TO_YIELD = 10;

  private static final int TICKS_OF_LATE = 40;
  private static final int REMEMBERED_LIVES = 8;

  private static final class Seat {
    final SequencedSet<Long> boots = new LinkedHashSet<>();
    OptionalInt lineage = OptionalInt.empty();

    /** How many lineages have been met. */
    long lives;

    int silentTicks;
    boolean hangingUp;
    OptionalLong welcomeAbove = OptionalLong.empty();
  }

  private final NavigableMap<Integer, Stance> stances = new TreeMap<>();
  private final List<Seat> seats = Stream.generate(Seat::new).limit(Genesis.PARTIES).toList();

  /** Goes on counting where the last life left off. */
  public void inherit(RestartMark mark) {
    for (int party = 0; party < Genesis.PARTIES; party++) {
      RestartMark.Peer peer = mark.peers().get(party);
      seats.get(party).lives = peer.lives();
      seats.get(party).lineage = OptionalInt.of(peer.lineage());
    }
  }

  /** The lineage of a party that was last heard, or 0. */
  int lineageOf(int party) {
    return seats.get(party).lineage.orElse(0);
  }

  long livesOf(int party) {
    return seats.get(party).lives;
  }

  /** By party, in rising order. */
  public Map<Integer, Stance> stances() {
    return stances;
  }

  public Optional<Stance> of(int party) {
    return Optional.ofNullable(stances.get(party));
  }

  /** False for a stance that a later one has overtaken. */
  public boolean isNews(int party, Stance stance) {
    Seat seat = seats.get(party);
    Stance last = stances.get(party);
    return last == null
        || (last.boot() == stance.boot()
            ? stance.serial() >= last.serial()
            : !seat.boots.contains(stance.boot()) || seat.silentTicks >= TICKS_TO_YIELD);
  }

  public void hear(int party, Stance stance) {
    Seat seat = seats.get(party);
    Stance last = stances.put(party, stance);
    seat.silentTicks = 0;
    if (last == null || last.boot() != stance.boot()) {
      OptionalInt lineage = OptionalInt.of(RestartMark.lineageOf(stance.boot()));
      seat.lives += lineage.equals(seat.lineage) ? 0 : 1;
      seat.lineage = lineage;
      seat.welcomeAbove = OptionalLong.empty();
      seat.boots.addLast(stance.boot());
      if (seat.boots.size() > REMEMBERED_LIVES) {
        seat.boots.removeFirst();
      }
    }
  }

  /** Forgets a node that has lost its seat, so that nothing which it said counts any more. */
  public void vacate(int party) {
    stances.remove(party);
    seats.get(party).boots.clear();
    seats.get(party).silentTicks = HUNG_UP;
  }

  /** It takes effect at the next tick, when the party's last messages are in. */
  public void hungUp(int party) {
    seats.get(party).hangingUp = true;
  }

  public void tick() {
    for (Seat seat : seats) {
      seat.silentTicks =
          seat.hangingUp || seat.silentTicks == HUNG_UP ? HUNG_UP : seat.silentTicks + 1;
      seat.hangingUp = false;
    }
  }

  public int silentTicks(int party) {
    return seats.get(party).silentTicks;
  }

  public boolean hasHungUp(int party) {
    return silentTicks(party) == HUNG_UP;
  }

  /**
   * What this node knows of each party's life. It welcomes one once it has decided a block above
   * all that it had backed when it first heard from that life.
   *
   * @param admitted whether this node remembers all that it has backed
   */
  public List<Stance.Sighting> sightings(boolean admitted, long highestBacked, long decided) {
    List<Stance.Sighting> sightings = new ArrayList<>();
    for (Seat seat : seats) {
      if (!admitted || seat.boots.isEmpty()) {
        seat.welcomeAbove = OptionalLong.empty();
      } else if (seat.welcomeAbove.isEmpty()) {
        seat.welcomeAbove = OptionalLong.of(Math.max(highestBacked, decided));
      }
      sightings.add(
          new Stance.Sighting(
              seat.boots.isEmpty() ? 0 : seat.boots.getLast(),
              seat.lives,
              decided > seat.welcomeAbove.orElse(Long.MAX_VALUE),
              seat.silentTicks < TICKS_OF_LATE));
    }
    return sightings;
  }
}
