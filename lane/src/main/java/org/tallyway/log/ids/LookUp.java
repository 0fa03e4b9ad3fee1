package org.tallyway.log.ids;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.tallyway.runtime.store.KeyValue;

/** One exact search for some ids: in memory, then by fingerprint, then in the blocks that match. */
final class LookUp {
  /** Bounds the memory of a long list whose ids are scattered over the years. */
  private static final int BLOCKS_AT_ONCE = 32;

  private final ClosedIds closed;
  private final List<IdKey> ids;
  private final NewestIds.Held held;
  private final Map<IdKey, IdState> found = new ConcurrentHashMap<>();
  private final Map<Integer, Set<IdKey>> matches = new TreeMap<>();
  private final List<IdKey> unknown = new ArrayList<>();
  private final int oldestVolume;
  private volatile boolean failed;

  /**
   * Does the part that needs only this replica's own files.
   *
   * @param absentBelow the ids are known to have no slot or bar below this one
   */
  LookUp(ClosedIds closed, KeyValue index, List<IdKey> ids, long absentBelow) {
    this.closed = closed;
    this.ids = ids;
    // An id leaves memory or the index only once it has a fingerprint, so those are asked last.
    held = closed.newest.held();
    oldestVolume = oldestVolumeFrom(absentBelow);
    boolean asksOld = oldestVolume < 0 && closed.progress().oldLeft();
    long[] prints = closed.secret.fingerprints(ids.size(), ids::get);
    for (int i = 0; i < ids.size(); i++) {
      IdState state = held.get(ids.get(i));
      state = state == null && asksOld ? OldIds.get(index, ids.get(i)) : state;
      if (state != null) {
        found.put(ids.get(i), state);
      } else if (oldestVolume < held.first()) {
        search(ids.get(i), prints[i]);
      }
    }
  }

  private int oldestVolumeFrom(long slot) {
    if (slot <= closed.progress().firstSlot()) {
      return Integer.MIN_VALUE;
    }
    int volume = held.first();
    for (long first = held.lists().getFirst().firstSlot(); volume > 0 && first >= slot; ) {
      first = closed.volumes.listing(--volume).firstSlot();
    }
    return volume;
  }

  private void match(IdKey id, int block) {
    int volume = closed.volumes.volumeOf(block);
    if (volume >= oldestVolume && volume < held.first()) {
      matches.computeIfAbsent(block, _ -> new HashSet<>()).add(id);
    }
  }

  /** If its fingerprint is lost and only a few volumes can have the id, they are read through. */
  private void search(IdKey id, long print) {
    if (closed.prints.search(
        print, closed.volumes.firstBlockOf(oldestVolume), block -> match(id, block))) {
      return;
    }
    if (oldestVolume < 0) {
      unknown.add(id);
    } else {
      closed.volumes.blocksOf(oldestVolume, held.first()).forEach(block -> match(id, block));
    }
  }

  /** Reads the blocks. The answer is absent unless it is certain for every id. */
  CompletableFuture<Optional<List<IdState>>> confirm() {
    List<Supplier<CompletableFuture<?>>> reads = new ArrayList<>();
    matches.forEach(
        (block, wanted) -> {
          var reading = closed.volumes.reading(block);
          reads.add(() -> reading.get().thenAccept(text -> take(text, wanted)));
        });
    CompletableFuture<?> done = completedFuture(null);
    for (int from = 0; from < reads.size(); from += BLOCKS_AT_ONCE) {
      var some = reads.subList(from, Math.min(reads.size(), from + BLOCKS_AT_ONCE));
      done =
          done.thenCompose(
              _ ->
                  CompletableFuture.allOf(
                      some.stream()
                          .filter(_ -> !failed)
                          .map(Supplier::get)
                          .toArray(CompletableFuture[]::new)));
    }
    return done.thenApply(
        _ ->
            failed || !found.keySet().containsAll(unknown)
                ? Optional.empty()
                : Optional.of(
                    ids.stream()
                        .map(id -> found.getOrDefault(id, IdState.Unplaced.FREE))
                        .toList()));
  }

  private void take(Optional<byte[]> text, Set<IdKey> wanted) {
    if (text.isEmpty()) {
      failed = true;
      return;
    }
    // Spares nearly every id of the block an object, when few are wanted.
    long endings = wanted.stream().mapToLong(id -> 1L << id.low()).reduce(0, (a, b) -> a | b);
    IdList.decode(
        text.get(),
        (high, low) -> (endings & (1L << low)) != 0 && wanted.contains(new IdKey(high, low)),
        (high, low, batchStart, batchSize, position) ->
            found.put(new IdKey(high, low), IdList.stateOf(batchStart, batchSize, position)));
  }
}
