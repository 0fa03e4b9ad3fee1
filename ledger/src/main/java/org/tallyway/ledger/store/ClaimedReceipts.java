package org.tallyway.ledger.store;

import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.tallyway.ledgerapi.PackedReceipts;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.payment.Run;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.BatchHeader;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/**
 * The public parts of claimed receipts, kept as evidence. Most are checked within seconds and never
 * reach the store. Some reach it ahead of the applied index; that is harmless, because a replay
 * writes the same bytes under the same keys.
 */
public final class ClaimedReceipts {
  /** About 3 s of claims at 200,000 a second, or 10 s of single ones at 6,000. */
  private static final long UNWRITTEN_BYTES_LIMIT = 48 << 20;

  /** What a bundle takes in memory besides its receipts. */
  private static final int OVERHEAD_BYTES = 80;

  /** One run's bundles. */
  private static final class Kept {
    final List<Batch.Put> bundles = new ArrayList<>();
    long bytes;
  }

  private final KeyValue store;
  private final NavigableMap<Run, Kept> unwritten = new TreeMap<>();
  private long unwrittenBytes;

  /** A voided window's receipts are asked for in order, so most are in the bundle last opened. */
  private List<PublicPart> lastOpened = List.of();

  ClaimedReceipts(KeyValue store) {
    this.store = store;
  }

  /** Keeps a bundle's receipts until its run is checked. */
  public void keep(SlotId lowestNewClaim, byte[] packed) {
    Kept kept = unwritten.computeIfAbsent(lowestNewClaim.run(), _ -> new Kept());
    kept.bundles.add(
        new Batch.Put(Keys.BUNDLE.of(lowestNewClaim.lane(), lowestNewClaim.slot()), packed));
    kept.bytes += packed.length + OVERHEAD_BYTES;
    unwrittenBytes += packed.length + OVERHEAD_BYTES;
    if (unwrittenBytes > UNWRITTEN_BYTES_LIMIT) {
      write();
    }
  }

  /** Forgets the unwritten bundles of a lane's runs below {@code endRun}, which are checked. */
  void checked(int lane, long endRun) {
    var done = unwritten.subMap(new Run(lane, 0), new Run(lane, endRun));
    done.values().forEach(kept -> unwrittenBytes -= kept.bytes);
    done.clear();
  }

  /** Moves the unwritten bundles to a batch. */
  Batch takeUnwritten() {
    var batch = new Batch();
    unwritten.values().forEach(kept -> batch.changes().addAll(kept.bundles));
    unwritten.clear();
    unwrittenBytes = 0;
    return batch;
  }

  private void write() {
    if (!unwritten.isEmpty()) {
      store.write(takeUnwritten());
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
