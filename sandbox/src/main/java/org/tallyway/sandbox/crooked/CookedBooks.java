package org.tallyway.sandbox.crooked;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.tallyway.archive.Archive;
import org.tallyway.log.store.Bookkeeper;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.crypto.Hash;

/** Keeps the lane's books, with a reused ordinal or a second set of counts where the plot says. */
final class CookedBooks implements Bookkeeper {
  private final Archive archive;
  private final Plot plot;

  /** The last ordinal of each account that was cheated, for which the archive's is one too high. */
  private final Map<Hash, Long> renumbered = new HashMap<>();

  CookedBooks(Archive archive, Plot plot) {
    this.archive = archive;
    this.plot = plot;
  }

  @Override
  public long ordinal(long window, Hash tag, Hash commitment) {
    Long last = renumbered.get(tag);
    long ordinal = last == null ? archive.ordinals().next(window, tag) : last + 1;
    boolean reuse = plot.entered(window, tag, commitment).equals(Optional.of(Cheat.REUSE_ORDINAL));
    if (reuse) {
      ordinal--;
    }
    if (reuse || last != null) {
      renumbered.put(tag, ordinal);
    }
    return ordinal;
  }

  @Override
  public void append(List<RawEntry> entries) {
    archive.append(entries);
  }

  /** The second set of counts, while there is one. */
  Optional<FalseCounts> falseCounts() {
    return plot.deed(Cheat.UNDERCOUNT, Cheat.HIDE_ENTRY)
        .map(deed -> new FalseCounts(archive, deed));
  }
}
