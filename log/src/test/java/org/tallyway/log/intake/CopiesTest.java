package org.tallyway.log.intake;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.log.book.Origin;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;

class CopiesTest {
  private static final Decision A = decision("a", 1);
  private static final Decision B = decision("b", 1);

  private final List<List<Decision>> passedOn = new ArrayList<>();
  private final List<Consumer<List<DecisionResult>>> waiting = new ArrayList<>();
  private final Copies copies =
      new Copies(
          (decisions, _, _, done) -> {
            passedOn.add(decisions);
            waiting.add(done);
          });

  @Test
  void aCopyInHandCostsNoWorkAndGetsTheResultOfTheFirst() {
    var first = send(A);
    var second = send(B, A, A);
    assertThat(passedOn).containsExactly(List.of(A), List.of(B));

    answer(0, NoReceiptResults::leaderChanged);
    assertThat(first).isCompletedWithValue(List.of(NoReceiptResults.leaderChanged("a")));
    assertThat(second).isNotDone();

    answer(1, NoReceiptResults::conflict);
    assertThat(second.join())
        .containsExactly(
            NoReceiptResults.conflict("b"),
            NoReceiptResults.leaderChanged("a"),
            NoReceiptResults.leaderChanged("a"));
  }

  @Test
  void otherContentUnderTheSameIdAndALaterTryAreNoCopies() {
    send(A);
    send(decision("a", 2));
    answer(0, NoReceiptResults::overloaded);
    send(A);

    assertThat(passedOn).containsExactly(List.of(A), List.of(decision("a", 2)), List.of(A));
  }

  private CompletableFuture<List<DecisionResult>> send(Decision... decisions) {
    var results = new CompletableFuture<List<DecisionResult>>();
    copies.decide(List.of(decisions), Origin.OPERATOR, Runnable::run, results::complete);
    return results;
  }

  private void answer(int request, Function<String, DecisionResult> result) {
    waiting.get(request).accept(NoReceiptResults.forAll(passedOn.get(request), result));
  }

  private static Decision decision(String id, long amount) {
    return new Decision(id, "w", Kind.PAY, amount, "EUR", "bank", "A1", null, null, null);
  }
}
