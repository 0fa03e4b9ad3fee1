package org.tallyway.replication.log;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.tallyway.replication.model.Entry;
import org.tallyway.replication.model.Eras;
import org.tallyway.replication.model.Position;

/**
 * The last entries of a log that was found with no era's name at its end. Only their contents tell
 * it from another history with the same terms, so a leader must send them again before the log goes
 * on. Commands and joins carry random numbers and times, so two histories do not end alike.
 */
public final class UnnamedEnd {
  /** How many committed entries are compared, if the leader still has them. */
  private static final int LENGTH = 256;

  /** Those still to be compared, by index. */
  private final NavigableMap<Long, Integer> checksums = new TreeMap<>();

  private long end;
  private boolean vouchedFor = true;

  /** Notes where the log has got to, while it is read at start. */
  void recovered(Position last, long commit) {
    end = last.index();
    vouchedFor = end == 0 || last.era() != Eras.UNNAMED;
    checksums.tailMap(end, false).clear();
    checksums.headMap(vouchedFor ? end : commit - LENGTH, true).clear();
  }

  /** Notes an entry, while the log is read at start. */
  void recovered(Entry entry, int era) {
    if (era == Eras.UNNAMED) {
      checksums.put(entry.index(), checksum(entry));
    }
  }

  /** Gives up entries that this log has dropped since, which no leader's could be compared with. */
  public void forgetThrough(long index) {
    checksums.headMap(index, true).clear();
  }

  /** Whether entries that follow a position of this log would pass over some to be compared. */
  public boolean isSkippedBy(Position previous) {
    if (previous.index() > end) {
      // Only this node can have added to the log, as its leader.
      checksums.clear();
      vouchedFor = true;
    }
    return !checksums.isEmpty() && previous.index() >= checksums.firstKey();
  }

  /** The index from which the leader is to send again. */
  public long first() {
    return checksums.firstKey();
  }

  /**
   * Gives up the older half, since a leader that offers a jump no longer has it. Returns whether
   * anything is left to ask for.
   */
  public boolean askForLess() {
    if (!checksums.isEmpty()) {
      checksums.headMap((checksums.firstKey() + end) / 2, true).clear();
    }
    return !checksums.isEmpty();
  }

  /** Takes the leader's next entry, and returns false if it shows the log to be another history. */
  public boolean compare(Entry theirs, Outline own) {
    Integer checksum = checksums.remove(theirs.index());
    if (checksum == null) {
      return true;
    }
    if (theirs.index() > own.last().index() || own.at(theirs.index()).term() != theirs.term()) {
      checksums.clear();
      return true;
    }
    vouchedFor = true;
    return checksum == checksum(theirs);
  }

  /** True once, if the comparison has ended with no entry to compare. */
  public boolean endedInDoubt() {
    boolean doubt = !vouchedFor && checksums.isEmpty();
    vouchedFor |= doubt;
    return doubt;
  }

  private static int checksum(Entry entry) {
    var crc = new CRC32C();
    crc.update(entry.toBytes());
    return (int) crc.getValue();
  }
}
