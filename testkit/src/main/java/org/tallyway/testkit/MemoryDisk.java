package org.tallyway.testkit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.tallyway.runtime.store.Directory;
import org.tallyway.runtime.store.FileWork;
import org.tallyway.runtime.store.KeyValue;

/**
 * One node's stores in memory, placed in a tree of files. All that the tree holds of a store is a
 * small file that names its content, so the tree can be exported, sent to a peer, backed up and
 * deleted like a real one.
 */
public final class MemoryDisk {
  private static final String KEY_VALUE = "key-value";
  private static final String DIRECTORY = "directory";

  /** The content of every store on all the disks that may exchange files. */
  public static final class Contents {
    private final List<MemoryKeyValue> keyValues = new ArrayList<>();
    private final List<MemoryDirectory> directories = new ArrayList<>();

    /** Makes a copy of a running node's tree name its stores as they are now, and not later. */
    public void freeze(Path tree) {
      try (Stream<Path> files = Files.walk(tree)) {
        for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
          if (file.endsWith(KEY_VALUE)) {
            place(file, keyValues, find(file, keyValues).orElseThrow().afterCrash());
          } else if (file.endsWith(DIRECTORY)) {
            place(file, directories, find(file, directories).orElseThrow().afterCrash());
          }
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private final Contents contents;
  private final Runnable reads;
  private final List<Consumer<RandomGenerator>> crashes = new ArrayList<>();

  public MemoryDisk(Contents contents) {
    this(contents, () -> {});
  }

  /** {@code reads} runs at each read of a file, look-up and scan. */
  public MemoryDisk(Contents contents, Runnable reads) {
    this.reads = reads;
    this.contents = contents;
  }

  /** Opens or creates a store. It works on a copy, since other trees may name the same content. */
  public KeyValue keyValue(Path path) {
    List<MemoryKeyValue> all = contents.keyValues;
    MemoryKeyValue store =
        find(path.resolve(KEY_VALUE), all).map(MemoryKeyValue::copy).orElseGet(MemoryKeyValue::new);
    store.onRead(reads);
    store.onCheckpoint((target, copy) -> place(target.resolve(KEY_VALUE), all, copy));
    int number = place(path.resolve(KEY_VALUE), all, store);
    crashes.add(random -> all.set(number, store.afterCrash(random)));
    return store;
  }

  /** Opens or creates a directory, on the same terms. */
  public Directory directory(Path path) {
    List<MemoryDirectory> all = contents.directories;
    MemoryDirectory files =
        find(path.resolve(DIRECTORY), all)
            .map(MemoryDirectory::copy)
            .orElseGet(MemoryDirectory::new);
    files.onRead(reads);
    files.onLink(this::linkTarget);
    int number = place(path.resolve(DIRECTORY), all, files);
    crashes.add(random -> all.set(number, files.afterCrash(random)));
    return files;
  }

  /** Loses a random part of whatever the open stores have not synced. */
  public void crash(RandomGenerator random) {
    crashes.forEach(crash -> crash.accept(random));
    crashes.clear();
  }

  private MemoryDirectory linkTarget(Path path) {
    Path file = path.resolve(DIRECTORY);
    if (!Files.exists(file)) {
      place(file, contents.directories, new MemoryDirectory());
    }
    return find(file, contents.directories).orElseThrow();
  }

  private static <T> Optional<T> find(Path file, List<T> all) {
    try {
      return Files.exists(file)
          ? Optional.of(all.get(Integer.parseInt(Files.readString(file))))
          : Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static <T> int place(Path file, List<T> all, T content) {
    int number = all.size();
    all.add(content);
    FileWork.orHalt(
        "write " + file,
        () -> {
          Files.createDirectories(file.getParent());
          Files.writeString(file, String.valueOf(number));
        });
    return number;
  }
}
