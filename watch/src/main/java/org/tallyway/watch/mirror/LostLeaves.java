package org.tallyway.watch.mirror;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.tallyway.client.board.Progress;
import org.tallyway.ledgerapi.ClaimAudit;
import org.tallyway.protocol.demand.Answer;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.WindowProof;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.runtime.Loop;
import org.tallyway.watch.board.Prosecutor;

/**
 * Finds the leaves of entries that nobody gives, in the ledger's claims and in others' demands, and
 * has the operator prove each on the board. The board then knows that the entry stood in a window
 * that has cost a bond, and takes no second one for it. The mirror learns whose the entry was, so
 * its census can count past it. For the lane's loop.
 */
public final class LostLeaves {
  private final Loop loop;
  private final Prosecutor prosecutor;
  private final Optional<ClaimAudit> claims;

  /** The windows in which a range demand has been missed. */
  private final Set<Long> windows = new HashSet<>();

  /** By slot, one demand each. Its result is the sealed leaf, if that was proven. */
  private final NavigableMap<Long, CompletableFuture<Optional<Bytes>>> demands = new TreeMap<>();

  /** {@code claims} is empty for a watch that the ledger does not let in. */
  public LostLeaves(Loop loop, Prosecutor prosecutor, Optional<ClaimAudit> claims) {
    this.loop = loop;
    this.prosecutor = prosecutor;
    this.claims = claims;
  }

  /** Takes the receipt of a demand that is open on the board. */
  public void shown(PublicPart receipt) {
    if (windows.contains(receipt.window())) {
      demand(receipt);
    }
  }

  /**
   * Looks for the leaves in some slots of a window whose range demand was missed. It completes, on
   * the loop, once the board has settled each that it found.
   */
  CompletableFuture<Void> seek(WindowRecord window, int from, int end) {
    windows.add(window.window());
    long first = window.firstSlot() + from;
    long last = window.firstSlot() + end;
    List<SlotId> slots =
        LongStream.range(first, last).mapToObj(slot -> new SlotId(window.lane(), slot)).toList();
    return claims
        .map(ledger -> ledger.receipts(slots))
        .orElse(completedFuture(List.of()))
        .thenAcceptAsync(receipts -> receipts.forEach(this::shown), loop)
        .thenCompose(
            _ ->
                CompletableFuture.allOf(
                    demands.subMap(first, last).values().toArray(CompletableFuture[]::new)))
        .thenRunAsync(() -> {}, loop);
  }

  /** The sealed leaf in a slot, if the board has had it proven. */
  Optional<Bytes> leafAt(long slot) {
    return Optional.ofNullable(demands.get(slot))
        .flatMap(demand -> demand.getNow(Optional.empty()));
  }

  private void demand(PublicPart receipt) {
    CompletableFuture<Optional<Bytes>> earlier = demands.get(receipt.slot());
    if (earlier == null || (earlier.isDone() && leafAt(receipt.slot()).isEmpty())) {
      demands.put(
          receipt.slot(),
          prosecutor.demandLeaf(receipt).thenApply(news -> leafIn(news.value(), receipt)));
    }
  }

  private static Optional<Bytes> leafIn(Progress settled, PublicPart receipt) {
    return settled instanceof Progress.Answered(Answer.Leaves answer, _)
        ? answer.proof().at(Windows.indexOf(receipt.slot())).map(WindowProof.Placed::leaf)
        : Optional.empty();
  }
}
