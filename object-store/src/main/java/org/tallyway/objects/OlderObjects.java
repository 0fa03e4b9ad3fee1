package org.tallyway.objects;

import java.util.Optional;
import org.tallyway.runtime.store.ObjectId;

/**
 * The part of a catalog whose local copies may be dropped. The newest objects stay, since retries,
 * unfinished payouts and a watch that lags all read those.
 */
record OlderObjects(Catalog whole) implements Catalog {

  @Override
  public long end() {
    return Math.max(0, whole.end() - NEWEST_KEPT);
  }

  @Override
  public Optional<ObjectId> at(long number) {
    return whole.at(number);
  }
}
