package org.tallyway.gateway.pay;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.tallyway.protocol.archive.LeavesRequest;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.IdForms;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.Passbook;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.statement.ProvenEntry;
import org.tallyway.protocol.statement.StatementPage;
import org.tallyway.protocol.window.WindowProof;

/**
 * Finds the decision that a payment's {@code ref} names, among its account's sealed entries. A
 * receipt has only that id, and a bank knows the reference. No server is trusted: what is found is
 * compared with its seal.
 */
public record RefSearch(World world, Passbook passbook, String id) {
  public record Found(Kind kind, String reference) {}

  /** Empty if no server shows it now. It never fails. */
  public static CompletableFuture<Optional<Found>> find(World world, Decision follower) {
    BankKey key = requireNonNull(requireNonNull(world.banks().get(follower.bank())).key());
    var search =
        new RefSearch(
            world,
            key.passbook(follower.account()),
            IdForms.composed(requireNonNull(follower.ref())));
    int lanes = world.outlook().status().map(status -> status.lanes().size()).orElse(0);
    return IntStream.range(0, lanes)
        .mapToObj(lane -> search.inLane(lane, 1))
        .reduce(
            completedFuture(Optional.empty()),
            (one, other) -> one.thenCombine(other, (a, b) -> a.or(() -> b)));
  }

  private CompletableFuture<Optional<Found>> inLane(int lane, long fromOrdinal) {
    return world
        .archive()
        .statement(passbook.lookupToken(), lane, fromOrdinal, StatementPage.MAX_ENTRIES)
        .thenCompose(
            page -> among(page.map(StatementPage::entries).orElse(List.of()), lane, fromOrdinal))
        .exceptionally(_ -> Optional.empty());
  }

  private CompletableFuture<Optional<Found>> among(
      List<ProvenEntry> entries, int lane, long fromOrdinal) {
    for (ProvenEntry entry : entries) {
      Optional<Decision> named =
          new Entry(leafOf(entry), entry.body())
              .open(passbook.bodyKey(entry.body().salt()))
              .filter(it -> IdForms.composed(it.id()).equals(id));
      if (named.isPresent()) {
        var found =
            new Found(
                named.get().kind(),
                new SlotId(lane, leafOf(entry).slot()).reference(world.genesis()));
        return isSealed(lane, entry).thenApply(proven -> Optional.of(found).filter(_ -> proven));
      }
    }
    // A server that repeats itself must not keep the search going.
    if (entries.isEmpty() || leafOf(entries.getLast()).ordinal() < fromOrdinal) {
      return completedFuture(Optional.empty());
    }
    return isSealed(lane, entries.getLast())
        .thenCompose(
            proven ->
                proven
                    ? inLane(lane, leafOf(entries.getLast()).ordinal() + 1)
                    : completedFuture(Optional.empty()));
  }

  private CompletableFuture<Boolean> isSealed(int lane, ProvenEntry entry) {
    Leaf leaf = leafOf(entry);
    leaf.checkBody(entry.body());
    return world
        .archive()
        .leaves(LeavesRequest.of(lane, leaf.slot()))
        .thenApply(
            proven ->
                proven
                    .filter(it -> it.leaves().proof().only().leaf().equals(leaf.bytes()))
                    .isPresent());
  }

  private static Leaf leafOf(ProvenEntry entry) {
    WindowProof.Placed placed = entry.sealed().proof().only();
    return Leaf.at(placed.leaf(), entry.window().firstSlot() + placed.index());
  }
}
