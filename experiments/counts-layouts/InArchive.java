import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.tallyway.archive.Archive;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.receipt.Leaf;

/** The product's archive, of whichever release is on the class path. It keeps no entries. */
final class InArchive implements Layout {
  private final ExecutorService background = Executors.newFixedThreadPool(2);
  final Archive archive;

  InArchive(Path path, long undoFrom) {
    archive = open(path);
    call(archive, "keepCountsFrom", new Class<?>[] {long.class}, undoFrom);
  }

  private Archive open(Path path) {
    try {
      String name = Boolean.getBoolean("watch") ? "openMirrorOnDisk" : "openOnDisk";
      var open = Archive.class.getMethod(name, int.class, Path.class, Executor.class);
      return (Archive) open.invoke(null, 0, path, background);
    } catch (ReflectiveOperationException ofTheOtherRelease) {
      return Archive.openOnDisk(0, path, background);
    }
  }

  @Override
  public long[] number(List<Hash> tags) {
    Executor here = Runnable::run;
    call(archive.ordinals(), "expect", new Class<?>[] {List.class}, tags);
    if (call(archive.ordinals(), "fetch", new Class<?>[] {List.class, Executor.class}, tags, here)
        instanceof CompletableFuture<?> fetched) {
      fetched.join();
    }
    long[] ordinals = new long[tags.size()];
    for (int i = 0; i < ordinals.length; i++) {
      ordinals[i] = archive.ordinals().next(archive.openWindow(), tags.get(i));
      archive.appendHashOnly(new Leaf(archive.nextSlot(), tags.get(i), ordinals[i], Hash.ZERO));
    }
    return ordinals;
  }

  @Override
  public void enrol(List<Hash> tags) {
    tags.forEach(tag -> archive.appendHashOnly(new Leaf(archive.nextSlot(), tag, 1, Hash.ZERO)));
  }

  @Override
  public void seal() {
    archive.closeWindow().join();
  }

  @Override
  public void persist() {
    archive.persist(new byte[0]).join();
  }

  @Override
  public void close() {
    archive.idle().join();
    archive.close();
    background.close();
  }

  /** Calls a method that only one of the releases has. */
  private static Object call(Object target, String name, Class<?>[] types, Object... arguments) {
    try {
      return target.getClass().getMethod(name, types).invoke(target, arguments);
    } catch (NoSuchMethodException ofTheOtherRelease) {
      return null;
    } catch (ReflectiveOperationException failure) {
      throw new IllegalStateException(failure);
    }
  }
}
