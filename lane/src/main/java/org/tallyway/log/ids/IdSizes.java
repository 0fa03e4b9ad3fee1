package org.tallyway.log.ids;

import java.util.List;
import org.tallyway.log.ids.prints.Tier;

/**
 * How the index is cut up. All but the last size are part of the stored format.
 *
 * @param blockIds how many ids are read to confirm one; a power of two
 * @param blocks how many blocks make a volume; a power of two, up to 32
 * @param journalBytes the index is exported again once the journal has grown by this much, and by
 *     the last export's size
 */
public record IdSizes(int blockIds, int blocks, List<Tier> tiers, long journalBytes) {
  private static final int VOLUME = 1 << 19;

  /** The first two tiers, which have filters, hold at most about this many ids. */
  private static final long FILTERED_IDS = 136L * VOLUME;

  /**
   * One new id in 200 passes a filter of 16 bits. A small heap gives them a sixteenth of itself.
   */
  private static final int FILTER_BITS =
      Math.clamp(Runtime.getRuntime().maxMemory() / 16 * Byte.SIZE / FILTERED_IDS, 1, 16);

  /** The tiers hold 4 million ids, 67 million, 4 billion, and the rest. */
  public static final IdSizes USUAL =
      new IdSizes(
          VOLUME / 32,
          32,
          List.of(
              new Tier(0, 8L * VOLUME, FILTER_BITS),
              new Tier(4, 8L * VOLUME, FILTER_BITS),
              new Tier(6, 128L * VOLUME, 0),
              new Tier(10, Long.MAX_VALUE, 0)),
          128 << 20);

  /** For simulations, in which a few hundred ids should reach every tier. */
  public static final IdSizes TINY =
      new IdSizes(
          4,
          4,
          List.of(
              new Tier(0, 32, 8),
              new Tier(1, 32, 2),
              new Tier(2, 48, 0),
              new Tier(3, Long.MAX_VALUE, 0)),
          16 << 10);

  public IdSizes withJournalBytes(long bytes) {
    return new IdSizes(blockIds, blocks, tiers, bytes);
  }

  public int volumeIds() {
    return blockIds * blocks;
  }
}
