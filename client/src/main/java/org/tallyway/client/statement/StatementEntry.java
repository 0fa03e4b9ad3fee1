package org.tallyway.client.statement;

import java.time.Instant;
import java.util.Comparator;
import java.util.Optional;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.receipt.Reference;
import org.tallyway.protocol.statement.Outcomes;
import org.tallyway.protocol.statement.WatchWord;
import org.tallyway.protocol.window.WindowRecord;

/**
 * One verified line of a statement.
 *
 * @param opened empty if the operator sealed a body that the passbook does not open
 * @param counted false if the operator sealed it and left it out of the account's count
 * @param misnumbered whether an earlier entry of its lane has an ordinal as high, or its leaf is
 *     malformed
 * @param word the watch's signed word that gave the outcome
 */
public record StatementEntry(
    CertifiedEntry proof,
    Leaf leaf,
    Optional<Opened> opened,
    boolean counted,
    boolean misnumbered,
    PaymentOutcome outcome,
    Optional<WatchWord<Outcomes>> word) {
  /** The order of a statement: by the time of sealing, then by lane and slot. */
  public static final Comparator<StatementEntry> ORDER =
      Comparator.<StatementEntry>comparingLong(entry -> entry.window().sealedAtMs())
          .thenComparingInt(StatementEntry::lane)
          .thenComparingLong(entry -> entry.leaf().slot());

  /** A decision, and the key that opens it and no other. */
  public record Opened(Hash key, Decision decision) {
    @Override
    public String toString() {
      return "Opened[decision=%s]".formatted(decision);
    }
  }

  StatementEntry with(WatchWord<Outcomes> told) {
    return new StatementEntry(
        proof, leaf, opened, counted, misnumbered, told.message().of(leaf), Optional.of(told));
  }

  StatementEntry untold() {
    return new StatementEntry(
        proof, leaf, opened, counted, misnumbered, PaymentOutcome.UNKNOWN, Optional.empty());
  }

  /** The part of a paid entry's money that came back, or zero. */
  public long returnedMinor() {
    return word.map(told -> told.message().returnedMinorOf(leaf)).orElse(0L);
  }

  public WindowRecord window() {
    return proof.entry().window();
  }

  public int lane() {
    return window().lane();
  }

  public Reference reference() {
    return new Reference(lane(), leaf.slot());
  }

  public Instant sealedAt() {
    return Instant.ofEpochMilli(window().sealedUtcMs());
  }

  public Optional<Decision> decision() {
    return opened.map(Opened::decision);
  }
}
