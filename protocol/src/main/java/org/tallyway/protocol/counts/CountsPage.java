package org.tallyway.protocol.counts;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;

/**
 * One of the equal parts in which a whole map of counts travels. The fullest takes 5.3 MB.
 *
 * @param path from the page's own root to the counts root
 */
public record CountsPage(int index, List<Bytes> buckets, List<Hash> path) implements Wire {
  public static final int HEIGHT = 8;
  public static final int BUCKETS = 1 << HEIGHT;
  public static final int PAGES = CountsTree.BUCKETS / BUCKETS;

  /** Names a page under one seal. */
  public record Name(int lane, long window, int index) implements Wire {
    public static Name decode(Decoder in) {
      return new Name(Genesis.decodeLane(in), Windows.decodeWindow(in), in.number(PAGES - 1));
    }

    @Override
    public void encode(Encoder out) {
      out.number(lane).number(window).number(index);
    }
  }

  public CountsPage {
    require(buckets.size() == BUCKETS, "the page of counts is not whole");
  }

  public static CountsPage decode(Decoder in) {
    return new CountsPage(
        in.number(PAGES - 1),
        in.list(BUCKETS, each -> each.bytes(CountsTree.MAX_BUCKET_ROWS * CountsTree.ROW_BYTES)),
        in.list(CountsTree.DEPTH - HEIGHT, Hash::decode));
  }

  @Override
  public void encode(Encoder out) {
    out.number(index).list(buckets, Encoder::bytes).list(path);
  }

  /** Refuses unless it stands under that root, and every bucket is canonical. */
  public void check(Hash countsRoot) {
    require(
        Merkle.rootFromPath(subtree(HEIGHT, 0), index, PAGES, path).equals(countsRoot),
        "the page does not lead to the sealed counts root");
    for (int at = 0; at < BUCKETS; at++) {
      require(
          CountsTree.isCanonical(index * BUCKETS + at, buckets.get(at)),
          "a bucket is not in its one right form");
    }
  }

  public boolean isUnder(Hash countsRoot) {
    try {
      check(countsRoot);
      return true;
    } catch (InvalidException unsound) {
      return false;
    }
  }

  /** Those of a checked page, in tag order. */
  public Map<Hash, Long> counts() {
    Map<Hash, Long> counts = new LinkedHashMap<>();
    for (Bytes rows : buckets) {
      for (var in = new Decoder(rows.array()); in.remaining() > 0; ) {
        counts.put(Hash.decode(in), in.i64());
      }
    }
    return counts;
  }

  /** For a tag that belongs in this page. */
  public CountProof proof(Hash tag) {
    int at = CountsTree.bucketOf(tag) % BUCKETS;
    List<Hash> whole = new ArrayList<>(Merkle.inclusionPath(at, BUCKETS, this::subtree));
    whole.addAll(path);
    return new CountProof(tag, buckets.get(at), whole);
  }

  private Hash subtree(int level, long at) {
    List<Bytes> below = buckets.subList((int) at << level, (int) (at + 1) << level);
    if (below.stream().allMatch(rows -> rows.length() == 0)) {
      return CountsTree.emptySubtree(level);
    }
    return level == 0
        ? CountsTree.bucketHash(below.getFirst().array(), 0, below.getFirst().length())
        : Merkle.node(subtree(level - 1, 2 * at), subtree(level - 1, 2 * at + 1));
  }
}
