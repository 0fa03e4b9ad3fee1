package org.tallyway.log.ids.prints;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.Directory;
import org.tallyway.runtime.store.KeyValue;

/**
 * Says which blocks may hold an id, given its fingerprint. New entries go into the first tier, and
 * a full file is emptied into the files below it, one at a time, so no merge grows beyond a file.
 *
 * <p>One thread at a time adds and tidies. Any may search.
 */
public final class Fingerprints implements AutoCloseable {
  /** Among 150 billion ids, one new id in 1.9 million has the fingerprint of another. */
  public static final int BITS = 58;

  private static final byte[] LOSSES_KEY = {'L'};

  private final Directory directory;
  private final KeyValue index;
  private final List<Tier> tiers;
  private final BooleanSupplier wanted;
  private final FileSet files;
  private volatile Losses losses;

  /** The files that are being emptied, and how many of those below have had their share. */
  private final Map<FileSet.Place, Integer> emptying = new HashMap<>();

  private final AtomicLong merges = new AtomicLong();
  private int scrubbedPlace;
  private int scrubbedPage;

  /** Long work throws {@link CancellationException} once it is no longer {@code wanted}. */
  public Fingerprints(
      Directory directory, KeyValue index, List<Tier> tiers, BooleanSupplier wanted) {
    this.directory = directory;
    this.index = index;
    this.tiers = tiers;
    this.wanted = wanted;
    byte[] stored = index.get(LOSSES_KEY);
    losses = stored == null ? Losses.NONE : Decoder.parse(stored, Losses::decode);
    files = new FileSet(directory, index, tiers);
  }

  /** Adds to a write that there are none. */
  public static Batch forgetAll(Batch write) {
    return FileSet.forgetAll(write).delete(LOSSES_KEY);
  }

  /** The positions of those that memory alone cannot rule out. */
  public BitSet needingDisk(long[] prints) {
    var needing = new BitSet();
    Losses before = losses;
    @Nullable PrintFile[][] now = files.now();
    @Nullable Filter[] filters = new Filter[prints.length];
    boolean[] needs = new boolean[prints.length];
    for (int tier = 0; tier < now.length; tier++) {
      Tier each = tiers.get(tier);
      if (each.filterBits() > 0) {
        for (int i = 0; i < prints.length; i++) {
          PrintFile file = now[tier][each.fileOf(prints[i])];
          filters[i] = file == null ? null : file.filter();
        }
        Filter.expect(filters, prints);
      }
      for (int i = 0; i < prints.length; i++) {
        PrintFile file = now[tier][each.fileOf(prints[i])];
        if (file != null) {
          needs[i] |= file.mayHold(prints[i]);
        }
      }
    }
    for (int i = 0; i < prints.length; i++) {
      if (needs[i] || isLost(prints[i], before)) {
        needing.set(i);
      }
    }
    return needing;
  }

  /** Has the disk begin on what {@link #mayHold} will read. */
  public void willSearch(long print) {
    @Nullable PrintFile[][] now = files.now();
    try {
      for (int tier = 0; tier < now.length; tier++) {
        PrintFile file = now[tier][tiers.get(tier).fileOf(print)];
        if (file != null && file.mayHold(print)) {
          file.willSearch(print);
        }
      }
    } catch (DamagedException | IllegalStateException badOrMerged) {
      // The search meets it again, or takes the file that has replaced this one.
    }
  }

  /** False only if no block has it. It may read the disk. */
  public boolean mayHold(long print) {
    var matched = new AtomicBoolean();
    return !search(print, Integer.MIN_VALUE, _ -> matched.set(true)) || matched.get();
  }

  /**
   * Gives each block that has a fingerprint, perhaps twice. It may read the disk.
   *
   * @param leastBlock earlier blocks may be left out, which spares the reads of old files
   * @return false if a bad page may have named more
   */
  @SuppressWarnings("ReferenceEquality")
  public boolean search(long print, long leastBlock, IntConsumer blocks) {
    Losses before = losses;
    @Nullable PrintFile[][] now = files.now();
    boolean lost = isLost(print, before);
    try {
      for (int tier = 0; tier < now.length; tier++) {
        PrintFile file = now[tier][tiers.get(tier).fileOf(print)];
        if (file != null && file.listing.mostBlock() >= leastBlock && file.mayHold(print)) {
          file.search(print, blocks);
        }
      }
      return !lost;
    } catch (DamagedException noted) {
      return false;
    } catch (IllegalStateException closed) {
      if (now == files.now()) {
        throw closed;
      }
      return search(print, leastBlock, blocks);
    }
  }

  /**
   * A loss is noted before the files change, and forgotten after they have, so the losses must be
   * the same on both sides of taking them.
   */
  @SuppressWarnings("ReferenceEquality")
  private boolean isLost(long print, Losses before) {
    return before.holds(print) || before != losses;
  }

  /**
   * Adds entries, in the order of their fingerprints and then of their blocks. A crash keeps both
   * them and the write, or neither.
   */
  public void add(long[] prints, int[] blocks, Batch write) {
    var top = new FileSet.Place(0, 0);
    while (emptying.containsKey(top)) {
      emptySome(top);
    }
    if (prints.length == 0) {
      index.write(write);
    } else {
      mergeInto(top, _ -> Input.of(prints, blocks), write);
    }
  }

  /**
   * For a program that builds an index: stores one of a tier's files, with entries as for {@link
   * #add}. Several threads may each store their own.
   */
  public void fill(int tier, long[] prints, int[] blocks) {
    var place = new FileSet.Place(tier, tiers.get(tier).fileOf(prints[0]));
    mergeInto(place, _ -> Input.of(prints, blocks), new Batch());
  }

  /** Whether it should be tidied before more is added. */
  public boolean isOverfull() {
    return fullness(fullest()) >= 1.5;
  }

  /** Does one merge, or makes one filter, and returns whether any was due. */
  public boolean tidy() {
    for (FileSet.Place place : files.places()) {
      if (files.at(place).filter(PrintFile::isFlawed).isPresent()) {
        mergeInto(place, _ -> Input.none(), new Batch());
        return true;
      }
    }
    FileSet.Place fullest = fullest();
    if (fullness(fullest) >= 1) {
      emptySome(fullest);
      return true;
    }
    for (FileSet.Place place : files.places()) {
      int bits = tiers.get(place.tier()).filterBits();
      Optional<PrintFile> bare = files.at(place).filter(file -> bits > 0 && file.filter() == null);
      if (bare.isPresent()) {
        bare.get().makeFilter(bits);
        return true;
      }
    }
    return false;
  }

  /** Whether it has met a bad page whose entries are not back yet. Any thread. */
  public boolean isFlawed() {
    return files.all().anyMatch(PrintFile::isFlawed) || !losses.ranges().isEmpty();
  }

  /** If any fingerprints are lost, the first volume that has not given them again. */
  public OptionalInt nextToRefill() {
    return losses.ranges().isEmpty() ? OptionalInt.empty() : OptionalInt.of(losses.nextVolume());
  }

  public boolean isLost(long print) {
    return losses.holds(print);
  }

  /** Says that the lost entries of this volume and all before it have been added again. */
  public void refilled(int volume, boolean last) {
    Losses left = new Losses(last ? List.of() : losses.ranges(), volume + 1);
    index.write(new Batch().put(LOSSES_KEY, left.toBytes()));
    losses = left;
  }

  /** Checks the next pages, so that damage is found before a look-up needs them. */
  public void scrub(int pages) {
    for (int tried = 0; tried < files.places().size(); tried++) {
      Optional<PrintFile> file = files.at(files.places().get(scrubbedPlace));
      if (file.isPresent() && scrubbedPage < file.get().listing.pages()) {
        scrubbedPage += pages;
        var _ = file.get().pages(scrubbedPage - pages, pages);
        return;
      }
      scrubbedPlace = (scrubbedPlace + 1) % files.places().size();
      scrubbedPage = 0;
    }
  }

  /** Flushes the index. Any thread. */
  public void flush() {
    files.flush();
  }

  /** Hard-links the files that go with a copy of the index. Any thread. */
  public void export(Path target, Runnable copyIndex) {
    files.export(target, copyIndex);
  }

  @Override
  public void close() {
    files.close();
  }

  private FileSet.Place fullest() {
    return Collections.max(files.places(), Comparator.comparingDouble(this::fullness));
  }

  private double fullness(FileSet.Place place) {
    return files.at(place).map(file -> (double) file.listing.count()).orElse(0.0)
        / tiers.get(place.tier()).capacity();
  }

  /** The file stays until all below have their share, so a crash only repeats some of the work. */
  private void emptySome(FileSet.Place place) {
    Tier below = tiers.get(place.tier() + 1);
    int shares = 1 << (below.bits() - tiers.get(place.tier()).bits());
    int given = emptying.getOrDefault(place, 0);
    var target = new FileSet.Place(place.tier() + 1, place.number() * shares + given);
    if (emptying.containsKey(target)) {
      emptySome(target);
      return;
    }
    PrintFile source = files.at(place).orElseThrow();
    mergeInto(target, lost -> source.read(below.rangeOf(target.number()), lost), new Batch());
    emptying.put(place, given + 1);
    if (given + 1 == shares) {
      emptying.remove(place);
      files.replace(place, Optional.empty(), new Batch());
    }
  }

  private void mergeInto(FileSet.Place place, Function<Consumer<Range>, Input> more, Batch write) {
    Tier tier = tiers.get(place.tier());
    Range range = tier.rangeOf(place.number());
    List<Range> lost = new ArrayList<>();
    Input own = files.at(place).map(file -> file.read(range, lost::add)).orElseGet(Input::none);
    PrintFile merged =
        Merge.of(
            own,
            more.apply(lost::add),
            range,
            directory,
            merges.getAndIncrement(),
            tier.filterBits(),
            wanted);
    if (!lost.isEmpty()) {
      Losses all = losses.with(lost);
      write.put(LOSSES_KEY, all.toBytes());
      losses = all;
    }
    files.replace(place, Optional.of(merged), write);
  }
}
