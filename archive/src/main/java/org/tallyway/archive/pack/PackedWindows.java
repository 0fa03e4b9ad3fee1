package org.tallyway.archive.pack;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.LongToIntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.tallyway.archive.loss.Loss;
import org.tallyway.archive.loss.WrittenOff;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.archive.store.Stored;
import org.tallyway.archive.store.Table;
import org.tallyway.objects.Catalog;
import org.tallyway.objects.LocalFolder;
import org.tallyway.objects.ObjectWriter;
import org.tallyway.objects.StoredObjects;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bisection;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.Directory;
import org.tallyway.runtime.store.ObjectId;
import org.tallyway.runtime.store.ObjectRead;

/**
 * A lane's oldest windows, in immutable objects. Two tables on the node's own disk say where each
 * block lies. They are alike on every node, so peers mend them as they do the recent files.
 *
 * <p>One thread at a time adds objects. They are read once the owner has saved a mark that covers
 * them. Any thread may read, and any read may throw {@link NotFetched}.
 */
public final class PackedWindows implements Stored {
  /**
   * Where the objects are.
   *
   * @param whileOpen runs a task on the caller's thread, unless the archive is closed
   */
  public record Home(int lane, StoredObjects objects, Executor whileOpen) {}

  private record Attached(Home home, BlockFetcher fetcher) {}

  /** The files that list the objects have names that begin with this. */
  public static final String LIST = "objects";

  private static final long MAX_UNSAVED_BYTES = 2L << 30;
  private static final long USUAL_OBJECT_BYTES = 256 << 20;

  final SlotCache cache = new SlotCache();
  final BlockCache opened = new BlockCache();
  private final WrittenOff writtenOff;
  private final Table objects;
  private final Table blocks;
  private final LongFunction<Hash> windowRoots;
  private final LongToIntFunction usedSlots;
  private volatile Optional<BadObjects> bad = Optional.empty();
  private volatile @Nullable Attached attached;
  private volatile PackedMark added;
  private volatile PackedMark saved;

  public PackedWindows(
      Directory directory,
      PackedMark mark,
      LongFunction<Hash> windowRoots,
      LongToIntFunction usedSlots,
      WrittenOff writtenOff) {
    this.usedSlots = usedSlots;
    this.writtenOff = writtenOff;
    this.windowRoots = windowRoots;
    long segmentBytes = SegmentedFile.LARGE_SEGMENT_BYTES;
    objects = openList(directory, mark);
    blocks = Table.withGaps(directory, "blocks", segmentBytes, BlockRow.BYTES, mark.blocks());
    added = mark;
    saved = mark;
  }

  /** The objects of an archive that is not open. It needs only the {@link #LIST}. */
  public static List<ObjectId> listedIn(int lane, Directory directory, PackedMark mark) {
    try (Table rows = openList(directory, mark)) {
      return LongStream.range(0, mark.objects())
          .mapToObj(number -> ObjectRow.parse(rows.get(number)).id(lane))
          .toList();
    }
  }

  private static Table openList(Directory directory, PackedMark mark) {
    return Table.withGaps(
        directory, LIST, SegmentedFile.LARGE_SEGMENT_BYTES, ObjectRow.BYTES, mark.objects());
  }

  /** Call it before any object is added or read. */
  public void keepIn(Home home) {
    attached =
        new Attached(
            home,
            new BlockFetcher(
                home,
                cache,
                opened,
                position -> slotAround(position, _ -> false),
                place -> bad.ifPresent(its -> its.noteUnread(place.row()))));
    home.objects().keep(ObjectRow.folderOf(home.lane()), new Listed(home));
  }

  /** For a log, after {@link #keepIn}. A watch copies afresh what it has lost. */
  public void noteBadObjectsIn(Suspects suspects) {
    bad = Optional.of(new BadObjects(this, attached().home(), suspects, writtenOff));
  }

  /** Empty unless this is a log's. */
  public Optional<BadObjects> badObjects() {
    return bad;
  }

  /** Covers every object that was added. Each is durable, and {@link #sync} makes its rows so. */
  public PackedMark added() {
    return added;
  }

  /** Covers the objects that are read. */
  public PackedMark saved() {
    return saved;
  }

  public void noteSaved(PackedMark mark) {
    saved = mark;
  }

  public WindowSlots window(long window, int used) {
    return new PackedWindow(this, window, used);
  }

  /**
   * The hashes that a window's blocks and the write-offs give for its leaves, from one index up to
   * but not another. They need not be proven, and may be {@link Block#UNKNOWN}.
   */
  public List<Hash> claimedHashes(long window, int used, int from, int to) {
    return new PackedWindow(this, window, used).slots(from, to).map(PackedSlot::leaf).toList();
  }

  /**
   * The paths that sound blocks give, for the first slot of each block among those indexes. Each
   * leads from the leaf to the window's root.
   */
  public Map<Integer, List<Hash>> provenPaths(long window, int used, int from, int to) {
    return new PackedWindow(this, window, used)
        .slots(from, to)
        .filter(slot -> slot.slot() % Block.SLOTS == 0 && slot.hasProof())
        .collect(Collectors.toMap(slot -> Windows.indexOf(slot.slot()), PackedSlot::path));
  }

  /** Says that the write-offs have these further lines, which may have come before. */
  public void follow(List<Loss> lines) {
    for (Loss line : lines) {
      if (line instanceof Loss.Remade remade) {
        relist(remade.firstWindow());
      }
    }
    opened.clear();
    cache.forgetUnproven();
  }

  /** A backup reads the list and no write-off, so the list gets the new hash too. */
  private void relist(long firstWindow) {
    try {
      long number = Bisection.first(objects.size(), each -> row(each).firstWindow() >= firstWindow);
      if (number < objects.size() && row(number).firstWindow() == firstWindow) {
        ObjectRow old = row(number);
        ObjectRow now = old.withHash(object(number).hash());
        if (!now.equals(old)) {
          objects.replace(number, now.toRow());
          Home home = attached().home();
          home.objects().relist(old.id(home.lane()), now.id(home.lane()));
        }
      }
    } catch (DamagedException nowAmongTheFlaws) {
      // Reads go by the write-offs, and the next opening comes here again.
    }
  }

  /** No entry of a window that is packed, or of a later one, lies before this position. */
  public long positionBefore(long window) {
    return saved.blocks() == 0 || block(0).firstSlot() > Windows.firstSlot(window)
        ? 0
        : lastBlockWhere(row -> row.firstSlot() <= Windows.firstSlot(window)).row().position();
  }

  /**
   * The entry that starts at a position, if one does.
   *
   * @param wantsPrevious whether the caller would go on from an entry to its account's entry before
   */
  public Optional<StoredEntry> at(long position, Predicate<StoredEntry> wantsPrevious) {
    return slotAround(position, wantsPrevious)
        .entry()
        .filter(entry -> entry.position() == position)
        .map(PlacedEntry::stored);
  }

  /** The slot whose entry includes a packed position, or one shortly before it. */
  public long slotNear(long position) {
    return slotAround(position, _ -> false).slot();
  }

  /** Whether a position is packed, and lies in no entry that is held. */
  public boolean isGivenUp(long position) {
    return position >= 0
        && position < saved.entriesEnd()
        && lacks(slotAround(position, _ -> false), position);
  }

  /**
   * For a read that needs an entry which was given up. No repair could help, so it is no damage.
   */
  public NotFetched neverComes() {
    return new NotFetched(attached().fetcher(), List.of());
  }

  public ObjectId object(long number) {
    return copiesOf(number).getFirst();
  }

  ObjectRow row(long object) {
    return ObjectRow.parse(objects.get(object));
  }

  /** See {@link BlockPlace#copies}. */
  private List<ObjectId> copiesOf(long object) {
    ObjectRow row = row(object);
    List<Hash> remade = writtenOff.hashesOfObject(row.firstWindow());
    return (remade.isEmpty() ? List.of(row.hash()) : remade)
        .stream().map(hash -> row.withHash(hash).id(attached().home().lane())).toList();
  }

  public BlockRow block(long number) {
    return BlockRow.parse(blocks.get(number));
  }

  /**
   * Whether to add an object now. It frees no disk until the next save, which a paused lane may not
   * make for a long time.
   */
  public boolean hasRoom() {
    return added.entriesEnd() - saved.entriesEnd() < MAX_UNSAVED_BYTES
        && attached().home().objects().hasRoomFor(USUAL_OBJECT_BYTES);
  }

  /** Adds the next object, which is stored already. The last three are as in {@link PackedMark}. */
  public void list(ObjectId id, List<BlockRow> rows, long windows, long entriesEnd, long tilesEnd) {
    blocks.append(rows.stream().map(BlockRow::toRow).toList());
    objects.append(List.of(new ObjectRow(added.windows(), windows, id.size(), id.hash()).toRow()));
    added = new PackedMark(windows, entriesEnd, tilesEnd, objects.size(), blocks.size());
  }

  /** The name of the object with the windows from one up to but not another. */
  public static String nameOf(int lane, long firstWindow, long endWindow) {
    return ObjectRow.nameOf(lane, firstWindow, endWindow);
  }

  /** Begins the next object. */
  public Draft draft() {
    return new Draft();
  }

  @Override
  public List<SegmentedFile> files() {
    return Stored.filesOf(List.of(objects, blocks));
  }

  /** The test must pass for all blocks up to some one, and for no later. */
  BlockPlace lastBlockWhere(Predicate<BlockRow> test) {
    return placeOf(block(blocksWhere(test) - 1));
  }

  /** How many of the first blocks pass such a test. */
  long blocksWhere(Predicate<BlockRow> test) {
    return Bisection.first(saved.blocks(), number -> !test.test(block(number)));
  }

  BlockSpan spanOf(long number) {
    PackedMark mark = saved;
    BlockRow row = block(number);
    return new BlockSpan(
        row,
        usedSlots.applyAsInt(Windows.windowOf(row.firstSlot())),
        number + 1 < mark.blocks() ? block(number + 1).position() : mark.entriesEnd());
  }

  BlockSpan spanAround(long slot) {
    return spanOf(blocksWhere(row -> row.firstSlot() <= slot) - 1);
  }

  BlockPlace placeOf(BlockRow row) {
    return new BlockPlace(
        copiesOf(row.object()),
        row,
        windowRoots.apply(Windows.windowOf(row.firstSlot())),
        writtenOff);
  }

  /** Empty unless this node's own copy of the block is sound, or the block is written off. */
  Optional<Block> local(BlockPlace place) {
    BlockRow row = place.row();
    if (writtenOff.hasBlock(row.firstSlot())) {
      Block standIn = Block.standIn(spanAround(row.firstSlot()), place.windowRoot(), writtenOff);
      return Optional.of(opened.keep(place, standIn));
    }
    LocalFolder folder = attached().home().objects().local();
    return place.copies().stream()
        .flatMap(copy -> open(place, folder.read(copy, row.offset(), row.length())).stream())
        .findFirst()
        .or(() -> bad.flatMap(its -> its.mendedSoFar(row)).flatMap(read -> open(place, read)));
  }

  private Optional<Block> open(BlockPlace place, ObjectRead<byte[]> read) {
    try {
      return read instanceof ObjectRead.Found<byte[]>(var bytes)
          ? Optional.of(opened.open(place, bytes))
          : Optional.empty();
    } catch (InvalidException damaged) {
      return Optional.empty();
    }
  }

  List<PackedSlot> part(Optional<Block> local, NotFetched.Want want) {
    return part(
        local.orElseThrow(() -> new NotFetched(attached().fetcher(), List.of(want))), want.part());
  }

  /** The block is the one that its row names, so a fault here is not a store's. */
  static List<PackedSlot> part(Block block, Function<Block, List<PackedSlot>> part) {
    try {
      return part.apply(block);
    } catch (InvalidException wrong) {
      throw new DamagedException("The table of blocks does not fit the windows.", wrong);
    }
  }

  private PackedSlot slotAround(long position, Predicate<StoredEntry> wantsPrevious) {
    return cache
        .around(position)
        .orElseGet(
            () -> {
              BlockPlace place = lastBlockWhere(row -> row.position() <= position);
              var want =
                  new NotFetched.Want(
                      place, block -> List.of(block.around(position)), wantsPrevious);
              Optional<Block> atHand = local(place).or(() -> openedAroundLoss(place, position));
              PackedSlot slot = part(atHand, want).getFirst();
              // Its proof comes next.
              cache.add(slot);
              return slot;
            });
  }

  /** The cache of slots knows no position in a lost entry, even once its block has come. */
  private Optional<Block> openedAroundLoss(BlockPlace place, long position) {
    return opened
        .holding(place.row().firstSlot())
        .filter(
            block -> lacks(part(block, its -> List.of(its.around(position))).getFirst(), position));
  }

  private static boolean lacks(PackedSlot slot, long position) {
    return slot.entry()
        .filter(
            its -> its.position() <= position && position < its.position() + its.stored().span())
        .isEmpty();
  }

  private Attached attached() {
    return Objects.requireNonNull(attached, "the archive was not told where its objects are");
  }

  /** An object that is being written. Closing it unfinished drops it. */
  public final class Draft implements AutoCloseable {
    private final Home home = attached().home();
    private final ObjectWriter writer = home.objects().local().create();
    private final List<BlockRow> rows = new ArrayList<>();

    private Draft() {}

    public void add(long firstSlot, long position, byte[] block) {
      int object = Math.toIntExact(objects.size());
      rows.add(BlockRow.of(firstSlot, position, object, writer.size(), block));

      writer.write(block);
    }

    /** The arguments are as in {@link PackedMark}. */
    public void finish(long windows, long entriesEnd, long tilesEnd) {
      ObjectId id = writer.finish(ObjectRow.nameOf(home.lane(), added.windows(), windows));
      list(id, rows, windows, entriesEnd, tilesEnd);
    }

    @Override
    public void close() {
      writer.close();
    }
  }

  private final class Listed implements Catalog {
    private final Home home;

    Listed(Home home) {
      this.home = home;
    }

    @Override
    public long end() {
      return saved.objects();
    }

    @Override
    public Optional<ObjectId> at(long number) {
      var found = new AtomicReference<ObjectId>();
      home.whileOpen().execute(() -> found.set(object(number)));
      return Optional.of(Objects.requireNonNull(found.get(), "the archive is closed"));
    }
  }
}
