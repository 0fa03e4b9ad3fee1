package org.tallyway.objects;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.tallyway.runtime.store.ObjectId;
import org.tallyway.runtime.store.ObjectRead;
import org.tallyway.runtime.store.ObjectSource;

/** A copy of a node's folder of objects, such as a backup's. */
public record CopiedFolder(Path root) {
  /** At 60 ms a request, ten years' objects then take two minutes. */
  private static final int PROBES_AT_ONCE = 256;

  /**
   * The objects of which it has no sound copy, and which no store confirms now.
   *
   * @param onSilence is told why a store gave no answer
   */
  public List<ObjectId> lacking(
      List<ObjectId> wanted, Function<StoreUrl, ObjectSource> stores, Consumer<String> onSilence) {
    List<ObjectId> lacking = wanted.parallelStream().filter(id -> !holds(id)).toList();
    StorePlan plan = PlanNote.in(root);
    for (StoreUrl url : Stream.concat(plan.stores().stream(), plan.former().stream()).toList()) {
      if (!lacking.isEmpty()) {
        lacking = notConfirmedBy(stores.apply(url), lacking, onSilence);
      }
    }
    return lacking;
  }

  private boolean holds(ObjectId id) {
    var hash = new RunningHash();
    byte[] piece = new byte[LocalFolder.MAX_TRANSFER_BYTES];
    try (InputStream in = Files.newInputStream(root.resolve(id.key()))) {
      for (int length = in.read(piece); length >= 0; length = in.read(piece)) {
        hash.add(piece, 0, length);
      }
      return hash.size() == id.size() && hash.finish(id.name()).equals(id);
    } catch (IOException absentOrUnreadable) {
      return false;
    }
  }

  private static List<ObjectId> notConfirmedBy(
      ObjectSource store, List<ObjectId> ids, Consumer<String> onSilence) {
    Set<ObjectId> left = new LinkedHashSet<>(ids);
    for (int from = 0; from < ids.size(); from += PROBES_AT_ONCE) {
      List<ObjectId> some = ids.subList(from, Math.min(ids.size(), from + PROBES_AT_ONCE));
      var probes = some.stream().map(id -> store.get(id, id.size() - 1, 1)).toList();
      for (int i = 0; i < some.size(); i++) {
        ObjectRead<byte[]> answer = probes.get(i).join();
        if (answer instanceof ObjectRead.Unavailable<?>(var reason)) {
          onSilence.accept(store.name() + ": " + reason);
          return List.copyOf(left);
        }
        if (answer instanceof ObjectRead.Found) {
          left.remove(some.get(i));
        }
      }
    }
    return List.copyOf(left);
  }
}
