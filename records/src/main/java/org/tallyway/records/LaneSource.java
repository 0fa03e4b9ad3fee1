package org.tallyway.records;

import java.util.List;
import org.tallyway.client.records.LanePage;
import org.tallyway.client.records.LoggedDecision;

/** Reads one lane of the log. Calls block, and throw a {@code Problem} if it cannot be read now. */
interface LaneSource {
  /**
   * @param advance whether the lane should first move its time on to the present
   */
  LanePage page(LanePage.Place from, boolean advance);

  /** The first few decisions from a slot on. */
  List<LoggedDecision> decisions(long slot);
}
