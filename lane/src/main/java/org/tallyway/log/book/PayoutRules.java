package org.tallyway.log.book;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.tallyway.client.payout.Remarks;
import org.tallyway.client.payout.WaitReason;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;

/**
 * When the log carries a payout by itself, and when it leaves it to a person. Only {@link #review}
 * turns an age into a need for a person, and all else reads that from the book.
 *
 * @param firstTry how long a node keeps trying a payout that it has in hand
 * @param maxAge someone may have paid by hand what has waited this long, so it is not sent
 */
public record PayoutRules(Calendar clock, Duration firstTry, Duration maxAge) {
  public static final Duration USUAL_MAX_AGE = Duration.ofHours(6);

  /** A bank may take 20 s. */
  public static final Duration USUAL_FIRST_TRY = Duration.ofSeconds(25);

  static final int TURNS_IN_AGE_LIMIT = 16;

  /** This makes the longest pause a minute, under the usual limit. */
  private static final int PAUSES_IN_AGE_LIMIT = 360;

  /** This long after its first try, a node has reported unless it has died. */
  private static final Duration REPORTING = Duration.ofSeconds(3);

  /** Most payments that the engine makes by itself are over by then. */
  private static final Duration FIRST_LOOK = Duration.ofSeconds(3);

  /** A transfer settles within days, even across a holiday. */
  private static final Duration LONGEST_AT_BANK = Duration.ofDays(7);

  /** A payout's age up to the last moment at which its queue moved, or at which it joined that. */
  private record Age(long stoodMs, long movedUtcMs) {}

  /**
   * The one rule for whether the log may present a payout now. It may not if that is withheld or
   * cancelled, or a person may be dealing with it. One that follows another must then pass its ref.
   */
  public boolean isBarred(Tracked payout) {
    return payout.withheld()
        || payout.cancelling()
        || (!payout.isFinished() && payout.asked() && (payout.stopped() || isTooOld(payout)));
  }

  /** Whether only a stop bars it, of which no person has been told. */
  public boolean mayGoOn(Tracked payout) {
    return payout.stopped()
        && !payout.heldBack()
        && !payout.needsPerson()
        && !payout.cancelling()
        && !isTooOld(payout);
  }

  /** Until it reaches its age limit. */
  public Duration timeLeft(Tracked payout) {
    Age age = ageOf(payout);
    long frozenMs = clock.frozenMs(payout.bank(), age.movedUtcMs);
    return maxAge.minusMillis(
        age.stoodMs + Math.max(0, clock.millis() - age.movedUtcMs - frozenMs));
  }

  /**
   * A payout does not age while its bank takes those before it. Each standstill between two turns
   * counts, and no turn helps one that was overdue already.
   */
  private Age ageOf(Tracked payout) {
    List<Turn> turns = payout.turns();
    long forgottenBefore = turns.size() == Turn.KEPT ? turns.getFirst().utcMs() : 0;
    long pauseMs = turns.isEmpty() ? 0 : longestPause().toMillis();
    long stoodMs = 0;
    long moved = payout.sinceUtcMs();
    for (Turn turn : turns) {
      if (!waitedFor(payout, turn) || turn.sinceUtcMs() - moved >= maxAge.toMillis()) {
        continue;
      }
      long from = Math.max(moved, forgottenBefore);
      long gapMs = turn.utcMs() - from;
      if (gapMs > pauseMs) {
        gapMs -= clock.frozenMs(payout.bank(), from) - clock.frozenMs(payout.bank(), turn.utcMs());
      }
      if (gapMs > pauseMs) {
        if (stoodMs + gapMs >= maxAge.toMillis()) {
          break;
        }
        // Its own queue would have had a turn by then, so any more was another's movement.
        long movedMs = Math.min(turn.movement().msSince(from), 2 * betweenTurns().toMillis());
        stoodMs += Math.max(0, gapMs - movedMs);
      }
      moved = Math.max(moved, turn.utcMs());
    }
    return new Age(stoodMs, moved);
  }

  private boolean waitedFor(Tracked payout, Turn turn) {
    return turn.slot() <= payout.slot()
        && (turn.hurried() || !payout.urgent())
        && (!payout.isMarked() || turn.utcMs() <= payout.markedUtcMs())
        && turn.utcMs() - clock.millis() < REPORTING.toMillis();
  }

  /** A queue or a batch that moves on again within this time has not stood still. */
  public Duration longestPause() {
    Duration slowTrip = Collections.min(List.of(firstTry, maxAge.dividedBy(2)));
    return Collections.max(List.of(maxAge.dividedBy(PAUSES_IN_AGE_LIMIT), slowTrip));
  }

  /** Whether a queue that has moved on to this payout should be given another {@link Turn}. */
  public boolean needsTurn(Tracked payout) {
    return clock.millis() - ageOf(payout).movedUtcMs >= betweenTurns().toMillis();
  }

  public Duration betweenTurns() {
    return maxAge.dividedBy(TURNS_IN_AGE_LIMIT);
  }

  public boolean isTooOld(Tracked payout) {
    return !timeLeft(payout).isPositive();
  }

  /** How long a repeat of a payout may keep it being sent. */
  public Duration repeatsTime() {
    return firstTry.compareTo(maxAge) < 0 ? firstTry : maxAge;
  }

  /** Whether a repeat may only be reported, since sending it could outlast the age limit. */
  public boolean barsRepeat(Tracked payout) {
    return isBarred(payout) || (payout.asked() && timeLeft(payout).compareTo(repeatsTime()) < 0);
  }

  /**
   * Whether a decision is too new to ask about. One that is dated well into the future is not, so a
   * wrong date hides nothing.
   */
  public boolean isTooNew(Stage stage, long sinceUtcMs) {
    Duration rest =
        switch (stage) {
          case NEW -> FIRST_LOOK;
          case IN_HAND -> leftInHand();
          default -> Duration.ZERO;
        };
    return Math.abs(clock.millis() - sinceUtcMs) < rest.toMillis();
  }

  /**
   * The leader that took a payout may have died, and the next must find out while it may be sent.
   */
  private Duration leftInHand() {
    return Collections.min(List.of(firstTry.plus(REPORTING), maxAge.dividedBy(2)));
  }

  public boolean isOlder(Tracked decision, Duration age) {
    return Math.max(0, clock.millis() - decision.sinceUtcMs()) >= age.toMillis();
  }

  /**
   * The next step for an unfinished decision that nobody has in hand.
   *
   * @param report the ledger's word, which was asked for after the book was read
   * @param readUtcMs when the book was read
   */
  public Optional<Note> review(Tracked had, long readUtcMs, PaymentReport report) {
    long slot = had.slot();
    // What came back reaches the book only through the ledger's changes, and so in order.
    PaymentOutcome heard =
        report.outcome() == PaymentOutcome.RETURNED ? PaymentOutcome.PAID : report.outcome();
    if (heard != PaymentOutcome.UNKNOWN && heard != had.outcome()) {
      Remarks remarks = heard == PaymentOutcome.REJECTED ? Remarks.of(report) : Remarks.NONE;
      // One that was stopped for its ref keeps that reason.
      Note.Next next = had.stopped() && had.awaitsRef() ? Note.Next.NO_CHANGE : Note.Next.CARRY;
      return Optional.of(new Note(slot, heard, next, remarks));
    }
    if (had.withheld()) {
      return Optional.empty();
    }
    if (Math.max(had.sinceUtcMs(), had.markedUtcMs()) - clock.millis() >= REPORTING.toMillis()) {
      return Optional.of(new Note(slot, Note.Next.REDATE));
    }
    if (had.outcome() == PaymentOutcome.NOT_SENT && !had.stopped()) {
      return isBarred(had)
          ? Optional.of(new Note(slot, Note.Next.STOP))
          : Optional.of(new Note(slot, Note.Next.CARRY)).filter(_ -> !had.handedBack());
    }
    boolean explained = had.remarks().reason().filter(why -> why != WaitReason.UNKNOWN).isPresent();
    return reasonFor(had, Duration.ofMillis(readUtcMs - had.markedUtcMs()), heard)
        .map(Remarks::waiting)
        .filter(waiting -> had.asked() && !explained && !waiting.equals(had.remarks()))
        .map(waiting -> new Note(slot, PaymentOutcome.UNKNOWN, Note.Next.NO_CHANGE, waiting));
  }

  /** How soon a doubt or a stopped payout can be listed, if it was too soon when it was read. */
  public Optional<Duration> untilListed(Tracked had, long readUtcMs) {
    long dueUtcMs = had.markedUtcMs() + dyingDown().toMillis();
    return had.isMarked() && dueUtcMs > readUtcMs
        ? Optional.of(Duration.ofMillis(Math.max(0, dueUtcMs - clock.millis())))
        : Optional.empty();
  }

  private Optional<WaitReason> reasonFor(Tracked had, Duration marked, PaymentOutcome heard) {
    if (had.outcome() == PaymentOutcome.NOT_SENT) {
      return Optional.of(whyUnsent(had, heard)).filter(_ -> marked.compareTo(dyingDown()) >= 0);
    }
    boolean overdue = clock.millis() - ageOf(had).movedUtcMs >= LONGEST_AT_BANK.toMillis();
    if (had.outcome() == PaymentOutcome.AT_BANK) {
      return Optional.of(WaitReason.LONG_AT_BANK).filter(_ -> overdue);
    }
    // Gateways settle a doubt within seconds, if its bank lets them.
    return Optional.of(WaitReason.IN_DOUBT)
        .filter(_ -> overdue || marked.compareTo(dyingDown()) >= 0);
  }

  private WaitReason whyUnsent(Tracked had, PaymentOutcome heard) {
    if (heard == PaymentOutcome.UNKNOWN) {
      return WaitReason.UNKNOWN;
    } else if (had.heldBack()) {
      return WaitReason.OVER_LIMIT;
    } else if (had.awaitsRef()) {
      return WaitReason.AWAITING_REF;
    }
    return isTooOld(had) ? WaitReason.TOO_OLD : WaitReason.REFUSED;
  }

  /**
   * How long after a stop a try may still be under way, unless its process is frozen. No request
   * for it leaves after its age limit, and a gateway claims nothing 45 s after a request came.
   */
  private Duration dyingDown() {
    return firstTry.multipliedBy(2);
  }
}
