package org.tallyway.archive.counts;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.tallyway.archive.tree.Tile;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** Pages of another archive's counts, as of a window. The borrower believes none unchecked. */
public record Loan(long window, SortedMap<Page, long[]> contents) implements Wire {
  /** Keeps an answer under 3.2 MB. */
  static final int MAX_PAGES = 128;

  private static final int TILE_LONGS = Tile.WIDTH * Rows.HASH_LONGS;

  /** Asks for pages as of a window, or as of the lender's newest if that is older. */
  public record Request(long window, List<Page> pages) implements Wire {
    public static Request decode(Decoder in) {
      return new Request(in.number(), in.list(MAX_PAGES, Page::decode));
    }

    public long mostAnswerBytes() {
      return (long) pages.size() * CountsTree.MAX_BUCKET_ROWS * Rows.BYTES;
    }

    @Override
    public void encode(Encoder out) {
      out.number(window).list(pages);
    }
  }

  public static Loan decode(Decoder in) {
    long window = in.number();
    var contents = new TreeMap<Page, long[]>();
    for (int left = in.number(MAX_PAGES); left > 0; left--) {
      Page page = Page.decode(in);
      int longs = page.isBucket() ? in.number(CountsTree.MAX_BUCKET_ROWS) * Rows.LONGS : TILE_LONGS;
      long[] content = new long[longs];
      for (int at = 0; at < longs; at++) {
        content[at] = isLink(page, at) ? in.number() : in.i64();
      }
      contents.put(page, content);
    }
    return new Loan(window, contents);
  }

  @Override
  public void encode(Encoder out) {
    out.number(window).number(contents.size());
    contents.forEach(
        (page, content) -> {
          out.put(page);
          if (page.isBucket()) {
            out.number(content.length / Rows.LONGS);
          }
          for (int at = 0; at < content.length; at++) {
            var _ = isLink(page, at) ? out.number(Links.plain(content[at])) : out.i64(content[at]);
          }
        });
  }

  private static boolean isLink(Page page, int at) {
    return page.isBucket() && at % Rows.LONGS == Rows.LINK;
  }
}
