package org.tallyway.simulator.files;

import java.io.File;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.AccessMode;
import java.nio.file.CopyOption;
import java.nio.file.DirectoryStream;
import java.nio.file.FileStore;
import java.nio.file.FileSystem;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.WatchService;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.FileAttributeView;
import java.nio.file.attribute.UserPrincipalLookupService;
import java.nio.file.spi.FileSystemProvider;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A view of a file system in memory, in which every call first takes a step that may block or fail.
 * So gateways that share a folder interleave, and can die, between any two of their calls.
 */
final class Mount extends FileSystemProvider {
  /** What happens before each call. */
  interface Step {
    void take() throws IOException;
  }

  private final FileSystem real;
  private final Step step;
  private final Consumer<Path> beforeDelete;
  private final FileSystem view = new View();

  Mount(FileSystem real, Step step, Consumer<Path> beforeDelete) {
    this.beforeDelete = beforeDelete;
    this.real = real;
    this.step = step;
  }

  Path viewOf(Path path) {
    return (Path)
        Proxy.newProxyInstance(
            Mount.class.getClassLoader(), new Class<?>[] {Path.class}, new Viewed(this, path));
  }

  private record Viewed(Mount mount, Path path) implements InvocationHandler {
    @Override
    public @Nullable Object invoke(Object proxy, Method method, Object @Nullable [] given)
        throws Throwable {
      if (method.getName().equals("getFileSystem")) {
        return mount.view;
      } else if (method.getName().equals("toFile")) {
        return new Dated(path);
      }
      Object[] arguments = given == null ? new Object[0] : given;
      for (int i = 0; i < arguments.length; i++) {
        arguments[i] = arguments[i] instanceof Path other ? bare(other) : arguments[i];
      }
      try {
        Object result = method.invoke(path, arguments);
        return result instanceof Path other ? mount.viewOf(other) : result;
      } catch (InvocationTargetException thrown) {
        throw thrown.getCause();
      }
    }
  }

  /** The adapter asks a {@link File} only for its time. */
  @SuppressWarnings("serial")
  private static final class Dated extends File {
    private final Path path;

    Dated(Path path) {
      super("");
      this.path = path;
    }

    @Override
    public long lastModified() {
      try {
        return Files.getLastModifiedTime(path).toMillis();
      } catch (IOException gone) {
        return 0;
      }
    }
  }

  private static Path bare(Path path) {
    return Proxy.isProxyClass(path.getClass())
        ? ((Viewed) Proxy.getInvocationHandler(path)).path()
        : path;
  }

  private Path reach(Path path) throws IOException {
    step.take();
    return bare(path);
  }

  @Override
  public SeekableByteChannel newByteChannel(
      Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes)
      throws IOException {
    return Files.newByteChannel(reach(path), options, attributes);
  }

  /** It is opened to be synced, and memory cannot open a folder. */
  @Override
  public FileChannel newFileChannel(
      Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes)
      throws IOException {
    Path file = reach(path);
    return Files.isDirectory(file)
        ? FileChannel.open(
            real.getPath("/stand-in"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)
        : FileChannel.open(file, options, attributes);
  }

  @Override
  public DirectoryStream<Path> newDirectoryStream(
      Path folder, DirectoryStream.Filter<? super Path> filter) throws IOException {
    List<Path> found = new ArrayList<>();
    try (DirectoryStream<Path> all = Files.newDirectoryStream(reach(folder))) {
      for (Path each : all) {
        if (filter.accept(viewOf(each))) {
          found.add(viewOf(each));
        }
      }
    }
    return new DirectoryStream<>() {
      @Override
      public Iterator<Path> iterator() {
        return found.iterator();
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public void createDirectory(Path folder, FileAttribute<?>... attributes) throws IOException {
    Files.createDirectory(reach(folder), attributes);
  }

  @Override
  public void createLink(Path link, Path existing) throws IOException {
    Files.createLink(reach(link), bare(existing));
  }

  @Override
  public void delete(Path path) throws IOException {
    Path file = reach(path);
    beforeDelete.accept(file);
    Files.delete(file);
  }

  @Override
  public void copy(Path from, Path to, CopyOption... options) throws IOException {
    Files.copy(reach(from), bare(to), options);
  }

  /** An atomic move replaces its target, as on Linux. */
  @Override
  public void move(Path from, Path to, CopyOption... options) throws IOException {
    Files.move(reach(from), bare(to), StandardCopyOption.REPLACE_EXISTING);
  }

  @Override
  public boolean isSameFile(Path one, Path other) throws IOException {
    return Files.isSameFile(reach(one), bare(other));
  }

  @Override
  public void checkAccess(Path path, AccessMode... modes) throws IOException {
    real.provider().checkAccess(reach(path), modes);
  }

  @Override
  public <V extends FileAttributeView> V getFileAttributeView(
      Path path, Class<V> type, LinkOption... options) {
    return Files.getFileAttributeView(bare(path), type, options);
  }

  @Override
  public <A extends BasicFileAttributes> A readAttributes(
      Path path, Class<A> type, LinkOption... options) throws IOException {
    return Files.readAttributes(reach(path), type, options);
  }

  @Override
  public Map<String, Object> readAttributes(Path path, String names, LinkOption... options) {
    throw unused();
  }

  @Override
  public void setAttribute(Path path, String name, Object value, LinkOption... options) {
    throw unused();
  }

  @Override
  public String getScheme() {
    throw unused();
  }

  @Override
  public FileSystem newFileSystem(URI uri, Map<String, ?> settings) {
    throw unused();
  }

  @Override
  public FileSystem getFileSystem(URI uri) {
    throw unused();
  }

  @Override
  public Path getPath(URI uri) {
    throw unused();
  }

  @Override
  public boolean isHidden(Path path) {
    throw unused();
  }

  @Override
  public FileStore getFileStore(Path path) {
    throw unused();
  }

  private static UnsupportedOperationException unused() {
    return new UnsupportedOperationException("the adapter did not need this");
  }

  private final class View extends FileSystem {
    @Override
    public FileSystemProvider provider() {
      return Mount.this;
    }

    @Override
    public Path getPath(String first, String... more) {
      return viewOf(real.getPath(first, more));
    }

    @Override
    public PathMatcher getPathMatcher(String pattern) {
      return real.getPathMatcher(pattern);
    }

    @Override
    public String getSeparator() {
      return real.getSeparator();
    }

    @Override
    public boolean isOpen() {
      return true;
    }

    @Override
    public boolean isReadOnly() {
      return false;
    }

    @Override
    public void close() {
      throw unused();
    }

    @Override
    public Iterable<Path> getRootDirectories() {
      throw unused();
    }

    @Override
    public Iterable<FileStore> getFileStores() {
      throw unused();
    }

    @Override
    public Set<String> supportedFileAttributeViews() {
      throw unused();
    }

    @Override
    public UserPrincipalLookupService getUserPrincipalLookupService() {
      throw unused();
    }

    @Override
    public WatchService newWatchService() {
      throw unused();
    }
  }
}
