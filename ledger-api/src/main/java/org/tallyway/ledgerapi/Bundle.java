package org.tallyway.ledgerapi;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.Run;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.spend.Presentation;

/**
 * Receipts from one signed batch and one {@link Run}, presented together.
 *
 * @param receipts their public parts, as {@link PackedReceipts}. The ledger keeps these as evidence
 *     until a watch has checked the claims.
 * @param plain whether it is the log's claim on each of the receipts, in order, with no proof and
 *     no sender. Then only banks and attempts are written beside the receipts, which give the rest.
 */
public record Bundle(List<Presentation> presentations, byte[] receipts, boolean plain)
    implements Wire {
  /** Stands where another bundle has the number of its presentations. */
  private static final int PLAIN = 0;

  public Bundle {
    InvalidException.require(!presentations.isEmpty(), "a bundle is empty");
    Run run = presentations.getFirst().slot().run();
    for (Presentation presentation : presentations) {
      InvalidException.require(presentation.slot().run().equals(run), "a bundle spans two runs");
    }
  }

  public Bundle(List<Presentation> presentations, byte[] receipts) {
    this(presentations, receipts, false);
  }

  /** One presentation of a plain bundle. */
  public static Presentation plainClaim(SlotId slot, Hash leaf, String bank, long attempt) {
    return new Presentation(
        slot,
        leaf,
        Presentation.SealCheck.NOT_MADE,
        new Presentation.Claim(bank, attempt, "", true));
  }

  public Run run() {
    return presentations.getFirst().slot().run();
  }

  @Override
  public void encode(Encoder out) {
    if (!plain) {
      out.list(presentations).bytes(receipts);
      return;
    }
    out.number(PLAIN).bytes(receipts);
    Map<String, Integer> banks = new HashMap<>();
    for (Presentation presented : presentations) {
      var claim = (Presentation.Claim) presented.intent();
      Integer known = banks.putIfAbsent(claim.bank(), banks.size());
      if (known == null) {
        out.number(banks.size() - 1L).text(claim.bank());
      } else {
        out.number(known);
      }
      out.i64(claim.attempt());
    }
  }

  static Bundle decode(Decoder in) {
    int count = in.number(LedgerWire.MAX_ITEMS);
    List<Presentation> presentations = new ArrayList<>();
    while (presentations.size() < count) {
      presentations.add(Presentation.decode(in));
    }
    byte[] receipts = in.bytes(Rpc.MAX_MESSAGE_BYTES).array();
    if (count == PLAIN) {
      List<String> banks = new ArrayList<>();
      PackedReceipts.forEachLeaf(
          receipts,
          (slot, leaf) -> {
            int bank = in.number(banks.size());
            if (bank == banks.size()) {
              banks.add(in.text(Genesis.MAX_NAME_BYTES));
            }
            presentations.add(plainClaim(slot, leaf, banks.get(bank), in.i64()));
          });
    }
    return new Bundle(presentations, receipts, count == PLAIN);
  }
}
