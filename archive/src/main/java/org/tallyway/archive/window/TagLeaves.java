package org.tallyway.archive.window;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.tallyway.archive.counts.CountsMap;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.archive.pack.StoredEntry;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.statement.Census;
import org.tallyway.protocol.statement.CensusRequest;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;

/** All of an account's sealed leaves, whatever their ordinals: its chain, and those outside it. */
public final class TagLeaves {
  /** A census is asked about a recent seal. This bounds the reads for one that is not. */
  private static final int MAX_LATER_ENTRIES = 1 << 16;

  /** Each costs a census a few reads. */
  private static final int MAX_LATE_LEAVES = 4096;

  /** Listed with a malformed leaf that came without a body. No key opens it. */
  private static final Body NO_BODY =
      new Body(Hash.ZERO, Bytes.wrap(new byte[Body.SALT_BYTES]), Bytes.wrap(new byte[0]));

  private final int lane;
  private final WindowStore windows;
  private final CountsMap counts;
  private final OrdinalIndex byOrdinal;
  private final MisnumberedIndex misnumbered;
  private final LateLeaves late;

  public TagLeaves(
      int lane,
      WindowStore windows,
      CountsMap counts,
      OrdinalIndex byOrdinal,
      MisnumberedIndex misnumbered,
      LateLeaves late) {
    this.late = late;
    this.lane = lane;
    this.windows = windows;
    this.counts = counts;
    this.byOrdinal = byOrdinal;
    this.misnumbered = misnumbered;
  }

  /**
   * Counts the leaves in the first few windows, which must be sealed here, if that can be done. It
   * stops short of the tag's first late leaf, unless those only fill in its ordinals.
   */
  public Optional<Census> census(Hash tag, long sealedWindows) {
    var lateOnes = new ArrayList<Leaf>();
    late.visit(
        tag,
        Windows.firstSlot(sealedWindows),
        leaf -> lateOnes.add(leaf) && lateOnes.size() <= MAX_LATE_LEAVES);
    Optional<Census> held = censusOfHeld(tag, sealedWindows);
    if (lateOnes.isEmpty()) {
      return held;
    }
    long highest = lateOnes.getLast().ordinal();
    return held.filter(its -> its.misnumbered() == 0 && onlyFillIn(lateOnes))
        .map(its -> new Census(lane, tag, sealedWindows, Math.max(its.leaves(), highest), 0))
        .or(() -> censusOfHeld(tag, Windows.windowOf(lateOnes.getFirst().slot())));
  }

  /** If no two leaves share an ordinal, there are no more of them than the highest. */
  private boolean onlyFillIn(List<Leaf> lateOnes) {
    return lateOnes.size() <= MAX_LATE_LEAVES
        && lateOnes.stream().noneMatch(Leaf::standsForMalformed)
        && IntStream.range(1, lateOnes.size())
            .allMatch(at -> lateOnes.get(at - 1).ordinal() < lateOnes.get(at).ordinal())
        && NotFetched.each(lateOnes, leaf -> byOrdinal.leaf(leaf.tag(), leaf.ordinal())).stream()
            .allMatch(Optional::isEmpty);
  }

  private Optional<Census> censusOfHeld(Hash tag, long sealedWindows) {
    long endSlot = Windows.firstSlot(sealedWindows);
    return highestOrdinal(tag, endSlot)
        .filter(_ -> misnumbered.isWhole())
        .map(
            highest -> {
              var leaves = new AtomicLong(highest);
              var wrong = new AtomicLong();
              misnumbered.visit(
                  tag,
                  0,
                  endSlot,
                  item -> {
                    leaves.addAndGet(item.skipped() < 0 ? 1 : -item.skipped());
                    wrong.incrementAndGet();
                    return true;
                  });
              return new Census(lane, tag, sealedWindows, leaves.get(), wrong.get());
            });
  }

  /** The next few entries by slot, with none left out between them. Empty after the last. */
  public List<Entry> page(Hash tag, CensusRequest asked) {
    if (asked.limit() == 0) {
      return List.of();
    }
    long endSlot = Windows.firstSlot(asked.windows());
    long lastOrdinal = asked.fromOrdinal() + asked.limit() - 1;
    var bySlot = new TreeMap<Long, Entry>();
    var slots = new ArrayList<Long>();
    misnumbered.visit(
        tag,
        asked.fromSlot(),
        endSlot,
        item -> slots.add(item.slot()) && slots.size() < asked.limit());
    List<RawEntry> outside = NotFetched.each(slots, slot -> windows.entries(slot, 1).getFirst());
    for (int i = 0; i < slots.size(); i++) {
      long slot = slots.get(i);
      RawEntry raw = outside.get(i);
      Leaf.tagged(raw.leaf(), slot)
          .ifPresent(leaf -> bySlot.put(slot, new Entry(leaf, raw.body().orElse(NO_BODY))));
    }
    for (Entry entry : byOrdinal.entries(tag, asked.fromOrdinal(), lastOrdinal)) {
      bySlot.put(entry.leaf().slot(), entry);
    }
    var page = new ArrayList<Entry>();
    for (Entry entry : bySlot.tailMap(asked.fromSlot()).values()) {
      if (entry.leaf().slot() >= endSlot) {
        break;
      }
      page.add(entry);
      // The chain was read no further than this.
      if (page.size() == asked.limit() || entry.leaf().ordinal() >= lastOrdinal) {
        break;
      }
    }
    return page;
  }

  private Optional<Long> highestOrdinal(Hash tag, long endSlot) {
    long link = counts.latest(tag).link();
    for (int later = 0; later < MAX_LATER_ENTRIES; later++) {
      if (link == 0) {
        return Optional.of(0L);
      }
      StoredEntry stored = windows.follow(link, tag, leaf -> leaf.slot() >= endSlot);
      if (stored.leaf().slot() < endSlot) {
        return Optional.of(stored.leaf().ordinal());
      }
      link = stored.previous();
    }
    return Optional.empty();
  }
}
