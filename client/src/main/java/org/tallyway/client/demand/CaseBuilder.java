package org.tallyway.client.demand;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.tallyway.client.statement.AccountHistory;
import org.tallyway.client.statement.CertifiedCount;
import org.tallyway.client.statement.StatementEntry;
import org.tallyway.client.statement.StatementSink;
import org.tallyway.client.statement.Verdict;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.evidence.Judge;
import org.tallyway.protocol.evidence.Misdeeds;
import org.tallyway.protocol.evidence.Witness;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.window.WindowProof;

/**
 * Finds the offences that a set of receipts and statements prove between them. Whether the operator
 * really signed each part is left for the board to judge.
 */
public final class CaseBuilder {
  private record Subject(int lane, Hash tag) {}

  /** A receipt that names the wrong window must not hide the true one for its slot. */
  private record Place(int lane, long window, long slot) {}

  /** Verifies a saved statement, and gives it to the sink. */
  public interface Verifier<T> {
    void verify(T statement, StatementSink sink) throws IOException;
  }

  private final Map<Place, PublicPart> receipts = new LinkedHashMap<>();
  private final Set<PublicPart> broken = new LinkedHashSet<>();
  private final Set<Subject> hasReceipt = new HashSet<>();
  private final Map<Subject, List<Witness.OfLeaf>> leaves = new LinkedHashMap<>();

  /** Each count, with the bond that backed its seal. */
  private final Map<Witness.SealedCount, Long> counts = new LinkedHashMap<>();

  /** For each count, the first leaf under its bond that uses one of its ordinals again. */
  private final Map<Witness.SealedCount, Witness.SealedLeaf> reused = new LinkedHashMap<>();

  private final Set<Witness.SealedCount> exceeded = new HashSet<>();

  /** Each entry's ordinal by its slot, over all saved statements. Their proofs might not fit. */
  private final Map<Subject, NavigableMap<Long, Long>> ordinals = new HashMap<>();

  private final Map<Hash, Evidence> found = new LinkedHashMap<>();

  public void add(Evidence evidence) {
    found.putIfAbsent(Misdeeds.idsOf(evidence).getFirst(), evidence);
  }

  /** Takes a receipt whose signature the caller has checked. */
  public void add(PublicPart part) {
    PublicPart other =
        receipts.putIfAbsent(new Place(part.lane(), part.window(), part.slot()), part);
    if (other == null) {
      var signed = new Witness.SignedLeaf(part);
      subjectOf(signed).ifPresent(hasReceipt::add);
      add(signed);
    } else if (!other.equals(part)) {
      add(new Evidence.DoubleReceipt(other, part));
    }
  }

  /**
   * Takes saved statements, after the receipts. Each is read twice, since an entry may matter only
   * beside what another file holds, or beside a receipt that its own file calls broken.
   */
  public <T> void addStatements(List<T> statements, Verifier<T> verifier) throws IOException {
    for (T each : statements) {
      verifier.verify(each, survey());
    }
    for (T each : statements) {
      verifier.verify(each, statement());
    }
  }

  private StatementSink survey() {
    return new StatementSink() {
      @Override
      public void begin(AccountHistory history) {
        addCounts(history);
      }

      @Override
      public void entry(StatementEntry entry) {
        if (!entry.leaf().standsForMalformed()) {
          ordinals
              .computeIfAbsent(subjectOf(entry), _ -> new TreeMap<>())
              .put(entry.leaf().slot(), entry.leaf().ordinal());
        }
      }

      @Override
      public void end(Verdict verdict) {
        for (Receipt receipt : verdict.brokenReceipts()) {
          add(receipt.publicPart());
          broken.add(receipt.publicPart());
        }
      }
    };
  }

  /** Takes a verified statement. Give the receipts first: most entries matter only beside one. */
  public StatementSink statement() {
    return new StatementSink() {
      // In each lane, the entry whose ordinal a misnumbered one fails to exceed.
      private final Map<Integer, StatementEntry> highest = new HashMap<>();

      @Override
      public void begin(AccountHistory history) {
        addCounts(history);
      }

      @Override
      public void entry(StatementEntry entry) {
        Witness.SealedLeaf sealed = witness(entry);
        PublicPart receipt = receipts.get(new Place(sealed.lane(), sealed.window(), sealed.slot()));
        if (receipt != null) {
          compare(receipt, sealed.proof());
        }
        if (entry.leaf().standsForMalformed()) {
          add(new Evidence.MalformedLeaf(sealed));
          return;
        }
        if (entry.misnumbered()) {
          StatementEntry earlier = Objects.requireNonNull(highest.get(entry.lane()));
          add(new Evidence.OrdinalMisuse(witness(earlier), sealed));
        } else {
          highest.put(entry.lane(), entry);
        }
        noteReuse(sealed, entry.window().reserved().bond());
        if (isFirstToExceedACount(sealed)
            || isOutOfOrder(entry)
            || hasReceipt.contains(subjectOf(entry))) {
          add(sealed);
        }
      }
    };
  }

  private void addCounts(AccountHistory history) {
    for (CertifiedCount each : history.counts()) {
      counts.put(
          new Witness.SealedCount(
              each.window().lane(), each.window().window(), each.count().proof()),
          each.window().reserved().bond());
    }
  }

  private void noteReuse(Witness.SealedLeaf sealed, long bond) {
    counts.forEach(
        (count, countsBond) -> {
          if (countsBond == bond && Judge.reuses(sealed, count)) {
            reused.putIfAbsent(count, sealed);
          }
        });
  }

  private boolean isFirstToExceedACount(Witness.SealedLeaf sealed) {
    return exceeded.addAll(
        counts.keySet().stream().filter(count -> Judge.exceeds(sealed, count)).toList());
  }

  private boolean isOutOfOrder(StatementEntry entry) {
    NavigableMap<Long, Long> all =
        ordinals.getOrDefault(subjectOf(entry), Collections.emptyNavigableMap());
    Leaf leaf = entry.leaf();
    var before = all.lowerEntry(leaf.slot());
    var after = all.higherEntry(leaf.slot());
    return (before != null && before.getValue() >= leaf.ordinal())
        || (after != null && after.getValue() <= leaf.ordinal());
  }

  private static Subject subjectOf(StatementEntry entry) {
    return new Subject(entry.lane(), entry.leaf().tag());
  }

  private static Witness.SealedLeaf witness(StatementEntry entry) {
    return new Witness.SealedLeaf(
        entry.lane(), entry.window().window(), entry.proof().entry().sealed().proof());
  }

  /** The receipts taken so far, one for each slot. */
  public List<PublicPart> receipts() {
    return List.copyOf(receipts.values());
  }

  /**
   * The receipts that a statement calls broken, and of whose slots nothing has shown the content.
   * Only a demand makes the operator show it.
   */
  public List<PublicPart> toDemand() {
    return broken.stream()
        .filter(
            part ->
                Stream.of(
                        new Evidence.ReceiptContradictsSeal(part, Optional.empty()),
                        new Evidence.ReceiptOutsideWindow(part))
                    .noneMatch(evidence -> found.containsKey(evidence.caseId())))
        .toList();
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
    // After the pairs of leaves, which a board at any level takes.
    reused.forEach((count, leaf) -> add(new Evidence.OrdinalMisuse(count, leaf)));
    counts.keySet().forEach(this::checkCount);
    return List.copyOf(found.values());
  }

  private void add(Witness.OfLeaf witness) {
    subjectOf(witness)
        .ifPresent(subject -> leaves.computeIfAbsent(subject, _ -> new ArrayList<>()).add(witness));
  }

  private static Optional<Subject> subjectOf(Witness.OfLeaf witness) {
    return Leaf.wellFormed(witness.leafBytes(), witness.slot())
        .map(leaf -> new Subject(witness.lane(), leaf.tag()));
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
    List<Witness.OfLeaf> ofSubject =
        leaves.getOrDefault(new Subject(count.lane(), count.proof().tag()), List.of());
    Stream.<Witness>concat(ofSubject.stream(), counts.keySet().stream())
        .filter(higher -> Judge.exceeds(higher, count))
        // Unlike a receipt or a count, a sealed leaf counts against every later bond.
        .min(Comparator.comparing(higher -> !(higher instanceof Witness.SealedLeaf)))
        .ifPresent(higher -> add(new Evidence.CountTooLow(count, higher)));
  }
}
