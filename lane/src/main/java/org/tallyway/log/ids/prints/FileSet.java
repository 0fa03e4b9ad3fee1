package org.tallyway.log.ids.prints;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.Directory;
import org.tallyway.runtime.store.KeyValue;

/**
 * The files of each tier. Their list is kept in the index, so it changes together with the owner's
 * records. One thread changes it, and any may read.
 */
final class FileSet implements AutoCloseable {
  private static final int PREFIX = 'F';

  /** Beyond this many pages of replaced files, the index is flushed so that they can go. */
  private static final int MOST_REPLACED_PAGES = 1 << 17;

  /** A file's tier, and its number there. */
  record Place(int tier, int number) {}

  private final Directory directory;
  private final KeyValue index;
  private final List<PrintFile> replaced = new ArrayList<>();
  private final List<Place> places = new ArrayList<>();
  private volatile @Nullable PrintFile[][] files;

  FileSet(Directory directory, KeyValue index, List<Tier> tiers) {
    this.directory = directory;
    this.index = index;
    @Nullable PrintFile[][] listed = new PrintFile[tiers.size()][];
    for (int tier = 0; tier < listed.length; tier++) {
      listed[tier] = new PrintFile[1 << tiers.get(tier).bits()];
      for (int number = 0; number < listed[tier].length; number++) {
        places.add(new Place(tier, number));
      }
    }
    Set<String> unlisted = new TreeSet<>(directory.names());
    index.scan(
        new byte[] {PREFIX},
        new byte[] {PREFIX + 1},
        (key, value) -> {
          var place = new Place(key[1], ByteBuffer.wrap(key).getInt(2));
          Range range = tiers.get(place.tier()).rangeOf(place.number());
          var file =
              new PrintFile(
                  directory, range, Decoder.parse(value, PrintFile.Listing::decode), null);
          if (!unlisted.remove(file.name())) {
            file.noteFlaw();
          }
          listed[place.tier()][place.number()] = file;
          return true;
        });
    files = listed;
    unlisted.forEach(directory::delete);
  }

  static Batch forgetAll(Batch write) {
    return write.deleteRange(new byte[] {PREFIX}, new byte[] {PREFIX + 1});
  }

  /** By tier and number, as they all were at one moment. A file is closed once it is replaced. */
  @Nullable PrintFile[][] now() {
    return files;
  }

  Optional<PrintFile> at(Place place) {
    return Optional.ofNullable(files[place.tier()][place.number()]);
  }

  List<Place> places() {
    return places;
  }

  Stream<PrintFile> all() {
    return places.stream().flatMap(place -> at(place).stream());
  }

  /** A crash keeps both the change and the rest of the write, or neither. */
  void replace(Place place, Optional<PrintFile> next, Batch write) {
    byte[] key = new Encoder().u8(PREFIX).u8(place.tier()).i32(place.number()).toArray();
    long replacedPages;
    synchronized (this) {
      index.write(
          next.isEmpty() ? write.delete(key) : write.put(key, next.get().listing.toBytes()));
      Optional<PrintFile> former = at(place);
      @Nullable PrintFile[][] changed = files.clone();
      changed[place.tier()] = changed[place.tier()].clone();
      changed[place.tier()][place.number()] = next.orElse(null);
      files = changed;
      former.ifPresent(PrintFile::close);
      former.ifPresent(replaced::add);
      replacedPages = replaced.stream().mapToLong(file -> file.listing.pages()).sum();
    }
    if (replacedPages > MOST_REPLACED_PAGES) {
      flush();
    }
  }

  /** Flushes the index, and then deletes the files that it no longer lists. Any thread. */
  void flush() {
    List<PrintFile> unlisted;
    synchronized (this) {
      unlisted = List.copyOf(replaced);
      replaced.clear();
    }
    index.flush();
    unlisted.forEach(file -> directory.delete(file.name()));
  }

  /** Hard-links the files that the index lists as it is copied. Any thread. */
  synchronized void export(Path target, Runnable copyIndex) {
    copyIndex.run();
    Set<String> present = Set.copyOf(directory.names());
    all()
        .map(PrintFile::name)
        .filter(present::contains)
        .forEach(name -> directory.link(name, target));
  }

  @Override
  public void close() {
    all().forEach(PrintFile::close);
  }
}
