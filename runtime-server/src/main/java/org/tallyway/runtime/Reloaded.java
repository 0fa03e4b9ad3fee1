package org.tallyway.runtime;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.tallyway.runtime.config.ConfigException;

/** The content of a file, kept up to date. A change that cannot be read leaves the old in use. */
public final class Reloaded<T> implements Supplier<T> {
  private static final System.Logger LOG = System.getLogger(Reloaded.class.getName());

  private final Path file;
  private final Supplier<T> reader;
  private final List<Consumer<T>> listeners = new CopyOnWriteArrayList<>();
  private String stamp;
  private volatile T value;
  private volatile Optional<String> problem = Optional.empty();

  public Reloaded(Path file, Supplier<T> reader) {
    this.file = file;
    this.reader = reader;
    stamp = stamp(file);
    value = reader.get();
  }

  @Override
  public T get() {
    return value;
  }

  /** Why the file as it is now is not in use. */
  Optional<String> problem() {
    return problem;
  }

  public void onChange(Consumer<T> listener) {
    listeners.add(listener);
  }

  /**
   * Reads the file again if it has changed, or could not be used: what mends it, such as a new
   * owner, need not show. It touches the disk, so call it from no loop.
   */
  public synchronized void refresh() {
    String now = stamp(file);
    if (now.equals(stamp) && problem.isEmpty()) {
      return;
    }
    stamp = now;
    try {
      value = read();
      listeners.forEach(listener -> listener.accept(value));
      problem = Optional.empty();
      LOG.log(Level.INFO, "Reloaded " + file);
    } catch (ConfigException unusable) {
      var why = Optional.of("Keeping what was loaded before. " + unusable.getMessage());
      if (!why.equals(problem)) {
        LOG.log(Level.WARNING, why.get());
      }
      problem = why;
    }
  }

  /** Reading changes nothing, so no failure of it is a reason to halt. */
  private T read() {
    try {
      return reader.get();
    } catch (ConfigException explained) {
      throw explained;
    } catch (RuntimeException damaged) {
      throw new ConfigException(
          file, "it is damaged (" + damaged.getClass().getSimpleName() + ")", "Replace it.");
    }
  }

  /**
   * Reads again at once, for a reader that depends on more than the file.
   *
   * @param instead brings the old content up to date, should the file be unusable
   */
  synchronized void reread(UnaryOperator<T> instead) {
    stamp = "stale";
    refresh();
    if (problem.isPresent()) {
      value = instead.apply(value);
      listeners.forEach(listener -> listener.accept(value));
    }
  }

  private static String stamp(Path file) {
    try {
      var facts = Files.readAttributes(file, BasicFileAttributes.class);
      return facts.fileKey()
          + " "
          + facts.lastModifiedTime()
          + " "
          + facts.size()
          + Files.getPosixFilePermissions(file);
    } catch (IOException unreadable) {
      return "";
    }
  }
}
