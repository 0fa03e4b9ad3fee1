package org.tallyway.log.book;

import java.util.List;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * What the lane has found of decisions that were not cleared.
 *
 * @param sinceUtcMs from when the age of those that are cleared counts
 * @param each in order of their slots
 */
public record Verdicts(long sinceUtcMs, List<Verdict> each) implements Wire {
  public static final Verdicts NONE = new Verdicts(0, List.of());

  private static final Finding[] FINDINGS = Finding.values();

  /** The order is part of the format. */
  public enum Finding {
    /** It is cleared, and the leader has it in hand. */
    SEND,
    /** It is cleared, and joins its bank's backlog. */
    QUEUE,
    OVER_LIMIT
  }

  /** Of so many consecutive slots. */
  public record Verdict(long firstSlot, int count, Finding finding) {}

  /** Adds one slot, which is later than any in the list. */
  public static void add(List<Verdict> list, long slot, Finding finding) {
    Verdict last = list.isEmpty() ? null : list.getLast();
    if (last != null
        && last.finding == finding
        && last.firstSlot + last.count == slot
        && last.count < Page.SLOTS) {
      list.set(list.size() - 1, new Verdict(last.firstSlot, last.count + 1, finding));
    } else {
      list.add(new Verdict(slot, 1, finding));
    }
  }

  public static Verdicts decode(Decoder in) {
    return new Verdicts(
        in.number(),
        in.list(
            in.remaining(),
            from -> new Verdict(from.number(), from.number(Page.SLOTS), from.choice(FINDINGS))));
  }

  @Override
  public void encode(Encoder out) {
    out.number(sinceUtcMs)
        .list(each, (to, one) -> to.number(one.firstSlot).number(one.count).choice(one.finding));
  }
}
