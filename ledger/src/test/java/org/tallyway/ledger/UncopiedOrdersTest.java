package org.tallyway.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.tallyway.client.control.Freeze;
import org.tallyway.ledgerapi.FactPosition;
import org.tallyway.ledgerapi.Freezes;
import org.tallyway.ledgerapi.ShardFacts;
import org.tallyway.ledgerapi.ShardFreezes;
import org.tallyway.runtime.http.SameRelease;
import org.tallyway.spend.Fact;
import org.tallyway.spend.Presentation;
import org.tallyway.spend.Settlement;
import org.tallyway.spend.SlotState;

/** An order takes effect at once, and nobody is told so until a watch could give it back. */
class UncopiedOrdersTest extends WitnessedShard {
  UncopiedOrdersTest() {
    super(true);
  }

  @Test
  void aCancellationHoldsAndIsOnNoListUntilAWatchHasIt() {
    down.addAll(pinned);

    assertThat(cancelAndWait(1)).isEqualTo(UNWITNESSED);
    assertThat(claim(1)).isEqualTo(UNWITNESSED);
    assertThat(facts()).isEmpty();
    assertThat(claim(2)).as("other payments go on").isEqualTo(GRANTED);

    down.remove("west");
    pause();
    assertThat(look(1)).isEqualTo(CANCELLED);
    assertThat(facts()).containsExactly(Fact.Kind.CANCELLED);
  }

  @Test
  void soWithAFreezeAndAParking() {
    down.addAll(pinned);

    assertThat(freeze()).isFalse();
    assertThat(park()).isFalse();
    assertThat(claim(2)).contains(new SlotState.Frozen());

    down.remove("west");
    pause();
    assertThat(freeze()).isTrue();
    assertThat(park()).isTrue();
  }

  @Test
  void whatWasConfirmedStaysSoUnderALeaderThatHearsNoWatch() {
    cancelAndElectWithNoWatch();
  }

  private void cancelAndElectWithNoWatch() {
    assertThat(cancelAndWait(1)).isEqualTo(CANCELLED);

    down.addAll(pinned);
    group.elect(REPLICAS.get(1));
    pause();

    assertThat(look(1)).isEqualTo(CANCELLED);
    assertThat(facts()).containsExactly(Fact.Kind.CANCELLED);
  }

  @Test
  void untilTheUpgradeIsFinishedTheBoardsCountIsEnoughAndWhatItConfirmedStaysSo() {
    SameRelease.usePrevious();
    try {
      cancelAndElectWithNoWatch();
      assertThat(cancelAndWait(2)).isEqualTo(CANCELLED);
    } finally {
      SameRelease.useNewest();
    }
    pause();
    group.elect(REPLICAS.getFirst());
    pause();

    assertThat(look(2)).isEqualTo(CANCELLED);
    assertThat(cancelAndWait(3)).isEqualTo(UNWITNESSED);
  }

  @Test
  void laterFactsPassACancellationThatWaits() {
    down.addAll(pinned);
    assertThat(cancelAndWait(1)).isEqualTo(UNWITNESSED);

    assertThat(claim(2)).isEqualTo(GRANTED);
    settle(new Settlement(slot(2), heldAttempt(2), Settlement.Ending.EXECUTED));
    pause();
    assertThat(facts()).containsExactly(Fact.Kind.EXECUTED);

    down.remove("west");
    pause();
    assertThat(look(1)).isEqualTo(CANCELLED);
    pause();
    assertThat(facts()).containsExactly(Fact.Kind.EXECUTED, Fact.Kind.CANCELLED);
  }

  /** The leader asks for facts to be closed while the cancellation is still on its way. */
  @Test
  void alsoOneThatComesJustAsTheWatchesStop() {
    assertThat(claim(0)).isEqualTo(GRANTED);
    settle(new Settlement(slot(0), heldAttempt(0), Settlement.Ending.EXECUTED));
    group.stall();
    down.addAll(pinned);
    outside.schedule(Duration.ofMillis(300), group::flow);
    assertThat(cancelAndWait(1)).isEqualTo(UNWITNESSED);

    assertThat(claim(2)).isEqualTo(GRANTED);
    settle(new Settlement(slot(2), heldAttempt(2), Settlement.Ending.EXECUTED));
    pause();
    assertThat(facts()).containsExactly(Fact.Kind.EXECUTED, Fact.Kind.EXECUTED);

    down.remove("west");
    pause();
    assertThat(look(1)).isEqualTo(CANCELLED);
    var _ = facts();
    pause();
    assertThat(cancelledInFacts()).containsExactly(1);
  }

  @Test
  void ordersWithoutEndKeepNoCopiedCancellationWaiting() {
    network.setLinkDelay((_, to) -> pinned.contains(to) ? Duration.ofMillis(300) : Duration.ZERO);
    for (int slot = 0; slot < 100; slot++) {
      var _ = present(slot, new Presentation.Cancel());
      clock.runFor(Duration.ofMillis(50));
    }

    assertThat(cancelledInFacts()).contains(0, 20, 40).doesNotContain(99);
  }

  private Optional<SlotState> cancelAndWait(long slot) {
    var _ = present(slot, new Presentation.Cancel());
    pause();
    return look(slot);
  }

  private boolean freeze() {
    var offer =
        new ShardFreezes.Offer(
            Freezes.of(new Freeze("f", "bank-0", "why", "ann", 1, 0)), ShardFreezes.Lack.NONE, "f");
    var answer = new CompletableFuture<Optional<ShardFreezes>>();
    gateway.freezes(0, offer, answer::complete);
    return clock.await(answer).isPresent();
  }

  private boolean park() {
    var done = new CompletableFuture<Boolean>();
    gateway.park(0, List.of(slot(3)), true, done::complete);
    return clock.await(done);
  }

  private List<Fact.Kind> facts() {
    return listed().stream().map(Fact::kind).toList();
  }

  private List<Integer> cancelledInFacts() {
    return listed().stream()
        .filter(fact -> fact.kind() == Fact.Kind.CANCELLED)
        .flatMap(fact -> fact.offsets().stream().boxed())
        .toList();
  }

  private List<Fact> listed() {
    var page = new CompletableFuture<Optional<ShardFacts>>();
    gateway.facts(0, new ShardFacts.Query(0, FactPosition.START), page::complete);
    return clock.await(page).orElseThrow().facts();
  }
}
