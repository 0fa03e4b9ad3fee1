package org.tallyway.archive.counts;

import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** The state of the counts' files at one moment. */
public sealed interface CountsMark extends Wire {
  Paged EMPTY = new Paged(0, 0, 0, 0, 0, 0, Place.EMPTY, false, Bytes.wrap(new byte[0]));

  /**
   * @param orderly whether each entry of the open window carries its tag's next ordinal, so that
   *     opening can count them without reading their buckets
   * @param linkSums the saved {@link LinkSums}, or no bytes
   */
  record Paged(
      long rowsSize,
      long patchesSize,
      long tilesSize,
      long changesFrom,
      long changesSize,
      long sweptTiles,
      Place root,
      boolean orderly,
      Bytes linkSums)
      implements CountsMark {
    /** False only if an earlier release's counts were lost before they could be summed. */
    public boolean hasLinkSums() {
      return linkSums.length() > 0 || root.isEmpty();
    }

    /** It begins as no {@link Journal} can: with a replay that starts past the end. */
    @Override
    public void encode(Encoder out) {
      out.number(0).number(1).number(rowsSize).number(patchesSize).number(tilesSize);
      out.number(changesFrom).number(changesSize).number(sweptTiles).put(root).bool(orderly);
      out.bytes(linkSums);
    }
  }

  /** Releases up to 0.2.1 kept a journal of rows, which is read in order from a position. */
  record Journal(long size, long replayFrom) implements CountsMark {
    @Override
    public void encode(Encoder out) {
      out.number(size).number(replayFrom).number(0).number(0);
    }
  }

  /** The same moment with no files at all, so that every page must be borrowed. */
  static Paged lost(CountsMark mark) {
    // Earlier releases did not say, but a log halts rather than append a misnumbered entry.
    return mark instanceof Paged paged
        ? new Paged(0, 0, 0, 0, 0, 0, Place.MISSING, paged.orderly(), paged.linkSums())
        : new Paged(0, 0, 0, 0, 0, 0, Place.MISSING, true, EMPTY.linkSums());
  }

  static CountsMark decode(Decoder in) {
    long size = in.number();
    long replayFrom = in.number();
    if (replayFrom > size) {
      return new Paged(
          in.number(),
          in.number(),
          in.number(),
          in.number(),
          in.number(),
          in.number(),
          Place.decode(in),
          in.bool(),
          in.bytes(LinkSums.MAX_SAVED_BYTES));
    }
    // These two said how far the journal's compaction had come.
    var _ = in.number();
    var _ = in.number();
    return new Journal(size, replayFrom);
  }
}
