package org.tallyway.archive.pack;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * A read needs old history of which this node has no sound copy on its own disk. That is not
 * damage, and nothing may be repaired for it. The read has not waited. {@link ColdRead} fetches
 * what it lacked, outside every lock, and runs it again.
 */
public final class NotFetched extends RuntimeException {
  private static final long serialVersionUID = 1;

  /**
   * Part of a block.
   *
   * @param wantsPrevious whether the read would go on from an entry to its account's entry before
   */
  record Want(
      BlockPlace place,
      Function<Block, List<PackedSlot>> part,
      Predicate<StoredEntry> wantsPrevious) {}

  final transient BlockFetcher fetcher;
  final transient List<Want> wants;

  NotFetched(BlockFetcher fetcher, List<Want> wants) {
    super("That part of the history is not on this node's disk.", null, false, false);
    this.fetcher = fetcher;
    this.wants = wants;
  }

  /**
   * Reads for each item of one archive's request, so that all they lack is fetched at once. A long
   * list of {@link ColdRead#RECEIPTS} is read in parts, whose results serve the later tries.
   *
   * @throws NotFetched once every item has been tried
   */
  public static <T, R> List<R> each(List<T> items, Function<T, R> read) {
    return ColdRead.running()
        .filter(tries -> tries.isTooLongForOneTry(items))
        .map(tries -> tries.inParts(items, read))
        .orElseGet(() -> together(items, read));
  }

  /** Empty if the read needs an entry or a hash that was given up. */
  public static <T> Optional<T> unlessGivenUp(Supplier<T> read) {
    try {
      return Optional.of(read.get());
    } catch (NotFetched lacked) {
      if (lacked.isForGood()) {
        return Optional.empty();
      }
      throw lacked;
    }
  }

  static <T, R> List<R> together(List<T> items, Function<T, R> read) {
    var coming = new ArrayList<CompletableFuture<Boolean>>();
    var results = new ArrayList<R>(items.size());
    var missed = new ArrayList<NotFetched>();
    for (T item : items) {
      try {
        results.add(read.apply(item));
      } catch (NotFetched missing) {
        missed.add(missing);
      } catch (BeingFetched missing) {
        coming.add(missing.arrived);
      }
    }
    if (!coming.isEmpty()) {
      throw new BeingFetched(
          CompletableFuture.allOf(coming.toArray(CompletableFuture[]::new))
              .thenApply(_ -> coming.stream().allMatch(CompletableFuture::join)));
    }
    if (!missed.isEmpty()) {
      throw new NotFetched(
          missed.getFirst().fetcher,
          missed.stream().flatMap(each -> each.wants.stream()).distinct().toList());
    }
    return results;
  }

  /**
   * Runs a step that must not be given up once more: when the blocks have come, or have failed to.
   */
  public <T> CompletableFuture<T> retry(Supplier<CompletableFuture<T>> step, Executor executor) {
    var fetch = fetcher.new Fetch(ColdRead.OWN, fetcher.objects.workers());
    return fetch
        .all(wants)
        .thenCompose(fetched -> fetched ? completedFuture(true) : fetcher.pause())
        .thenComposeAsync(
            _ -> {
              try {
                return step.get();
              } finally {
                fetch.release();
              }
            },
            executor);
  }

  /** Brings the whole object to this node's disk, for a reader of all history. */
  public CompletableFuture<Boolean> fetchObject() {
    return fetcher.objects.fetch(wants.getFirst().place().object());
  }

  /** Whether it lacks only entries that were given up, so that no fetch can help. */
  public boolean isForGood() {
    return wants.isEmpty();
  }
}
