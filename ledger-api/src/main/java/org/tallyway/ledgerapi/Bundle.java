package org.tallyway.ledgerapi;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.tallyway.client.payout.Priority;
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
 * @param plain its priority, if it is the log's claim on each of the receipts, in order, with no
 *     proof and no sender. Then only banks and attempts are written beside the receipts, which give
 *     the rest.
 */
public record Bundle(List<Presentation> presentations, byte[] receipts, Optional<Priority> plain)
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
    this(presentations, receipts, Optional.empty());
  }

  /** One presentation of a plain bundle. */
  public static Presentation plainClaim(SlotId slot, Hash leaf, String bank, long attempt) {
    return new Presentation(
        slot,
        leaf,
        Presentation.SealCheck.NOT_MADE,
        new Presentation.Claim(bank, attempt, "", true));
  }

  /** Whether a plain bundle could have it. */
  public static boolean isPlain(Presentation presented) {
    return presented.seal() == Presentation.SealCheck.NOT_MADE
        && presented.intent() instanceof Presentation.Claim claim
        && claim.forLog()
        && claim.sender().isEmpty();
  }

  /**
   * Whether a call begins with a claim that a person may be waiting for. One with a proof has
   * already waited for its seal. It reads only a few bytes.
   */
  public static boolean areInstant(byte[] bundles) {
    try {
      var in = new Decoder(bundles);
      if (in.u8() != VERSION || in.number() == 0) {
        return false;
      }
      if (in.number() == PLAIN) {
        return in.choice(Priority.values()) == Priority.INSTANT;
      }
      Presentation first = Presentation.decode(in);
      return first.intent() instanceof Presentation.Claim
          && first.seal() == Presentation.SealCheck.NOT_MADE;
    } catch (InvalidException malformed) {
      return false;
    }
  }

  /** Where a call of the log's claims begins in its lane, to within a batch. */
  public static Optional<SlotId> placeOf(byte[] bundles) {
    try {
      var in = new Decoder(bundles);
      if (in.u8() != VERSION || in.number() == 0 || in.number() != PLAIN) {
        return Optional.empty();
      }
      var _ = in.choice(Priority.values());
      return Optional.of(PackedReceipts.batchOf(in.bytes(Rpc.MAX_MESSAGE_BYTES).array()));
    } catch (InvalidException malformed) {
      return Optional.empty();
    }
  }

  public Run run() {
    return presentations.getFirst().slot().run();
  }

  @Override
  public void encode(Encoder out) {
    if (plain.isEmpty()) {
      out.list(presentations).bytes(receipts);
      return;
    }
    out.number(PLAIN).choice(plain.get()).bytes(receipts);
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
    Optional<Priority> plain =
        count == PLAIN ? Optional.of(in.choice(Priority.values())) : Optional.empty();
    List<Presentation> presentations = new ArrayList<>();
    while (presentations.size() < count) {
      presentations.add(Presentation.decode(in));
    }
    byte[] receipts = in.bytes(Rpc.MAX_MESSAGE_BYTES).array();
    if (plain.isPresent()) {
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
    return new Bundle(presentations, receipts, plain);
  }
}
