package org.tallyway.spend;

import java.time.Duration;
import java.util.Optional;
import org.tallyway.runtime.Halt;
import org.tallyway.spend.Settlement.Ending;

/**
 * When a person's word may end a held attempt that its bank has not. A false "executed" pays nobody
 * twice. The other two invite a second payment, so they wait until no copy of the transfer can
 * still be on its way, and give way to whatever the bank says when it is asked once more.
 */
public final class RulingRule {
  /** Why a ruling is not taken. */
  public enum Obstacle {
    /** The gateway that was granted the attempt may still send it. */
    TOO_YOUNG,
    /** Its bank cannot bar it, and the process that was granted it may be frozen as it sends. */
    SENDER_MAY_SEND,
    /** This gateway has no way to ask the bank. */
    BANK_NOT_SERVED,
    /** Only the rail that it went by can say that it does not have it. */
    OTHER_RAIL,
    /** A request with its key may still reach the bank. */
    KEY_MAY_ARRIVE,
    BANK_HAS_IT,
    BANK_SILENT,
    BANK_DISPUTES_IT
  }

  /** How this gateway can reach the attempt's bank. */
  public enum Reach {
    NONE,
    OTHER_RAIL,
    OWN_RAIL
  }

  private RulingRule() {}

  /**
   * @param untilLastArrival what the {@link KeyRule} says, or zero at a bank without keys
   * @param goneGateway one that the person vouches has stopped for good, or empty text
   */
  public static Optional<Obstacle> beforeAsking(
      Ending ruled, OpenClaim held, Reach reach, Duration untilLastArrival, String goneGateway) {
    if (!held.isOverdue() || held.ageMillis() < Deadlines.STANDARD.rulingAge().toMillis()) {
      return Optional.of(Obstacle.TOO_YOUNG);
    }
    if (ruled == Ending.EXECUTED) {
      return Optional.empty();
    }
    if (held.sendingGateway().filter(gateway -> !gateway.equals(goneGateway)).isPresent()) {
      return Optional.of(Obstacle.SENDER_MAY_SEND);
    }
    return switch (reach) {
      case NONE -> Optional.of(Obstacle.BANK_NOT_SERVED);
      case OTHER_RAIL -> Optional.of(Obstacle.OTHER_RAIL).filter(_ -> ruled == Ending.RELEASED);
      case OWN_RAIL ->
          Optional.of(Obstacle.KEY_MAY_ARRIVE).filter(_ -> untilLastArrival.isPositive());
    };
  }

  /**
   * For a word that proves no ending. One that does is recorded in place of the ruling.
   *
   * @param overruleBank whether the person vouches that the transfer is lost for good. That can
   *     close an attempt as rejected, and never frees its receipt.
   */
  public static Optional<Obstacle> afterAsking(Ending ruled, BankWord word, boolean overruleBank) {
    if (ruled == Ending.EXECUTED || (ruled == Ending.REJECTED && overruleBank)) {
      return Optional.empty();
    }
    return switch (word) {
      case ABSENT, TURNED_AWAY -> Optional.empty();
      case DISPUTED -> Optional.of(Obstacle.BANK_DISPUTES_IT).filter(_ -> ruled == Ending.RELEASED);
      case UNDER_WAY -> Optional.of(Obstacle.BANK_HAS_IT);
      case NOTHING -> Optional.of(Obstacle.BANK_SILENT);
      case EXECUTED, REJECTED, NEVER ->
          throw Halt.because("a ruling was weighed against the bank's own ending");
    };
  }
}
