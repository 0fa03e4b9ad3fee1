package org.tallyway.watch.statement;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.tallyway.archive.Prover;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.archive.window.LateLeaves;
import org.tallyway.ledgerapi.OutcomeQuery;
import org.tallyway.ledgerapi.OutcomeReader;
import org.tallyway.ledgerapi.PerShard;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.statement.CensusPage;
import org.tallyway.protocol.statement.CensusRequest;
import org.tallyway.protocol.statement.Outcomes;
import org.tallyway.protocol.statement.Pinning;
import org.tallyway.protocol.statement.WatchWord;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.Loop;
import org.tallyway.watch.Watch;
import org.tallyway.watch.audit.LaneWatch;

/**
 * What a watch signs about one account: how many sealed leaves it has, and what became of each.
 * Both calls read the mirror on the caller's thread, and may throw {@link NotFetched}.
 */
public final class Testimony {
  private final Genesis genesis;
  private final SigningKey key;
  private final Watch watch;
  private final Loop loop;
  private final Supplier<Optional<WatchWord<Pinning>>> pinning;
  private final Optional<Function<SlotId, OutcomeQueue>> queues;

  /**
   * @param loop the one that {@code ledger} runs on
   * @param ledger empty for a watch that the ledger does not let in
   */
  public Testimony(
      Genesis genesis,
      SigningKey key,
      Watch watch,
      Loop loop,
      Optional<OutcomeReader> ledger,
      Supplier<Optional<WatchWord<Pinning>>> pinning) {
    this.pinning = pinning;
    this.genesis = genesis;
    this.key = key;
    this.watch = watch;
    this.loop = loop;
    queues =
        ledger.map(
            reader -> {
              var shards = new PerShard<>(shard -> new OutcomeQueue(loop, reader, shard));
              return slot -> shards.get(reader.shardOf(slot));
            });
  }

  boolean holds(int lane) {
    return watch.lane(lane).isPresent();
  }

  int lanes() {
    return Math.max(
        watch.laneCount(), watch.boardStatus().map(status -> status.lanes().size()).orElse(0));
  }

  /**
   * Empty during a fork alarm, and while the mirror cannot give it or is catching up from far
   * behind. A census that lags keeps a statement unconfirmed, so a new mirror would otherwise stop
   * them all for hours.
   */
  public Optional<CensusPage> census(Hash tag, CensusRequest asked) {
    if (watch.alarm().isRaised()
        || watch.lane(asked.lane()).filter(LaneWatch::isCatchingUp).isPresent()) {
      return Optional.empty();
    }
    return prove(
        asked.lane(),
        prover ->
            prover
                .census(tag, Math.min(asked.windows(), wholeWindows(asked.lane())))
                .map(
                    census ->
                        new CensusPage(
                            WatchWord.sign(census, genesis, key), prover.leavesOf(tag, asked))));
  }

  /** Signed outcomes, and the slot of each. */
  public record Placed(List<Long> slots, WatchWord<Outcomes> word) {}

  /**
   * Gives the outcomes in the order of the slots, or nothing if a slot is not mirrored or the
   * ledger says nothing. Refuses a slot that holds no leaf of the tag, and leaves out one whose
   * leaf is lost. The future never fails.
   */
  public CompletableFuture<Optional<Placed>> outcomes(Hash tag, int lane, List<Long> slots) {
    Optional<List<OutcomeQuery>> leaves =
        prove(lane, prover -> sealed(prover, late(lane), tag, lane, slots));
    Optional<Status> board = watch.boardStatus();
    if (leaves.isEmpty() || board.isEmpty() || queues.isEmpty()) {
      return completedFuture(Optional.empty());
    }
    List<Long> held = leaves.get().stream().map(leaf -> leaf.slot().slot()).toList();
    return CompletableFuture.supplyAsync(() -> askLedger(leaves.get()), loop)
        .thenCompose(items -> items)
        .thenApply(items -> sign(lane, board.get(), items).map(word -> new Placed(held, word)));
  }

  /** A lost entry whose leaf was not found may be anyone's, so no census reaches beyond it. */
  private long wholeWindows(int lane) {
    return watch.lane(lane).map(LaneWatch::wholeWindows).orElse(0L);
  }

  private LateLeaves late(int lane) {
    return watch.lane(lane).orElseThrow().archive().lateLeaves();
  }

  private static Optional<List<OutcomeQuery>> sealed(
      Prover prover, LateLeaves late, Hash tag, int lane, List<Long> slots) {
    List<Optional<Bytes>> read = NotFetched.each(slots, prover::leaf);
    var leaves = new ArrayList<OutcomeQuery>();
    for (int i = 0; i < slots.size(); i++) {
      long slot = slots.get(i);
      if (Windows.windowOf(slot) >= prover.provableWindows()) {
        return Optional.empty();
      }
      Optional<Bytes> sealed = read.get(i);
      // A window that lacks an entry gives no proofs, but its other leaves were proven on arrival.
      Optional<Leaf> leaf =
          sealed
              .or(() -> late.at(slot))
              .or(() -> prover.heldLeaf(slot))
              .flatMap(bytes -> Leaf.wellFormed(bytes, slot))
              .filter(its -> its.tag().equals(tag));
      if (leaf.isPresent()) {
        leaves.add(new OutcomeQuery(new SlotId(lane, slot), leaf.map(Leaf::hash)));
      } else if (sealed.isPresent()) {
        throw new InvalidException("Slot " + slot + " is not this account's.");
      }
    }
    return Optional.of(leaves);
  }

  private CompletableFuture<List<Outcomes.Item>> askLedger(List<OutcomeQuery> leaves) {
    List<CompletableFuture<Outcomes.Item>> items =
        leaves.stream()
            .map(
                leaf ->
                    queues
                        .orElseThrow()
                        .apply(leaf.slot())
                        .ask(leaf)
                        .thenApply(
                            report ->
                                new Outcomes.Item(
                                    leaf.sealedLeaf().orElseThrow(),
                                    report.outcome(),
                                    report.returnedMinor())))
            .toList();
    return CompletableFuture.allOf(items.toArray(CompletableFuture[]::new))
        .thenApply(_ -> items.stream().map(CompletableFuture::join).toList());
  }

  private Optional<WatchWord<Outcomes>> sign(int lane, Status board, List<Outcomes.Item> items) {
    return items.stream().allMatch(item -> item.outcome() == PaymentOutcome.UNKNOWN)
        ? Optional.empty()
        : Optional.of(
            WatchWord.sign(
                new Outcomes(lane, board.height(), board.timeMs(), items, pinning.get()),
                genesis,
                key));
  }

  private <T> Optional<T> prove(int lane, Function<Prover, Optional<T>> request) {
    return watch
        .lane(lane)
        .flatMap(its -> its.read(archive -> archive.prove(request)))
        .flatMap(found -> found);
  }
}
