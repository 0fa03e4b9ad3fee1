package org.tallyway.ledgerapi;

import java.util.ArrayList;
import java.util.List;
import org.tallyway.ledgerapi.Keeping.Page;
import org.tallyway.ledgerapi.Keeping.Place;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.runtime.store.AppendFile;
import org.tallyway.runtime.store.DamagedException;

/**
 * One shard's chain of orders on a watch's disk. Whatever follows a damaged link is dropped, and
 * the shard gives it again. Every method blocks.
 */
final class OrderFile implements AutoCloseable {
  /** The position of one link in so many is held in memory. */
  private static final int STRIDE = 256;

  private final AppendFile file;
  private final List<Long> strides = new ArrayList<>();
  private final List<Place> places = new ArrayList<>();
  private long count;

  OrderFile(AppendFile file) {
    this.file = file;
    load();
  }

  /** The last link, and at most two earlier ones for each doubling of the distance. */
  List<Place> places() {
    return List.copyOf(places);
  }

  void keep(Page page) {
    if (page.after() < count) {
      try {
        file.truncate(positionAfter(page.after()));
      } catch (DamagedException damage) {
        // Loading cuts it back further.
      }
      load();
    }
    if (page.after() == count && !page.links().isEmpty()) {
      long position = file.appendAll(page.links().stream().map(Bytes::array).toList());
      file.sync();
      for (Bytes link : page.links()) {
        position = note(link, position);
      }
    }
  }

  Page after(long number) {
    var links = new ArrayList<Bytes>();
    try {
      long start = number < count ? positionAfter(number) : file.size();
      for (long at = start; at < file.size() && at - start < Keeping.PAGE_BYTES; ) {
        links.add(Bytes.wrap(file.read(at)));
        at += links.getLast().length() + AppendFile.OVERHEAD;
      }
    } catch (DamagedException damage) {
      load();
    }
    return new Page(number, links);
  }

  @Override
  public void close() {
    file.close();
  }

  private void load() {
    file.truncate(file.soundSize(0));
    // An earlier process may have ended before its sync, and a call says that all is synced.
    file.sync();
    strides.clear();
    places.clear();
    count = 0;
    for (long at = 0; at < file.size(); ) {
      at = note(Bytes.wrap(file.read(at)), at);
    }
  }

  /** Gives the next link's position. */
  private long note(Bytes link, long position) {
    if (count % STRIDE == 0) {
      strides.add(position);
    }
    count++;
    places.addFirst(Place.of(count, link));
    places.removeIf(place -> count - place.number() >= 2 * Long.lowestOneBit(place.number()));
    return position + link.length() + AppendFile.OVERHEAD;
  }

  private long positionAfter(long number) {
    long position = strides.get(Math.toIntExact(number / STRIDE));
    for (long left = number % STRIDE; left > 0; left--) {
      position += file.read(position).length + AppendFile.OVERHEAD;
    }
    return position;
  }
}
