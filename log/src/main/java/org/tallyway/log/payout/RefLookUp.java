package org.tallyway.log.payout;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.tallyway.client.payout.Payout;
import org.tallyway.log.ref.Named;
import org.tallyway.log.ref.RefRule;
import org.tallyway.log.ref.RefVerdict;
import org.tallyway.log.state.Banks;
import org.tallyway.log.state.Operator;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.runtime.Loop;

/**
 * Finds what {@link RefRule} needs, in whichever lanes, for decisions that all have a {@code ref}.
 * Any thread may ask, and no future fails.
 *
 * @param loop keeps the time
 */
record RefLookUp(Questions questions, Operator operator, Loop loop) {
  /**
   * @param found empty if some lane did not answer
   */
  record Verdicts(List<RefVerdict> each, Optional<FoundIds> found) {
    boolean anyUnderWay() {
      return each.stream()
          .anyMatch(
              one ->
                  one instanceof RefVerdict.Wait wait
                      && wait.cause() == RefVerdict.Cause.UNDER_WAY);
    }
  }

  /** Takes as long as the lanes do. It also finds the ids in {@code beside}. */
  CompletableFuture<Verdicts> judge(List<Decision> followers, List<String> beside) {
    Stream<String> refs = followers.stream().map(each -> Objects.requireNonNull(each.ref()));
    return questions
        .search()
        .inAnyForm(Stream.concat(refs, beside.stream()).toList())
        .handle((found, _) -> verdicts(followers, Optional.ofNullable(found)));
  }

  /** The same for an engine that may just have been told that a named decision was executed. */
  CompletableFuture<Verdicts> judgeAfterNews(List<Decision> followers, List<String> beside) {
    return judge(followers, beside)
        .thenCompose(
            first -> {
              if (!first.anyUnderWay()) {
                return CompletableFuture.completedFuture(first);
              }
              var later = new CompletableFuture<Boolean>();
              loop.schedule(Questions.NEWS_ON_ITS_WAY, () -> later.complete(true));
              return later.thenCompose(_ -> judge(followers, beside));
            });
  }

  /** Bars those of some ids that are free, and gives those that are known to be barred in time. */
  CompletableFuture<Set<String>> bar(List<String> ids, Duration patience) {
    CompletableFuture<Set<String>> barred =
        questions.search().orBar(ids).thenApply(FoundIds::barred).exceptionally(_ -> Set.of());
    Loop.Timer timer = loop.schedule(patience, () -> barred.complete(Set.of()));
    barred.thenRunAsync(timer::cancel, loop);
    return barred;
  }

  /** Ends a look-up that takes too long as if its lanes had not answered. */
  CompletableFuture<Verdicts> within(
      Duration patience, List<Decision> followers, CompletableFuture<Verdicts> asked) {
    Loop.Timer timer =
        loop.schedule(patience, () -> asked.complete(verdicts(followers, Optional.empty())));
    asked.thenRunAsync(timer::cancel, loop);
    return asked;
  }

  private Verdicts verdicts(List<Decision> followers, Optional<FoundIds> found) {
    return new Verdicts(
        followers.stream()
            .map(
                each ->
                    RefRule.judge(
                        each, found.map(ids -> named(each, ids)).orElseGet(Named.Unheard::new)))
            .toList(),
        found);
  }

  private Named named(Decision follower, FoundIds found) {
    Payout payout = found.payouts().get(follower.ref());
    if (payout == null) {
      return found.barred().contains(follower.ref()) ? new Named.Barred() : new Named.Absent();
    }
    Optional<Decision> opened = payout.decision();
    if (opened.isPresent()) {
      return new Named.Logged(opened.get(), payout.outcome(), payout.remarks().returnedMinor());
    }
    // A node that lacks a key, or the amendment that bears it out, can say nothing against it.
    Banks banks = operator.banksNow();
    return banks
        .key(follower.bank())
        .filter(_ -> banks.turnOf(follower.bank()) > 0 && !payout.receipt().isEmpty())
        .map(key -> key.passbook(follower.account()).tag())
        .map(tag -> tag.equals(Receipt.publicPartOf(payout.receipt()).leaf().tag()))
        .<Named>map(same -> new Named.Unopened(same, payout.outcome()))
        .orElseGet(Named.Unheard::new);
  }
}
