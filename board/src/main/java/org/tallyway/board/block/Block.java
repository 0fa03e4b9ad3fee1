package org.tallyway.board.block;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.List;
import org.tallyway.protocol.crypto.Domain;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Level;
import org.tallyway.protocol.wire.Wire;

/**
 * One write.
 *
 * @param previous the hash of the block before, or the genesis fingerprint
 * @param timeMs board time
 * @param utcMs calendar time, for people; no rule uses it
 * @param nonce drawn by the leader, so that nobody can guess the block's hash
 * @param packed the items, as {@link ItemPacker} wrote them
 * @param version the block's first byte. Any but {@link Wire#VERSION} is the {@link Level} that the
 *     rules have from this block on, and halts a node that does not know it.
 */
public record Block(
    long height,
    Hash previous,
    long timeMs,
    long utcMs,
    Hash nonce,
    WriteKind kind,
    int count,
    Bytes packed,
    int version)
    implements Wire {
  public static final int MAX_BYTES = 64 << 10;
  public static final int MAX_PER_SECOND = 20;
  public static final int MIN_GAP_MS = 1000 / MAX_PER_SECOND;
  public static final int MAX_GAP_MS = 500;

  /** The end of the year 9999. A later calendar time is no date that every reader can show. */
  public static final long MAX_UTC_MS = 253_402_300_799_999L;

  /** Bounds the signature checks, and so the time, that one block costs every node. */
  public static final int MAX_ITEMS = 256;

  /** What is left for items. The other fields take 96 bytes at most. */
  public static final int MAX_PACKED_BYTES = MAX_BYTES - 128;

  /** A block that leaves the level as it is. */
  public Block(
      long height,
      Hash previous,
      long timeMs,
      long utcMs,
      Hash nonce,
      WriteKind kind,
      int count,
      Bytes packed) {
    this(height, previous, timeMs, utcMs, nonce, kind, count, packed, VERSION);
  }

  public static Block parse(byte[] raw) {
    return Decoder.parseUpTo(
        Level.NEWEST_OF_BOARD,
        raw,
        in ->
            new Block(
                in.number(),
                Hash.decode(in),
                in.number(),
                in.number(),
                Hash.decode(in),
                in.choice(WriteKind.values()),
                in.number(MAX_ITEMS),
                in.bytes(MAX_PACKED_BYTES),
                raw[0]));
  }

  /** This block, as the one that raises the rules to a level. */
  public Block raisingTo(int level) {
    return new Block(height, previous, timeMs, utcMs, nonce, kind, count, packed, level);
  }

  @Override
  public byte[] toBytes() {
    return new Encoder().u8(version).put(this).toArray();
  }

  @Override
  public void encode(Encoder out) {
    out.number(height)
        .put(previous)
        .number(timeMs)
        .number(utcMs)
        .put(nonce)
        .choice(kind)
        .number(count)
        .bytes(packed);
  }

  public static Hash hashOf(byte[] raw) {
    return Domain.BLOCK.hash(raw);
  }

  public List<Bytes> items() {
    return ItemPacker.unpack(packed, count);
  }

  /** Refuses unless this block may come straight after the one described. */
  public void checkFollows(long lastHeight, Hash lastHash, long lastTimeMs) {
    require(
        height == lastHeight + 1 && previous.equals(lastHash),
        "the block does not extend the chain");
    long gapMs = timeMs - lastTimeMs;
    require(gapMs >= MIN_GAP_MS && gapMs <= MAX_GAP_MS, "the gap between blocks is out of range");
    require((kind == WriteKind.EMPTY) == (count == 0), "the block's kind does not fit its items");
  }
}
