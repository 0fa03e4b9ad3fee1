package org.tallyway.client.records;

import java.time.Instant;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;

/** Which payouts to find. */
public final class PayoutSearch {
  private final Query query;

  private PayoutSearch(Query query) {
    this.query = query;
  }

  public static PayoutSearch ofWorker(String worker) {
    return by("worker", worker);
  }

  /** Spaces and letter case in the account are ignored. */
  public static PayoutSearch ofAccount(String bank, String account) {
    return by("bank", bank).with("account", account);
  }

  /** Takes a reference, or a line of a bank's statement that holds one. */
  public static PayoutSearch ofReference(String reference) {
    return by("reference", reference);
  }

  public static PayoutSearch ofBatch(String batch) {
    return by("batch", batch);
  }

  /** Those whose {@code ref} names this id. */
  public static PayoutSearch ofRef(String id) {
    return by("ref", id);
  }

  /** Those whose {@code replaces} names this id. */
  public static PayoutSearch ofReissues(String id) {
    return by("replaces", id);
  }

  /** Narrow it to a failure with {@link #outcome}, or to another {@link #kind} than pay. */
  public static PayoutSearch ofAll() {
    return new PayoutSearch(new Query("/v1/payouts"));
  }

  /** Only those that stand so now. */
  public PayoutSearch outcome(PaymentOutcome outcome) {
    return with("outcome", outcome.code());
  }

  public PayoutSearch kind(Kind kind) {
    return with("kind", kind.code());
  }

  /** Not for {@link #ofAccount}, which has its bank. */
  public PayoutSearch bank(String bank) {
    return with("bank", bank);
  }

  /** Only those logged at this time or later. */
  public PayoutSearch from(Instant time) {
    return with("from", time);
  }

  /** Only those logged before this time. */
  public PayoutSearch to(Instant time) {
    return with("to", time);
  }

  /** Up to 1,000, in place of 100. */
  public PayoutSearch inPagesOf(int payouts) {
    return with("limit", payouts);
  }

  Query query() {
    return query;
  }

  private static PayoutSearch by(String name, String value) {
    return ofAll().with(name, value);
  }

  private PayoutSearch with(String name, Object value) {
    return new PayoutSearch(query.with(name, value));
  }
}
