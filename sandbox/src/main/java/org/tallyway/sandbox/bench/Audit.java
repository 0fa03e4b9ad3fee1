package org.tallyway.sandbox.bench;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.tallyway.client.engine.ReceiptCheck;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.receipt.Reference;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.json.JsonValue;

/**
 * Checks every payment's receipt and answers as the run goes, off the timed threads, and then the
 * banks' records. It keeps a few bits for each payment.
 */
final class Audit {
  /** Unchecked payments beyond which drivers hold back, so that memory stays bounded. */
  private static final int MAX_BACKLOG = 200_000;

  /**
   * What the run's payments came to.
   *
   * @param unfinished never known to be accepted
   * @param refusals payments that were turned away at least once, by the first reason
   * @param faults wrong answers, by kind
   */
  record Findings(
      long sent, long unfinished, Map<String, Long> refusals, Map<String, Long> faults) {}

  private final Genesis genesis;
  private final Workload workload;
  private final Supplier<ReceiptCheck> checks;
  private final boolean hasReceipts;
  private final Executor background;
  private final AtomicInteger backlog = new AtomicInteger();
  private final NumberSet slots = new NumberSet();
  private final NumberSet accepted = new NumberSet();
  private final NumberSet doubted = new NumberSet();
  private final NumberSet atBank = new NumberSet();
  private final Map<String, Long> refusals = new TreeMap<>();
  private final Map<String, Long> faults = new TreeMap<>();
  private long sent;
  private long unfinished;

  /** Rises with each reference that a gateway gave, and falls with each that a bank has. */
  private long referenceBalance;

  Audit(
      Genesis genesis,
      Workload workload,
      Supplier<ReceiptCheck> checks,
      boolean hasReceipts,
      Executor background) {
    this.hasReceipts = hasReceipts;
    this.genesis = genesis;
    this.workload = workload;
    this.checks = checks;
    this.background = background;
  }

  boolean isBehind() {
    return backlog.get() > MAX_BACKLOG;
  }

  /** Checks payments that have ended, in the background. */
  void submit(List<Payment> payments) {
    backlog.addAndGet(payments.size());
    background.execute(
        () -> {
          ReceiptCheck receipts = checks.get();
          payments.forEach(payment -> check(payment, receipts));
          record(payments);
          backlog.addAndGet(-payments.size());
        });
  }

  private void check(Payment payment, ReceiptCheck receipts) {
    DecisionResult.Issued issued = payment.issued;
    if (issued == null) {
      return;
    }
    try {
      if (hasReceipts) {
        receipts.check(payment.decision, issued);
      }
      InvalidException.require(
          payment.reference == null
              || payment.reference.equals(
                  new Reference(issued.lane(), issued.slot()).format(genesis)),
          "the gateway's reference does not name the receipt's slot");
    } catch (InvalidException wrong) {
      payment.fault = wrong.getMessage();
    }
  }

  private synchronized void record(List<Payment> payments) {
    for (Payment payment : payments) {
      sent++;
      if (payment.refusal != null) {
        refusals.merge(payment.refusal, 1L, Long::sum);
      }
      if (payment.fault != null) {
        fault(payment.fault);
      }
      if (payment.issued != null
          && !slots.add(payment.issued.slot() * Genesis.MAX_LANES + payment.issued.lane())) {
        fault("two receipts share a slot");
      }
      if (payment.reference != null) {
        accepted.add(payment.number);
        referenceBalance += fingerprint(payment.number, payment.reference);
      } else {
        unfinished++;
        if (payment.doubted) {
          doubted.add(payment.number);
        }
      }
    }
  }

  /** Checks one of a bank's records. Call it only once every submitted payment has been checked. */
  void bankRecorded(JsonValue transfer) {
    workload.numberOf(transfer.text("id")).ifPresent(number -> bankRecorded(number, transfer));
  }

  private void bankRecorded(long number, JsonValue transfer) {
    Decision decided = workload.decision(number);
    boolean asDecided =
        decided.id().equals(transfer.text("id"))
            && decided.kind().code().equals(transfer.text("kind"))
            && decided.amountMinor() == transfer.number("amount_minor")
            && decided.currency().equals(transfer.text("currency"))
            && decided.bank().equals(transfer.text("bank"))
            && decided.account().equals(transfer.text("account"));
    bankRecorded(number, asDecided, fingerprint(number, transfer.text("reference")));
  }

  private synchronized void bankRecorded(long number, boolean asDecided, long reference) {
    if (!asDecided) {
      fault("a bank executed something other than the decision");
    }
    if (!atBank.add(number)) {
      fault("a bank executed a payment twice");
    } else if (accepted.contains(number)) {
      referenceBalance -= reference;
    } else if (!doubted.contains(number)) {
      fault("a bank executed a payment that was reported as not made");
    }
  }

  /** Call it once, after the banks' last record. */
  synchronized Findings conclude() {
    long missing = accepted.stream().filter(number -> !atBank.contains(number)).count();
    if (missing > 0) {
      faults.put("no bank has a payment that was reported as executed", missing);
    } else if (referenceBalance != 0) {
      fault("the banks' references differ from the gateways'");
    }
    return new Findings(sent, unfinished, refusals, faults);
  }

  private void fault(String what) {
    faults.merge(what, 1L, Long::sum);
  }

  private static long fingerprint(long number, String reference) {
    return new SplittableRandom((number << Integer.SIZE) + reference.hashCode()).nextLong();
  }
}
