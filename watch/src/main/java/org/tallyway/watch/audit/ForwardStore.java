package org.tallyway.watch.audit;

import org.tallyway.archive.counts.BareCounts;
import org.tallyway.runtime.store.DamagedException;

/** Where the counts of one lane's {@link ForwardAudit} are kept. It is used on the lane's loop. */
public interface ForwardStore {
  /** Whether any were opened, and not discarded since. */
  boolean exists();

  /** Opens them, or empty ones if there are none. Throws {@link DamagedException}. */
  BareCounts open();

  /** Deletes them, and closes them first if they are open. */
  void discard();
}
