package org.tallyway.archive.window;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.tallyway.archive.counts.CountsMap;
import org.tallyway.archive.counts.Latest;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.archive.pack.StoredEntry;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/**
 * Finds an account's sealed entries by ordinal. Entries form a chain from the newest back, and only
 * every 16th ordinal is written to the key-value store, as a place to join the chain. The pieces
 * between are fetched side by side, so a statement takes the time of 16 requests to a store.
 * Releases up to 0.2.1 wrote every 32nd.
 */
public final class OrdinalIndex {
  public static final int ANCHOR_EVERY = 16;

  /** Sets the anchors apart from the store's other keys. */
  private static final int ANCHOR = 'a';

  /** A page of a statement then has 16 stretches, and each still shares its upper tiles widely. */
  private static final int STRETCH_ORDINALS = 4 * ANCHOR_EVERY;

  /** The ordinals from {@code first} to {@code last}, both included. */
  public record Stretch(long first, long last) {}

  /** A place to join an account's chain. */
  record Anchor(long ordinal, long link) {}

  private record Held(Leaf leaf, Optional<Body> body) {}

  private final KeyValue anchors;
  private final WindowStore windows;
  private final CountsMap counts;

  public OrdinalIndex(KeyValue anchors, WindowStore windows, CountsMap counts) {
    this.anchors = anchors;
    this.windows = windows;
    this.counts = counts;
  }

  /** The sealed entries whose ordinals lie from {@code first} to {@code last}, oldest first. */
  public List<Entry> entries(Hash tag, long first, long last) {
    Latest latest = counts.latest(tag);
    try {
      return withBodies(follow(tag, first, last, latest));
    } catch (NotFetched missing) {
      return NotFetched.each(
              stretches(first, Math.min(last, latest.count()), ANCHOR_EVERY),
              stretch -> withBodies(follow(tag, stretch.first(), stretch.last(), latest)))
          .stream()
          .flatMap(List::stream)
          .toList();
    }
  }

  /** The sealed leaf with this ordinal, even if its body is lost. */
  public Optional<Leaf> leaf(Hash tag, long ordinal) {
    return follow(tag, ordinal, ordinal, counts.latest(tag)).stream().findFirst().map(Held::leaf);
  }

  private static List<Entry> withBodies(List<Held> held) {
    return held.stream()
        .flatMap(its -> its.body().stream().map(body -> new Entry(its.leaf(), body)))
        .toList();
  }

  private List<Held> follow(Hash tag, long first, long last, Latest latest) {
    var found = new ArrayList<Held>();
    long link =
        first > Math.min(last, latest.count()) ? 0 : anchorAtOrAfter(tag, last, latest).link();
    while (link != 0) {
      StoredEntry stored = windows.follow(link, tag, leaf -> leaf.ordinal() > first);
      Leaf leaf = stored.leaf();
      if (leaf.ordinal() >= first && leaf.ordinal() <= last) {
        found.add(new Held(leaf, stored.raw().body()));
      }
      link = leaf.ordinal() > first ? stored.previous() : 0;
    }
    return found.reversed();
  }

  /** The lowest sealed ordinal above this one that has an entry. */
  public Optional<Long> ordinalAfter(Hash tag, long ordinal) {
    Latest latest = counts.latest(tag);
    Optional<Long> lowest = Optional.empty();
    long link = ordinal >= latest.count() ? 0 : anchorAtOrAfter(tag, ordinal + 1, latest).link();
    while (link != 0) {
      StoredEntry stored = windows.follow(link, tag, leaf -> leaf.ordinal() > ordinal);
      if (stored.leaf().ordinal() <= ordinal) {
        break;
      }
      lowest = Optional.of(stored.leaf().ordinal());
      link = stored.previous();
    }
    return lowest;
  }

  /**
   * Cuts the sealed part of a range at anchors, so that the pieces can be followed at once and with
   * no spare reads.
   */
  public List<Stretch> stretches(Hash tag, long first, long last) {
    return stretches(first, Math.min(last, counts.latest(tag).count()), STRETCH_ORDINALS);
  }

  private static List<Stretch> stretches(long first, long end, int ordinals) {
    var stretches = new ArrayList<Stretch>();
    for (long from = first; from <= end; from = stretches.getLast().last() + 1) {
      long anchored = Math.ceilDiv(from, ordinals) * ordinals;
      stretches.add(new Stretch(from, Math.min(end, anchored)));
    }
    return stretches;
  }

  public static void anchor(Batch batch, Hash tag, long ordinal, long link) {
    put(batch, ANCHOR, tag, ordinal, link);
  }

  static void put(Batch batch, int kind, Hash tag, long ordinal, long link) {
    batch.put(key(kind, tag, ordinal), new Encoder(Long.BYTES).i64(link).toArray());
  }

  Anchor anchorAtOrAfter(Hash tag, long ordinal) {
    return anchorAtOrAfter(tag, ordinal, counts.latest(tag));
  }

  /** The lowest stored link of one kind, among the ordinals from one up to but not another. */
  Optional<Anchor> first(int kind, Hash tag, long from, long below) {
    var found = new ArrayList<Anchor>(1);
    if (from < below) {
      anchors.scan(
          key(kind, tag, from),
          key(kind, tag, below),
          (key, value) -> {
            long ordinal = ByteBuffer.wrap(key).getLong(key.length - Long.BYTES);
            found.add(new Anchor(ordinal, new Decoder(value).i64()));
            return false;
          });
    }
    return found.stream().findFirst();
  }

  /**
   * Anchors beyond the sealed count are left from before a crash, so the scan stops short of them.
   */
  private Anchor anchorAtOrAfter(Hash tag, long ordinal, Latest latest) {
    var newest = new Anchor(latest.count(), latest.link());
    return ordinal / ANCHOR_EVERY < latest.count() / ANCHOR_EVERY
        ? first(ANCHOR, tag, ordinal, latest.count() + 1).orElse(newest)
        : newest;
  }

  private static byte[] key(int kind, Hash tag, long ordinal) {
    return new Encoder(1 + Hash.BYTES + Long.BYTES).u8(kind).put(tag).i64(ordinal).toArray();
  }
}
