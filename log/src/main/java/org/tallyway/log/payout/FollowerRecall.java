package org.tallyway.log.payout;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.tallyway.client.payout.Payout;
import org.tallyway.log.ref.RefVerdict;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;

/**
 * Takes payments out of banks' unfetched files once the outcome that they followed has changed.
 * {@link RefSifting} cannot stop those, since the log does not send them again.
 */
record FollowerRecall(PayoutWorld world, RefLookUp refs) {
  /** What came of one try. */
  enum Result {
    /** Each still fits, or has left, or will be left out when its file's turn comes. */
    NONE_TO_STOP,
    SOME_CANCELLED,
    UNANSWERED
  }

  /** Recalls those of these that the log would refuse now. Any thread may call. */
  CompletableFuture<Result> ofMisfits(List<Payout> followers) {
    if (followers.isEmpty()) {
      return CompletableFuture.completedFuture(Result.NONE_TO_STOP);
    }
    return refs.judge(
            followers.stream().map(each -> each.decision().orElseThrow()).toList(), List.of())
        .thenComposeAsync(verdicts -> recall(followers, verdicts.each()), world.loop());
  }

  private CompletableFuture<Result> recall(List<Payout> followers, List<RefVerdict> verdicts) {
    Map<Integer, List<Long>> byLane = new TreeMap<>();
    for (int i = 0; i < followers.size(); i++) {
      Payout follower = followers.get(i);
      if (verdicts.get(i) instanceof RefVerdict.Never) {
        byLane.computeIfAbsent(follower.lane(), _ -> new ArrayList<>()).add(follower.slot());
      }
    }
    return Questions.all(
            byLane.entrySet().stream()
                .map(
                    own ->
                        new Parking(world.gateways(), world.loop(), own.getKey())
                            .recall(own.getValue()))
                .toList())
        .thenApply(answers -> resultOf(answers, verdicts));
  }

  private static Result resultOf(
      List<Optional<List<PaymentReport>>> answers, List<RefVerdict> verdicts) {
    if (answers.stream()
        .flatMap(Optional::stream)
        .flatMap(List::stream)
        .anyMatch(report -> report.outcome() == PaymentOutcome.CANCELLED)) {
      return Result.SOME_CANCELLED;
    }
    return answers.contains(Optional.empty()) || verdicts.stream().anyMatch(RefVerdict::isUndecided)
        ? Result.UNANSWERED
        : Result.NONE_TO_STOP;
  }
}
