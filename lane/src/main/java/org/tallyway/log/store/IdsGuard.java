package org.tallyway.log.store;

import java.util.Optional;
import java.util.function.Supplier;
import org.tallyway.log.ids.StoredIds;

/**
 * The ids' background work ends once the store is impaired, so that a rebuild has the files alone.
 */
record IdsGuard(Pipeline pipeline) implements StoredIds.Guard {
  @Override
  public <T> Optional<T> read(Supplier<T> reader) {
    return pipeline.read(reader);
  }

  @Override
  public boolean isWanted() {
    return pipeline.isWanted() && !pipeline.isImpaired();
  }
}
