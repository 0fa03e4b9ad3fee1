package org.tallyway.watch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashSet;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.tallyway.archive.Archive;
import org.tallyway.client.archive.ArchiveApi;
import org.tallyway.protocol.archive.CertifiedLeaves;
import org.tallyway.protocol.archive.EntryPage;
import org.tallyway.protocol.archive.LackedEntries;
import org.tallyway.protocol.archive.LeavesRequest;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Passbook;
import org.tallyway.protocol.statement.StatementPage;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.Windows;

/** An archive as a server, whose pages of entries may be spoiled in various ways. */
class Server implements ArchiveApi {
  private final Supplier<Archive> archive;

  /** Stands between the caller and the true page. */
  UnaryOperator<CompletableFuture<Optional<EntryPage>>> spoiler = page -> page;

  /** No page that holds this slot is given. */
  long withheldSlot = -1;

  /** Nor is one that holds any of these. */
  final NavigableSet<Long> lostSlots = new TreeSet<>();

  /** The lost slots whose leaves it still gives. */
  final Set<Long> shownSlots = new HashSet<>();

  int longestPage = EntryPage.MAX_ENTRIES;

  /** It answers nothing at all. */
  boolean down;

  /** A log of release 0.5.0 does not, and nor does a cheat. */
  boolean saysWhatItLacks = true;

  Server(Supplier<Archive> archive) {
    this.archive = archive;
  }

  @Override
  public CompletableFuture<Optional<EntryPage>> entries(WindowRecord window, int first, int limit) {
    long slot = window.firstSlot() + first;
    return spoiler.apply(
        completedFuture(
            archive
                .get()
                .prove(prover -> prover.entries(slot, Math.min(limit, longestPage)))
                .filter(_ -> !down)
                .filter(page -> lostSlots.subSet(slot, slot + page.bodies().size()).isEmpty())
                .filter(
                    page -> withheldSlot < slot || withheldSlot >= slot + page.bodies().size())));
  }

  @Override
  public CompletableFuture<Optional<LackedEntries>> lacking(
      WindowRecord window, int first, int limit) {
    long slot = window.firstSlot() + first;
    return completedFuture(
        Optional.of(
                new LackedEntries(
                    lostSlots.subSet(slot, slot + limit).stream().map(Windows::indexOf).toList()))
            .filter(_ -> saysWhatItLacks && !down));
  }

  @Override
  public CompletableFuture<Optional<StatementPage>> statement(
      Hash token, int lane, long first, int limit) {
    return completedFuture(
        archive.get().prove(prover -> prover.statement(Passbook.tagOf(token), first, limit)));
  }

  @Override
  public CompletableFuture<Optional<CertifiedLeaves>> leaves(LeavesRequest request) {
    if (down
        || request.indexes().stream()
            .map(index -> Windows.firstSlot(request.window()) + index)
            .anyMatch(slot -> lostSlots.contains(slot) && !shownSlots.contains(slot))) {
      return completedFuture(Optional.empty());
    }
    return completedFuture(
        archive
            .get()
            .prove(
                prover ->
                    prover
                        .leaves(request.window(), request.indexes())
                        .map(leaves -> new CertifiedLeaves(prover.certificate(), leaves))));
  }
}
