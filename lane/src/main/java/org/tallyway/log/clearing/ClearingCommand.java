package org.tallyway.log.clearing;

import java.util.List;
import org.tallyway.log.book.AmountCipher;
import org.tallyway.log.book.BatchRecord;
import org.tallyway.log.book.BatchStanding;
import org.tallyway.log.book.Figures;
import org.tallyway.log.book.Figures.Form;
import org.tallyway.log.book.Origin;
import org.tallyway.log.book.Verdicts;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;

/** What a leader replicates for {@link Clearing}. Each is safe to apply twice. */
public sealed interface ClearingCommand extends Wire {
  static ClearingCommand decode(Decoder in) {
    return switch (in.u8()) {
      case Turn.KIND ->
          new Turn(in.number(), in.text(Origin.MAX_BATCH_BYTES), BatchStanding.decode(in));
      case Release.KIND ->
          new Release(
              in.number(),
              in.number(),
              Figures.decode(in, rows -> Release.Row.decodeAll(rows, Form.PLAIN)));
      case Result.KIND ->
          new Result(
              in.number(),
              in.number(),
              in.list(in.remaining(), BatchRecord::decode),
              Figures.decode(in, spend -> HourlySpend.Counts.decode(spend, Form.PLAIN)),
              Verdicts.decode(in));
      default -> throw new InvalidException("a clearing command's kind is unknown");
    };
  }

  /**
   * Gives a batch its next standing.
   *
   * @param turnsSeen it counts only if no batch has turned since the leader looked
   */
  record Turn(long turnsSeen, String batch, BatchStanding next) implements ClearingCommand {
    private static final int KIND = 0;

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).number(turnsSeen).text(batch).put(next);
    }
  }

  /**
   * Clears those of some awaiting payouts of an approved batch that are within the limits.
   *
   * @param stepsSeen it counts only if nothing was released, stopped or has turned since the leader
   *     looked
   * @param sinceUtcMs from when their age counts
   */
  record Release(long stepsSeen, long sinceUtcMs, Figures rows) implements ClearingCommand {
    private static final int KIND = 1;

    public static Release of(long stepsSeen, long sinceUtcMs, List<Row> rows, AmountCipher cipher) {
      return new Release(stepsSeen, sinceUtcMs, cipher.encrypt(out -> out.list(rows)));
    }

    /** {@code inHand} unless the leader leaves it to the backlog. */
    public record Row(long slot, String bank, Amount amount, boolean inHand) implements Wire {
      static List<Row> decodeAll(Decoder in, Form form) {
        return in.list(in.remaining(), from -> decode(from, form));
      }

      private static Row decode(Decoder in, Form form) {
        return new Row(
            in.number(), in.text(Genesis.MAX_NAME_BYTES), Amount.decode(in, form), in.bool());
      }

      @Override
      public void encode(Encoder out) {
        out.number(slot).text(bank).put(amount).bool(inHand);
      }
    }

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).number(stepsSeen).number(sinceUtcMs).put(rows);
    }
  }

  /**
   * What other commands have led to, as the journal keeps it. It holds sums and no decision's
   * amount. As a command it only raises the state, which is how a restored or added lane gets that.
   *
   * @param spend holds {@link HourlySpend.Counts}
   */
  record Result(
      long turns, long releases, List<BatchRecord> batches, Figures spend, Verdicts verdicts)
      implements ClearingCommand {
    private static final int KIND = 2;

    public static Result of(HourlySpend.Counts spend, AmountCipher cipher) {
      return new Result(0, 0, List.of(), cipher.encrypt(spend), Verdicts.NONE);
    }

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).number(turns).number(releases).list(batches).put(spend).put(verdicts);
    }
  }
}
