package org.tallyway.archive;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.tallyway.archive.counts.GainedRows;
import org.tallyway.archive.counts.OpenAccounts;
import org.tallyway.protocol.crypto.Hash;

/**
 * Numbers each account's decisions, ahead of their being appended. It belongs to one thread, which
 * need not be the one that appends. That thread waits for no seal, and for no disk either if it
 * {@link #fetch fetches} the accounts first.
 */
public final class Ordinals {

  /** Runs a step on the counts, and again whenever pages that it lacked have been borrowed. */
  interface Reader {
    CompletableFuture<?> read(Runnable step, Executor disk, boolean awaitsRepair);
  }

  private final OpenAccounts accounts;
  private final Reader reader;

  private final GainedRows gained = new GainedRows();

  Ordinals(OpenAccounts accounts, Reader reader) {
    this.accounts = accounts;
    this.reader = reader;
  }

  /**
   * Completes once these accounts are in memory. If their counts are damaged, a log's archive waits
   * for the repair, and any other fails. Any thread.
   */
  public CompletableFuture<?> fetch(List<Hash> tags, Executor disk) {
    return fetch(tags, disk, true);
  }

  /** The same, except that it fails at damage, once it has read all the others. Any thread. */
  public CompletableFuture<?> tryFetch(List<Hash> tags, Executor disk) {
    return fetch(tags, disk, false);
  }

  private CompletableFuture<?> fetch(List<Hash> tags, Executor disk, boolean awaitsRepair) {
    return accounts.fetchFromMemory(tags)
        ? CompletableFuture.completedFuture(null)
        : reader.read(() -> accounts.fetch(tags), disk, awaitsRepair);
  }

  /** Where a tag stands, if it is in memory. */
  public Optional<Standing> held(Hash tag) {
    return accounts
        .held(tag)
        .map(
            account ->
                account.last() > 0
                    ? new Standing.Known()
                    : new Standing.New(account.bucketRowsAtOpen() + gained.beside(tag)));
  }

  /** Whether a tag has taken an ordinal. */
  public sealed interface Standing {
    record Known() implements Standing {}

    /** {@code neighbours} is how many other tags of its bucket have taken one. */
    record New(int neighbours) implements Standing {}
  }

  /**
   * Takes a tag's next ordinal. The caller owes an entry with it in that window, and windows may
   * only rise. It reads the disk for a tag that was not fetched.
   */
  public long next(long window, Hash tag) {
    long ordinal = accounts.takeNext(window, tag);
    taken(tag, ordinal);
    return ordinal;
  }

  /** Notes an ordinal that the open window holds. */
  void taken(Hash tag, long ordinal) {
    if (ordinal == 1) {
      gained.add(tag);
    }
  }
}
