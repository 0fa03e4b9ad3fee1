package org.tallyway.archive.board;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.crypto.Hash;

/**
 * The demands whose answers are probably waiting for a block, so that a pass over a flood need not
 * fetch them again. For one loop.
 */
final class QueuedAnswers {
  /** A lying board node may say that an answer is queued, and take only the oldest. */
  private static final int MOST_SKIPS = 5;

  /** For each demand, how many passes have skipped it since its answer was sent. */
  private Map<Hash, Integer> lastPass = new HashMap<>();

  private Map<Hash, Integer> thisPass = new HashMap<>();
  private @Nullable Hash oldest;
  private boolean metOldest;

  void beginPass(long openDemands) {
    lastPass = openDemands < AnswerTurns.FLOOD ? new HashMap<>() : thisPass;
    thisPass = new HashMap<>();
    metOldest = false;
  }

  void sent(Hash demand) {
    thisPass.put(demand, 0);
  }

  /** Ask once in a pass about each open demand, oldest first. */
  boolean skips(Hash demand) {
    Integer skips = lastPass.get(demand);
    if (skips == null) {
      return false;
    }
    if (!metOldest) {
      metOldest = true;
      // The queue has not moved for a whole pass, so the board has lost it.
      if (demand.equals(oldest)) {
        lastPass.clear();
        return false;
      }
      oldest = demand;
    }
    if (skips < MOST_SKIPS) {
      thisPass.put(demand, skips + 1);
    }
    return skips < MOST_SKIPS;
  }
}
