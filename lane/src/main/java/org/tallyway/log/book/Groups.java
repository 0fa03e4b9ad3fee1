package org.tallyway.log.book;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/**
 * Which pages hold each {@link Group}, so that going through one costs nothing for the others. The
 * pages are listed on disk, and the heap has two numbers for each group.
 */
final class Groups {
  private static final class Extent {
    long size;

    /** No earlier page has any. Starting here spares a search the store's deleted keys. */
    long firstPage = Long.MAX_VALUE;
  }

  private final KeyValue store;
  private final Map<Group, Extent> extents = new LinkedHashMap<>();

  Groups(KeyValue store) {
    this.store = store;
    Keys.GROUPS.scan(
        store,
        0,
        (key, value) -> {
          var in = new Decoder(Arrays.copyOfRange(key, 1, key.length));
          grow(Group.decode(in), in.i64(), Decoder.parse(value, Share::decode).count());
          return true;
        });
  }

  /** How many decisions each group has, for those that have any. */
  Map<Group, Long> sizes() {
    Map<Group, Long> sizes = new LinkedHashMap<>();
    extents.forEach((group, extent) -> sizes.put(group, extent.size));
    return sizes;
  }

  /** Adds to a write what a change to one page means for the groups. */
  void update(Batch write, long page, Map<Group, Share> before, Map<Group, Share> after) {
    after.forEach(
        (group, share) -> {
          grow(group, page, share.count());
          if (!share.equals(before.get(group))) {
            write.put(key(group, page), share.toBytes());
          }
        });
    before.forEach(
        (group, share) -> {
          grow(group, page, -share.count());
          if (!after.containsKey(group)) {
            write.delete(key(group, page));
          }
        });
  }

  /** Up to {@code limit} of a group's pages that may be wanted, from one on. */
  List<Long> pages(Group group, long from, Predicate<Share> mayBeWanted, int limit) {
    List<Long> pages = new ArrayList<>();
    Extent extent = extents.get(group);
    if (extent == null) {
      return pages;
    }
    long start = Math.max(from, extent.firstPage);
    if (start == extent.firstPage) {
      extent.firstPage = Long.MAX_VALUE;
    }
    store.scan(
        key(group, start),
        key(group, Long.MAX_VALUE),
        (_, value) -> {
          Share share = Decoder.parse(value, Share::decode);
          long page = Page.numberOf(share.firstSlot());
          extent.firstPage = Math.min(extent.firstPage, page);
          if (mayBeWanted.test(share)) {
            pages.add(page);
          }
          return pages.size() < limit;
        });
    return pages;
  }

  private void grow(Group group, long page, int by) {
    Extent extent = extents.computeIfAbsent(group, _ -> new Extent());
    extent.size += by;
    extent.firstPage = Math.min(extent.firstPage, page);
    if (extent.size == 0) {
      extents.remove(group);
    }
  }

  static byte[] key(Group group, long page) {
    return Keys.GROUPS.begin(new Encoder(64)).put(group).i64(page).toArray();
  }
}
