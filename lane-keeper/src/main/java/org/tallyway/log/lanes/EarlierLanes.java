package org.tallyway.log.lanes;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.tallyway.log.ids.IdKey;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.LaneMachine;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.IdLanes;
import org.tallyway.runtime.metrics.Counter;
import org.tallyway.runtime.metrics.Metrics;

/**
 * Says which of a lane's ids are an earlier lane's to answer. It reads this replica's copy, and
 * calls only the lanes that the copy does not cover yet. Any thread that may read the disk can ask.
 */
public final class EarlierLanes {
  /**
   * An earlier lane that must answer for an id.
   *
   * @param holds false if the lane is silent or has not ceded, so that the id may be there or not
   */
  public record Claim(int lane, boolean holds) {}

  private final Genesis genesis;
  private final Lane lane;
  private final Leaders leaders;
  private final LaneTime time;
  private final Counter asked;

  public EarlierLanes(Genesis genesis, Lane lane, Leaders leaders, Metrics metrics) {
    this.genesis = genesis;
    this.lane = lane;
    this.leaders = leaders;
    time = new LaneTime(leaders, lane.number());
    asked =
        metrics.counter(
            "tallyway_log_earlier_lane_calls_total",
            "Calls that asked an earlier lane about ids, which end once its ids are copied.");
  }

  /** A founding lane took its ids from no other. */
  public boolean exist() {
    return lane.number() >= genesis.lanes();
  }

  /** Whether this replica's copy covers every earlier lane, so that none need be called. */
  public boolean isCopied() {
    return lane.machine()
        .filter(machine -> machine.store().inherited().bookmark().lane() == lane.number())
        .isPresent();
  }

  /**
   * For each id, an earlier lane that holds it or has not said that it never will. An id with no
   * such lane is this lane's for ever, unless this lane cedes it. Empty if the store has failed.
   */
  public CompletableFuture<Optional<List<Optional<Claim>>>> claimsOn(List<Hash> idHashes) {
    if (!exist()) {
      return CompletableFuture.completedFuture(
          Optional.of(Collections.nCopies(idHashes.size(), Optional.empty())));
    }
    Optional<LaneStore> store = lane.machine().map(LaneMachine::store);
    int copied = store.map(ours -> ours.inherited().bookmark().lane()).orElse(0);
    List<IdKey> ids = idHashes.stream().map(IdKey::of).toList();
    Optional<List<Optional<Claim>>> holders =
        store
            .flatMap(ours -> ours.read(() -> ours.inherited().holders(ids)))
            .map(lanes -> lanes.stream().map(holder -> claimOf(holder, true)).toList());
    return holders.isEmpty() || copied == lane.number()
        ? CompletableFuture.completedFuture(holders)
        : ask(copied, idHashes, holders.get()).thenApply(Optional::of);
  }

  /** What one lane said about some ids. {@code held} is empty if it has not ceded or is silent. */
  private record Word(int lane, Set<Hash> asked, Optional<Set<IdKey>> held) {
    boolean holds(Hash id) {
      return held.filter(ids -> ids.contains(IdKey.of(id))).isPresent();
    }

    boolean mayHold(Hash id) {
      return held.isEmpty() && asked.contains(id);
    }
  }

  private CompletableFuture<List<Optional<Claim>>> ask(
      int fromLane, List<Hash> ids, List<Optional<Claim>> copied) {
    List<Hash> open =
        IntStream.range(0, ids.size())
            .filter(i -> copied.get(i).isEmpty())
            .mapToObj(ids::get)
            .toList();
    List<CompletableFuture<Word>> calls =
        IntStream.range(fromLane, lane.number()).mapToObj(earlier -> ask(earlier, open)).toList();
    return CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new))
        .thenApply(
            _ -> {
              List<Word> words = calls.stream().map(CompletableFuture::join).toList();
              return IntStream.range(0, ids.size())
                  .mapToObj(
                      i -> copied.get(i).isPresent() ? copied.get(i) : claim(words, ids.get(i)))
                  .toList();
            });
  }

  private static Optional<Claim> claim(List<Word> words, Hash id) {
    OptionalInt holder = words.stream().filter(word -> word.holds(id)).mapToInt(Word::lane).max();
    return holder.isPresent()
        ? claimOf(holder, true)
        : claimOf(
            words.stream().filter(word -> word.mayHold(id)).mapToInt(Word::lane).max(), false);
  }

  private static Optional<Claim> claimOf(OptionalInt lane, boolean holds) {
    return lane.isPresent() ? Optional.of(new Claim(lane.getAsInt(), holds)) : Optional.empty();
  }

  private CompletableFuture<Word> ask(int earlier, List<Hash> open) {
    List<Hash> ids = open.stream().filter(id -> IdLanes.canHold(genesis, earlier, id)).toList();
    if (ids.isEmpty()) {
      return CompletableFuture.completedFuture(new Word(earlier, Set.of(), Optional.empty()));
    }
    asked.increment();
    var word = new CompletableFuture<Word>();
    leaders.call(
        earlier,
        Donor.HELD,
        new Donor.Question(lane.number(), ids.stream().map(IdKey::of).toList()).toBytes(),
        (result, _) ->
            Donor.read(result, lane, time)
                .thenAccept(
                    answer ->
                        word.complete(
                            new Word(
                                earlier,
                                Set.copyOf(ids),
                                answer.map(held -> Set.copyOf(held.ids()))))));
    return word;
  }
}
