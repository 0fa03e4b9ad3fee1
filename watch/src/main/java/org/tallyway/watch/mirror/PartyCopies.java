package org.tallyway.watch.mirror;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.tallyway.archive.board.ReachFeed;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.wire.BoardCall;
import org.tallyway.client.board.wire.BoardCalls;
import org.tallyway.protocol.complaint.Parcel;
import org.tallyway.protocol.counts.CountsPage;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.receipt.Reference;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.Loop;

/**
 * The entries and counts that the board's parties hold because of a complaint. Two are asked at
 * once, the one that was quickest last time and each other in turn, so that no party can set the
 * pace. For one loop.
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
    return race(
        BoardCalls.PARCEL,
        new Reference(window.lane(), slot),
        its -> isSound(its, slot, window),
        thisTry);
  }

  /** The same for a page of the counts under a seal. */
  public CompletableFuture<Optional<CountsPage>> countsPage(
      WindowRecord seal, int index, int thisTry) {
    return race(
        BoardCalls.COUNTS,
        new CountsPage.Name(seal.lane(), seal.window(), index),
        its -> its.index() == index && its.isUnder(seal.countsRoot()),
        thisTry);
  }

  private <Q, T> CompletableFuture<Optional<T>> race(
      BoardCall<Q, Optional<T>> call, Q request, Predicate<T> isSound, int thisTry) {
    var first = new CompletableFuture<Optional<T>>();
    IntFunction<CompletableFuture<Void>> ask =
        seat ->
            board
                .askParty(seat, call, request)
                .thenAcceptAsync(
                    reply -> {
                      Optional<T> copy = reply.flatMap(held -> held);
                      if (!first.isDone() && copy.filter(isSound).isPresent()) {
                        quickest = seat;
                        first.complete(copy);
                      }
                    },
                    loop);
    int other = (quickest + 1 + thisTry % (Genesis.PARTIES - 1)) % Genesis.PARTIES;
    var _ =
        CompletableFuture.allOf(ask.apply(quickest), ask.apply(other))
            .thenRun(() -> first.complete(Optional.empty()));
    return first;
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
