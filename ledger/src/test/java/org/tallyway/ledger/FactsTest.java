package org.tallyway.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallyway.ledgerapi.FactPosition;
import org.tallyway.ledgerapi.Grounds;
import org.tallyway.ledgerapi.LateExecution;
import org.tallyway.ledgerapi.OutcomeQuery;
import org.tallyway.ledgerapi.Return;
import org.tallyway.ledgerapi.Settlements;
import org.tallyway.ledgerapi.ShardFacts;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.spend.Fact;
import org.tallyway.spend.OutcomeRule;
import org.tallyway.spend.Presentation;
import org.tallyway.spend.Settlement;
import org.tallyway.spend.Settlement.Ending;

/** The facts that a shard gives its readers. */
class FactsTest extends WitnessedShard {
  private FactPosition cursor = FactPosition.START;

  FactsTest() {
    super(true);
  }

  @Test
  void oneFactCoversTheSlotsThatEndedTogetherAndHasItsTime() {
    var all = new ArrayList<Settlement>();
    for (long slot = 0; slot < 40; slot++) {
      claim(slot);
      all.add(
          new Settlement(
              slot(slot), heldAttempt(slot), slot < 38 ? Ending.EXECUTED : Ending.REJECTED));
    }
    long before = shardLoop.utcMillis();
    gateway.settle(
        0, new Settlements(all, List.of(Grounds.of(slot(39), "AC04", "closed"))), _ -> {});

    List<Fact> facts = news();

    assertThat(facts)
        .extracting(
            fact -> fact.kind() + " " + fact.offsets().cardinality() + " " + fact.detail().reason())
        .containsExactly("EXECUTED 38 ", "REJECTED 1 ", "REJECTED 1 AC04, closed");
    assertThat(facts).extracting(Fact::number).containsExactly(1L, 2L, 3L);
    assertThat(facts.getFirst().utcMs()).isBetween(before, before + 300);
    assertThat(news()).isEmpty();
  }

  @Test
  void aReaderOfTheFactsComesToWhatTheShardReportsThroughRestarts() {
    Map<Integer, PaymentReport> derived = new HashMap<>();
    var dice = new SplittableRandom(7);
    var read = new ArrayList<Fact>();
    present(59, new Presentation.RecordOnly("bank-0", false));
    end(60, Ending.REJECTED);
    gateway.executeLate(new LateExecution(slot(60), 1, "bank-0", false), _ -> {});
    for (int step = 1; step <= 300; step++) {
      act(dice.nextInt(60), dice);
      if (step % 70 == 0) {
        startColdOn(group.copy(outside));
      } else if (step % 30 == 0) {
        read.addAll(news());
      }
    }
    PaymentReport unsent = PaymentReport.of(PaymentOutcome.NOT_SENT);
    for (Fact fact : read) {
      fact.offsets().stream()
          .forEach(
              at -> derived.put(at, OutcomeRule.after(derived.getOrDefault(at, unsent), fact)));
    }

    var reports = new CompletableFuture<Optional<List<PaymentReport>>>();
    gateway.outcomes(
        0,
        IntStream.range(0, 60)
            .mapToObj(at -> new OutcomeQuery(slot(at), Optional.empty()))
            .toList(),
        reports::complete);
    assertThat(IntStream.range(0, 60).mapToObj(at -> derived.getOrDefault(at, unsent)))
        .isEqualTo(clock.await(reports).orElseThrow());
    assertThat(read).extracting(Fact::kind).contains(Fact.Kind.values());
    cursor = FactPosition.START;
    assertThat(news()).as("read again").isEqualTo(read);
  }

  @Test
  void noFactIsGivenOutBeforeAWitnessHasSeenIt() {
    claim(1);
    long attempt = heldAttempt(1);
    down.addAll(MemoryBoard.NAMES);
    down.addAll(pinned);
    settle(new Settlement(slot(1), attempt, Ending.EXECUTED));
    assertThat(news()).isEmpty();

    down.clear();
    assertThat(news()).hasSize(1);
  }

  @Test
  void aCursorFromALostHistoryMissesNothingThatFollowsTheResumption() {
    end(1, Ending.EXECUTED);
    Runnable putBack = snapshotOfTheSite();
    for (long slot = 2; slot < 6; slot++) {
      end(slot, Ending.EXECUTED);
      assertThat(news()).isNotEmpty();
    }
    putBack.run();
    pause();
    resume();

    end(LATER_SLOT, Ending.EXECUTED);

    assertThat(news()).extracting(Fact::run).containsExactly(slot(LATER_SLOT).run());
  }

  @Test
  void anUndoThatABackupHadNotNumberedDoesNotFollowTheReturnThatCameAfterIt() {
    end(1, Ending.EXECUTED);
    record(new Return(slot(1), true));
    down.addAll(MemoryBoard.NAMES);
    end(2, Ending.EXECUTED);
    clock.runFor(Duration.ofMillis(60));
    gateway.returned(new Return(slot(1), false), _ -> {});
    clock.runFor(Duration.ofMillis(10));
    Runnable putBack = snapshotOfTheSite();
    down.clear();
    pause();
    record(new Return(slot(1), true));
    assertThat(news()).extracting(Fact::kind).endsWith(Fact.Kind.PART_RETURNED, Fact.Kind.RETURNED);

    putBack.run();
    pause();
    resume();

    assertThat(news()).isEmpty();
  }

  @Test
  void aReturnThatARollbackPutInDoubtIsLeftOutUntilItIsConfirmed() {
    end(1, Ending.EXECUTED);
    record(new Return(slot(1), true));
    pause();
    Runnable putBack = snapshotOfTheSite();
    record(new Return(slot(1), false));
    putBack.run();
    pause();
    resume();
    assertThat(news()).extracting(Fact::kind).containsExactly(Fact.Kind.EXECUTED);

    record(new Return(slot(1), true));
    assertThat(news()).extracting(Fact::kind).containsExactly(Fact.Kind.RETURNED);
  }

  @Test
  void aReturnFromBeforeARollbackIsNotToldOnceAPersonHasUndoneIt() {
    end(1, Ending.EXECUTED);
    record(new Return(slot(1), true));
    Runnable putBack = snapshotOfTheSite();
    record(new Return(slot(1), false));
    putBack.run();
    pause();
    resume();
    record(new Return(slot(1), false));

    assertThat(news()).isNotEmpty().noneMatch(Fact::tellsOfMoneyBack);
  }

  private void act(long slot, SplittableRandom dice) {
    switch (dice.nextInt(8)) {
      case 0, 1, 2 -> end(slot, Ending.EXECUTED);
      case 3 -> end(slot, dice.nextBoolean() ? Ending.REJECTED : Ending.RELEASED);
      case 4 -> present(slot, new Presentation.Cancel());
      case 5, 6 -> record(new Return(slot(slot), dice.nextBoolean()));
      default ->
          record(
              new Return(
                  slot(slot),
                  new Return.Part(Return.Source.PERSON, "", dice.nextInt(1, 9), 9),
                  "MD06"));
    }
  }

  private void end(long slot, Ending ending) {
    if (claim(slot).equals(GRANTED)) {
      settle(new Settlement(slot(slot), heldAttempt(slot), ending));
    }
  }

  private void record(Return word) {
    var report = new CompletableFuture<Optional<PaymentReport>>();
    gateway.returned(word, report::complete);
    assertThat(clock.await(report)).isPresent();
  }

  private List<Fact> news() {
    pause();
    var reply = new CompletableFuture<Optional<ShardFacts>>();
    gateway.facts(0, new ShardFacts.Query(0, cursor), reply::complete);
    ShardFacts page = clock.await(reply).orElseThrow();
    cursor = page.next();
    return page.facts();
  }
}
