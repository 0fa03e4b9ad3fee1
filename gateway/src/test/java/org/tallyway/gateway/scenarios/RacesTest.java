package org.tallyway.gateway.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.sandbox.bank.Instruction;
import org.tallyway.testkit.replication.MemoryGroup;

/**
 * Races receipts, their rivals and their cancellations through failing gateways, and holds every
 * answer against the bank's record. Set {@code tallyway.seeds} for a longer search.
 */
class RacesTest {
  private static final int STEPS = 150;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("tallyway.seeds", 40));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void noSlotIsPaidTwiceAndNoAnswerIsFalse(long seed) {
    var race = new Race(new PaymentSide(seed));
    race.runWithFaults();
    race.finishWithoutFaults();
    race.checkAnswers();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void noSlotIsPaidTwiceWhenGroupsStallAndCommandsAreLost(long seed) {
    var race = new Race(new PaymentSide(seed));
    race.stalling = true;
    race.runWithFaults();
    race.side.groups.forEach(MemoryGroup::flow);
    race.finishWithoutFaults();
    race.checkAnswers();
  }

  private static final class Race {
    private final PaymentSide side;
    private final RandomGenerator random;
    private final List<Receipt> receipts = new ArrayList<>();
    private final Map<Receipt, List<String>> answers = new LinkedHashMap<>();
    private boolean stalling;

    Race(PaymentSide side) {
      this.side = side;
      random = side.random;
    }

    void runWithFaults() {
      side.network.setConditions(
          Duration.ofNanos(100_000),
          Duration.ofMillis(1 + random.nextInt(60)),
          random.nextDouble(0.05));
      for (BankLine line : side.lines.values()) {
        line.requestLoss = random.nextDouble(0.1);
        line.replyLoss = random.nextDouble(0.3);
        line.delay =
            () ->
                Duration.ofMillis(
                    random.nextInt(8) == 0 ? random.nextInt(12_000) : random.nextInt(20));
      }
      for (int step = 0; step < STEPS; step++) {
        if (receipts.isEmpty() || random.nextInt(4) == 0) {
          issue();
        }
        for (int requests = random.nextInt(4); requests > 0; requests--) {
          present(
              random.nextInt(PaymentSide.GATEWAYS),
              random.ints(1 + random.nextInt(5), 0, 20).mapToObj(this::recent).toList(),
              random.nextInt(12) == 0);
        }
        disturb();
        side.runFor(Duration.ofMillis(random.nextInt(random.nextBoolean() ? 10 : 800)));
      }
    }

    private Receipt recent(int back) {
      return receipts.get(Math.floorMod(receipts.size() - 1 - back, receipts.size()));
    }

    private void issue() {
      List<Decision> batch =
          random
              .ints(1 + random.nextInt(6), 0, 10)
              .mapToObj(
                  draw ->
                      side.stage.decision(
                          draw == 0 ? Kind.HOLD : Kind.PAY,
                          "bank-" + draw % 3,
                          draw == 1 ? Instruction.CLOSED_ACCOUNT : "A1"))
              .toList();
      List<Receipt> issued = side.stage.issue(batch);
      receipts.addAll(issued);
      if (stalling) {
        issued.forEach(this::raceOnAStallingGroup);
      }
      switch (random.nextInt(8)) {
        case 0 -> receipts.add(side.stage.rivalOf(issued.getFirst()));
        case 1 -> side.stage.voidFrom(issued.getLast());
        default -> {}
      }
    }

    private void raceOnAStallingGroup(Receipt receipt) {
      Receipt first = random.nextInt(3) == 0 ? side.stage.rivalOf(receipt) : receipt;
      side.runFor(Duration.ofMillis(random.nextInt(80)));
      MemoryGroup group = side.groups.get(random.nextInt(PaymentSide.SHARDS));
      switch (random.nextInt(8)) {
        case 0, 1 -> group.stall();
        case 2 -> group.refuseNext();
        default -> group.flow();
      }
      if (first.equals(receipt) || random.nextBoolean()) {
        if (!receipts.contains(first)) {
          receipts.add(first);
        }
        present(random.nextInt(PaymentSide.GATEWAYS), List.of(first), false);
      }
      present(random.nextInt(PaymentSide.GATEWAYS), List.of(receipt), random.nextInt(4) == 0);
      side.runFor(Duration.ofMillis(random.nextInt(80)));
      if (random.nextInt(4) == 0) {
        int shard = side.groups.indexOf(group);
        group.elect(PaymentSide.replica(shard, random.nextInt(PaymentSide.REPLICAS)));
      }
    }

    private void disturb() {
      int gateway = random.nextInt(PaymentSide.GATEWAYS);
      int shard = random.nextInt(PaymentSide.SHARDS);
      String replica = PaymentSide.replica(shard, random.nextInt(PaymentSide.REPLICAS));
      switch (random.nextInt(24)) {
        case 0 -> side.startGateway(gateway);
        case 1 -> side.loopOf(gateway).pause();
        case 2, 3, 4 -> side.loopOf(gateway).resume();
        case 5 -> side.cutOff.add("gateway-" + gateway);
        case 6 -> side.cutOff.add(replica);
        case 7, 8, 9 -> side.cutOff.clear();
        case 10, 11 -> side.groups.get(shard).elect(replica);
        case 12 -> side.line("bank-0").down = random.nextInt(3) == 0;
        case 13 -> side.stage.boardUp = random.nextBoolean();
        case 14, 15 -> side.stage.seal();
        case 16, 17 -> side.check();
        case 18 -> {
          side.stage.seal();
          side.stage.vouch();
        }
        default -> {}
      }
    }

    private void present(int gateway, List<Receipt> some, boolean cancel) {
      (cancel ? side.sendCancellation(gateway, some) : side.send(gateway, some))
          .thenAccept(
              results -> {
                for (int i = 0; i < some.size(); i++) {
                  answers
                      .computeIfAbsent(some.get(i), _ -> new ArrayList<>())
                      .add(PaymentSide.describe(results.get(i)));
                }
              });
    }

    void finishWithoutFaults() {
      side.network.setConditions(Duration.ofMillis(1), Duration.ofMillis(1), 0);
      side.cutOff.clear();
      side.stage.boardUp = true;
      for (BankLine line : side.lines.values()) {
        line.down = false;
        line.requestLoss = 0;
        line.replyLoss = 0;
        line.delay = () -> Duration.ofMillis(1);
      }
      IntStream.range(0, PaymentSide.GATEWAYS).forEach(gateway -> side.loopOf(gateway).resume());
      side.runFor(Duration.ofSeconds(20));
      assertThat(side.doubts()).as("doubts that the sweep left").isEmpty();
      side.sealAndAudit();
      for (Receipt receipt : receipts) {
        String last = side.pay(0, receipt);
        assertThat(last).matches("executed|already_spent|refused .*, never spendable");
        answers.computeIfAbsent(receipt, _ -> new ArrayList<>()).add(last);
      }
    }

    void checkAnswers() {
      List<String> executed = side.executed();
      assertThat(executed).isNotEmpty().doesNotHaveDuplicates();
      List<Receipt> paid =
          receipts.stream().filter(receipt -> executed.contains(receipt.open().id())).toList();
      assertThat(paid.stream().map(receipt -> receipt.publicPart().slot())).doesNotHaveDuplicates();
      answers.forEach(
          (receipt, given) -> {
            if (paid.contains(receipt)) {
              assertThat(given)
                  .noneMatch(
                      answer -> answer.equals("cancelled") || answer.endsWith("never spendable"));
              assertThat(Collections.frequency(given, "executed")).isLessThanOrEqualTo(1);
            } else {
              assertThat(given).doesNotContain("executed", "already_spent");
            }
          });
      assertThat(
              paid.stream()
                  .map(Receipt::publicPart)
                  .filter(part -> !part.leafBytes().equals(side.stage.sealedLeaf(part.slot()))))
          .as("paid, and missing from the seal")
          .allMatch(side.contradicted::contains);
    }
  }
}
