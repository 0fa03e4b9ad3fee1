package org.tallyway.records;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import org.tallyway.client.payout.Remarks;
import org.tallyway.client.records.DatedOutcome;
import org.tallyway.client.records.LanePage;
import org.tallyway.client.records.LoggedDecision;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.Sha256;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.http.Problem;

/** A lane in memory, which gives its history in pages of random sizes. */
final class StandInLane implements LaneSource {
  final List<LoggedDecision> decisions = new ArrayList<>();
  final List<LanePage.Change> changes = new ArrayList<>();
  final Set<LoggedDecision> lost = new HashSet<>();
  volatile LanePage.Unopened unopened = LanePage.Unopened.NONE;
  volatile boolean down;

  /** For a question that is asked in the middle of a made-up history. */
  volatile boolean clockStopped;

  private final SplittableRandom dice;
  private final IntSupplier lanes;
  private long timeMs;

  StandInLane(long seed, IntSupplier lanes) {
    dice = new SplittableRandom(seed);
    this.lanes = lanes;
  }

  synchronized LoggedDecision log(Decision decision, String batch, long atMs) {
    long next = decisions.isEmpty() ? 0 : decisions.getLast().slot() + 1;
    long slot = dice.nextInt(100) == 0 ? Windows.firstSlot(Windows.windowOf(next) + 1) : next;
    decisions.add(new LoggedDecision(slot, decision, "engine", batch, Math.max(timeMs, atMs)));
    return decisions.getLast();
  }

  synchronized void change(
      LoggedDecision logged, PaymentOutcome outcome, long partMinor, long atMs) {
    timeMs = Math.max(timeMs, atMs);
    changes.add(
        new LanePage.Change(
            logged.slot(), new DatedOutcome(outcome, Remarks.ofBank("", partMinor), timeMs)));
  }

  @Override
  public synchronized LanePage page(LanePage.Place from, boolean advance) {
    timeMs = advance && !clockStopped ? Math.max(timeMs, System.currentTimeMillis()) : timeMs;
    int limit = dice.nextInt(1, 300);
    List<LoggedDecision> found = from(from.slot(), limit);
    long next = found.isEmpty() ? from.slot() : found.getLast().slot() + 1;
    List<LanePage.Change> news =
        changes.stream()
            .skip(from.events())
            .limit(limit)
            .takeWhile(change -> change.slot() < next)
            .toList();
    long events = from.events() + news.size();
    return new LanePage(
        check(from.slot(), from.events()),
        found.stream().filter(logged -> !lost.contains(logged)).toList(),
        found.stream()
            .filter(lost::contains)
            .map(logged -> new LanePage.Lost(logged.slot(), logged.loggedAtMs()))
            .toList(),
        unopened,
        news,
        new LanePage.Place(next, events, check(next, events)),
        Optional.of(timeMs).filter(_ -> found.size() < limit && news.size() < limit),
        lanes.getAsInt(),
        false);
  }

  @Override
  public synchronized List<LoggedDecision> decisions(long slot) {
    return from(slot, 3).stream().filter(logged -> !lost.contains(logged)).toList();
  }

  private List<LoggedDecision> from(long slot, int limit) {
    if (down) {
      throw Problem.unavailable("It is down.");
    }
    return decisions.stream().filter(logged -> logged.slot() >= slot).limit(limit).toList();
  }

  private Hash check(long slot, long events) {
    return Sha256.of(
        new Encoder()
            .optional(decisions.stream().filter(logged -> logged.slot() == slot - 1).findFirst())
            .optional(changes.stream().limit(events).skip(Math.max(0, events - 1)).findFirst())
            .toArray());
  }
}
