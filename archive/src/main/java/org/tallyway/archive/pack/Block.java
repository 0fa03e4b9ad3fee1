package org.tallyway.archive.pack;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.tallyway.archive.loss.WrittenOff;
import org.tallyway.archive.tree.Tile;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bisection;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.store.DamagedException;

/**
 * Up to 128 neighbouring slots of one window, with the hashes that join them to its root. So one
 * request to a store gives an entry and its proof. archive/README.md has the layout.
 *
 * <p>Only the tiles that are asked for are decoded and hashed. Any thread may use it.
 */
public final class Block {
  static final int HEIGHT = 7;
  public static final int SLOTS = 1 << HEIGHT;
  static final int VERSION = 1;

  /** A slot's first number. From {@link #ORDINARY} on, it also gives the ciphertext's length. */
  static final int HASH_ONLY = 0;

  static final int VERBATIM = 1;
  static final int ORDINARY = 2;

  /** Stands for a hash that was lost with an entry. A slot whose path needs it has no proof. */
  public static final Hash UNKNOWN = Hash.ZERO;

  private final byte[] bytes;
  private final WrittenOff writtenOff;
  private final long firstSlot;
  private final int slots;
  private final Tile tileRoots;
  private final boolean rooted;
  private final List<Hash> path = new ArrayList<>();

  /**
   * Where each tile starts, in these bytes and in the stream of entries, and where the last ends.
   */
  private final int[] offsets;

  private final long[] positions;
  private final Map<Integer, DecodedTile> decoded = new HashMap<>();

  private record DecodedTile(Tile hashes, boolean proven, List<Optional<PlacedEntry>> entries) {}

  /**
   * Refuses bytes that are not under this root of a window. An object never changes, so a hash that
   * it lacks is taken from the write-offs.
   */
  Block(byte[] bytes, Hash windowRoot, WrittenOff writtenOff) {
    this.bytes = bytes;
    this.writtenOff = writtenOff;
    var in = new Decoder(bytes);
    require(in.u8() == VERSION, "a block has an unknown version");
    firstSlot = in.number();
    int first = Windows.indexOf(firstSlot);
    int used = in.number(Windows.SIZE);
    slots = Math.min(SLOTS, used - first);
    require(slots > 0 && first % SLOTS == 0, "a block lies outside its window");
    for (int level = HEIGHT; level < Windows.BITS; level++) {
      path.add(
          hasSibling(first, level, used)
              ? node(Hash.decode(in), level, (first >> level) ^ 1)
              : Windows.voidSubtree(level));
    }
    int tiles = Math.ceilDiv(slots, Tile.WIDTH);
    offsets = new int[tiles + 1];
    positions = new long[tiles + 1];
    positions[0] = in.number();
    var roots = new ArrayList<Hash>();
    for (int tile = 0; tile < tiles; tile++) {
      roots.add(node(Hash.decode(in), Tile.HEIGHT, first / Tile.WIDTH + tile));
      offsets[tile + 1] = offsets[tile] + in.number(bytes.length);
      positions[tile + 1] = positions[tile] + in.number();
    }
    require(in.remaining() == offsets[tiles], "a block has the wrong length");
    int header = bytes.length - in.remaining();
    Arrays.setAll(offsets, tile -> offsets[tile] + header);
    tileRoots = new Tile(roots, height -> Windows.voidSubtree(Tile.HEIGHT + height));
    rooted = !roots.contains(UNKNOWN) && !path.contains(UNKNOWN);
    Hash root = tileRoots.hash(HEIGHT - Tile.HEIGHT, 0);
    require(
        !rooted || PackedSlot.climb(root, first / SLOTS, path).equals(windowRoot),
        "a block is not under its window's root");
  }

  /** Stands for a block that is written off. All that it has comes from the write-offs. */
  static Block standIn(BlockSpan span, Hash windowRoot, WrittenOff writtenOff) {
    var empty = new BlockWriter(span.firstSlot(), span.position());
    IntStream.range(0, span.slots()).forEach(_ -> empty.addHash(UNKNOWN, span.endPosition()));
    return new Block(empty.finish(span.used(), (_, _) -> UNKNOWN), windowRoot, writtenOff);
  }

  /**
   * Reads all of a block that is about to be stored, and throws {@link DamagedException} if it is
   * wrong.
   */
  public static void check(byte[] bytes, Hash windowRoot) {
    try {
      var block = new Block(bytes, windowRoot, new WrittenOff());
      var _ = block.slots(block.firstSlot, block.firstSlot + block.slots);
    } catch (InvalidException wrong) {
      throw new DamagedException(
          "The entries of a lost tile are not those that were sealed.", wrong);
    }
  }

  private Hash node(Hash stored, int level, int index) {
    return stored.equals(UNKNOWN)
        ? writtenOff.node(Windows.windowOf(firstSlot), level, index).orElse(UNKNOWN)
        : stored;
  }

  /** Whether the subtree beside an index's own, at a level, holds any used slot. */
  static boolean hasSibling(int index, int level, int used) {
    return ((index >> level) ^ 1) << level < used;
  }

  /** Its slots from {@code from} up to but not {@code to}. */
  synchronized List<PackedSlot> slots(long from, long to) {
    return LongStream.range(from, to)
        .mapToObj(slot -> slot(Math.toIntExact(slot - firstSlot)))
        .toList();
  }

  /**
   * The slot whose entry includes a position, or else a slot near the entry that was lost there.
   */
  synchronized PackedSlot around(long position) {
    require(
        position >= positions[0] && position < positions[positions.length - 1],
        "a block lacks a position");
    int tile =
        (int) Bisection.first(positions.length, each -> positions[(int) each] > position) - 1;
    return slot(
        tile(tile).entries().reversed().stream()
            .flatMap(Optional::stream)
            .filter(each -> each.position() <= position)
            .findFirst()
            .map(entry -> (int) (entry.slot() - firstSlot))
            .orElse(tile * Tile.WIDTH));
  }

  private PackedSlot slot(int index) {
    require(index >= 0 && index < slots, "a block lacks a slot");
    DecodedTile tile = tile(index / Tile.WIDTH);
    int within = index % Tile.WIDTH;
    if (!tile.proven()) {
      return new PackedSlot(
          firstSlot + index, tile.hashes().hash(0, within), List.of(), tile.entries().get(within));
    }
    var whole = new ArrayList<Hash>(Windows.BITS);
    for (int level = 0; level < HEIGHT; level++) {
      whole.add(
          level < Tile.HEIGHT
              ? tile.hashes().hash(level, (within >> level) ^ 1)
              : tileRoots.hash(level - Tile.HEIGHT, (index >> level) ^ 1));
    }
    whole.addAll(path);
    return new PackedSlot(
        firstSlot + index, tile.hashes().hash(0, within), whole, tile.entries().get(within));
  }

  private DecodedTile tile(int tile) {
    return decoded.computeIfAbsent(tile, this::decode);
  }

  private DecodedTile decode(int tile) {
    var in = new Decoder(bytes, offsets[tile], offsets[tile + 1] - offsets[tile]);
    var leaves = new ArrayList<Hash>(Tile.WIDTH);
    var entries = new ArrayList<Optional<PlacedEntry>>(Tile.WIDTH);
    long position = positions[tile];
    boolean lacksHashes = false;
    for (int index = tile * Tile.WIDTH; index < Math.min(slots, (tile + 1) * Tile.WIDTH); index++) {
      int kind = in.number(ORDINARY + Body.MAX_CIPHERTEXT_BYTES);
      if (kind == HASH_ONLY) {
        Hash leaf = Hash.decode(in);
        lacksHashes |= leaf.equals(UNKNOWN);
        leaves.add(leaf.equals(UNKNOWN) ? suppliedHash(firstSlot + index) : leaf);
        entries.add(Optional.empty());
        position += in.number();
        continue;
      }
      StoredEntry stored =
          kind == VERBATIM
              ? new StoredEntry(in.number(), RawEntry.decode(in))
              : ordinary(in, kind - ORDINARY, firstSlot + index, position);
      leaves.add(Merkle.leaf(stored.raw().leaf().array()));
      entries.add(Optional.of(new PlacedEntry(firstSlot + index, position, stored)));
      position += stored.span();
    }
    var hashes = new Tile(leaves, Windows::voidSubtree);
    boolean known = hashes.root().equals(tileRoots.hash(0, tile));
    require(known || lacksHashes, "a block's entries are not under its root");
    return new DecodedTile(hashes, rooted && known, entries);
  }

  /** It may be false, and then proves nothing. */
  private Hash suppliedHash(long slot) {
    return writtenOff.leaf(slot).map(leaf -> Merkle.leaf(leaf.array())).orElse(UNKNOWN);
  }

  private static StoredEntry ordinary(Decoder in, int ciphertextBytes, long slot, long position) {
    Hash tag = Hash.decode(in);
    long ordinal = in.number();
    long back = in.number();
    var body =
        new Body(
            Hash.decode(in),
            Bytes.wrap(in.raw(Body.SALT_BYTES)),
            Bytes.wrap(in.raw(ciphertextBytes)));
    return new StoredEntry(
        back == 0 ? 0 : StoredEntry.linkTo(position - back),
        RawEntry.of(new Entry(new Leaf(slot, tag, ordinal, body.commitment()), body)));
  }
}
