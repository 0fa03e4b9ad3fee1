package org.tallyway.testkit;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.tallyway.runtime.store.Directory;

/** A directory of {@link MemoryAppendFile}s. */
public final class MemoryDirectory implements Directory {
  private final Map<String, MemoryAppendFile> files = new TreeMap<>();

  private Function<Path, MemoryDirectory> linkTargets =
      _ -> {
        throw new UnsupportedOperationException("memory has no hard links; use copy()");
      };

  private Runnable reads = () -> {};

  public void onRead(Runnable listener) {
    reads = listener;
  }

  /** Says which directory stands at a path, for {@link #link} to copy into. */
  void onLink(Function<Path, MemoryDirectory> targets) {
    linkTargets = targets;
  }

  /** What a restart finds if everything unsynced was lost. This directory is left as it is. */
  public MemoryDirectory afterCrash() {
    return map(MemoryAppendFile::afterCrash);
  }

  /** What a restart finds if each file's unsynced tail was torn at any byte. */
  public MemoryDirectory afterCrash(RandomGenerator random) {
    return map(file -> file.afterCrash(random));
  }

  /** An independent directory with all that is readable now. */
  public MemoryDirectory copy() {
    return map(MemoryAppendFile::copy);
  }

  @Override
  public synchronized MemoryAppendFile open(String name) {
    MemoryAppendFile file = files.computeIfAbsent(name, _ -> new MemoryAppendFile());
    file.onRead(reads);
    return file;
  }

  @Override
  public synchronized List<String> names() {
    return List.copyOf(files.keySet());
  }

  @Override
  public synchronized void delete(String name) {
    files.remove(name);
  }

  @Override
  public boolean isShared(String name) {
    return false;
  }

  @Override
  public void link(String name, Path target) {
    linkTargets.apply(target).files.put(name, open(name).copy());
  }

  private synchronized MemoryDirectory map(UnaryOperator<MemoryAppendFile> change) {
    var changed = new MemoryDirectory();
    files.forEach((name, file) -> changed.files.put(name, change.apply(file)));
    return changed;
  }
}
