package org.tallyway.log.ids.prints;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.AppendFile;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.Directory;
import org.tallyway.runtime.store.DiskAppendFile;

/**
 * An immutable file of sorted fingerprints. They are spread evenly, so arithmetic finds the page of
 * each, and no index is held in memory. About one in a hundred has spilled into the next page. Any
 * thread may read it.
 */
final class PrintFile implements AutoCloseable {
  static final int PAGE_SPAN = 4096;
  static final int PAGES_AT_ONCE = 64;

  private static final ThreadLocal<byte[]> PAGE_OF_THREAD =
      ThreadLocal.withInitial(() -> new byte[PAGE_SPAN]);

  /**
   * What the list of files says of one.
   *
   * @param stamp follows from its contents, so that another history's file never has its name
   * @param homes how many pages the range is spread over
   * @param pages those, and any that the last has spilled into
   */
  record Listing(long stamp, long count, Page page, int mostBlock, int homes, int pages)
      implements Wire {
    static Listing decode(Decoder in) {
      return new Listing(
          in.i64(),
          in.number(),
          new Page(in.u8(), in.i32(), in.u8()),
          in.i32(),
          in.i32(),
          in.i32());
    }

    @Override
    public void encode(Encoder out) {
      out.i64(stamp).number(count).u8(page.lowBits()).i32(page.leastBlock()).u8(page.blockBits());
      out.i32(mostBlock).i32(homes).i32(pages);
    }
  }

  final Listing listing;
  private final Directory directory;
  private final Range range;
  private volatile @Nullable Filter filter;
  private volatile boolean flawed;
  private @Nullable AppendFile opened;
  private boolean closed;

  PrintFile(Directory directory, Range range, Listing listing, @Nullable Filter filter) {
    this.directory = directory;
    this.range = range;
    this.listing = listing;
    this.filter = filter;
  }

  static String nameOf(long stamp) {
    return HexFormat.of().toHexDigits(stamp) + ".prints";
  }

  String name() {
    return nameOf(listing.stamp());
  }

  /** False only if it surely lacks the fingerprint. It reads no disk. */
  boolean mayHold(long print) {
    Filter known = filter;
    return known == null || known.mayHold(print);
  }

  void search(long print, IntConsumer matches) {
    int number = range.partOf(print, listing.homes());
    while (listing.page().search(page(number), print, matches)) {
      number++;
    }
  }

  /** Has the disk begin on what {@link #search} will read. */
  void willSearch(long print) {
    int number = range.partOf(print, listing.homes());
    file().willRead(positionOf(number), spanOf(number));
  }

  /** One page, checked. It is good until this thread reads another. */
  private byte[] page(int number) {
    byte[] page = PAGE_OF_THREAD.get();
    int length = spanOf(number) - AppendFile.OVERHEAD;
    try {
      file().readInto(positionOf(number), length, page);
    } catch (DamagedException damage) {
      flawed = true;
      throw damage;
    }
    System.arraycopy(page, AppendFile.OVERHEAD, page, 0, length);
    return page;
  }

  private static int spanOf(int page) {
    return (int) (positionOf(page + 1) - positionOf(page));
  }

  @Nullable Filter filter() {
    return filter;
  }

  void makeFilter(int bitsEach) {
    var made = new Filter(range, listing.count() * bitsEach);
    Cursor all = new Reader(range, _ -> {});
    for (long print = all.print(); print != Cursor.END; print = all.next()) {
      made.add(print);
    }
    filter = flawed ? null : made;
  }

  /** Whether a read has met a bad page. */
  boolean isFlawed() {
    return flawed;
  }

  void noteFlaw() {
    flawed = true;
  }

  /** Its entries in a part of its range. {@code lost} is told what each bad page may have held. */
  Input read(Range part, Consumer<Range> lost) {
    long count = listing.count() / (range.size() / part.size());
    return new Input(
        new Reader(part, lost),
        count,
        listing.page().leastBlock(),
        listing.mostBlock(),
        listing.stamp());
  }

  /** Up to so many pages, checked. */
  List<byte[]> pages(int first, int most) {
    try {
      return file().readAll(positionOf(first), positionOf(Math.min(listing.pages(), first + most)));
    } catch (DamagedException damage) {
      flawed = true;
      throw damage;
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    if (opened != null) {
      opened.close();
    }
  }

  /** Each page lies in one block of the disk. */
  static long positionOf(int page) {
    return Math.max(0, (long) page * PAGE_SPAN - DiskAppendFile.HEADER_BYTES);
  }

  /** It is opened late, so that a start costs the same with any number of files. */
  private synchronized AppendFile file() {
    if (closed) {
      throw new IllegalStateException(name() + " is closed");
    } else if (opened == null) {
      opened = directory.open(name());
    }
    return opened;
  }

  private final class Reader extends Cursor {
    private final Range part;
    private final Consumer<Range> lost;
    private final Deque<byte[]> ahead = new ArrayDeque<>();
    private int nextPage;
    private long reached;

    Reader(Range part, Consumer<Range> lost) {
      super(new long[listing.page().mostEntries()], new int[listing.page().mostEntries()], 0);
      this.part = part;
      this.lost = lost;
      nextPage = range.partOf(part.from(), listing.homes());
      reached = part.from();
    }

    @Override
    boolean refill() {
      boolean skipped = false;
      while (reached < part.to() && (nextPage < listing.pages() || !ahead.isEmpty())) {
        if (ahead.isEmpty() && !readAhead()) {
          skipped = true;
          continue;
        }
        at = 0;
        size = listing.page().read(ahead.removeFirst(), prints, blocks);
        if (size > 0) {
          if (skipped && prints[0] >= reached) {
            lost.accept(new Range(reached, prints[0] + 1));
          }
          skipped = false;
          reached = Math.max(reached, prints[size - 1]);
          if (trim()) {
            return true;
          }
        }
      }
      if (skipped) {
        lost.accept(new Range(reached, part.to()));
      }
      return false;
    }

    /** Drops the entries outside the part, and returns whether any are left. */
    private boolean trim() {
      while (at < size && prints[at] < part.from()) {
        at++;
      }
      while (at < size && prints[size - 1] >= part.to()) {
        size--;
      }
      return at < size;
    }

    /** False if it has passed over one bad page instead. */
    private boolean readAhead() {
      for (int most : new int[] {PAGES_AT_ONCE, 1}) {
        try {
          ahead.addAll(pages(nextPage, most));
          nextPage += ahead.size();
          return true;
        } catch (DamagedException noted) {
          // The bad page may be a later one.
        }
      }
      nextPage++;
      return false;
    }
  }
}
