package org.tallyway.client.records;

import java.time.Instant;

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
    return new PayoutSearch(new Query("/v1/payouts").with(name, value));
  }

  private PayoutSearch with(String name, Object value) {
    return new PayoutSearch(query.with(name, value));
  }
}
