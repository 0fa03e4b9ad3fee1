package org.tallyway.log.dispatch;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import org.tallyway.client.payout.BankDelay;
import org.tallyway.log.book.Book;
import org.tallyway.log.book.Group;
import org.tallyway.log.book.Stage;
import org.tallyway.log.book.Tracked;
import org.tallyway.log.link.Errand;
import org.tallyway.log.link.Notes;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.link.Rounds;
import org.tallyway.log.query.Queues;
import org.tallyway.log.refs.LateTurns;
import org.tallyway.log.refs.OverturnedOutcomes;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.LaneMachine;

/**
 * Takes every unfinished decision to its end or to a person, while this node leads. Each group in
 * the book has errands of its own, so no bank waits for another, and an empty book has none. Used
 * on one loop.
 */
public final class Errands implements Queues {
  private static final Duration BEAT = Duration.ofMillis(250);

  /** Makes the longest pause 2 s, which is how late a bank's return to work is noticed. */
  private static final int MOST_DOUBLINGS = 3;

  /** For so long after the book has changed, facts are read at every beat. */
  private static final int BUSY_BEATS = 8;

  private record Try(long beat, Errand errand, int misses, Tour tour) {}

  /** The errands of one group, or of the lane, which end together. */
  private static final class Tour {
    boolean over;
    Optional<Forecast> forecast = Optional.empty();
  }

  private final Leading leading;
  private final PayoutWorld world;
  private final Lane lane;
  private final FactFollower facts;
  private final PriorityQueue<Try> tries = new PriorityQueue<>(Comparator.comparingLong(Try::beat));
  private final Map<Group, Tour> tours = new HashMap<>();
  private final Map<String, BankProgress> banks = new HashMap<>();
  private volatile Map<Group, Long> sizes = Map.of();
  private Tour term = new Tour();
  private long beat;
  private long lastBusyBeat;
  private long entriesSeen = -1;
  private boolean surveying;

  /** Empty while this node follows. */
  private Optional<Takeover> takeover = Optional.empty();

  Errands(Leading leading, FactFollower facts) {
    this.leading = leading;
    this.facts = facts;
    world = leading.world();
    lane = leading.lane();
    world.loop().every(BEAT, this::beat);
  }

  /** The size of each group that has any, or nothing unless this node leads. Any thread. */
  public Map<Group, Long> sizes() {
    return sizes;
  }

  @Override
  public Optional<Instant> expectedAt(Tracked payout) {
    return queueOf(payout)
        .flatMap(forecast -> forecast.leavesAtUtcMs(payout.slot()))
        .map(Instant::ofEpochMilli);
  }

  @Override
  public Optional<BankDelay> delayOf(Tracked payout) {
    return world.rules().clock().isFrozen(payout.bank())
        ? Optional.of(BankDelay.BANK_FROZEN)
        : queueOf(payout)
            .filter(queue -> queue.isBankDown(payout.slot()))
            .map(_ -> BankDelay.BANK_DOWN);
  }

  private Optional<Forecast> queueOf(Tracked payout) {
    var queue =
        new Group(
            payout.bank(), payout.urgent() ? Stage.TO_HURRY : Stage.TO_CARRY, Optional.empty());
    return Optional.ofNullable(tours.get(queue))
        .filter(_ -> payout.asked() && !payout.awaitsRef() && !world.rules().isBarred(payout))
        .flatMap(tour -> tour.forecast);
  }

  /** The one back-off, in beats. A round that is under way is never left for long. */
  private static long pause(Errand.Step step, int misses) {
    if (step.more()) {
      return step.fruitful() ? 0 : 1;
    }
    long backOff = 1L << misses;
    return Math.min(backOff, step.nextDue().map(wait -> wait.dividedBy(BEAT) + 1).orElse(backOff));
  }

  /** Also called as soon as this node leads. */
  void beat() {
    beat++;

    if (!lane.leadsWhole() || !world.rules().clock().isSettled()) {
      standDown();
      return;
    }
    long entries = lane.machine().map(LaneMachine::bookEntries).orElse(entriesSeen);
    if (entries != entriesSeen && !surveying) {
      lastBusyBeat = beat;
      survey(entries);
    }
    facts.beat(beat - lastBusyBeat < BUSY_BEATS);
    while (!tries.isEmpty() && tries.peek().beat() <= beat) {
      run(tries.remove());
    }
  }

  private void standDown() {
    if (takeover.isPresent()) {
      term.over = true;
      term = new Tour();
      follow(Map.of());
      takeover = Optional.empty();
      entriesSeen = -1;
    }
  }

  private void survey(long entries) {
    surveying = true;
    Rounds.orElse(
            Optional.empty(),
            lane.consult(
                Book::sizes,
                (store, now) -> Map.entry(store.archive().nextSlot(), now),
                world.loop()))
        .thenAcceptAsync(
            found -> {
              surveying = false;
              if (found.isPresent()) {
                entriesSeen = entries;
                if (takeover.isEmpty()) {
                  takeover =
                      Optional.of(
                          new Takeover(
                              leading, found.get().getKey(), world.rules().clock().millis()));
                  Notes notes = leading.notes();

                  run(new Try(beat, new OldReturns(world, lane, notes), 0, term));
                  run(new Try(beat, new LateTurns(world, lane, leading.refs()), 0, term));
                  run(
                      new Try(
                          beat,
                          new OverturnedOutcomes(world, lane, notes, leading.refs()),
                          0,
                          term));
                }
                follow(found.get().getValue());
              }
            },
            world.loop());
  }

  /** Starts the errands of new groups, and ends those of empty ones. */
  private void follow(Map<Group, Long> now) {
    sizes = now;
    tours.forEach((group, tour) -> tour.over = !now.containsKey(group));
    tours.values().removeIf(tour -> tour.over);
    for (Group group : now.keySet()) {
      var tour = new Tour();
      if (group.stage() != Stage.FINISHED
          && group.stage() != Stage.UNCLEARED
          && tours.putIfAbsent(group, tour) == null) {
        List<Errand> errands = new ArrayList<>();
        BankProgress progress =
            banks.computeIfAbsent(group.bank(), _ -> new BankProgress(world.rules()));
        errands.add(new BookReview(leading, group, takeover.orElseThrow(), progress));
        if (group.stage().isCarried()) {
          var reader =
              new BacklogReader(
                  leading, group, progress, round -> tries.add(new Try(beat + 1, round, 0, tour)));
          errands.add(reader);
          if (group.stage() == Stage.TO_CARRY || group.stage() == Stage.TO_HURRY) {
            tour.forecast = Optional.of(new Forecast(world, lane, group, reader));
            errands.add(tour.forecast.get());
          }
        }
        errands.forEach(errand -> run(new Try(beat, errand, 0, tour)));
      }
    }
  }

  private void run(Try last) {
    if (!last.tour().over) {
      Rounds.begun(new Errand.Step(false, false), last.errand()::step)
          .thenAcceptAsync(step -> stepped(last, step), world.loop());
    }
  }

  private void stepped(Try last, Errand.Step step) {
    int misses = step.fruitful() ? 0 : Math.min(last.misses() + 1, MOST_DOUBLINGS);
    var next = new Try(beat + pause(step, misses), last.errand(), misses, last.tour());
    if (next.beat() == beat) {
      run(next);
    } else {
      tries.add(next);
    }
  }
}
