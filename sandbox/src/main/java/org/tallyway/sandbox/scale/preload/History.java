package org.tallyway.sandbox.scale.preload;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.tallyway.protocol.receipt.BatchHeader;
import org.tallyway.protocol.window.Windows;
import org.tallyway.runtime.config.JsonFiles;
import org.tallyway.runtime.config.PrivateFiles;

/**
 * The shape of a preloaded lane. Everything in it follows from these numbers, so that a scenario
 * can work out where the entries are, and several machines with the same keys build the same bytes.
 *
 * @param leaves at least this many, in a few nearly full windows spread among void ones
 * @param sample at least this many of the leaves keep their entries; the rest keep only a hash
 * @param ids made-up keys that fill the id index
 */
public record History(long leaves, long windows, int subjects, int sample, long ids) {
  private static final int LEAST_USED_WINDOWS = 8;

  /** The busy account has one sampled entry in five, and the ordinary one a thousandth as many. */
  private static final int BUSY_EVERY = 5;

  private static final int ORDINARY_EVERY = 1000 * BUSY_EVERY;

  public History {
    require(sample >= 2 && sample <= leaves, "the sample must be from 2 to the number of leaves");
    require(subjects >= 1 && subjects <= leaves, "there must be from 1 subject to one a leaf");
    require(ids >= 0 && ids <= leaves, "there cannot be more ids than leaves");
    require(windows >= usedWindows(leaves), "the leaves need " + usedWindows(leaves) + " windows");
  }

  /** The history that a deployment was given. */
  public static History of(Path directory) {
    return JsonFiles.read(file(directory), Saved.class, "Run `tallyway scale preload`.").history();
  }

  void save(Path directory) {
    PrivateFiles.publish(file(directory), JsonFiles.text(new Saved(JsonFiles.VERSION, this)));
  }

  record Saved(int version, History history) {}

  private static Path file(Path directory) {
    return directory.resolve("history.json");
  }

  private static int usedWindows(long leaves) {
    return Math.max(LEAST_USED_WINDOWS, Math.toIntExact(Math.ceilDiv(leaves, Windows.SIZE)));
  }

  /** How many windows are not void. */
  public int usedWindows() {
    return usedWindows(leaves);
  }

  /** The number of the nth window that is not void. */
  public long window(int nth) {
    return nth * (windows / usedWindows());
  }

  /** The used slots of each such window: a whole number of the largest signed batches. */
  public int used() {
    long batches = Math.ceilDiv(leaves, (long) usedWindows() * BatchHeader.MAX_COUNT);
    return (int) batches * BatchHeader.MAX_COUNT;
  }

  /** The slot of the nth leaf. */
  long slot(long nth) {
    return Windows.firstSlot(window((int) (nth / used()))) + nth % used();
  }

  public int sampledPerWindow() {
    return Math.ceilDiv(sample, usedWindows());
  }

  /** How many entries are kept. */
  public int sampled() {
    return sampledPerWindow() * usedWindows();
  }

  /** The slot of the nth kept entry, which lies at random within its own stretch of its window. */
  public long sampledSlot(int nth) {
    int stretch = used() / sampledPerWindow();
    return Windows.firstSlot(window(nth / sampledPerWindow()))
        + (long) (nth % sampledPerWindow()) * stretch
        + new SplittableRandom(nth).nextInt(stretch);
  }

  /**
   * Kept entries' slots, evenly spread. Seeds that differ by less than their spacing share none.
   */
  public long[] spreadSlots(int count, long seed) {
    require(count <= sampled(), "the log has only " + sampled() + " kept entries");
    int offset = Math.floorMod(seed, sampled() / count);
    return LongStream.range(0, count)
        .map(i -> sampledSlot((int) (i * sampled() / count) + offset))
        .toArray();
  }

  /** An account that has all its entries kept, and a great many of them. */
  public int busyAccount() {
    return subjects;
  }

  /** An account that has all its entries kept, and few of them. */
  public int ordinaryAccount() {
    return subjects + 1;
  }

  /** How many entries the busy or the ordinary account has. */
  public int entriesOf(int account) {
    return account == busyAccount()
        ? Math.ceilDiv(sampled(), BUSY_EVERY)
        : Math.ceilDiv(sampled() - 1, ORDINARY_EVERY);
  }

  int accountOfSampled(int nth, int otherwise) {
    if (nth % BUSY_EVERY == 0) {
      return busyAccount();
    }
    return nth % ORDINARY_EVERY == 1 ? ordinaryAccount() : otherwise;
  }
}
