package org.tallyway.archive;

import org.tallyway.archive.counts.CountsMap;
import org.tallyway.archive.counts.CountsMark;
import org.tallyway.archive.counts.Links;
import org.tallyway.archive.counts.OldJournal;
import org.tallyway.archive.counts.UndoLog;
import org.tallyway.archive.window.WindowStore;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.Directory;
import org.tallyway.runtime.store.KeyValue;

/** Opens an archive's counts, and brings those of an earlier release into today's layout. */
final class CountsFiles {
  private static final String NAME = "counts";

  /** An old journal is read in pieces of one part in this many of the heap. */
  private static final int HEAP_SHARES = 6;

  private record LinksOf(WindowStore windows) implements Links {
    @Override
    public boolean leadsTo(long link, Hash tag, long ordinal) {
      return windows.leadsToLocalEntry(link, tag, ordinal);
    }

    @Override
    public boolean isAcceptedWithoutSums(long link, Hash tag, long ordinal) {
      return windows.accepts(link, tag, ordinal);
    }

    @Override
    public boolean leadsIntoLoss(long link) {
      return windows.leadsIntoLoss(link);
    }
  }

  private CountsFiles() {}

  /**
   * An old journal is only copied. It stays the truth until a manifest with the new mark is saved,
   * so a crash before that has the copy made again.
   *
   * @throws DamagedException if the files are shorter than the mark, or an old journal is bad
   */
  static CountsMap open(Directory directory, CountsMark mark, WindowStore windows, UndoLog undo) {
    long sealed = windows.sealedWindows();
    Hash root = sealed == 0 ? CountsTree.EMPTY_ROOT : windows.sealed(sealed - 1).countsRoot();
    var files = new CountsMap.Files(directory, NAME, CountsMap.SEGMENT_BYTES);
    return switch (mark) {
      case CountsMark.Paged paged ->
          new CountsMap(
              files,
              root.equals(CountsTree.EMPTY_ROOT) && paged.root().incomplete()
                  ? CountsMark.EMPTY
                  : paged,
              root,
              sealed,
              undo,
              new LinksOf(windows));
      case CountsMark.Journal journal -> {
        var counts =
            new CountsMap(
                files, CountsMark.EMPTY, CountsTree.EMPTY_ROOT, sealed, undo, new LinksOf(windows));
        try {
          OldJournal.copy(
              directory, journal, counts, Runtime.getRuntime().maxMemory() / HEAP_SHARES);
          if (!counts.root().equals(root)) {
            throw new DamagedException("The stored counts do not give the last seal's root.");
          }
        } catch (DamagedException damage) {
          counts.close();
          throw damage;
        }
        yield counts;
      }
    };
  }

  /** The mark itself if its files are there, or else one under which every page is borrowed. */
  static CountsMark usable(Directory directory, CountsMark mark) {
    try {
      switch (mark) {
        case CountsMark.Paged paged ->
            CountsMap.checkOpens(
                new CountsMap.Files(directory, NAME, CountsMap.SEGMENT_BYTES), paged);
        case CountsMark.Journal journal -> OldJournal.check(directory, journal);
      }
      return mark;
    } catch (DamagedException damage) {
      return CountsMark.lost(mark);
    }
  }

  /**
   * Reads every record that the mark needs.
   *
   * @throws DamagedException at the first bad one
   */
  static void verify(Directory directory, CountsMark mark, WindowStore windows, KeyValue index) {
    if (mark instanceof CountsMark.Journal journal) {
      OldJournal.check(directory, journal);
    } else {
      try (CountsMap counts = open(directory, mark, windows, UndoLog.none(index))) {
        var _ = counts.scrub(Long.MAX_VALUE);
      }
    }
  }
}
