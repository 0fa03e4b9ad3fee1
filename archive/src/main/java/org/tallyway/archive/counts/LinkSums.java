package org.tallyway.archive.counts;

import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Optional;
import org.tallyway.archive.tree.Tile;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.Sha256;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;

/**
 * For each lowest tile, the sum of a keyed hash of each of its accounts' tag and link. The sums are
 * saved in the manifest, so they outlive the counts' files and prove borrowed links with no read of
 * old history. No lender learns the key, so a false loan passes once in four billion.
 *
 * <p>Any number of threads may read it, or one may change it.
 */
final class LinkSums {
  static final int MAX_SAVED_BYTES = 8 * Page.LOWEST_TILES;

  private static final SecureRandom RANDOM = new SecureRandom();

  private final long key;
  private final int[] sums = new int[Page.LOWEST_TILES];

  private LinkSums(long key) {
    this.key = key;
  }

  static Optional<LinkSums> at(CountsMark.Paged mark) {
    if (mark.linkSums().length() == 0) {
      return mark.hasLinkSums() ? Optional.of(new LinkSums(RANDOM.nextLong())) : Optional.empty();
    }
    var in = new Decoder(mark.linkSums().array());
    var read = new LinkSums(in.i64());
    for (int left = in.number(Page.LOWEST_TILES), tile = 0; left > 0; left--) {
      tile += in.number(Page.LOWEST_TILES - 1 - tile);
      read.sums[tile] = in.i32();
    }
    return Optional.of(read);
  }

  Bytes save() {
    var out = new Encoder().i64(key).number(Arrays.stream(sums).filter(sum -> sum != 0).count());
    for (int tile = 0, last = 0; tile < sums.length; tile++) {
      if (sums[tile] != 0) {
        out.number(tile - last).i32(sums[tile]);
        last = tile;
      }
    }
    return Bytes.wrap(out.toArray());
  }

  /** Takes in rows, each of which replaced a link of its tag, or 0. */
  void change(long[] rows, long[] replacedLinks) {
    for (int at = 0; at < rows.length; at += Rows.LONGS) {
      sums[Rows.bucket(rows, at) / Tile.WIDTH] +=
          term(rows, at, rows[at + Rows.LINK]) - term(rows, at, replacedLinks[at / Rows.LONGS]);
    }
  }

  int expectedOf(Page lowestTile) {
    return sums[lowestTile.index()];
  }

  void expect(Page lowestTile, int sum) {
    sums[lowestTile.index()] = sum;
  }

  int sumOf(long[] storedRows) {
    int sum = 0;
    for (int at = 0; at < storedRows.length; at += Rows.LONGS) {
      sum += term(storedRows, at, Links.plain(storedRows[at + Rows.LINK]));
    }
    return sum;
  }

  int term(long[] rows, int at, long link) {
    if (link == 0) {
      return 0;
    }
    ByteBuffer input = ByteBuffer.allocate(2 * Long.BYTES + Hash.BYTES).putLong(key).putLong(link);
    for (int word = 0; word < Rows.HASH_LONGS; word++) {
      input.putLong(rows[at + word]);
    }
    return (int) Sha256.of(input.array()).w0();
  }
}
