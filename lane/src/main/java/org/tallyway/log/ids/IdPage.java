package org.tallyway.log.ids;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.tallyway.protocol.crypto.Domain;

/**
 * Some of a lane's ids, on the way through all of them.
 *
 * @param next where the next page begins, unless this is the last. It has an id's form, and means
 *     something only to the lane's replicas.
 */
public record IdPage(List<IdKey> ids, Optional<IdKey> next) {
  /** A page is a block. A place that this lane did not give means the first. */
  static CompletableFuture<Optional<IdPage>> at(IdKey place, ClosedIds closed, IdSizes sizes) {
    Progress progress = closed.progress();
    if (progress.oldLeft()) {
      return completedFuture(Optional.empty());
    }
    long lane = Domain.JOURNAL.hash(progress.secret().raw()).w0();
    int block = place.high() == lane ? (int) place.low() : -progress.old() * sizes.blocks();
    var next = Optional.of(new IdKey(lane, block + 1L));
    NewestIds.Held held = closed.newest.held();
    int inMemory = closed.volumes.volumeOf(block) - held.first();
    if (inMemory < 0) {
      return closed
          .volumes
          .reading(block)
          .get()
          .thenApply(text -> text.map(read -> new IdPage(idsIn(read), next)));
    }
    int from = Math.floorMod(block, sizes.blocks()) * sizes.blockIds();
    List<IdKey> ids =
        held.lists().stream()
            .skip(inMemory)
            .limit(1)
            .flatMap(
                list ->
                    IntStream.range(from, Math.min(list.size(), from + sizes.blockIds()))
                        .mapToObj(list::id))
            .toList();
    return completedFuture(
        Optional.of(new IdPage(ids, next.filter(_ -> ids.size() == sizes.blockIds()))));
  }

  private static List<IdKey> idsIn(byte[] text) {
    List<IdKey> ids = new ArrayList<>();
    IdList.decode(text, (high, low, _, _, _) -> ids.add(new IdKey(high, low)));
    return ids;
  }
}
