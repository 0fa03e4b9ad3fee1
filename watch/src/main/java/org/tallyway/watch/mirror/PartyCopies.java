package org.tallyway.watch.mirror;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.tallyway.archive.board.ReachFeed;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.wire.BoardCalls;
import org.tallyway.protocol.complaint.Parcel;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.receipt.Reference;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.Loop;

/**
 * The entries that the board's parties hold because of a complaint. Two are asked at once, the one
 * that was quickest last time and each other in turn, so that no party can set the pace. For one
 * loop.
 */
public final class PartyCopies {
  private final BoardApi board;
  private final ReachFeed reach;
  private final Loop loop;
  private int quickest;
  private int rival;

  public PartyCopies(BoardApi board, ReachFeed reach, Loop loop) {
    this.board = board;
    this.reach = reach;
    this.loop = loop;
  }

  boolean mayHold(long window) {
    return reach.latest().filter(its -> its.isComplainedOf(window)).isPresent();
  }

  /** A number from which one fetch counts its tries. */
  int firstTry() {
    rival = (rival + 1) % (Genesis.PARTIES - 1);
    return rival;
  }

  /** The checked parcel with this slot. It completes on the loop, and never fails. */
  CompletableFuture<Optional<Parcel>> parcelWith(long slot, WindowRecord window, int thisTry) {
    var first = new CompletableFuture<Optional<Parcel>>();
    int other = (quickest + 1 + thisTry % (Genesis.PARTIES - 1)) % Genesis.PARTIES;
    var _ =
        CompletableFuture.allOf(ask(quickest, slot, window, first), ask(other, slot, window, first))
            .thenRun(() -> first.complete(Optional.empty()));
    return first;
  }

  private CompletableFuture<Void> ask(
      int seat, long slot, WindowRecord window, CompletableFuture<Optional<Parcel>> first) {
    return board
        .askParty(seat, BoardCalls.PARCEL, new Reference(window.lane(), slot))
        .thenAcceptAsync(
            reply -> {
              Optional<Parcel> parcel = reply.flatMap(held -> held);
              if (!first.isDone() && parcel.filter(its -> isSound(its, slot, window)).isPresent()) {
                quickest = seat;
                first.complete(parcel);
              }
            },
            loop);
  }

  private static boolean isSound(Parcel parcel, long slot, WindowRecord window) {
    try {
      parcel.check(window);
      return parcel.firstSlot() == Parcel.startOf(slot);
    } catch (InvalidException lie) {
      return false;
    }
  }
}
