package org.tallyway.ledgerapi;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.SlotId;

/** Asks the ledger what became of payments, on the terms of {@link LedgerApi}. */
public interface OutcomeReader {
  int shardOf(SlotId slot);

  /** Gives a report for each query, in order, as of a moment after the call began. */
  void outcomes(
      int shard, List<OutcomeQuery> queries, Consumer<Optional<List<PaymentReport>>> done);
}
