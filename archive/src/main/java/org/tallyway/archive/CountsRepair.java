package org.tallyway.archive;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.tallyway.archive.counts.Borrowing;
import org.tallyway.archive.counts.CountsMap;
import org.tallyway.archive.counts.Latest;
import org.tallyway.archive.counts.MissingPages;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.archive.tree.Tile;
import org.tallyway.archive.window.StoredLeaf;
import org.tallyway.archive.window.WindowStore;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.runtime.store.DamagedException;

/**
 * Gets back what a log's archive has lost of its counts and its index, while the lane goes on. The
 * owner calls {@link #step} again and again, one at a time, for as long as {@link #isNeeded}.
 */
public final class CountsRepair {
  private static final System.Logger LOG = System.getLogger(CountsRepair.class.getName());

  /** A lender that is further behind than this many entries is left to catch up. */
  private static final int MAX_LATER_ENTRIES = 1 << 21;

  /** What one step achieved. */
  public enum Progress {
    NONE,
    BORROWED,
    RECOUNTED
  }

  private record Later(long firstWindow, long endWindow, Map<Hash, Latest> changes) {}

  private final CountsMap counts;
  private final WindowStore windows;
  private final LongSupplier nextSlot;
  private final Supplier<Optional<Long>> firstKept;
  private final Function<Optional<Long>, Recount> recounts;
  private final Runnable onIndexFilled;
  private final UnaryOperator<Executor> whileOpen;
  private volatile boolean owesIndex;

  /** The counts of an earlier release were lost before their links could be summed. */
  private volatile boolean owesLinkSums;

  /** A lender's links were false, so all that were borrowed are being put right. */
  private volatile boolean relinking;

  private volatile @Nullable Recount recount;
  private volatile @Nullable Later later;
  private volatile CompletableFuture<Boolean> fetching = CompletableFuture.completedFuture(true);
  private int lender;
  private long falseLinks;

  /**
   * @param firstKept the first window whose past counts the index must have, once that is known
   * @param recounts makes a recount, which fills the index if it is given that window
   * @param whileOpen makes an executor whose tasks never overlap the archive's closing
   */
  CountsRepair(
      CountsMap counts,
      WindowStore windows,
      LongSupplier nextSlot,
      boolean owesIndex,
      Supplier<Optional<Long>> firstKept,
      Function<Optional<Long>, Recount> recounts,
      Runnable onIndexFilled,
      UnaryOperator<Executor> whileOpen) {
    this.counts = counts;
    this.windows = windows;
    this.nextSlot = nextSlot;
    this.owesIndex = owesIndex;
    owesLinkSums = !counts.hasLinkSums();
    this.firstKept = firstKept;
    this.recounts = recounts;
    this.onIndexFilled = onIndexFilled;
    this.whileOpen = whileOpen;
  }

  /** Any thread. It reads nothing. */
  public boolean isNeeded() {
    return needsCounting() || owesIndex || recount != null;
  }

  private boolean needsCounting() {
    return lacksCounts() || owesLinkSums || relinking || counts.doubtsLinks();
  }

  /**
   * Whether nothing may be packed yet. Without sums only its entry proves a borrowed link, and no
   * seal may wait for a store to give that.
   */
  boolean needsEntriesAtHand() {
    return owesLinkSums && windows.packed.saved().windows() == 0;
  }

  /** Any thread. It reads nothing. */
  public boolean lacksCounts() {
    return counts.isIncomplete();
  }

  /** Tells it the time, so that it stops waiting for entries that nobody has. It reads nothing. */
  public void setTime(long nowNanos) {
    windows.lost.review(nowNanos);
  }

  /**
   * Borrows some pages from the first lender that has them. Failing that, it reads some more of the
   * archive's own entries. It never completes if the archive is closed meanwhile.
   */
  public CompletableFuture<Progress> step(List<Borrowing.Lender> lenders, Executor disk) {
    Executor open = whileOpen.apply(disk);
    // A leader's read does not wait for a repair, so nothing else would ask again.
    return counts.doubtsLinks()
        ? CompletableFuture.runAsync(counts::checkDoubtedLinks, open)
            .thenCompose(_ -> borrowOrCount(lenders, open))
        : borrowOrCount(lenders, open);
  }

  private CompletableFuture<Progress> borrowOrCount(List<Borrowing.Lender> lenders, Executor open) {
    long found = counts.falseLinks();
    if (found > falseLinks) {
      falseLinks = found;
      return afterFalseLink(lenders, open);
    }
    return borrowInTurn(lenders, lenders.size(), open)
        .thenComposeAsync(
            gained ->
                gained
                    ? CompletableFuture.completedFuture(Progress.BORROWED)
                    : recount(open)
                        .thenApply(further -> further ? Progress.RECOUNTED : Progress.NONE),
            open);
  }

  /**
   * Either the lender lied, or the entry that the link names is damaged here, which only reading
   * the entries shows. A loan may then fail in the same way again, so it counts as no progress.
   */
  private CompletableFuture<Progress> afterFalseLink(
      List<Borrowing.Lender> lenders, Executor disk) {
    lender++;
    windows.lost.askingNextOf(lenders.size());
    return CompletableFuture.completedFuture(disk)
        .thenComposeAsync(this::recount, disk)
        .thenCompose(_ -> borrowInTurn(lenders, lenders.size(), disk))
        .thenApply(_ -> Progress.NONE);
  }

  /** A lender that helps is kept, so that one which is down delays only one step. */
  private CompletableFuture<Boolean> borrowInTurn(
      List<Borrowing.Lender> lenders, int left, Executor disk) {
    if (left == 0 || !lacksCounts()) {
      return CompletableFuture.completedFuture(false);
    }
    return borrow(lenders.get(Math.floorMod(lender, lenders.size())), disk)
        .thenCompose(
            gained -> {
              if (gained) {
                return CompletableFuture.completedFuture(true);
              }
              lender++;
              return borrowInTurn(lenders, left - 1, disk);
            });
  }

  private CompletableFuture<Boolean> borrow(Borrowing.Lender from, Executor disk) {
    return Borrowing.run(counts, from, this::changesIn, disk)
        .exceptionally(
            failure -> {
              LOG.log(System.Logger.Level.DEBUG, "A lender gave no counts", failure);
              return false;
            });
  }

  private CompletableFuture<Boolean> recount(Executor disk) {
    if (!needsCounting() && !owesIndex) {
      close();
      return CompletableFuture.completedFuture(false);
    }
    if (!fetching.isDone()) {
      return CompletableFuture.completedFuture(false);
    }
    // The index needs every entry and the board's word, and the lane needs only the counts.
    Optional<Long> fillsFrom =
        owesIndex && !(needsCounting() && windows.lost.areGivenUp())
            ? firstKept.get()
            : Optional.empty();
    Recount earlier = recount;
    if (earlier != null && isUseless(earlier, fillsFrom.isPresent())) {
      close();
    }
    if (recount == null && fillsFrom.isEmpty() && !needsCounting()) {
      return CompletableFuture.completedFuture(false);
    }
    try {
      if (recount == null) {
        LOG.log(System.Logger.Level.WARNING, "Working the counts out again from every entry");
        recount = recounts.apply(fillsFrom);
      }
      Recount running = recount;
      boolean wasLevel = running.isLevel();
      running.step();
      if (owesIndex && running.fillsIndex() && running.hasFilledIndex()) {
        onIndexFilled.run();
        owesIndex = false;
      }
      if (owesLinkSums && !lacksCounts() && running.isLevel()) {
        takeLinkSums(running);
        return CompletableFuture.completedFuture(!wasLevel);
      }
      if (running.isLevel() && (relinking || counts.doubtsLinks())) {
        relinking = !running.relink(counts, nextSlot.getAsLong());
        if (!relinking) {
          counts.forgetDoubts();
        }
      }
      return running.isLevel()
          ? borrow(request -> CompletableFuture.completedFuture(running.lend(request)), disk)
              .thenApply(gained -> gained || !wasLevel || relinking)
          : CompletableFuture.completedFuture(true);
    } catch (MissingPages inItsOwnFiles) {
      close();
      return CompletableFuture.completedFuture(false);
    } catch (DamagedException nowAmongTheFlaws) {
      return CompletableFuture.completedFuture(false);
    } catch (NotFetched missing) {
      // The next step must be free to borrow, however long a store takes.
      fetching = missing.fetchObject();
      return CompletableFuture.completedFuture(false);
    }
  }

  private void takeLinkSums(Recount level) {
    if (level.giveLinkSumsTo(counts)) {
      owesLinkSums = false;
      close();
    }
  }

  private boolean isUseless(Recount running, boolean fillsIndex) {
    if (!needsCounting()) {
      return !running.fillsIndex();
    }
    return running.hasFilledIndex()
        ? running.isLevel() && running.mayLackEntries() && !windows.lost.areGivenUp()
        : !fillsIndex;
  }

  private Optional<Map<Hash, Latest>> changesIn(long firstWindow, long endWindow) {
    Later known = later;
    if (known != null && known.firstWindow() == firstWindow && known.endWindow() == endWindow) {
      return Optional.of(known.changes());
    }
    var changes = new HashMap<Hash, Latest>();
    boolean whole = !windows.lost.areGivenUp();
    long entries = 0;
    for (long window = firstWindow; window < endWindow; window++) {
      entries += windows.sealed(window).used() + Tile.WIDTH;
      if (entries > MAX_LATER_ENTRIES) {
        return Optional.empty();
      }
    }
    for (long window = firstWindow; window < endWindow; window++) {
      for (StoredLeaf stored : windows.lost.otherLeaves(window)) {
        Leaf.wellFormed(stored.bytes(), stored.slot())
            .ifPresent(
                leaf ->
                    changes.merge(
                        leaf.tag(),
                        new Latest(leaf.ordinal(), stored.link()),
                        (old, next) -> next.count() > old.count() ? next : old));
      }
    }
    later = whole && !windows.lost.areGivenUp() ? new Later(firstWindow, endWindow, changes) : null;
    return Optional.of(changes);
  }

  void close() {
    Recount ended = recount;
    recount = null;
    later = null;
    if (ended != null) {
      ended.close();
    }
  }
}
