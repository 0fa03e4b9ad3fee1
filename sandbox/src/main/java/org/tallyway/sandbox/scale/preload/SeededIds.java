package org.tallyway.sandbox.scale.preload;

import java.util.function.ToIntFunction;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.genesis.Genesis;

/**
 * The ids of one preloaded lane's decisions. All have one length, and the log sends each to that
 * lane. It knows an id by its hash, so they reach its index in random order.
 */
record SeededIds(int lane, int lanes, ToIntFunction<Hash> laneOf) {
  /** Among 32 lanes, the 9,000 endings of this length all miss one once in 10^124 ids. */
  private static final int FIRST_ENDING = 1000;

  static SeededIds of(Genesis genesis, int lane) {
    return new SeededIds(lane, genesis.lanes(), genesis::laneOf);
  }

  String id(long decision) {
    String stem = "old-" + (1_000_000_000_000L + decision);
    if (lanes == 1) {
      return stem;
    }
    for (int ending = FIRST_ENDING; ; ending++) {
      String id = stem + "-" + ending;
      if (laneOf.applyAsInt(Decision.hashOfId(id)) == lane) {
        return id;
      }
    }
  }
}
