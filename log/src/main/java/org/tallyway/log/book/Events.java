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
final class Events implements Wire {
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

  static List<Change> parse(byte[] record) {
    return record[1] != GROUPED
        ? Decoder.parse(record, Change::decodeAll)
        : Decoder.parse(
            record,
            in -> {
              var _ = in.u8();
              return in.list(in.remaining(), Alike::decode).stream()
                  .flatMap(Alike::changes)
                  .toList();
            });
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

  @Override
  public void encode(Encoder out) {
    out.u8(GROUPED).list(groups);
  }
}
