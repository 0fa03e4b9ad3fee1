package org.tallyway.replication;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Function;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.runtime.store.RocksKeyValue;

/** Reads a copy of a peer's files from end to end, before it replaces anything. Off the loop. */
@FunctionalInterface
public interface CopyCheck {
  /** Checks every RocksDB store in the copy. */
  CopyCheck STORES =
      copy -> {
        for (Path directory : FileTrees.walk(copy)) {
          if (Files.exists(directory.resolve("CURRENT"))) {
            try (KeyValue store = RocksKeyValue.open(directory)) {
              store.verify();
            }
          }
        }
      };

  /**
   * @throws DamagedException if any of it fails a checksum
   */
  void verify(Path copy) throws IOException;

  /**
   * Digests what a copy means, in a way that is the same on any two replicas which have applied the
   * same commands. Empty for a role that finds a replica of another history by itself.
   */
  default Optional<Function<Path, Hash>> digest() {
    return Optional.empty();
  }

  /** This check, with a {@link #digest}. */
  default CopyCheck digesting(Function<Path, Hash> digest) {
    return new CopyCheck() {
      @Override
      public void verify(Path copy) throws IOException {
        CopyCheck.this.verify(copy);
      }

      @Override
      public Optional<Function<Path, Hash>> digest() {
        return Optional.of(digest);
      }
    };
  }
}
