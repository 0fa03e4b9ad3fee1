package org.tallyway.client.demand;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.tallyway.client.statement.AccountHistory;
import org.tallyway.client.statement.CertifiedCount;
import org.tallyway.client.statement.StatementEntry;
import org.tallyway.client.statement.StatementSink;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.evidence.Misdeeds;
import org.tallyway.protocol.evidence.Witness;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.WindowProof;

/**
 * Finds the offences that a set of receipts and statements prove between them. Whether the operator
 * really signed each part is left for the board to judge.
 */
public final class CaseBuilder {
  private record Subject(int lane, Hash tag) {}

  /** A receipt that names the wrong window must not hide the true one for its slot. */
  private record Place(int lane, long window, long slot) {}

  private final Map<Place, PublicPart> receipts = new LinkedHashMap<>();
  private final Map<Subject, List<Witness.OfLeaf>> leaves = new LinkedHashMap<>();
  private final List<Witness.SealedCount> counts = new ArrayList<>();
  private final Map<Hash, Evidence> found = new LinkedHashMap<>();

  public void add(Evidence evidence) {
    found.putIfAbsent(Misdeeds.idsOf(evidence).getFirst(), evidence);
  }

  /** Takes a receipt whose signature the caller has checked. */
  public void add(PublicPart part) {
    PublicPart other =
        receipts.putIfAbsent(new Place(part.lane(), part.window(), part.slot()), part);
    if (other == null) {
      add(new Witness.SignedLeaf(part));
    } else if (!other.equals(part)) {
      add(new Evidence.DoubleReceipt(other, part));
    }
  }

  /** Takes a verified statement. Give the receipts first: most entries matter only beside one. */
  public StatementSink statement() {
    return new StatementSink() {
      // In each lane, the entry whose ordinal a misnumbered one fails to exceed.
      private final Map<Integer, StatementEntry> highest = new HashMap<>();

      @Override
      public void begin(AccountHistory history) {
        for (CertifiedCount each : history.counts()) {
          counts.add(
              new Witness.SealedCount(
                  each.window().lane(), each.window().window(), each.count().proof()));
        }
      }

      @Override
      public void entry(StatementEntry entry) {
        if (entry.misnumbered()) {
          StatementEntry earlier = Objects.requireNonNull(highest.get(entry.lane()));
          add(new Evidence.OrdinalMisuse(witness(earlier), witness(entry)));
        } else {
          highest.put(entry.lane(), entry);
        }
        if (!entry.counted() || leaves.containsKey(new Subject(entry.lane(), entry.leaf().tag()))) {
          add(witness(entry));
        }
      }
    };
  }

  private static Witness.SealedLeaf witness(StatementEntry entry) {
    return new Witness.SealedLeaf(
        entry.lane(), entry.window().window(), entry.proof().entry().sealed().proof());
  }

  /** The receipts taken so far, one for each slot. */
  public List<PublicPart> receipts() {
    return List.copyOf(receipts.values());
  }

  /** Takes what the board sealed in a receipt's slot, as a verified proof of that one leaf. */
  public void compare(PublicPart part, WindowProof sealed) {
    if (!sealed.only().leaf().equals(part.leafBytes())) {
      add(new Evidence.ReceiptContradictsSeal(part, Optional.of(sealed)));
    } else {
      add(new Witness.SealedLeaf(part.lane(), part.window(), sealed));
    }
  }

  /** Every case that what was taken proves. */
  public List<Evidence> evidence() {
    leaves.values().forEach(this::checkOrdinals);
    counts.forEach(this::checkCount);
    return List.copyOf(found.values());
  }

  private void add(Witness.OfLeaf witness) {
    Leaf.wellFormed(witness.leafBytes(), witness.slot())
        .map(leaf -> new Subject(witness.lane(), leaf.tag()))
        .ifPresent(subject -> leaves.computeIfAbsent(subject, _ -> new ArrayList<>()).add(witness));
  }

  private void checkOrdinals(List<Witness.OfLeaf> ofSubject) {
    ofSubject.sort(Comparator.comparingLong(Witness.OfLeaf::slot));
    for (int i = 1; i < ofSubject.size(); i++) {
      Witness.OfLeaf earlier = ofSubject.get(i - 1);
      Witness.OfLeaf later = ofSubject.get(i);
      if (earlier.slot() < later.slot() && earlier.leaf().ordinal() >= later.leaf().ordinal()) {
        add(new Evidence.OrdinalMisuse(earlier, later));
      }
    }
  }

  private void checkCount(Witness.SealedCount count) {
    long counted = count.proof().count();
    leaves.getOrDefault(new Subject(count.lane(), count.proof().tag()), List.of()).stream()
        .filter(leaf -> leaf.window() <= count.window() && leaf.leaf().ordinal() > counted)
        // Unlike a receipt, a sealed leaf counts against every later bond.
        .min(Comparator.comparing(leaf -> leaf instanceof Witness.SignedLeaf))
        .ifPresent(higher -> add(new Evidence.CountTooLow(count, higher)));
  }
}
