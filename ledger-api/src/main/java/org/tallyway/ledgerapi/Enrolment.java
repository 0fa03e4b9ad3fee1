package org.tallyway.ledgerapi;

import java.util.List;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * How a gateway serves one bank. It tells each shard before it claims or asks the bank anything, so
 * that gateways which never meet still agree.
 *
 * @param rail see {@link org.tallyway.spend.AttemptNumber#railOf}
 * @param setup a hash of what all of the bank's gateways must have alike
 */
public record Enrolment(String bank, long rail, boolean waitsForSeal, long setup) implements Wire {
  /** For a bank with nothing to agree on, or whose setup is not known yet. */
  public static final long ANY_SETUP = 0;

  /** The name of the rail of every bank that takes files. */
  public static final String FILE_RAIL = "iso20022";

  public Enrolment(String bank, long rail, boolean waitsForSeal) {
    this(bank, rail, waitsForSeal, ANY_SETUP);
  }

  /**
   * A shard's answer.
   *
   * @param mayUseRail false if another of the bank's rails had this one's mark first
   * @param waitingForSeal the gateways that last said that the bank waits for the seal
   * @param differing the running gateways that have another setup for the bank
   * @param fileBanks all the banks that any gateway has ever served by files
   * @param otherRails those by which running gateways serve the bank
   */
  public record Answer(
      boolean mayUseRail,
      List<String> waitingForSeal,
      List<String> differing,
      List<String> fileBanks,
      List<Long> otherRails)
      implements Wire {
    public Answer(boolean mayUseRail, List<String> waitingForSeal) {
      this(mayUseRail, waitingForSeal, List.of(), List.of(), List.of());
    }

    public Answer with(List<String> others, List<Long> rails) {
      return new Answer(mayUseRail, waitingForSeal, others, fileBanks, rails);
    }

    @Override
    public void encode(Encoder out) {
      out.bool(mayUseRail)
          .list(waitingForSeal, Encoder::text)
          .list(differing, Encoder::text)
          .list(fileBanks, Encoder::text)
          .list(otherRails, Encoder::i64);
    }

    static Answer decode(Decoder in) {
      return new Answer(
          in.bool(),
          in.list(LedgerWire.MAX_ITEMS, from -> from.text(from.remaining())),
          in.list(LedgerWire.MAX_ITEMS, from -> from.text(from.remaining())),
          in.list(LedgerWire.MAX_ITEMS, from -> from.text(from.remaining())),
          in.list(LedgerWire.MAX_ITEMS, Decoder::i64));
    }
  }

  @Override
  public void encode(Encoder out) {
    out.text(bank).i64(rail).bool(waitsForSeal).i64(setup);
  }

  public static Enrolment decode(Decoder in) {
    return new Enrolment(in.text(Genesis.MAX_NAME_BYTES), in.i64(), in.bool(), in.i64());
  }
}
