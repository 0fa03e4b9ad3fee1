package org.tallyway.log.intake;

import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.log.DecisionResult.Delay;
import org.tallyway.client.log.DecisionResult.Refusal;
import org.tallyway.log.book.BatchStanding;
import org.tallyway.log.brakes.LaneBatches;
import org.tallyway.log.windows.Obstacle;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.runtime.json.Codes;

/** The results that carry no receipt. */
final class NoReceiptResults {
  /** The reason of an "unknown" that may have no slot. */
  static final String LEADER_CHANGED = "leader_changed";

  private static final long SOON_MILLIS = 50;
  private static final long LATER_MILLIS = 250;
  private static final String TERMS_AWAITED =
      "The lane is taking up the standing or the account form of the decision's bank.";

  private static final List<String> ELSEWHERE =
      IntStream.range(0, Genesis.MAX_LANES)
          .mapToObj(lane -> "This id is for lane " + lane + " to answer, and it has not.")
          .toList();

  private NoReceiptResults() {}

  static DecisionResult unknownBank(String id) {
    return againstTerms(id, "bank must be one of this deployment's banks");
  }

  static DecisionResult retiredBank(String id) {
    return againstTerms(id, "bank has been retired, and takes no new decisions");
  }

  /** In a lane that is added later, the account could have room. */
  static DecisionResult fullBucket(String id) {
    return againstTerms(id, "account is new, and its bucket of the lane's counts map is full");
  }

  /** The operator may change the terms, and then only a bar stops a repeat from being paid. */
  static DecisionResult againstTerms(String id, String why) {
    return invalid(id, why + "; before you pay under another id or by hand, cancel this id");
  }

  static DecisionResult bankAwaited(String id) {
    return new DecisionResult.Retry(
        id,
        Delay.NO_WINDOW,
        "The lane's leader lacks the key or the amendment of the decision's bank.",
        LATER_MILLIS);
  }

  static DecisionResult termsAwaited(String id) {
    return new DecisionResult.Retry(id, Delay.NO_WINDOW, TERMS_AWAITED, SOON_MILLIS);
  }

  /** It has no reason of its own, since programs that know only two must still read it. */
  static DecisionResult barred(String id) {
    return invalid(id, "id was barred by a cancellation, so no decision can have it");
  }

  static DecisionResult takenInAnotherForm(String id) {
    return new DecisionResult.Refused(
        id,
        Refusal.ID_CONFLICT,
        "A decision has this id in another Unicode form. Look the id up to see it.");
  }

  /** Of the last answers, only this one tells every engine that the id may have been paid. */
  static DecisionResult entryLost(String id) {
    return new DecisionResult.Refused(
        id,
        Refusal.ID_CONFLICT,
        "This id has a decision whose entry is lost, so the log cannot tell whether it is this one. It may have been paid: look the id up, and do not issue it anew.");
  }

  static DecisionResult outsideBatch(String id) {
    return new DecisionResult.Refused(
        id,
        Refusal.ID_CONFLICT,
        "This decision was logged for its receipt alone, so it cannot join a batch. Its receipt may still be paid.");
  }

  /** For a repeat that asks for a receipt. */
  static DecisionResult withheld(DecisionResult.Issued whole, boolean overLimit, boolean ended) {
    return new DecisionResult.Pending(
        new DecisionResult.Issued(
            whole.id(),
            whole.lane(),
            whole.slot(),
            whole.window(),
            Receipt.withoutPrivatePart(whole.receipt())),
        overLimit,
        ended);
  }

  /**
   * Why a batch that stands so takes no new decision, if it does not. See {@link LaneBatches#open}.
   */
  static Optional<DecisionResult> shutOutOf(Optional<BatchStanding.Phase> batch, String id) {
    return switch (batch.orElse(BatchStanding.Phase.CLOSING)) {
      case OPEN -> Optional.empty();
      case CLOSING ->
          Optional.of(
              new DecisionResult.Retry(
                  id,
                  Delay.NO_WINDOW,
                  "The batch is being approved, or lane 0 does not say how it stands.",
                  LATER_MILLIS));
      case NONE ->
          Optional.of(
              againstTerms(id, "batch is new, and " + LaneBatches.MAX_OPEN + " others are open"));
      case APPROVED, CANCELLED ->
          Optional.of(
              new DecisionResult.Refused(
                  id,
                  Refusal.BATCH_CLOSED,
                  "The batch is "
                      + Codes.of(batch.orElseThrow())
                      + ", and takes no more. Name another."));
    };
  }

  static DecisionResult invalid(String id, String why) {
    return new DecisionResult.Refused(id, Refusal.INVALID, why);
  }

  static DecisionResult conflict(String id) {
    return new DecisionResult.Refused(
        id, Refusal.ID_CONFLICT, "This id is taken by a different decision.");
  }

  static DecisionResult overloaded(String id) {
    return new DecisionResult.Retry(
        id, Delay.OVERLOADED, "The log has more decisions in hand than it may queue.", SOON_MILLIS);
  }

  static DecisionResult noLeader(String id) {
    return new DecisionResult.Retry(
        id, Delay.NO_LEADER, "The decision's lane has no leader just now.", SOON_MILLIS);
  }

  static DecisionResult unchecked(String id) {
    return new DecisionResult.Retry(
        id,
        Delay.NO_WINDOW,
        "The log cannot yet read whether this payment came before, as under another spelling of its id.",
        SOON_MILLIS);
  }

  /** For the relay, which follows it. To a client it is a retry like any other. */
  static DecisionResult elsewhere(String id, int lane) {
    return new DecisionResult.Retry(id, Delay.NO_LEADER, ELSEWHERE.get(lane), SOON_MILLIS);
  }

  /** The lane that a result sends its decision to, if it is one of {@link #elsewhere}. */
  static OptionalInt laneNamedBy(DecisionResult result) {
    int lane =
        result instanceof DecisionResult.Retry retry ? ELSEWHERE.indexOf(retry.detail()) : -1;
    return lane < 0 ? OptionalInt.empty() : OptionalInt.of(lane);
  }

  static DecisionResult blocked(String id, Obstacle obstacle) {
    return new DecisionResult.Retry(id, obstacle.reason(), obstacle.detail(), LATER_MILLIS);
  }

  static DecisionResult leaderChanged(String id) {
    return new DecisionResult.Unknown(
        id, LEADER_CHANGED, "The lane's leader did not answer. Send the same decision again.");
  }

  static DecisionResult keyMissing(String id) {
    return new DecisionResult.Unknown(
        id, "key_missing", "The decision has its slot, but this node lacks that window's key.");
  }

  /** Whether a try in a moment is likely to give a better result, as after an election. */
  static boolean passesSoon(DecisionResult result) {
    return (result instanceof DecisionResult.Retry retry
            && (retry.reason() == Delay.NO_LEADER || retry.detail().equals(TERMS_AWAITED)))
        || (result instanceof DecisionResult.Unknown unknown
            && unknown.reason().equals(LEADER_CHANGED));
  }
}
