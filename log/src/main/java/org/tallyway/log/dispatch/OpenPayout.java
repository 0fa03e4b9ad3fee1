package org.tallyway.log.dispatch;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import org.tallyway.client.payout.Priority;
import org.tallyway.log.link.Delivered;
import org.tallyway.log.state.LeafBatch;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.KeyedBody;
import org.tallyway.protocol.decision.PaymentOutcome;

/** One row of {@link OpenPayouts}. Any thread may read its final fields. */
final class OpenPayout {
  static final Comparator<OpenPayout> OLDEST_FIRST = Comparator.comparingLong(row -> row.slot);

  /** One list's waiter. It joins {@code told} at its first news since it last caught up. */
  static final class Call {
    private final Waiter waiter;
    private final Queue<Call> told;
    private boolean behind;

    Call(Waiter waiter, Queue<Call> told) {
      this.waiter = waiter;
      this.told = told;
    }

    Waiter waiter() {
      if (!behind) {
        behind = true;
        told.add(this);
      }
      return waiter;
    }

    void catchUp() {
      behind = false;
      waiter.caughtUp();
    }
  }

  private record Wait(Call call, int index) {}

  final long slot;
  final LeafBatch batch;
  final int position;
  final KeyedBody body;
  final String bank;

  /** Its decision, if that names another. */
  final Optional<Decision> follower;

  final long openedAt;

  Source source;
  Priority priority;

  /** No step begins after this, so none is sent beyond its age limit. */
  long deadline;

  int tries;

  /** Whether a repeat may have its receipt with no look at the book. */
  boolean takesRepeats;

  private final List<Wait> waits = new ArrayList<>(1);
  private Delivered known = Delivered.NOT_SENT;
  private PaymentOutcome soFar = PaymentOutcome.AT_BANK;
  private boolean taken;

  OpenPayout(Payable payout, Source source, Priority priority, long openedAt, long deadline) {
    slot = payout.slot();
    batch = payout.batch();
    position = payout.position();
    body = payout.body();
    bank = payout.decision().bank();
    follower = payout.decision().follows() ? Optional.of(payout.decision()) : Optional.empty();
    this.source = source;
    this.priority = priority;
    this.openedAt = openedAt;
    this.deadline = deadline;
    takesRepeats = source == Source.REQUEST;
  }

  boolean mayGoOn(long now) {
    return now - deadline < 0
        && (source != Source.BATCH || waits.stream().anyMatch(wait -> wait.call.waiter.isWanted()));
  }

  NextStep.Case asCase() {
    return new NextStep.Case(source, priority, follower.isPresent(), tries);
  }

  /** What it would end with now. */
  Delivered known() {
    return known;
  }

  void add(Call call, int index) {
    waits.add(new Wait(call, index));
  }

  /** For a waiter that comes later than the first. */
  void join(Call call, int index) {
    add(call, index);
    if (taken) {
      call.waiter().taken(index);
    }
    call.waiter().delayed(index, soFar);
  }

  /** "Not sent" speaks for one try, so it never replaces an earlier doubt. */
  void tried(Delivered heard) {
    if (heard.isTaken() || heard.outcome() == PaymentOutcome.UNKNOWN || !isDoubted()) {
      known = heard;
    }
  }

  /** Takes the ledger's word, which speaks for every try. */
  void reported(Delivered word) {
    known = word;
  }

  /** Tells its waiters how it stands, while it is at no gateway. */
  void sayDelayed() {
    say(isDoubted() ? PaymentOutcome.IN_DOUBT : known.outcome());
  }

  void sayOnItsWay() {
    if (soFar == PaymentOutcome.NOT_SENT) {
      say(PaymentOutcome.AT_BANK);
    }
  }

  void sayReachedBank() {
    waits.forEach(wait -> wait.call.waiter().reachedBank(wait.index));
  }

  void sayTried(boolean foundNoRoom) {
    waits.forEach(wait -> wait.call.waiter().tried(wait.index, foundNoRoom));
  }

  /** Says whether it was untaken until now. */
  boolean sayTaken() {
    if (taken) {
      return false;
    }
    taken = true;
    waits.forEach(wait -> wait.call.waiter().taken(wait.index));
    return true;
  }

  void sayEnded() {
    waits.forEach(wait -> wait.call.waiter().ended(wait.index, known));
  }

  private boolean isDoubted() {
    return known.outcome() == PaymentOutcome.UNKNOWN || known.outcome() == PaymentOutcome.IN_DOUBT;
  }

  private void say(PaymentOutcome outcome) {
    if (outcome != soFar) {
      soFar = outcome;
      waits.forEach(wait -> wait.call.waiter().delayed(wait.index, outcome));
    }
  }
}
