package org.tallyway.objects;

import static java.util.Objects.requireNonNull;
import static org.tallyway.protocol.wire.InvalidException.require;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.Sha256;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.store.ObjectId;

/**
 * How far each walk through a catalog has come, so that a restart does not begin ten years again.
 * It is only a hint, and is not synced: losing it costs requests, and no copy is dropped on its
 * word.
 */
final class Progress {
  private static final String FILE = "_progress";

  /** {@code last} is the hash of the object before the position, or zeros if it has none. */
  private record Mark(long position, Hash last) {}

  private final Path file;
  private final Hash plan;
  private final Map<String, Mark> marks = new TreeMap<>();
  private boolean loaded;
  private boolean changed;

  Progress(LocalFolder folder, StorePlan plan) {
    this.file = folder.root().resolve(FILE);
    this.plan = Sha256.of(plan.toBytes());
  }

  /** Where to go on. That is the start under another plan, or if the catalog is another one now. */
  synchronized long position(String walk, Catalog catalog) {
    if (!loaded) {
      loaded = true;
      load();
    }
    Mark mark = marks.get(walk);
    return mark != null
            && mark.position() <= catalog.end()
            && mark.equals(markAt(mark.position(), catalog))
        ? mark.position()
        : 0;
  }

  synchronized void note(String walk, Catalog catalog, long position) {
    marks.put(walk, markAt(position, catalog));
    changed = true;
  }

  private static Mark markAt(long position, Catalog catalog) {
    Optional<ObjectId> last = position == 0 ? Optional.empty() : catalog.at(position - 1);
    return new Mark(position, last.map(ObjectId::hash).orElse(Hash.ZERO));
  }

  synchronized void save() {
    if (!changed) {
      return;
    }
    var out = new Encoder();
    marks.forEach((walk, mark) -> out.text(walk).number(mark.position()).put(mark.last()));
    byte[] rows = out.toArray();
    try {
      Files.createDirectories(requireNonNull(file.getParent()));
      Files.write(file, new Encoder().put(Sha256.of(plan.raw(), rows)).raw(rows).toArray());
      changed = false;
    } catch (IOException unwritten) {
      changed = true;
    }
  }

  private void load() {
    try {
      byte[] bytes = Files.readAllBytes(file);
      require(bytes.length >= Hash.BYTES, "the file is cut short");
      byte[] rows = Arrays.copyOfRange(bytes, Hash.BYTES, bytes.length);
      require(Hash.read(bytes, 0).equals(Sha256.of(plan.raw(), rows)), "it is torn, or outdated");
      for (var in = new Decoder(rows); in.remaining() > 0; ) {
        marks.put(in.text(Integer.MAX_VALUE), new Mark(in.number(), Hash.decode(in)));
      }
    } catch (IOException | InvalidException unusable) {
      marks.clear();
    }
  }
}
