package org.tallyway.log.link;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.tallyway.log.ids.IdKey;
import org.tallyway.log.ids.IdState;
import org.tallyway.log.ids.StoredIds;
import org.tallyway.log.lanes.EarlierLanes;
import org.tallyway.log.lanes.EarlierLanes.Claim;
import org.tallyway.log.link.RowsToHold.Found;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.LaneMachine;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.crypto.Hash;

/**
 * Looks marks up in a lane's index of ids, and in what it has inherited. Any thread that may read
 * the disk can ask.
 */
public record HeldMarks(Lane lane, EarlierLanes earlier) {
  /**
   * The places of those that are there, and of those of which this replica cannot tell, as when an
   * earlier lane is silent. It never fails.
   */
  public CompletableFuture<Found> among(List<Hash> marks) {
    LaneStore store = lane.machine().map(LaneMachine::store).orElse(null);
    if (store == null) {
      return completedFuture(Found.allUnknown(marks.size()));
    }
    return earlier
        .claimsOn(marks)
        .thenCombine(
            heldHere(store, marks.stream().map(IdKey::of).toList()),
            (claims, own) ->
                claims.isPresent() && own.isPresent()
                    ? sort(claims.get(), own.get())
                    : Found.allUnknown(marks.size()));
  }

  private static Found sort(List<Optional<Claim>> claims, BitSet own) {
    var found = new Found(own, new BitSet(0));
    for (int i = own.nextClearBit(0); i < claims.size(); i = own.nextClearBit(i + 1)) {
      if (claims.get(i).isPresent()) {
        (claims.get(i).get().holds() ? found.held() : found.unknown()).set(i);
      }
    }
    return found;
  }

  private static CompletableFuture<Optional<BitSet>> heldHere(LaneStore store, List<IdKey> marks) {
    StoredIds ids = store.ids();
    return ids.sift(marks, store.fetchers())
        .thenCompose(
            sifted -> {
              List<Integer> suspects = sifted.suspects().stream().boxed().toList();
              var found = new BitSet();
              return suspects.isEmpty()
                  ? completedFuture(Optional.of(found))
                  : completedFuture(suspects.stream().map(marks::get).toList())
                      .thenComposeAsync(
                          keys -> ids.statesOf(keys, ids.completeBelow()), store.fetchers())
                      .thenApply(
                          read ->
                              read.map(
                                  states -> {
                                    IntStream.range(0, states.size())
                                        .filter(i -> states.get(i) != IdState.Unplaced.FREE)
                                        .forEach(i -> found.set(suspects.get(i)));
                                    return found;
                                  }));
            });
  }
}
