package org.tallyway.archive.counts;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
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

  private final CountsMap map;
  private final CountsMap counted;
  private final Supplier<LongStream> lostLinks;
  private int tile;

  /** {@code lostLinks} include the link of every entry that {@code counted} has left out. */
  public Relinking(CountsMap map, CountsMap counted, Supplier<LongStream> lostLinks) {
    this.map = map;
    this.counted = counted;
    this.lostLinks = lostLinks;
  }

  /**
   * Goes on for as long as both maps have the same windows, and says whether the pass is over.
   *
   * @throws MissingPages if the recount's own files are damaged
   */
  public boolean step() {
    for (long work = 0; tile < Page.LOWEST_TILES && work < ROWS_IN_STEP; tile++) {
      Optional<Held> held = map.heldUnder(new Page(1, tile));
      if (held.isPresent()) {
        if (held.get().windows() != counted.sealedWindows() || !relink(held.get())) {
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
  private boolean relink(Held held) {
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
    return held.shortfallOf(relinked) != 0
        || relinked.entrySet().stream()
            .allMatch(each -> map.install(each.getKey(), each.getValue()));
  }

  /** A row whose newest entry the recount lacks gets no link, unless it had this archive's own. */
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
        rows[at + Rows.LINK] = 0;
        unknown.add(new Row(bucket, at));
      }
    }
    return rows;
  }

  /** The true link is among those tried, so it is known if no other gives the sum. */
  private void findLink(Row row, Map<Page, long[]> relinked, Held held) {
    long[] rows = relinked.getOrDefault(row.bucket(), Rows.NONE);
    int shortfall = held.shortfallOf(relinked);
    long[] fitting =
        lostLinks
            .get()
            .filter(link -> held.sums().term(rows, row.at(), link) == shortfall)
            .toArray();
    if (fitting.length == 1) {
      rows[row.at() + Rows.LINK] = fitting[0];
    }
  }

  /** The same for two rows: the true pair is known if no other pair gives the sum. */
  private void findLinks(Row first, Row second, Map<Page, long[]> relinked, Held held) {
    long[] links = lostLinks.get().limit(MAX_LINKS_TO_PAIR + 1).toArray();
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
}
