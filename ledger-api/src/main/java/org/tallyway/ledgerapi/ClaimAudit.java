package org.tallyway.ledgerapi;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.payment.Run;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.runtime.Loop;

/**
 * A watch's check of the ledger's claims against the seals, after which the ledger shrinks them.
 * The ledger keeps the position, so a watch keeps nothing, and several watches share the work.
 */
public final class ClaimAudit {
  /** A lane's sealed leaves. */
  public interface SealedLeaves {
    /** The hash of the sealed leaf in each slot, void or not. The slots rise. */
    CompletableFuture<List<Hash>> hashes(long[] slots);
  }

  /** Files evidence against receipts that were claimed and are not in the seal. */
  public interface Contradictions {
    /** The claims count as checked only once this completes, so a crash loses no evidence. */
    CompletableFuture<?> file(List<PublicPart> receipts);
  }

  /** A step takes no further run once it has this many, lest it hold up the ledger's loop. */
  private static final int CONTRADICTIONS_IN_STEP = 1024;

  private final Loop loop;
  private final LedgerApi ledger;

  /**
   * @param loop the loop that {@code ledger} is used on, and on which this calls back
   */
  public ClaimAudit(Loop loop, LedgerApi ledger) {
    this.loop = loop;
    this.ledger = ledger;
  }

  /**
   * Checks every unchecked claim in a lane's first {@code windows} windows, which must be sealed.
   * The future fails if a shard is out of reach or a callback fails; calling again resumes.
   */
  public CompletableFuture<Void> check(
      int lane, long windows, SealedLeaves sealed, Contradictions evidence) {
    var begin = new Check.Begin(lane, windows);
    return CompletableFuture.allOf(
        IntStream.range(0, ledger.shards())
            .mapToObj(shard -> new Pass(shard, begin, sealed, evidence).start())
            .toArray(CompletableFuture[]::new));
  }

  /**
   * Checks the {@linkplain LedgerApi#strays strays} in a lane's first {@code windows} windows. A
   * replica keeps any for which this fails, so call it now and then.
   */
  public void checkStrays(int lane, long windows, SealedLeaves sealed, Contradictions evidence) {
    // Several replicas may have the same one.
    Set<PublicPart> seen = new HashSet<>();
    for (int i = 0; i < ledger.shards(); i++) {
      int shard = i;
      ledger.strays(
          shard,
          new Check.Begin(lane, windows),
          found -> {
            List<PublicPart> strays = found.stream().filter(seen::add).toList();
            if (strays.isEmpty()) {
              return;
            }
            var _ =
                sealed
                    .hashes(strays.stream().mapToLong(PublicPart::slot).toArray())
                    .thenComposeAsync(hashes -> evidence.file(differing(strays, hashes)), loop)
                    .thenRunAsync(() -> ledger.straysChecked(shard, strays), loop);
          });
    }
  }

  private static List<PublicPart> differing(List<PublicPart> parts, List<Hash> sealed) {
    return IntStream.range(0, parts.size())
        .filter(i -> !Merkle.leaf(parts.get(i).leafBytes().array()).equals(sealed.get(i)))
        .mapToObj(parts::get)
        .toList();
  }

  /** The receipts of the unchecked claims in these slots, from the shards that are in reach. */
  public CompletableFuture<List<PublicPart>> receipts(List<SlotId> slots) {
    List<CompletableFuture<Optional<List<PublicPart>>>> replies = new ArrayList<>();
    for (int i = 0; i < ledger.shards(); i++) {
      int shard = i;
      var reply = new CompletableFuture<Optional<List<PublicPart>>>();
      loop.dispatch(() -> ledger.receipts(shard, slots, reply::complete));
      replies.add(reply);
    }
    return CompletableFuture.allOf(replies.toArray(CompletableFuture[]::new))
        .thenApply(
            _ ->
                replies.stream()
                    .flatMap(reply -> reply.join().orElse(List.of()).stream())
                    .toList());
  }

  /** One shard's pages, one after another. */
  private final class Pass {
    private final int shard;
    private final Check.Begin begin;
    private final SealedLeaves sealed;
    private final Contradictions evidence;
    private final CompletableFuture<Void> done = new CompletableFuture<>();

    Pass(int shard, Check.Begin begin, SealedLeaves sealed, Contradictions evidence) {
      this.shard = shard;
      this.begin = begin;
      this.sealed = sealed;
      this.evidence = evidence;
    }

    CompletableFuture<Void> start() {
      loop.dispatch(this::nextPage);
      return done;
    }

    private void nextPage() {
      ledger.beginCheck(
          shard, begin, reply -> reply.ifPresentOrElse(this::fetchSealed, this::unreachable));
    }

    private void fetchSealed(ClaimPage page) {
      if (page.slots().length == 0) {
        finish(page.endRun(), List.of());
      } else {
        after(sealed.hashes(page.slots()), hashes -> compare(page, hashes));
      }
    }

    private void compare(ClaimPage page, List<Hash> hashes) {
      var contradicted = new ArrayList<Long>();
      long endRun = page.endRun();
      for (int i = 0; i < page.slots().length && page.slots()[i] / Run.SLOTS < endRun; i++) {
        if (!page.leaves().get(i).equals(hashes.get(i))) {
          contradicted.add(page.slots()[i]);
          if (contradicted.size() == CONTRADICTIONS_IN_STEP) {
            endRun = page.slots()[i] / Run.SLOTS + 1;
          }
        }
      }
      if (contradicted.isEmpty()) {
        finish(endRun, contradicted);
      } else {
        fileAndFinish(endRun, contradicted);
      }
    }

    private void fileAndFinish(long endRun, List<Long> contradicted) {
      ledger.receipts(
          shard,
          contradicted.stream().map(slot -> new SlotId(begin.lane(), slot)).toList(),
          reply ->
              reply.ifPresentOrElse(
                  receipts -> after(evidence.file(receipts), _ -> finish(endRun, contradicted)),
                  this::unreachable));
    }

    private void finish(long endRun, List<Long> contradicted) {
      ledger.finishCheck(
          shard,
          new Check.Finish(begin.lane(), endRun, contradicted),
          recorded -> {
            if (!recorded) {
              unreachable();
            } else if (endRun < Run.firstOf(begin.windows())) {
              nextPage();
            } else {
              done.complete(null);
            }
          });
    }

    private <T> void after(CompletableFuture<T> step, Consumer<T> next) {
      step.whenComplete(
          (value, failure) ->
              loop.execute(
                  () -> {
                    if (failure == null) {
                      next.accept(value);
                    } else {
                      done.completeExceptionally(failure);
                    }
                  }));
    }

    private void unreachable() {
      done.completeExceptionally(
          new IOException("ledger shard " + shard + " has no leader in reach"));
    }
  }
}
