package org.tallyway.archive.store;

import org.tallyway.runtime.store.AppendFile;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.Directory;

/**
 * A second copy of the end of a stream, of any length. It is a file that is named by where it
 * starts, and that only grows. For one thread at a time.
 */
public final class SpareTail {
  private static final int RUN_BYTES = 1 << 20;

  private final Directory directory;
  private final SegmentedFile stream;

  /** Where the file starts whose end is known not to be torn. */
  private long checkedFrom = -1;

  public SpareTail(Directory directory, SegmentedFile stream) {
    this.directory = directory;
    this.stream = stream;
  }

  /** Blocks until it durably holds the stream's records in that span, up to the first bad one. */
  public void keep(long from, long to) {
    if (from == to) {
      return;
    }
    String name = nameAt(from);
    if (checkedFrom != from && exists(name) && directory.isShared(name)) {
      directory.delete(name);
    }
    try (AppendFile file = directory.open(name)) {
      if (checkedFrom != from && file.size() > 0) {
        file.truncate(file.soundSize(0));
      }
      checkedFrom = from;
      extend(file, from, to);
      file.sync();
    } catch (DamagedException inTheCopy) {
      directory.delete(name);
    }
  }

  private void extend(AppendFile file, long from, long to) {
    try {
      for (long at = from + file.size(); at < to; at = from + file.size()) {
        file.appendAll(stream.readAll(at, stream.check(at, (int) Math.min(RUN_BYTES, to - at))));
      }
    } catch (DamagedException amongTheFlaws) {
      // The next call goes on from here, once the stream is mended.
    }
  }

  /** Deletes every copy but the one that starts here. */
  public void dropAllBut(long from) {
    directory.names().stream()
        .filter(name -> name.startsWith(prefix()) && !name.equals(nameAt(from)))
        .forEach(directory::delete);
  }

  /** Puts the sound records of the copy that starts here in place of the stream's bad ones. */
  public void mendFrom(long from) {
    if (!exists(nameAt(from))) {
      return;
    }
    try (AppendFile file = directory.open(nameAt(from))) {
      long end = file.soundSize(0);
      for (long at = 0; at < end; ) {
        int run = file.soundBytes(at, (int) Math.min(RUN_BYTES, end - at));
        long next = at + (run > 0 ? run : SegmentedFile.span(file.read(at).length));
        stream.mend(from + at, file.readAll(at, next));
        at = next;
      }
    }
  }

  private boolean exists(String name) {
    return directory.names().contains(name);
  }

  private String nameAt(long from) {
    return prefix() + from;
  }

  private String prefix() {
    return "spared-" + stream.name() + "-";
  }
}
