package org.tallyway.log.ids;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/**
 * An added lane's copy of which of its ids have their slots in earlier lanes. Those lanes have
 * ceded the ids, so the facts never change, and each replica copies them without its group. One
 * thread writes and any may read.
 */
public final class InheritedIds {
  private static final int PREFIX = 'h';
  private static final byte[] BOOKMARK_KEY = {'g'};

  /** The copy is whole for the lanes below {@code lane}, and for its pages before {@code from}. */
  public record Bookmark(int lane, IdKey from) implements Wire {
    public static Bookmark startOf(int lane) {
      return new Bookmark(lane, new IdKey(0, 0));
    }

    public static Bookmark decode(Decoder in) {
      return new Bookmark(in.number(Genesis.MAX_LANES), IdKey.decode(in));
    }

    @Override
    public void encode(Encoder out) {
      out.number(lane).put(from);
    }
  }

  private final KeyValue store;
  private volatile Bookmark bookmark;

  public InheritedIds(KeyValue store) {
    this(store, bookmarkIn(store));
  }

  private InheritedIds(KeyValue store, Bookmark bookmark) {
    this.store = store;
    this.bookmark = bookmark;
  }

  /** For a store that cannot be read. It claims to know nothing. */
  public static InheritedIds lost(KeyValue store) {
    return new InheritedIds(store, Bookmark.startOf(0));
  }

  private static Bookmark bookmarkIn(KeyValue store) {
    byte[] stored = store.get(BOOKMARK_KEY);
    return stored == null ? Bookmark.startOf(0) : Decoder.parse(stored, Bookmark::decode);
  }

  /** Read it before {@link #holders}, which then knows all that it covers. */
  public Bookmark bookmark() {
    return bookmark;
  }

  /** The earlier lane that holds each id, as far as the copy goes. May read the disk. */
  public List<OptionalInt> holders(List<IdKey> ids) {
    List<OptionalInt> holders = new ArrayList<>(ids.size());
    for (byte[] value : store.getAll(ids.stream().map(InheritedIds::key).toList())) {
      holders.add(
          value == null
              ? OptionalInt.empty()
              : OptionalInt.of(Decoder.parse(value, Genesis::decodeLane)));
    }
    return holders;
  }

  /** Adds the ids that lie between the bookmark and the next one. A crash keeps both or neither. */
  public void add(List<IdKey> ids, Bookmark next) {
    int holder = bookmark.lane();
    Wire value = out -> out.number(holder);
    byte[] bytes = value.toBytes();
    var write = new Batch();
    ids.forEach(id -> write.put(key(id), bytes));
    store.write(write.put(BOOKMARK_KEY, next.toBytes()));
    bookmark = next;
  }

  private static byte[] key(IdKey id) {
    return new Encoder(1 + IdKey.BYTES).u8(PREFIX).put(id).toArray();
  }
}
