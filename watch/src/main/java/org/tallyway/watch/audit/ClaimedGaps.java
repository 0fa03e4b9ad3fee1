package org.tallyway.watch.audit;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.tallyway.archive.Notes;
import org.tallyway.protocol.counts.CountsPage;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.evidence.Witness;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * The gaps that one bond's seals count beyond the mirror. There may be one for every account, so
 * they are in the archive's notes, by bucket. A bucket is <i>unsettled</i> until the board has said
 * that an earlier bond paid for all of its gaps.
 */
final class ClaimedGaps {
  /** Far above the notes of {@link WaitingSuspects}. */
  private static final long FIRST_NOTE = 1L << 62;

  /** Each bond has a note for every bucket, and then one for its {@link Reading}. */
  private static final long NOTES_PER_BOND = CountsTree.BUCKETS + 1;

  /** {@code unsettled} proves the bucket as the operator sealed it. */
  record Bucket(List<Gap> gaps, Optional<Witness.SealedCount> unsettled) implements Wire {
    private static final Bucket EMPTY = new Bucket(List.of(), Optional.empty());

    private static Bucket decode(Decoder in) {
      return new Bucket(
          in.list(in.remaining(), Gap::decode),
          in.optional(each -> Witness.decode(each, Witness.SealedCount.class)));
    }

    @Override
    public void encode(Encoder out) {
      out.list(gaps).optional(unsettled);
    }
  }

  /**
   * How far the delivered counts under a window's seal have been compared with the mirror's.
   *
   * @param besideLoss whether gaps were put down to lost entries, which may yet come back
   */
  record Reading(long window, int nextPage, boolean besideLoss) implements Wire {
    private static Reading decode(Decoder in) {
      return new Reading(in.number(), in.number(CountsPage.PAGES), in.bool());
    }

    @Override
    public void encode(Encoder out) {
      out.number(window).number(nextPage).bool(besideLoss);
    }

    boolean isOver() {
      return nextPage == CountsPage.PAGES;
    }
  }

  private final Notes notes;
  private final long bond;
  private final BitSet claimed = new BitSet();
  private final BitSet unsettled = new BitSet();
  private long version;

  ClaimedGaps(Notes notes, long bond) {
    this.notes = notes;
    this.bond = bond;
    notes.scan(
        number(bond, 0),
        number(bond, CountsTree.BUCKETS),
        (note, number) ->
            mark((int) (number - number(bond, 0)), Decoder.parse(note, Bucket::decode)));
  }

  long bond() {
    return bond;
  }

  /** Rises whenever a gap is added. */
  long version() {
    return version;
  }

  boolean isEmpty() {
    return claimed.isEmpty();
  }

  boolean areSettled() {
    return unsettled.isEmpty();
  }

  /** The first bucket from this one on that has a gap, or -1. */
  int nextClaimed(int bucket) {
    return claimed.nextSetBit(bucket);
  }

  /** The same for an unsettled one. */
  int nextUnsettled(int bucket) {
    return unsettled.nextSetBit(bucket);
  }

  Bucket in(int bucket) {
    return claimed.get(bucket)
        ? Decoder.parse(notes.get(number(bond, bucket)).orElseThrow(), Bucket::decode)
        : Bucket.EMPTY;
  }

  /** The highest ordinal in the tag's gaps, or 0. */
  long countOf(Hash tag) {
    return of(tag).mapToLong(Gap::last).max().orElse(0);
  }

  /** Whether a gap has counted this leaf's ordinal already. */
  boolean hold(Leaf leaf) {
    return of(leaf.tag())
        .anyMatch(gap -> leaf.ordinal() > gap.after() && leaf.ordinal() <= gap.last());
  }

  private Stream<Gap> of(Hash tag) {
    return in(CountsTree.bucketOf(tag)).gaps().stream().filter(gap -> gap.tag().equals(tag));
  }

  /** Adds a gap that is known to be paid for. */
  void concede(Gap gap) {
    int bucket = CountsTree.bucketOf(gap.tag());
    add(bucket, List.of(gap), in(bucket).unsettled());
  }

  /** Adds gaps of the bucket that {@code theirs} proves, unless that has an open case. */
  void claim(List<Gap> gaps, Witness.SealedCount theirs) {
    int bucket = CountsTree.bucketOf(theirs.proof().tag());
    if (!unsettled.get(bucket)) {
      add(bucket, gaps, Optional.of(theirs));
    }
  }

  void settle(int bucket) {
    put(bucket, new Bucket(in(bucket).gaps(), Optional.empty()));
  }

  Optional<Reading> reading() {
    return notes
        .get(number(bond, CountsTree.BUCKETS))
        .map(note -> Decoder.parse(note, Reading::decode));
  }

  void note(Reading reading) {
    notes.put(number(bond, CountsTree.BUCKETS), reading.toBytes());
  }

  /** Drops those of the bonds before the one before. */
  void dropOlder() {
    notes.delete(number(0, 0), number(bond - 1, 0));
  }

  private void add(int bucket, List<Gap> more, Optional<Witness.SealedCount> theirs) {
    version++;
    put(
        bucket,
        new Bucket(Stream.concat(in(bucket).gaps().stream(), more.stream()).toList(), theirs));
  }

  private void put(int index, Bucket bucket) {
    notes.put(number(bond, index), bucket.toBytes());
    mark(index, bucket);
  }

  private void mark(int index, Bucket bucket) {
    claimed.set(index);
    unsettled.set(index, bucket.unsettled().isPresent());
  }

  private static long number(long bond, int bucket) {
    return FIRST_NOTE + bond * NOTES_PER_BOND + bucket;
  }
}
