package org.tallyway.log.dispatch;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.ObjIntConsumer;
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

  /** The mark of the last stops that did not cover it. */
  long passedStops = -1;

  /** Whether a repeat may have its receipt with no look at the book. */
  boolean takesRepeats;

  /** Its first waiter is kept apart from the rest, so that the usual payout is one object. */
  private final Call firstCall;

  private final int firstIndex;
  private List<Wait> laterWaits = List.of();
  private Delivered known = Delivered.NOT_SENT;
  private PaymentOutcome soFar = PaymentOutcome.AT_BANK;
  private boolean taken;
  private boolean closed;

  /** {@code bank} is the payout's, in a copy that rows share. It is {@code index} to its call. */
  OpenPayout(
      Payable payout,
      String bank,
      Call call,
      int index,
      Source source,
      Priority priority,
      long openedAt,
      long deadline) {
    firstCall = call;
    firstIndex = index;
    slot = payout.slot();
    batch = payout.batch();
    position = payout.position();
    body = payout.body();
    this.bank = bank;
    follower = payout.decision().follows() ? Optional.of(payout.decision()) : Optional.empty();
    this.source = source;
    this.priority = priority;
    this.openedAt = openedAt;
    this.deadline = deadline;
    takesRepeats = source == Source.REQUEST;
  }

  boolean mayGoOn(long now) {
    return !closed
        && now - deadline < 0
        && (source != Source.BATCH
            || firstCall.waiter.isWanted()
            || laterWaits.stream().anyMatch(wait -> wait.call.waiter.isWanted()));
  }

  NextStep.Case asCase() {
    return new NextStep.Case(source, priority, follower.isPresent(), tries);
  }

  /** What it would end with now. */
  Delivered known() {
    return known;
  }

  /** For a waiter that comes later than the first. */
  void join(Call call, int index) {
    if (laterWaits.isEmpty()) {
      laterWaits = new ArrayList<>(1);
    }
    laterWaits.add(new Wait(call, index));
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
    tell(Waiter::reachedBank);
  }

  void sayTried(boolean foundNoRoom) {
    tell((waiter, index) -> waiter.tried(index, foundNoRoom));
  }

  /** Says whether it was untaken until now. */
  boolean sayTaken() {
    if (taken) {
      return false;
    }
    taken = true;
    tell(Waiter::taken);
    return true;
  }

  void sayEnded() {
    tell((waiter, index) -> waiter.ended(index, known));
    closed = true;
  }

  boolean isClosed() {
    return closed;
  }

  private void tell(ObjIntConsumer<Waiter> news) {
    if (closed) {
      return;
    }
    news.accept(firstCall.waiter(), firstIndex);
    for (int i = 0; i < laterWaits.size(); i++) {
      news.accept(laterWaits.get(i).call.waiter(), laterWaits.get(i).index);
    }
  }

  private boolean isDoubted() {
    return known.outcome() == PaymentOutcome.UNKNOWN || known.outcome() == PaymentOutcome.IN_DOUBT;
  }

  private void say(PaymentOutcome outcome) {
    if (outcome != soFar) {
      soFar = outcome;
      tell((waiter, index) -> waiter.delayed(index, outcome));
    }
  }
}
