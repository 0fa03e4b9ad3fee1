package org.tallyway.cli.brakes;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.payout.PayoutQueries;
import org.tallyway.client.payout.Resumed;
import org.tallyway.runtime.http.Problem;

/**
 * Resumes many payouts, a request at a time. The log refuses a request in which everything is
 * stopped or the caller's own, and that must not keep the later requests back.
 */
public final class Resumption {
  private final PayoutQueries log;
  private long resumed;
  private @Nullable Problem refusal;

  public Resumption(PayoutQueries log) {
    this.log = log;
  }

  /** It gives no result for a request that was refused. */
  public List<Resumed.Result> send(List<String> ids, Map<String, Long> seenAtMs) {
    try {
      Resumed answer = log.resume(ids, seenAtMs);
      resumed += answer.count();
      return answer.results();
    } catch (Problem problem) {
      if (!problem.reason().equals(PayoutQueries.OWN_PAYOUT) && problem.status() != 409) {
        throw problem;
      }
      refusal = problem;
      return List.of();
    }
  }

  public long resumed() {
    return resumed;
  }

  /** The last, if any request was refused. */
  public Optional<Problem> refusal() {
    return Optional.ofNullable(refusal);
  }
}
