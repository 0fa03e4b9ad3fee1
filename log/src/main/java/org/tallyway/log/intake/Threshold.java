package org.tallyway.log.intake;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.log.book.Origin;
import org.tallyway.log.lanes.EarlierLanes;
import org.tallyway.protocol.decision.Decision;

/** Lets into an added lane only the ids that no earlier lane holds, or ever will. */
record Threshold(EarlierLanes earlier, Decisions issuer) implements Decisions {
  @Override
  public void decide(
      List<Decision> decisions,
      Origin origin,
      Executor front,
      Consumer<List<DecisionResult>> done) {
    CompletableFuture<Optional<List<OptionalInt>>> claims =
        earlier.claimsOn(decisions.stream().map(each -> Decision.hashOfId(each.id())).toList());
    if (claims.isDone()) {
      sort(decisions, claims.join(), origin, front, done);
    } else {
      claims.thenAccept(found -> front.execute(() -> sort(decisions, found, origin, front, done)));
    }
  }

  private void sort(
      List<Decision> decisions,
      Optional<List<OptionalInt>> claims,
      Origin origin,
      Executor front,
      Consumer<List<DecisionResult>> done) {
    if (claims.isEmpty()) {
      done.accept(NoReceiptResults.forAll(decisions, NoReceiptResults::noLeader));
      return;
    }
    var answers = new Answers(decisions.size(), done);
    List<Integer> own = new ArrayList<>(decisions.size());
    for (int i = 0; i < decisions.size(); i++) {
      OptionalInt claim = claims.get().get(i);
      if (claim.isPresent()) {
        answers.set(i, NoReceiptResults.elsewhere(decisions.get(i).id(), claim.getAsInt()));
      } else {
        own.add(i);
      }
    }
    if (!own.isEmpty()) {
      issuer.decide(
          own.stream().map(decisions::get).toList(),
          origin,
          front,
          results -> answers.setAll(own::get, results));
    }
  }
}
