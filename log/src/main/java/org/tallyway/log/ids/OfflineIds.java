package org.tallyway.log.ids;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import org.tallyway.objects.StoredObjects;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.store.Directory;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.runtime.store.ObjectId;

/** Builds a lane's index of ids with no group, and can make any of its volumes again. */
public final class OfflineIds implements AutoCloseable {
  /** The ids of one signed batch. */
  public record Run(long firstSlot, List<IdKey> ids) {}

  private final StoredIds ids;
  private final Volumes volumes;
  private final Queue<Runnable> merging = new ArrayDeque<>();

  /** It is lane 0's, with the usual sizes. */
  public OfflineIds(KeyValue index, Directory prints, StoredObjects objects, Hash secret) {
    var world = new IdWorld(0, IdSizes.USUAL, prints, objects, merging::add);
    volumes = new Volumes(index, world, new IdSecret(secret));
    ids = new StoredIds(index, world, StoredIds.Guard.NONE, 0);
    ids.open(StoredIds.NOT_BEGUN);
    ids.begin(secret, 0);
  }

  /** The bytes of a volume that these runs fill. */
  public static byte[] volume(Hash secret, int number, List<Run> runs) {
    var list = new IdList(IdSizes.USUAL.volumeIds());
    for (Run run : runs) {
      for (int i = 0; i < run.ids().size(); i++) {
        list.add(
            run.ids().get(i).high(), run.ids().get(i).low(), run.firstSlot(), run.ids().size(), i);
      }
    }
    var out = new Encoder();
    Volumes.encode(number, list, IdSizes.USUAL, new IdSecret(secret), out::raw);
    return out.toArray();
  }

  /** Adds the next volume's ids, and gives its object if they fill it. */
  public Optional<ObjectId> add(List<Run> runs) {
    runs.forEach(run -> ids.add(run.firstSlot(), run.ids()));
    long count = count();
    ids.noteDurable(count);
    while (!merging.isEmpty()) {
      merging.remove().run();
    }
    ids.flush();
    int perVolume = IdSizes.USUAL.volumeIds();
    return count % perVolume == 0
        ? Optional.of(volumes.listing((int) (count / perVolume) - 1).object())
        : Optional.empty();
  }

  /** See {@link StoredIds#writeOut}. */
  public long count() {
    return ids.writeOut();
  }

  /** See {@link StoredIds#export}. */
  public void export(Path indexTarget, Path printsTarget) {
    ids.export(indexTarget, printsTarget);
  }

  @Override
  public void close() {
    ids.close();
  }
}
