package org.tallyway.client.statement;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.tallyway.protocol.statement.CensusPage;
import org.tallyway.protocol.statement.CensusRequest;
import org.tallyway.protocol.statement.Outcomes;
import org.tallyway.protocol.statement.RelevantConvictions;
import org.tallyway.protocol.statement.WatchWord;

/** One watch, asked about one account. Nothing that it gives is verified, and no future fails. */
public interface AccountWitness {
  CompletableFuture<Optional<CensusPage>> census(CensusRequest request);

  /** What became of the account's leaves in up to {@link Outcomes#MAX_ITEMS} slots. */
  CompletableFuture<Optional<WatchWord<Outcomes>>> outcomes(int lane, List<Long> slots);

  /** Its word on the board's first {@code convictions}, or on as many as it has read. */
  default CompletableFuture<Optional<WatchWord<RelevantConvictions>>> relevantAmong(
      long convictions) {
    return CompletableFuture.completedFuture(Optional.empty());
  }
}
