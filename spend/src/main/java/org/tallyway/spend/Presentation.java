package org.tallyway.spend;

import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;

/**
 * One receipt, as a gateway puts it to the ledger.
 *
 * @param leaf the hash of the receipt's leaf, by which receipts are told apart
 */
public record Presentation(SlotId slot, Hash leaf, SealCheck seal, Intent intent) implements Wire {
  /** What the gateway has proved about the receipt against its window's seal. */
  public enum SealCheck {
    NOT_MADE,
    MATCHES,
    CONTRADICTS
  }

  /** What the gateway wants. */
  public sealed interface Intent {}

  /**
   * Leave to hand the payment to its bank, once.
   *
   * @param attempt random, so that the ledger can tell a repeated request from a rival
   * @param sender see {@link OpenClaim#sender}
   * @param forLog whether the log sent the receipt by itself, so that a parked slot is not granted
   */
  public record Claim(String bank, long attempt, String sender, boolean forLog) implements Intent {
    public Claim(String bank, long attempt) {
      this(bank, attempt, "", false);
    }
  }

  /**
   * To spend the receipt without paying it.
   *
   * @param lasts whether it is remembered if the slot cannot be spent yet. Up to release 0.3.0,
   *     none was.
   */
  public record Cancel(boolean lasts) implements Intent {
    public Cancel() {
      this(true);
    }
  }

  /**
   * To spend a hold or claw-back whose bank carries only payments.
   *
   * @param forLog as for a {@link Claim}
   */
  public record RecordOnly(String bank, boolean forLog) implements Intent {}

  /** Only to learn what became of the receipt. */
  public record Ask() implements Intent {}

  /** Written by releases up to 0.2.1 only. */
  private static final int BARE_CLAIM = 0;

  /** Written by releases up to 0.3.0 only. */
  private static final int BARE_CANCEL = 1;

  private static final int ASK = 2;
  private static final int CLAIM = 3;
  private static final int RECORD_ONLY = 4;
  private static final int CANCEL = 5;

  @Override
  public void encode(Encoder out) {
    out.put(slot).put(leaf).choice(seal);
    switch (intent) {
      case Claim claim ->
          out.u8(CLAIM).text(claim.bank).i64(claim.attempt).text(claim.sender).bool(claim.forLog);
      case Cancel(boolean lasts) -> out.u8(lasts ? CANCEL : BARE_CANCEL);
      case Ask _ -> out.u8(ASK);
      case RecordOnly(String bank, boolean forLog) -> out.u8(RECORD_ONLY).text(bank).bool(forLog);
    }
  }

  public static Presentation decode(Decoder in) {
    return new Presentation(
        SlotId.decode(in),
        Hash.decode(in),
        in.choice(SealCheck.values()),
        switch (in.u8()) {
          case BARE_CLAIM -> new Claim(in.text(Genesis.MAX_NAME_BYTES), in.i64());
          case CLAIM ->
              new Claim(
                  in.text(Genesis.MAX_NAME_BYTES),
                  in.i64(),
                  in.text(OpenClaim.MAX_SENDER_BYTES),
                  in.bool());
          case BARE_CANCEL -> new Cancel(false);
          case CANCEL -> new Cancel();
          case ASK -> new Ask();
          case RECORD_ONLY -> new RecordOnly(in.text(Genesis.MAX_NAME_BYTES), in.bool());
          default -> throw new InvalidException("unknown intent");
        });
  }
}
