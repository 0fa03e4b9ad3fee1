package org.tallyway.replication.engine;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.tallyway.replication.model.Entry;
import org.tallyway.replication.model.Payload;
import org.tallyway.replication.world.NoteFile;
import org.tallyway.replication.world.World;
import org.tallyway.runtime.store.FileWork;

/**
 * The last life of each peer whose roll call this node has helped to close. A roll call leaves no
 * entry in any log, so only this tells an earlier copy of that peer that it has been replaced.
 */
final class Claims {
  private static final String FILE = "roll-calls";

  /** A disk that has stalled must not keep the others out, so then memory has to do. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private final Path dataDir;
  private final Path file;
  private final World world;
  private final Map<String, Entry> claims = new TreeMap<>();

  /** The newest answer to each peer, while its claim is not yet durable. */
  private final Map<String, Runnable> waiting = new TreeMap<>();

  private boolean writing;
  private boolean changed;
  private long writingSince;

  Claims(Path dataDir, World world) {
    this.dataDir = dataDir;
    this.world = world;
    file = dataDir.resolve(FILE);
    for (Entry claim :
        NoteFile.read(file, in -> in.list(Integer.MAX_VALUE, Entry::decode)).orElse(List.of())) {
      if (claim.payload() instanceof Payload.Join join) {
        claims.put(join.node(), claim);
      }
    }
  }

  Optional<Entry> of(String peer) {
    return Optional.ofNullable(claims.get(peer));
  }

  /** Runs {@code answer} once the claim is durable. */
  void keep(String peer, Entry claim, Runnable answer) {
    if (of(peer).filter(kept -> kept.payload().equals(claim.payload())).isEmpty()) {
      claims.put(peer, claim);
      changed = true;
      waiting.put(peer, answer);
      writeIfIdle();
    } else if (waiting.containsKey(peer)
        && world.loop().nanoTime() - writingSince < PATIENCE.toNanos()) {
      waiting.put(peer, answer);
    } else {
      answer.run();
    }
  }

  private void writeIfIdle() {
    if (writing || !changed) {
      return;
    }
    writing = true;
    changed = false;
    writingSince = world.loop().nanoTime();
    Map<String, Entry> written = new TreeMap<>(claims);
    world
        .keeper()
        .execute(
            () -> {
              FileWork.orHalt("write " + file, () -> write(List.copyOf(written.values())));
              world.loop().execute(() -> stored(written));
            });
  }

  private void write(List<Entry> all) throws IOException {
    boolean isNew = Files.notExists(file);
    try (FileChannel channel = NoteFile.open(file)) {
      NoteFile.write(channel, out -> out.list(all));
      world.disk().sync(channel);
      if (isNew) {
        world.disk().syncDirectory(dataDir);
      }
    } catch (NoSuchFileException _) {
      // The replica has stopped meanwhile, and its directory is gone.
    }
  }

  private void stored(Map<String, Entry> written) {
    writing = false;
    written.forEach(
        (peer, claim) -> {
          if (claim.equals(claims.get(peer))) {
            Optional.ofNullable(waiting.remove(peer)).ifPresent(Runnable::run);
          }
        });
    writeIfIdle();
  }
}
