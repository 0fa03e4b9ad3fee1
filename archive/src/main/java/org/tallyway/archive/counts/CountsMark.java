package org.tallyway.archive.counts;

import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** The state of the counts' files at one moment. */
public sealed interface CountsMark extends Wire {
  Paged EMPTY = new Paged(0, 0, 0, 0, 0, 0, Place.EMPTY, false);

  /**
   * @param orderly whether each entry of the open window carries its tag's next ordinal, so that
   *     opening can count them without reading their buckets
   */
  record Paged(
      long rowsSize,
      long patchesSize,
      long tilesSize,
      long changesFrom,
      long changesSize,
      long sweptTiles,
      Place root,
      boolean orderly)
      implements CountsMark {
    /** It begins as no {@link Journal} can: with a replay that starts past the end. */
    @Override
    public void encode(Encoder out) {
      out.number(0).number(1).number(rowsSize).number(patchesSize).number(tilesSize);
      out.number(changesFrom).number(changesSize).number(sweptTiles).put(root).bool(orderly);
    }
  }

  /** Releases up to 0.2.1 kept a journal of rows, which is read in order from a position. */
  record Journal(long size, long replayFrom) implements CountsMark {
    @Override
    public void encode(Encoder out) {
      out.number(size).number(replayFrom).number(0).number(0);
    }
  }

  /** No files at all, so every page must be borrowed. */
  static Paged lost(boolean orderly) {
    return new Paged(0, 0, 0, 0, 0, 0, Place.MISSING, orderly);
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
          in.bool());
    }
    // These two said how far the journal's compaction had come.
    var _ = in.number();
    var _ = in.number();
    return new Journal(size, replayFrom);
  }
}
