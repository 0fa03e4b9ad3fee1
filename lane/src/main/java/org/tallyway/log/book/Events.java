package org.tallyway.log.book;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.tallyway.client.payout.Remarks;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.spend.Offsets;

/**
 * One record of the feed. Events that are alike, of rising slots in one page, share their bytes.
 */
final class Events {
  private static final PaymentOutcome[] OUTCOMES = PaymentOutcome.values();

  /** Older releases began a record with its number of events, which was never zero. */
  private static final int GROUPED = 0;

  private record Alike(long page, BitSet offsets, PaymentOutcome outcome, Remarks remarks)
      implements Wire {
    @Override
    public void encode(Encoder out) {
      Offsets.encode(out.number(page), offsets);
      out.choice(outcome).optional(Optional.of(remarks).filter(its -> !its.equals(Remarks.NONE)));
    }

    static Alike decode(Decoder in) {
      return new Alike(
          in.number(),
          Offsets.decode(in),
          in.choice(OUTCOMES),
          in.optional(Remarks::decode).orElse(Remarks.NONE));
    }

    Stream<Change> changes() {
      return offsets.stream().mapToObj(at -> new Change(page * Page.SLOTS + at, outcome, remarks));
    }
  }

  private final List<Alike> groups = new ArrayList<>();
  private int size;

  static List<DatedChange> parse(byte[] record) {
    return Decoder.parse(
        record,
        in -> {
          if (record[1] != GROUPED) {
            return dated(Change.decodeAll(in).stream(), Page.UNDATED);
          }
          var _ = in.u8();
          List<Alike> groups = in.list(in.remaining(), Alike::decode);
          return dated(
              groups.stream().flatMap(Alike::changes),
              in.remaining() == 0 ? Page.UNDATED : in.number());
        });
  }

  private static List<DatedChange> dated(Stream<Change> changes, long utcMs) {
    return changes.map(change -> new DatedChange(change, utcMs)).toList();
  }

  int size() {
    return size;
  }

  /** Keeps the set, which must not be empty. */
  void add(long page, BitSet offsets, PaymentOutcome outcome, Remarks remarks) {
    size += offsets.cardinality();
    Alike last = groups.isEmpty() ? null : groups.getLast();
    if (last != null
        && last.page == page
        && last.outcome == outcome
        && last.remarks.equals(remarks)
        && last.offsets.length() <= offsets.nextSetBit(0)) {
      last.offsets.or(offsets);
    } else {
      groups.add(new Alike(page, offsets, outcome, remarks));
    }
  }

  /** Whether any tells of a part that came back. */
  boolean hasPart() {
    return groups.stream().anyMatch(each -> each.remarks.returnedMinor() > 0);
  }

  byte[] toBytes(long utcMs) {
    Wire record = out -> out.u8(GROUPED).list(groups).number(utcMs);
    return record.toBytes();
  }
}
