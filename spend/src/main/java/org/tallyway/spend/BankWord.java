package org.tallyway.spend;

import org.jspecify.annotations.Nullable;
import org.tallyway.spend.Settlement.Ending;

/**
 * What a bank's answer proves of one attempt. An adapter's {@code BankAnswer} stands for one each.
 */
public enum BankWord {
  EXECUTED,
  /** It is refused for good. */
  REJECTED,
  /** It was not executed and never will be: it is fenced, or it provably never left. */
  NEVER,
  /** The bank has it, and may still execute it. */
  UNDER_WAY,
  /** The bank does not have it under way. A copy may still be coming, or may have been paid. */
  ABSENT,
  /** The bank turned one copy of it away. Another may have been paid. */
  TURNED_AWAY,
  /** The bank says things of it that only a person can make sense of. */
  DISPUTED,
  NOTHING;

  /** The ending that this proves, if any. "Not found" proves none. */
  public @Nullable Ending ending() {
    return switch (this) {
      case EXECUTED -> Ending.EXECUTED;
      case REJECTED -> Ending.REJECTED;
      case NEVER -> Ending.RELEASED;
      case UNDER_WAY, ABSENT, TURNED_AWAY, DISPUTED, NOTHING -> null;
    };
  }
}
