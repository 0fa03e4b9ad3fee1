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
 * @param keyLifeSeconds by which this gateway resends, or zero at a bank without keys
 */
public record Enrolment(
    String bank, long rail, boolean waitsForSeal, long setup, long keyLifeSeconds) implements Wire {
  /** For a bank with nothing to agree on, or whose setup is not known yet. */
  public static final long ANY_SETUP = 0;

  /** The name of the rail of every bank that takes files. */
  public static final String FILE_RAIL = "iso20022";

  public Enrolment(String bank, long rail, boolean waitsForSeal) {
    this(bank, rail, waitsForSeal, ANY_SETUP, 0);
  }

  /** A shard's answer. */
  public record Answer(Recorded recorded, Running running) implements Wire {
    @Override
    public void encode(Encoder out) {
      out.list(recorded.rails, Encoder::i64)
          .list(recorded.waitingForSeal, Encoder::text)
          .list(recorded.fileBanks, Encoder::text)
          .number(recorded.longestKeyLifeSeconds)
          .list(running.differing, Encoder::text)
          .list(running.otherRails, Encoder::i64)
          .list(running.fileBanks, Encoder::text);
    }

    static Answer decode(Decoder in) {
      return new Answer(
          new Recorded(rails(in), names(in), names(in), in.number()),
          new Running(names(in), rails(in), names(in)));
    }

    private static List<Long> rails(Decoder in) {
      return in.list(LedgerWire.MAX_ITEMS, Decoder::i64);
    }

    private static List<String> names(Decoder in) {
      return in.list(LedgerWire.MAX_ITEMS, from -> from.text(from.remaining()));
    }
  }

  /**
   * What a shard keeps for good.
   *
   * @param rails those that may be used for the bank, since each had its mark first
   * @param waitingForSeal the gateways that last said that the bank waits for the seal
   * @param fileBanks all the banks that any gateway has ever served by files
   * @param longestKeyLifeSeconds that any gateway has ever had for the bank
   */
  public record Recorded(
      List<Long> rails,
      List<String> waitingForSeal,
      List<String> fileBanks,
      long longestKeyLifeSeconds) {}

  /**
   * What a shard has lately heard from running gateways.
   *
   * @param differing those that have another setup for the bank
   * @param otherRails by which they serve the bank
   * @param fileBanks the banks that they serve by files
   * @param hearingMillis how long ago the shard resumed from an old disk, and so may have missed
   *     what a gateway said
   */
  public record Running(
      List<String> differing, List<Long> otherRails, List<String> fileBanks, long hearingMillis) {
    public Running(List<String> differing, List<Long> otherRails, List<String> fileBanks) {
      this(differing, otherRails, fileBanks, Decoder.MAX_NUMBER);
    }

    Running after(long millis) {
      return new Running(differing, otherRails, fileBanks, millis);
    }
  }

  @Override
  public void encode(Encoder out) {
    out.text(bank).i64(rail).bool(waitsForSeal).i64(setup).number(keyLifeSeconds);
  }

  public static Enrolment decode(Decoder in) {
    return new Enrolment(
        in.text(Genesis.MAX_NAME_BYTES), in.i64(), in.bool(), in.i64(), in.number());
  }
}
