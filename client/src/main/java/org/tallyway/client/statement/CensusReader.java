package org.tallyway.client.statement;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import org.tallyway.protocol.statement.Census;
import org.tallyway.protocol.statement.CensusPage;
import org.tallyway.protocol.statement.CensusRequest;
import org.tallyway.protocol.statement.ProvenEntry;
import org.tallyway.protocol.statement.StatementPage;
import org.tallyway.protocol.statement.WatchWord;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;

/**
 * Reads an account's leaves in one lane by slot, as the union of what the watches list. Where the
 * operator has misnumbered them, an ordinal no longer names one leaf, so no other order will do.
 */
final class CensusReader {
  private static final int PAGE_ENTRIES = 256;
  private static final int MAX_FAILURES = 3;

  private final List<Listing> listings = new ArrayList<>();
  private final Function<CertifiedEntry, Optional<StatementEntry>> accept;
  private long lastSlot = -1;

  private CensusReader(Function<CertifiedEntry, Optional<StatementEntry>> accept) {
    this.accept = accept;
  }

  /**
   * Reads the leaves that each watch has counted.
   *
   * @param accept verifies the lane's next entry, and is empty if that is false
   * @param fellSilent is told of a census whose watch stopped answering before the end of its list
   */
  static CensusReader ofCounted(
      List<CensusPoll.Reply> watches,
      Function<CertifiedEntry, Optional<StatementEntry>> accept,
      Consumer<WatchWord<Census>> fellSilent) {
    var reader = new CensusReader(accept);
    for (CensusPoll.Reply reply : watches) {
      Census census = reply.census();
      var first = new CensusRequest(census.lane(), census.windows(), 0, 1, PAGE_ENTRIES);
      reader.listings.add(new Listing(reply.watch(), first, () -> fellSilent.accept(reply.word())));
    }
    return reader;
  }

  /** Reads the leaves from one window up to another, however far each watch has counted. */
  static CensusReader ofWindows(
      List<CensusPoll.Reply> watches,
      long fromWindow,
      long endWindow,
      long fromOrdinal,
      Function<CertifiedEntry, Optional<StatementEntry>> accept) {
    var reader = new CensusReader(accept);
    for (CensusPoll.Reply reply : watches) {
      var first =
          new CensusRequest(
              reply.census().lane(),
              endWindow,
              Windows.firstSlot(fromWindow),
              Math.min(fromOrdinal, Decoder.MAX_NUMBER),
              PAGE_ENTRIES);
      reader.listings.add(new Listing(reply.watch(), first, () -> {}));
    }
    return reader;
  }

  /** The next leaf that any watch can prove. A watch that offers a false one is asked no more. */
  Optional<StatementEntry> next() {
    while (true) {
      listings.removeIf(listing -> !listing.fill());
      if (listings.isEmpty()) {
        return Optional.empty();
      }
      Listing lowest = Collections.min(listings, Comparator.comparingLong(Listing::nextSlot));
      CertifiedEntry offered = lowest.page.remove();
      if (offered.leaf().slot() > lastSlot) {
        Optional<StatementEntry> entry = accept.apply(offered);
        if (entry.isPresent()) {
          lastSlot = offered.leaf().slot();
          return entry;
        }
        listings.remove(lowest);
      }
    }
  }

  /** One watch's list, and the rest of the last page that it gave. */
  private static final class Listing {
    final Queue<CertifiedEntry> page = new ArrayDeque<>();
    private final AccountWitness watch;
    private final CensusRequest first;
    private final Runnable fellSilent;
    private long fromSlot;
    private long fromOrdinal;

    Listing(AccountWitness watch, CensusRequest first, Runnable fellSilent) {
      this.fellSilent = fellSilent;
      this.watch = watch;
      this.first = first;
      fromSlot = first.fromSlot();
      fromOrdinal = first.fromOrdinal();
    }

    long nextSlot() {
      return page.element().leaf().slot();
    }

    /** Whether there is more. */
    boolean fill() {
      for (int tries = 0; page.isEmpty() && tries < MAX_FAILURES; tries++) {
        var request =
            new CensusRequest(first.lane(), first.windows(), fromSlot, fromOrdinal, PAGE_ENTRIES);
        Optional<CensusPage> reply = watch.census(request).join();
        if (reply.isPresent()) {
          return take(reply.get().page());
        }
      }
      if (page.isEmpty()) {
        fellSilent.run();
      }
      return !page.isEmpty();
    }

    private boolean take(StatementPage given) {
      try {
        for (ProvenEntry proof : given.entries()) {
          var entry = new CertifiedEntry(given.certificate(), proof);
          require(entry.leaf().slot() >= fromSlot, "the slots do not rise");
          fromSlot = entry.leaf().slot() + 1;
          fromOrdinal =
              Math.max(fromOrdinal, Math.min(entry.leaf().ordinal() + 1, Decoder.MAX_NUMBER));
          page.add(entry);
        }
        return !page.isEmpty();
      } catch (InvalidException malformed) {
        return false;
      }
    }
  }
}
