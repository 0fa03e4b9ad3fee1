package org.tallyway.archive.store;

import java.util.List;
import org.tallyway.runtime.store.DamagedException;

/**
 * Reads streams from end to end, a little at a time, so that damage to old data is found while a
 * peer still has a sound copy. For one thread at a time.
 */
public final class Scrubber {
  private static final int PIECE_BYTES = 256 << 10;

  /** The positions in damage that are tried at once. Garbage makes that cost as much as a piece. */
  private static final int SEEK_BYTES = 4 << 10;

  private final List<SegmentedFile> files;
  private int file;
  private long position;

  /** The size of the stream when its turn began, so that a growing one cannot hold the pass up. */
  private long end = -1;

  /** Whether the position lies in damage that has been reported. */
  private boolean inDamage;

  public Scrubber(List<SegmentedFile> files) {
    this.files = files;
  }

  /**
   * Checks about this many more bytes, and returns whether that ended a pass.
   *
   * @throws DamagedException at a bad record; the next call goes on behind that damage
   */
  public boolean check(long bytes) {
    for (long left = bytes; file < files.size(); nextFile()) {
      if (end < 0) {
        position = files.get(file).start();
        end = files.get(file).size();
      }
      while (position < end) {
        if (left <= 0) {
          return false;
        }
        long from = position;
        if (inDamage) {
          seekSoundRecord();
          left -= PIECE_BYTES;
        } else {
          checkPiece((int) Math.min(left, PIECE_BYTES));
          left -= position - from;
        }
      }
    }
    file = 0;
    return true;
  }

  private void checkPiece(int bytes) {
    SegmentedFile stream = files.get(file);
    try {
      position = stream.check(position, bytes);
    } catch (DamagedException damage) {
      if (position < stream.start()) {
        position = stream.start();
        return;
      }
      inDamage = true;
      throw damage;
    }
  }

  /** A bad record's length is not known, so each position after it is tried. */
  private void seekSoundRecord() {
    SegmentedFile stream = files.get(file);
    position = stream.seek(position, SEEK_BYTES);
    inDamage = stream.soundRecord(position).isEmpty();
  }

  private void nextFile() {
    file++;
    position = 0;
    end = -1;
    inDamage = false;
  }
}
