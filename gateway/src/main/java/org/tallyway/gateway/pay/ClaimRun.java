package org.tallyway.gateway.pay;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.tallyway.ledgerapi.Bundle;
import org.tallyway.ledgerapi.LedgerApi;
import org.tallyway.ledgerapi.PackedReceipts;
import org.tallyway.protocol.payment.Run;
import org.tallyway.spend.Presentation;
import org.tallyway.spend.SlotState;

/**
 * Payments of one signed batch that lie in one run of the ledger, and go there as one bundle. Every
 * claim, cancellation and question about a receipt is made so, and a lone receipt is a run of one.
 */
final class ClaimRun {
  /** One payment, and what is asked of the ledger for it. */
  record Entry(
      Payment payment, Presentation.Intent intent, LedgerApi.Ending<SlotState> done, int weight) {}

  private ClaimRun() {}

  /** Whether two payments may follow each other in a run. */
  static boolean continues(Payment last, Payment next) {
    return last.isInBatchOf(next)
        && last.slot.slot() / Run.SLOTS == next.slot.slot() / Run.SLOTS
        && (last.frame == null || last.slot.slot() < next.slot.slot());
  }

  /** The bundles of one call, with the entries in their order. */
  static List<Bundle> bundles(List<Entry> entries) {
    List<Bundle> bundles = new ArrayList<>();
    int start = 0;
    for (int i = 1; i <= entries.size(); i++) {
      if (i == entries.size()
          || !continues(entries.get(i - 1).payment(), entries.get(i).payment())) {
        bundles.add(bundle(entries.subList(start, i)));
        start = i;
      }
    }
    return bundles;
  }

  private static Bundle bundle(List<Entry> run) {
    List<Presentation> presentations = new ArrayList<>(run.size());
    var positions = new BitSet();
    boolean plain = true;
    for (Entry entry : run) {
      presentations.add(entry.payment().presentation(entry.intent()));
      positions.set(entry.payment().position());
      plain &= Bundle.isPlain(presentations.getLast());
    }
    Payment first = run.getFirst().payment();
    if (first.frame == null) {
      return new Bundle(
          presentations,
          PackedReceipts.pack(run.stream().map(its -> its.payment().part()).toList()));
    }
    return new Bundle(
        presentations,
        PackedReceipts.pack(first.frame, positions),
        plain ? Optional.of(first.priority) : Optional.empty());
  }
}
