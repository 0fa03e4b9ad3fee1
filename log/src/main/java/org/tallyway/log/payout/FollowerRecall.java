package org.tallyway.log.payout;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.tallyway.client.gateway.FileState;
import org.tallyway.client.payout.Payout;
import org.tallyway.log.ref.RefVerdict;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.SlotId;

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
    return ofMisfits(followers, Set.of());
  }

  /** The ids in {@code gone} have left in a file, and so count before these. */
  private CompletableFuture<Result> ofMisfits(List<Payout> followers, Set<String> gone) {
    if (followers.isEmpty()) {
      return CompletableFuture.completedFuture(Result.NONE_TO_STOP);
    }
    return refs.judgeAfter(
            gone, followers.stream().map(each -> each.decision().orElseThrow()).toList())
        .thenComposeAsync(
            verdicts ->
                recall(followers, verdicts.each())
                    .thenComposeAsync(
                        result ->
                            result == Result.NONE_TO_STOP
                                ? ofTheRest(followers, verdicts.each(), gone)
                                : CompletableFuture.completedFuture(result),
                        world.loop()),
            world.loop());
  }

  /**
   * Judges those that fitted again, if a misfit has left. Only the ledger can say so, since a
   * recall may stop a transfer long after its answer.
   */
  private CompletableFuture<Result> ofTheRest(
      List<Payout> followers, List<RefVerdict> verdicts, Set<String> goneBefore) {
    List<Payout> misfits = new ArrayList<>();
    List<Payout> rest = new ArrayList<>();
    for (int i = 0; i < followers.size(); i++) {
      (verdicts.get(i) instanceof RefVerdict.Never ? misfits : rest).add(followers.get(i));
    }
    if (misfits.isEmpty() || rest.isEmpty()) {
      return CompletableFuture.completedFuture(Result.NONE_TO_STOP);
    }
    List<SlotId> slots =
        misfits.stream().map(each -> new SlotId(each.lane(), each.slot())).toList();
    var heard = new CompletableFuture<List<FileState>>();
    world.gateways().fetched(world.loop(), slots, heard::complete);
    return heard.thenCompose(
        states -> {
          if (states.contains(FileState.UNKNOWN)) {
            return CompletableFuture.completedFuture(Result.UNANSWERED);
          }
          Set<String> gone = new HashSet<>(goneBefore);
          for (int i = 0; i < misfits.size(); i++) {
            if (states.get(i) == FileState.FETCHED) {
              gone.add(misfits.get(i).id());
            }
          }
          return ofMisfits(states.contains(FileState.FETCHED) ? rest : List.of(), gone);
        });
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
