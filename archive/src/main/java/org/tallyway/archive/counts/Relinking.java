package org.tallyway.archive.counts;

import static org.tallyway.archive.loss.LostLinks.STAND_IN;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.tallyway.archive.loss.WrittenOff;
import org.tallyway.archive.tree.Tile;
import org.tallyway.protocol.crypto.Hash;

/**
 * One pass that replaces a map's false links with those of a recount. A watch that has gone past a
 * lost entry lends true counts with links that fall short. A recount has the true links, but lacks
 * the count of an account whose newest entry is lost. For one thread at a time.
 */
public final class Relinking {
  /** A lowest tile's buckets after so many windows, and what their links must add up to. */
  record Held(long windows, Map<Page, long[]> buckets, LinkSums sums, int expected) {
    int shortfallOf(Map<Page, long[]> contents) {
      return expected - contents.values().stream().mapToInt(sums::sumOf).sum();
    }
  }

  private record Row(Page bucket, int at) {}

  private static final int ROWS_IN_STEP = 1 << 16;

  /** Among more lost links, a false pair all but always gives the sum too. */
  private static final int MAX_LINKS_TO_PAIR = 1 << 17;

  /** What a recount knows of the entries that it has left out. */
  public interface Lost {
    /** They include the link of each. */
    LongStream links();

    boolean areWrittenOff();
  }

  private final CountsMap map;
  private final CountsMap counted;
  private final Lost lost;
  private final WrittenOff writtenOff;
  private int tile;

  public Relinking(CountsMap map, CountsMap counted, Lost lost, WrittenOff writtenOff) {
    this.map = map;
    this.counted = counted;
    this.lost = lost;
    this.writtenOff = writtenOff;
  }

  /**
   * Goes on for as long as both maps have the same windows, and says whether the pass is over.
   *
   * @param nextSlot the first that is not filled. An entry from before a write-off, which is
   *     appended again after a crash, gets no stand-in, since the peers have its true link.
   * @throws MissingPages if the recount's own files are damaged
   */
  public boolean step(long nextSlot) {
    boolean mayStandIn = lost.areWrittenOff() && writtenOff.links().areInForceAt(nextSlot);
    for (long work = 0; tile < Page.LOWEST_TILES && work < ROWS_IN_STEP; tile++) {
      Optional<Held> held = map.heldUnder(new Page(1, tile));
      if (held.isPresent()) {
        if (held.get().windows() != counted.sealedWindows()
            || !relink(new Page(1, tile), held.get(), mayStandIn)) {
          return false;
        }
        work +=
            held.get().buckets().values().stream().mapToInt(rows -> rows.length / Rows.LONGS).sum();
      }
      work += Tile.WIDTH;
    }
    return tile == Page.LOWEST_TILES;
  }

  /** False if a seal has changed a bucket meanwhile. */
  private boolean relink(Page lowest, Held held, boolean mayStandIn) {
    if (held.shortfallOf(held.buckets()) == 0) {
      return true;
    }
    Map<Page, long[]> relinked = new TreeMap<>();
    List<Row> unknown = new ArrayList<>();
    held.buckets()
        .forEach((bucket, rows) -> relinked.put(bucket, recounted(bucket, rows, unknown)));
    if (unknown.size() == 1) {
      findLink(unknown.getFirst(), relinked, held);
    } else if (unknown.size() == 2) {
      findLinks(unknown.getFirst(), unknown.getLast(), relinked, held);
    }
    if (!unknown.isEmpty() && held.shortfallOf(relinked) != 0 && mayStandIn) {
      unknown.forEach(
          row -> relinked.getOrDefault(row.bucket(), Rows.NONE)[row.at() + Rows.LINK] = STAND_IN);
      return map.installAsTrue(lowest, relinked, held.windows());
    }
    return held.shortfallOf(relinked) != 0
        || relinked.entrySet().stream()
            .allMatch(each -> map.install(each.getKey(), each.getValue()));
  }

  /**
   * A row whose newest entry the recount lacks keeps this archive's own link, or gets the
   * write-off's, or none.
   */
  private long[] recounted(Page bucket, long[] stored, List<Row> unknown) {
    Map<Hash, Latest> known = new HashMap<>();
    long[] theirs = counted.rowsOf(bucket);
    for (int at = 0; at < theirs.length; at += Rows.LONGS) {
      known.put(Rows.tag(theirs, at), new Latest(theirs[at + Rows.COUNT], theirs[at + Rows.LINK]));
    }
    long[] rows = stored.clone();
    for (int at = 0; at < rows.length; at += Rows.LONGS) {
      Latest latest = known.getOrDefault(Rows.tag(rows, at), new Latest(0, 0));
      if (latest.count() == rows[at + Rows.COUNT]) {
        rows[at + Rows.LINK] = latest.link();
      } else if (Links.isUnchecked(rows[at + Rows.LINK])) {
        Optional<Long> recorded =
            writtenOff.links().recorded(Rows.tag(rows, at), rows[at + Rows.COUNT]);
        rows[at + Rows.LINK] = recorded.orElse(0L);
        if (recorded.isEmpty()) {
          unknown.add(new Row(bucket, at));
        }
      }
    }
    return rows;
  }

  /**
   * The true link is among those tried, so it is known if no other gives the sum. This needs no
   * write-off, which a replica could not apply while an earlier command waits for these counts.
   */
  private void findLink(Row row, Map<Page, long[]> relinked, Held held) {
    long[] rows = relinked.getOrDefault(row.bucket(), Rows.NONE);
    int shortfall = held.shortfallOf(relinked);
    long[] fitting =
        candidates().filter(link -> held.sums().term(rows, row.at(), link) == shortfall).toArray();
    if (fitting.length == 1) {
      rows[row.at() + Rows.LINK] = fitting[0];
    }
  }

  /** The same for two rows: the true pair is known if no other pair gives the sum. */
  private void findLinks(Row first, Row second, Map<Page, long[]> relinked, Held held) {
    long[] links = candidates().limit(MAX_LINKS_TO_PAIR + 1).toArray();
    if (links.length > MAX_LINKS_TO_PAIR) {
      return;
    }
    long[] firsts = relinked.getOrDefault(first.bucket(), Rows.NONE);
    long[] seconds = relinked.getOrDefault(second.bucket(), Rows.NONE);
    int shortfall = held.shortfallOf(relinked);
    Map<Integer, List<Long>> byTerm =
        LongStream.of(links)
            .boxed()
            .collect(Collectors.groupingBy(link -> held.sums().term(firsts, first.at(), link)));
    List<long[]> fitting = new ArrayList<>();
    for (long link : links) {
      int rest = shortfall - held.sums().term(seconds, second.at(), link);
      byTerm.getOrDefault(rest, List.of()).forEach(other -> fitting.add(new long[] {other, link}));
    }
    if (fitting.size() == 1) {
      firsts[first.at() + Rows.LINK] = fitting.getFirst()[0];
      seconds[second.at() + Rows.LINK] = fitting.getFirst()[1];
    }
  }

  /** The sum may be from after an earlier repair, which took the stand-in. */
  private LongStream candidates() {
    return LongStream.concat(
        LongStream.of(STAND_IN), lost.links().filter(link -> link != STAND_IN));
  }
}
