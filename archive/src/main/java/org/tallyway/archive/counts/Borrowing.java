package org.tallyway.archive.counts;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.tallyway.archive.tree.Tile;
import org.tallyway.protocol.crypto.Hash;

/**
 * One attempt to get a map's missing pages from one lender, who need not be honest: each page must
 * have the hash that the tree holds for it, which leads up to the sealed root.
 *
 * <p>The lender may be some windows behind, as a watch is when the log has sealed windows that the
 * board lacks. Its pages are then brought up to date from this archive's own entries.
 */
public final class Borrowing {
  /** Another copy of the counts. */
  @FunctionalInterface
  public interface Lender {
    CompletableFuture<Loan> lend(Loan.Request request);
  }

  /** This archive's own entries. */
  @FunctionalInterface
  public interface Entries {
    /** Each changed tag's state after some windows, or empty if they are too many to read. */
    Optional<Map<Hash, Latest>> changesIn(long firstWindow, long endWindow);
  }

  /** Requests that are out at once. */
  private static final int REQUESTS = 8;

  private final CountsMap map;
  private final Lender lender;
  private final Entries entries;
  private final Executor disk;
  private final long newest;
  private final List<Page> wanted;

  /** The later changes under the wanted pages, by bucket. */
  private final NavigableMap<Page, long[]> changes = new TreeMap<>();

  private final Map<Page, Hash> changedHashes = new HashMap<>();
  private final NavigableMap<Page, long[]> tiles = new TreeMap<>();
  private final NavigableMap<Page, long[]> buckets = new TreeMap<>();

  private Borrowing(CountsMap map, Lender lender, Entries entries, Executor disk) {
    this.map = map;
    this.lender = lender;
    this.entries = entries;
    this.disk = disk;
    wanted = map.wanted(REQUESTS * Loan.MAX_PAGES);
    newest = map.sealedWindows() - 1;
  }

  /** Completes with whether any page was gained, or fails as the lender did. */
  public static CompletableFuture<Boolean> run(
      CountsMap map, Lender lender, Entries entries, Executor disk) {
    return CompletableFuture.supplyAsync(() -> new Borrowing(map, lender, entries, disk), disk)
        .thenCompose(Borrowing::run);
  }

  private CompletableFuture<Boolean> run() {
    if (newest < 0 || wanted.isEmpty()) {
      return CompletableFuture.completedFuture(false);
    }
    return lender
        .lend(new Loan.Request(newest, List.of()))
        .thenComposeAsync(empty -> borrowAsOf(Math.min(newest, empty.window())), disk);
  }

  private CompletableFuture<Boolean> borrowAsOf(long window) {
    Optional<Map<Hash, Latest>> later = entries.changesIn(window + 1, newest + 1);
    if (later.isEmpty()) {
      return CompletableFuture.completedFuture(false);
    }
    var needed = new TreeSet<>(wanted);
    Set<Page> roots = Set.copyOf(wanted);
    for (long[] rows : Rows.byBucket(Rows.sorted(Rows.of(later.get())))) {
      Page bucket = Page.bucket(Rows.bucket(rows, 0));
      boolean isWanted = false;
      for (int level = Page.TOP; level >= 0; level--) {
        isWanted |= roots.contains(bucket.above(level));
        if (isWanted) {
          needed.add(bucket.above(level));
          changes.put(bucket, rows);
        }
      }
    }
    return fetch(window, List.copyOf(needed), roots).thenApplyAsync(_ -> install(), disk);
  }

  private CompletableFuture<Void> fetch(long window, List<Page> pages, Set<Page> roots) {
    var requests = new ArrayList<CompletableFuture<Void>>();
    int from = 0;
    for (; from < pages.size() && requests.size() < REQUESTS; from += Loan.MAX_PAGES) {
      List<Page> some = pages.subList(from, Math.min(pages.size(), from + Loan.MAX_PAGES));
      requests.add(
          lender
              .lend(new Loan.Request(window, some))
              .thenAcceptAsync(loan -> take(some, loan, roots), disk));
    }
    List<Page> rest = pages.subList(Math.min(from, pages.size()), pages.size());
    CompletableFuture<Void> done =
        CompletableFuture.allOf(requests.toArray(CompletableFuture[]::new));
    return rest.isEmpty() ? done : done.thenComposeAsync(_ -> fetch(window, rest, roots), disk);
  }

  /** Of a bucket that nobody wants only the hash is kept, since all might not fit in memory. */
  private synchronized void take(List<Page> asked, Loan loan, Set<Page> roots) {
    for (Page page : asked) {
      long[] content = loan.contents().get(page);
      if (content != null && !page.isBucket()) {
        tiles.put(page, content);
      } else if (content != null) {
        long[] rows = Rows.merge(content, changes.getOrDefault(page, Rows.NONE));
        if (changes.containsKey(page)) {
          changedHashes.put(page, page.hashOf(rows));
        }
        if (roots.contains(page)) {
          buckets.put(page, rows);
        }
      }
    }
  }

  private synchronized boolean install() {
    tiles
        .reversed()
        .forEach(
            (tile, content) -> {
              for (int slot = 0; slot < Tile.WIDTH; slot++) {
                Hash changed = changedHashes.get(tile.child(slot));
                if (changed != null) {
                  Rows.putTag(content, slot * Rows.HASH_LONGS, changed);
                }
              }
              changedHashes.put(tile, tile.hashOf(content));
            });
    tiles.putAll(buckets);
    boolean gained = false;
    for (Map.Entry<Page, long[]> page : tiles.entrySet()) {
      gained |= map.install(page.getKey(), page.getValue());
    }
    return gained;
  }
}
