package org.tallyway.runtime.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import org.tallyway.runtime.Halt;

/** A {@link Directory} on a real file system. */
public final class DiskDirectory implements Directory {
  private interface Step<T> {
    T run() throws IOException;
  }

  private final Path path;
  private final Function<Path, AppendFile> opener;

  /** Opens a directory, creating it if need be. */
  public DiskDirectory(Path path) {
    this(path, DiskAppendFile::open);
  }

  /** The same, for files that no peer could replace. */
  public static Directory mendingHeaders(Path path) {
    return new DiskDirectory(path, DiskAppendFile::openMendingHeader);
  }

  private DiskDirectory(Path path, Function<Path, AppendFile> opener) {
    this.opener = opener;
    this.path = path;
    orHalt(() -> Files.createDirectories(path));
  }

  @Override
  public AppendFile open(String name) {
    return opener.apply(path.resolve(name));
  }

  @Override
  public List<String> names() {
    return orHalt(
        () -> {
          try (var files = Files.list(path)) {
            return files
                .filter(Files::isRegularFile)
                .map(file -> file.getFileName().toString())
                .sorted()
                .toList();
          }
        });
  }

  @Override
  public void delete(String name) {
    orHalt(() -> Files.deleteIfExists(path.resolve(name)));
    // A file that came back after a power cut would have sound checksums and stale records.
    DiskAppendFile.syncDirectory(path);
  }

  @Override
  public boolean isShared(String name) {
    return orHalt(() -> (Integer) Files.getAttribute(path.resolve(name), "unix:nlink") > 1);
  }

  @Override
  public void link(String name, Path target) {
    orHalt(
        () -> Files.createLink(Files.createDirectories(target).resolve(name), path.resolve(name)));
  }

  private <T> T orHalt(Step<T> step) {
    try {
      return step.run();
    } catch (IOException failure) {
      throw Halt.because("cannot use the directory " + path, failure);
    }
  }
}
