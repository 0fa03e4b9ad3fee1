package org.tallyway.ledger.store;

import java.lang.System.Logger.Level;
import java.util.List;
import java.util.Optional;
import org.tallyway.client.ledger.PackedReceipts;
import org.tallyway.client.ledger.SlotId;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.receipt.BatchHeader;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/**
 * The public parts of claimed receipts, kept as evidence. They are written with each command, ahead
 * of the applied index; that is harmless, because a replay writes the same bytes under the same
 * keys.
 */
public final class ClaimedReceipts {
  private final KeyValue store;
  private Batch unwritten = new Batch();

  /** A voided window's receipts are asked for in order, so most are in the bundle last opened. */
  private List<PublicPart> lastOpened = List.of();

  ClaimedReceipts(KeyValue store) {
    this.store = store;
  }

  /** Keeps a bundle's receipts until its run is checked. */
  public void keep(SlotId lowestNewClaim, byte[] packed) {
    unwritten.put(Keys.BUNDLE.of(lowestNewClaim.lane(), lowestNewClaim.slot()), packed);
  }

  /** Writes the bundles kept so far. A command has one for each of its single payments. */
  void write() {
    if (!unwritten.changes().isEmpty()) {
      store.write(unwritten);
      unwritten = new Batch();
    }
  }

  public void keepForEver(PublicPart receipt) {
    store.write(
        new Batch().put(Keys.CONTRADICTED.of(receipt.lane(), receipt.slot()), receipt.toBytes()));
  }

  /** The receipt that put this leaf in this slot, if it is still kept. */
  public Optional<PublicPart> find(SlotId slot, Hash leaf) {
    Optional<PublicPart> atHand = inLastOpened(slot, leaf);
    if (atHand.isPresent()) {
      return atHand;
    }
    byte[] contradicted = store.get(Keys.CONTRADICTED.of(slot.lane(), slot.slot()));
    if (contradicted != null) {
      return Optional.of(Decoder.parse(contradicted, PublicPart::decode));
    }
    write();
    store.scanBackward(
        Keys.BUNDLE.of(slot.lane(), Math.max(0, slot.slot() - BatchHeader.MAX_COUNT)),
        Keys.BUNDLE.of(slot.lane(), slot.slot() + 1),
        (_, packed) -> {
          lastOpened = unpack(packed);
          return inLastOpened(slot, leaf).isEmpty();
        });
    return inLastOpened(slot, leaf);
  }

  private Optional<PublicPart> inLastOpened(SlotId slot, Hash leaf) {
    return lastOpened.stream()
        .filter(part -> part.slot() == slot.slot() && part.lane() == slot.lane())
        .filter(part -> Merkle.leaf(part.leafBytes().array()).equals(leaf))
        .findFirst();
  }

  /** Bundles are stored unread, so a faulty gateway's must not stop the replica that opens one. */
  private static List<PublicPart> unpack(byte[] packed) {
    try {
      return PackedReceipts.unpack(packed);
    } catch (InvalidException unusable) {
      System.getLogger(ClaimedReceipts.class.getName())
          .log(Level.WARNING, "A gateway sent unusable receipts: {0}", unusable.getMessage());
      return List.of();
    }
  }
}
