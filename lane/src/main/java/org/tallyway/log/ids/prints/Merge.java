package org.tallyway.log.ids.prints;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.crypto.Sha256;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.store.AppendFile;
import org.tallyway.runtime.store.Directory;

/** Writes one {@link PrintFile} from two inputs. An entry that both have is kept once. */
final class Merge {
  /** Fuller pages would spill more often, and each spill costs a look-up a second read. */
  private static final double FILL = 0.97;

  /** One large sync at the end would hold up the syncs of the replicated log on the same disk. */
  private static final int PAGES_IN_SYNC = 512;

  private final Range range;
  private final Page page;
  private final int homes;
  private final AppendFile file;
  private final @Nullable Filter filter;
  private final BooleanSupplier wanted;
  private final long[] prints;
  private final int[] blocks;
  private final List<byte[]> unwritten = new ArrayList<>();
  private int inPage;
  private int pages;
  private long count;

  /** An entry below this fingerprint surely fits the page, while that has fewer than so many. */
  private long safeBelow;

  private int safeCount;

  private Merge(
      Range range,
      Page page,
      long expected,
      AppendFile file,
      int filterBits,
      BooleanSupplier wanted) {
    this.range = range;
    this.page = page;
    this.file = file;
    this.wanted = wanted;
    homes = 1 + (int) (page.bitsFor(expected, range.size()) / (Page.ROOM_BITS * FILL));
    filter = filterBits == 0 ? null : new Filter(range, expected * filterBits);
    prints = new long[page.mostEntries()];
    blocks = new int[page.mostEntries()];
  }

  /**
   * The file is durable on return.
   *
   * @param filterBits for each entry, or 0 for no filter
   * @throws CancellationException once it is no longer wanted
   */
  static PrintFile of(
      Input one,
      Input other,
      Range range,
      Directory directory,
      long serial,
      int filterBits,
      BooleanSupplier wanted) {
    long expected = one.count() + other.count();
    int mostBlock = Math.max(one.mostBlock(), other.mostBlock());
    var page =
        Page.suiting(range, expected, Math.min(one.leastBlock(), other.leastBlock()), mostBlock);
    long stamp =
        Sha256.of(
                new Encoder().i64(one.stamp()).i64(other.stamp()).put(range).i64(serial).toArray())
            .w0();
    // After a crash, a merge may be repeated while its first result still waits to be deleted.
    for (List<String> taken = directory.names(); taken.contains(PrintFile.nameOf(stamp)); ) {
      stamp++;
    }
    try (AppendFile file = directory.open(PrintFile.nameOf(stamp))) {
      var merge = new Merge(range, page, expected, file, filterBits, wanted);
      merge.run(one.entries(), other.entries());
      var listing =
          new PrintFile.Listing(stamp, merge.count, page, mostBlock, merge.homes, merge.pages);
      return new PrintFile(directory, range, listing, merge.filter);
    }
  }

  private void run(Cursor one, Cursor other) {
    long first = one.print();
    long second = other.print();
    while (first != Cursor.END || second != Cursor.END) {
      long order = first == second ? (long) one.block() - other.block() : first - second;
      if (order < 0) {
        add(first, one.block());
        first = one.next();
      } else {
        if (order > 0) {
          add(second, other.block());
        }
        second = other.next();
      }
    }
    do {
      endPage(false);
    } while (pages < homes);
    file.appendAll(unwritten);
    file.sync();
  }

  private void add(long print, int block) {
    if (print >= safeBelow || inPage >= safeCount) {
      makeRoomFor(print);
    }

    prints[inPage] = print;
    blocks[inPage++] = block;
  }

  private void makeRoomFor(long print) {
    for (int home = range.partOf(print, homes); pages < home; ) {
      endPage(false);
    }
    if (inPage > 0 && page.bitsFor(inPage + 1L, print - prints[0]) > Page.ROOM_BITS) {
      endPage(true);
    }
    long homeEnd = range.from() + range.size() / homes * Math.min(homes, pages + 1);
    long spareBits =
        Page.ROOM_BITS
            - page.bitsFor(0, Math.max(print, homeEnd) - (inPage == 0 ? print : prints[0]));
    safeBelow = homeEnd;
    safeCount = (int) (spareBits / page.bitsFor(1, 0));
  }

  private void endPage(boolean spills) {
    long span = PrintFile.positionOf(pages + 1) - PrintFile.positionOf(pages);
    byte[] bytes = new byte[(int) span - AppendFile.OVERHEAD];
    page.write(bytes, prints, blocks, inPage, spills);
    for (int i = 0; filter != null && i < inPage; i++) {
      filter.add(prints[i]);
    }
    count += inPage;
    inPage = 0;
    unwritten.add(bytes);
    if (++pages % PrintFile.PAGES_AT_ONCE == 0) {
      if (!wanted.getAsBoolean()) {
        throw new CancellationException();
      }
      file.appendAll(unwritten);
      unwritten.clear();
    }
    if (pages % PAGES_IN_SYNC == 0) {
      file.sync();
    }
  }
}
