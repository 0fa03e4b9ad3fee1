package org.tallyway.ledger.store;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.payment.Fate;
import org.tallyway.protocol.payment.Run;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * The claims of one run of slots. A slot has a whole claim, or a few bits for its fate and bank, or
 * nothing.
 */
public final class Page {
  /** Sees a page's whole claims in slot order. It may change the slot that it is shown. */
  public interface Visitor {
    void visit(int offset, WholeClaim claim);
  }

  private static final int FATE_BITS = 2;
  private static final int FATES_IN_BYTE = Byte.SIZE / FATE_BITS;
  private static final int FATE_BYTES = Run.SLOTS / FATES_IN_BYTE;
  private static final int WHOLE_CLAIM_BYTES = 48;
  private static final Fate[] FATES = Fate.values();

  private final Run run;

  /** For each slot, 0 or one more than its fate's ordinal. */
  private final byte[] fates;

  private final PageBanks banks;
  private @Nullable WholeClaim @Nullable [] whole;
  private int wholeCount;

  /** So that a look at the held claims need not fetch each of the others from memory. */
  private final BitSet held = new BitSet();

  /** No claim that is held was granted earlier. */
  private long heldSince;

  Page(Run run) {
    this(run, new byte[FATE_BYTES], new PageBanks());
  }

  private Page(Run run, byte[] fates, PageBanks banks) {
    this.banks = banks;
    this.run = run;
    this.fates = fates;
  }

  public Run run() {
    return run;
  }

  public @Nullable WholeClaim whole(int offset) {
    return whole == null ? null : whole[offset];
  }

  /** The fate of a shrunk claim, whose leaf is the sealed one. */
  public @Nullable Fate shrunk(int offset) {
    int code = (fates[offset / FATES_IN_BYTE] >> shift(offset)) & ((1 << FATE_BITS) - 1);
    return code == 0 ? null : FATES[code - 1];
  }

  /** The bank that a shrunk claim was executed or rejected by. */
  public String shrunkBank(int offset) {
    return banks.get(offset);
  }

  public void put(int offset, WholeClaim claim) {
    replace(offset, claim);
  }

  /**
   * Shrinks a checked claim if nothing more can be asked of it. One that is held still needs its
   * attempt, and one that contradicts the seal its leaf. A released one leaves no trace.
   */
  public void shrinkIfDone(int offset) {
    WholeClaim claim = whole(offset);
    if (claim == null || claim.isHeld() || claim.contradicted()) {
      return;
    }
    Fate fate = claim.fate();
    if (fate != null) {
      fates[offset / FATES_IN_BYTE] &= (byte) ~(((1 << FATE_BITS) - 1) << shift(offset));
      fates[offset / FATES_IN_BYTE] |= (byte) ((fate.ordinal() + 1) << shift(offset));
      if (fate != Fate.CANCELLED) {
        banks.set(offset, claim.bank());
      }
    }
    replace(offset, null);
  }

  /** Forgets a whole claim, leaf and all. */
  public void clear(int offset) {
    replace(offset, null);
  }

  public boolean hasHeld() {
    return !held.isEmpty();
  }

  /** False if every claim that is held was granted after this moment. */
  boolean mayHoldAnyFrom(long moment) {
    return hasHeld() && heldSince - moment <= 0;
  }

  public void forEachWhole(Visitor visitor) {
    for (int offset = 0; offset < Run.SLOTS && wholeCount > 0; offset++) {
      WholeClaim claim = whole(offset);
      if (claim != null) {
        visitor.visit(offset, claim);
      }
    }
  }

  public void forEachHeld(Visitor visitor) {
    for (int offset = held.nextSetBit(0); offset >= 0; offset = held.nextSetBit(offset + 1)) {
      visitor.visit(offset, Objects.requireNonNull(whole(offset)));
    }
  }

  /** The page as it is now, for another thread. Claims never change, so it shares them. */
  Page copy() {
    var copy = new Page(run, fates.clone(), banks.copy());
    copy.whole = whole == null ? null : whole.clone();
    copy.wholeCount = wholeCount;
    copy.held.or(held);
    copy.heldSince = heldSince;
    return copy;
  }

  byte[] toBytes() {
    int used = FATE_BYTES;
    while (used > 0 && fates[used - 1] == 0) {
      used--;
    }
    var out = new Encoder(used + wholeCount * WHOLE_CLAIM_BYTES + Long.BYTES);
    out.u8(Wire.VERSION).number(used).raw(fates, 0, used).number(wholeCount);
    forEachWhole((offset, claim) -> claim.encode(out.number(offset)));
    banks.encode(out);
    return out.toArray();
  }

  static Page parse(Run run, byte[] bytes, long lastGrantAt) {
    return Decoder.parse(
        bytes,
        in -> {
          var page =
              new Page(
                  run, Arrays.copyOf(in.bytes(FATE_BYTES).array(), FATE_BYTES), new PageBanks());
          for (int left = in.number(Run.SLOTS); left > 0; left--) {
            page.put(in.number(Run.SLOTS - 1), WholeClaim.decode(in, lastGrantAt));
          }
          page.banks.decode(in);
          return page;
        });
  }

  private void replace(int offset, @Nullable WholeClaim claim) {
    if (whole == null) {
      whole = new WholeClaim[Run.SLOTS];
    }
    wholeCount += (claim == null ? 0 : 1) - (whole[offset] == null ? 0 : 1);
    whole[offset] = claim;
    if (claim != null && claim.isHeld()) {
      heldSince = mayHoldAnyFrom(claim.grantedAt()) ? heldSince : claim.grantedAt();
      held.set(offset);
    } else {
      held.clear(offset);
    }
    if (wholeCount == 0) {
      whole = null;
    }
  }

  private static int shift(int offset) {
    return offset % FATES_IN_BYTE * FATE_BITS;
  }
}
