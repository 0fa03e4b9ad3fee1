package org.tallyway.log.refs;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.tallyway.client.payout.Payout;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.ref.RefVerdict;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.SlotId;

/**
 * Takes payments back from banks' unfetched files once an outcome that they rest on has changed.
 * The log cannot know which transfers have left, so it picks no loser here and cancels nothing.
 * What comes back is unsent again, and {@code RefSifting} judges it like any other. What does not
 * come back counts as having left.
 */
record FollowerRecall(PayoutWorld world, RefLookUp refs) {
  /**
   * Asks for each that would not be sent now if all the others had left. Gives the ids to look at
   * again. Any thread may call.
   */
  CompletableFuture<Set<String>> takeBackMisfits(Relatives relatives) {
    List<Payout> followers = relatives.followersAtBank();
    if (followers.isEmpty()) {
      return CompletableFuture.completedFuture(Set.of());
    }
    return refs.judgeLast(followers.stream().map(each -> each.decision().orElseThrow()).toList())
        .thenComposeAsync(verdicts -> actOn(followers, verdicts.each(), relatives), world.loop());
  }

  private CompletableFuture<Set<String>> actOn(
      List<Payout> followers, List<RefVerdict> verdicts, Relatives relatives) {
    List<Payout> wanted = new ArrayList<>();
    Set<String> unsettled = new HashSet<>();
    for (int i = 0; i < followers.size(); i++) {
      Payout follower = followers.get(i);
      RefVerdict verdict = verdicts.get(i);
      // An ending that its bank has reopened reads as unknown, for as long as the bank takes.
      if (verdict instanceof RefVerdict.Never
          || (verdict.isUndecided() && relatives.around(follower.id()).isEmpty())) {
        wanted.add(follower);
      } else if (verdict.isUndecided()) {
        unsettled.add(follower.id());
      }
    }
    var heard = new CompletableFuture<List<PaymentReport>>();
    world
        .gateways()
        .takeBack(
            world.loop(),
            wanted.stream().map(each -> new SlotId(each.lane(), each.slot())).toList(),
            heard::complete);
    return heard.thenApply(
        reports -> {
          for (int i = 0; i < wanted.size(); i++) {
            if (reports.get(i).outcome() == PaymentOutcome.UNKNOWN) {
              unsettled.add(wanted.get(i).id());
            }
          }
          return unsettled;
        });
  }
}
