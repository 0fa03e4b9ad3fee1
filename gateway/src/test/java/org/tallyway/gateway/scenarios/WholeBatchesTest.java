package org.tallyway.gateway.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.gateway.bank.BankAnswer;
import org.tallyway.gateway.bank.Capacity;
import org.tallyway.ledgerapi.Bundle;
import org.tallyway.ledgerapi.LedgerApi;
import org.tallyway.ledgerapi.LedgerWire;
import org.tallyway.ledgerapi.PackedReceipts;
import org.tallyway.protocol.board.Standing;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.payment.Fate;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.BatchHeader;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.spend.Presentation;
import org.tallyway.spend.SlotState;

/** The log's signed batches, which a gateway claims whole. All times are simulated. */
class WholeBatchesTest {
  private final PaymentSide side = new PaymentSide(7, 10_000);

  private static List<Receipt> batchOf(PaymentSide at, String... banks) {
    return at.stage.issue(
        Stream.of(banks).map(bank -> at.stage.decision(Kind.PAY, bank, "A1")).toList());
  }

  @ParameterizedTest
  @EnumSource
  void batchesThatCrossFromShardToShardPayJustWhatIsMarkedAndOnce(Priority priority) {
    List<Receipt> all = side.issue(1250, "bank-0");
    for (int from = 0; from < all.size(); from += 250) {
      var sent =
          new SentBatch(
              side, 0, all.subList(from, from + 250), position -> position % 5 != 0, priority);
      assertThat(sent.await()).hasSize(200).containsOnly("executed");
    }
    assertThat(side.executed()).hasSize(1000);
    side.sealAndAudit();
    List<PaymentResult> again = side.clock.await(side.send(1, all));
    for (int i = 0; i < all.size(); i++) {
      assertThat(PaymentSide.describe(again.get(i)))
          .isEqualTo(i % 5 == 0 ? "executed" : "already_spent");
    }
    assertThat(side.executed()).hasSize(1250).doesNotHaveDuplicates();
    assertThat(side.gateway(0).payments().isIdle()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "nothing",
        "suspended",
        "stale",
        "forked",
        "sealed",
        "vouched",
        "voided",
        "cut off",
        "bank down",
        "replies lost",
        "rejected",
        "no fences",
        "lacking"
      })
  void aBatchGetsTheAnswersThatItsReceiptsWouldOneByOne(String trouble) {
    var twin = new PaymentSide(7, 10_000);
    List<Receipt> singles = mixedBatch(twin, trouble);
    List<String> expected =
        twin.clock.await(twin.send(0, singles)).stream().map(PaymentSide::describe).toList();

    assertThat(new SentBatch(side, 0, mixedBatch(side, trouble)).await()).isEqualTo(expected);
    assertThat(side.executed()).containsExactlyInAnyOrderElementsOf(twin.executed());
    assertThat(side.gateway(0).payments().isIdle()).isTrue();
  }

  private static List<Receipt> mixedBatch(PaymentSide at, String trouble) {
    List<Decision> decisions = new ArrayList<>();
    for (String bank : List.of("bank-0", "bank-1", PaymentSide.PATIENT_BANK, "unserved")) {
      for (Kind kind : List.of(Kind.PAY, Kind.PAY, Kind.PAY, Kind.HOLD)) {
        decisions.add(at.stage.decision(kind, bank, "A1"));
      }
    }
    List<Receipt> batch = at.stage.issue(decisions);
    assertThat(at.pay(1, batch.get(1))).isEqualTo("executed");
    assertThat(at.cancel(1, batch.get(2))).isEqualTo("cancelled");
    switch (trouble) {
      case "suspended" -> at.stage.standing = Standing.SUSPENDED;
      case "stale" -> at.stage.boardUp = false;
      case "forked" -> at.stage.forked = true;
      case "sealed" -> at.stage.seal();
      case "vouched" -> at.sealAndAudit();
      case "voided" -> {
        at.stage.voidFrom(batch.get(5));
        at.sealAndAudit();
      }
      case "cut off" -> at.cutOff.add("gateway-0");
      case "bank down" -> at.line("bank-1").down = true;
      case "replies lost" -> at.line("bank-1").replyLoss = 1;
      case "rejected" -> at.line("bank-1").says = BankAnswer.REJECTED;
      case "no fences" -> at.line("bank-1").fences = false;
      case "lacking" -> {
        at.lacking.put("bank-1", "a setting");
        at.startGateway(0);
      }
      default -> assertThat(trouble).isEqualTo("nothing");
    }
    at.runFor(Duration.ofSeconds(20));
    return batch;
  }

  @Test
  void aBatchThatItsWorkersCannotReadOrFromBeforeItsWindowPaysNothing() {
    List<Decision> two =
        List.of(
            side.stage.decision(Kind.PAY, "bank-0", "A1"),
            side.stage.decision(Kind.PAY, "bank-0", "A2"));
    Hash block = batchOf(side, "bank-0").getFirst().publicPart().header().blockHash();
    List<Receipt> unreadable = side.stage.sign(two, 10, block, new BankKey(Hash.ZERO));
    assertThat(new SentBatch(side, 0, unreadable).await()).containsOnly("refused invalid_receipt");
    assertThat(new SentBatch(side, 0, side.stage.sign(two, 20, Hash.ZERO)).await())
        .containsOnly("refused outside_window");
    assertThat(side.executed()).isEmpty();
  }

  @Test
  void aBatchThatAnotherKeySignedPaysNothing() {
    Hash block = batchOf(side, "bank-0").getFirst().publicPart().header().blockHash();
    Stage stranger = new PaymentSide(8).stage;
    List<Receipt> forged =
        stranger.sign(
            List.of(
                stranger.decision(Kind.PAY, "bank-0", "A1"),
                stranger.decision(Kind.PAY, "bank-1", "A1")),
            10,
            block,
            side.stage.bankKey);
    assertThat(new SentBatch(side, 0, forged).await()).containsOnly("refused invalid_receipt");
    assertThat(side.executed()).isEmpty();
  }

  @Test
  void theLedgerKeepsEachClaimedReceiptOfABatchAsEvidence() {
    List<Receipt> batch = side.issue(77, "bank-0");
    assertThat(
            new SentBatch(side, 0, batch, position -> position % 3 == 1, Priority.INSTANT).await())
        .containsOnly("executed");
    side.stage.voidFrom(batch.get(70));
    side.sealAndAudit();
    assertThat(side.contradicted.stream().map(PublicPart::format))
        .containsExactlyElementsOf(
            Stream.of(70, 73, 76).map(i -> batch.get(i).publicPart().format()).toList());
  }

  @Test
  void anyPartOfABatchIsPackedAsItsReceiptsAreAndItsClaimsComeBackFromThoseBytes() {
    for (int size = 1; size <= BatchHeader.MAX_COUNT; size += 1 + size / 16) {
      List<Receipt> batch =
          side.stage.sign(
              Collections.nCopies(size, side.stage.decision(Kind.PAY, "bank-0", "A1")),
              40,
              Hash.ZERO);
      var some = new BitSet();
      side.random.ints(1 + side.random.nextInt(size), 0, size).forEach(some::set);
      List<PublicPart> parts = some.stream().mapToObj(i -> batch.get(i).publicPart()).toList();
      byte[] packed = PackedReceipts.pack(SentBatch.frameOf(batch, some::get), some);
      assertThat(packed).isEqualTo(PackedReceipts.pack(parts));

      List<Presentation> claims =
          parts.stream()
              .map(
                  part ->
                      Bundle.plainClaim(
                          SlotId.of(part),
                          part.leaf().hash(),
                          "bank-" + side.random.nextInt(200),
                          side.random.nextLong()))
              .toList();
      byte[] bytes =
          LedgerWire.BUNDLES.encode(
              List.of(new Bundle(claims, packed, Optional.of(Priority.INSTANT))));
      assertThat(Bundle.areInstant(bytes)).isTrue();
      assertThat(Bundle.placeOf(bytes).map(SlotId::slot))
          .contains(parts.getFirst().header().firstSlot());
      assertThat(LedgerWire.BUNDLES.decode(bytes).getFirst().presentations()).isEqualTo(claims);
      byte[] cut = Arrays.copyOf(bytes, side.random.nextInt(bytes.length));
      assertThatThrownBy(() -> LedgerWire.BUNDLES.decode(cut)).isInstanceOf(InvalidException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGatewayThatDiesAfterAnyStepLeavesItsBatchToBePaidOnce(boolean byKeys) {
    boolean answered = false;
    for (int steps = 1; !answered; steps += 2) {
      KeyedSide keyed = new KeyedSide(Duration.ofDays(1), Double.POSITIVE_INFINITY);
      PaymentSide at = keyed.side;
      List<Receipt> batch = at.issue(3, byKeys ? KeyedSide.BANK : "bank-1");
      var sent = new SentBatch(at, 0, batch);
      long last = at.clock.tasks() + steps;
      at.clock.runUntil(() -> at.clock.tasks() >= last, Duration.ofSeconds(1));
      answered = sent.results.size() == batch.size();
      at.startGateway(0);
      at.runFor(Duration.ofSeconds(5));

      List<String> again = new SentBatch(at, 1, batch).await();
      assertThat(again).as("after %d steps", steps).isSubsetOf("executed", "already_spent");
      sent.results
          .keySet()
          .forEach(position -> assertThat(again.get(position)).isEqualTo("already_spent"));
      assertThat(keyed.executions() + at.executed().size()).isEqualTo(3);
    }
  }

  @Test
  void gatewaysThatRaceForOneBatchPayItOnce() {
    List<Receipt> batch = side.issue(50, "bank-0");
    List<SentBatch> sent =
        IntStream.range(0, PaymentSide.GATEWAYS)
            .mapToObj(gateway -> new SentBatch(side, gateway, batch))
            .toList();
    List<String> results = sent.stream().flatMap(each -> each.await().stream()).toList();
    assertThat(Collections.frequency(results, "executed")).isEqualTo(50);
    assertThat(Collections.frequency(results, "already_spent")).isEqualTo(100);
    assertThat(side.executed()).hasSize(50);
  }

  @Test
  void aBankWithLastingKeysIsAnsweredForBeforeTheLedgerHearsAndALookUpMendsALostSettlement() {
    var keyed = new KeyedSide(Duration.ofDays(1), Double.POSITIVE_INFINITY);
    List<Receipt> batch = keyed.issue(2, "A1");
    assertThat(new SentBatch(keyed.side, 0, batch).await()).containsOnly("executed");
    keyed.side.startGateway(0);
    assertThat(keyed.side.clock.await(look(keyed.side, batch.getLast())))
        .containsInstanceOf(SlotState.Held.class);

    keyed.side.runFor(Duration.ofSeconds(5));
    assertThat(keyed.side.clock.await(look(keyed.side, batch.getLast())))
        .contains(new SlotState.Settled(Fate.EXECUTED));
    assertThat(keyed.executions()).isEqualTo(2);
  }

  @Test
  void aBankWhoseKeysAreTooBriefToSendAgainIsAnsweredForOnlyOnceTheLedgerHasHeard() {
    var keyed = new KeyedSide(Duration.ofMinutes(30), Double.POSITIVE_INFINITY);
    List<Receipt> batch = keyed.issue(2, "A1");
    assertThat(new SentBatch(keyed.side, 0, batch).await()).containsOnly("executed");
    keyed.side.startGateway(0);
    assertThat(keyed.side.clock.await(look(keyed.side, batch.getLast())))
        .contains(new SlotState.Settled(Fate.EXECUTED));
  }

  private static CompletableFuture<Optional<SlotState>> look(PaymentSide at, Receipt receipt) {
    return at.on(
        1, (core, done) -> core.world().ledger().look(SlotId.of(receipt.publicPart()), done));
  }

  @Test
  void aFullBankIsReportedAndHoldsUpNeitherTheOthersNorTheLogsNextBatch() {
    side.line("bank-1").capacity = new Capacity(1, 1);
    side.line("bank-1").transferDelay = Duration.ofMillis(500);
    var sent = new SentBatch(side, 0, batchOf(side, "bank-1", "bank-1", "bank-1", "bank-0"));
    side.runFor(Duration.ofMillis(100));
    assertThat(sent.crowded).isTrue();
    assertThat(sent.taken).isTrue();
    assertThat(sent.results).containsOnlyKeys(3);
    assertThat(sent.await()).containsOnly("executed");
  }

  @Test
  void aSlowBanksPaymentsAreAttendedAndNotFenced() {
    side.line("bank-1").transferDelay = Duration.ofMillis(4500);
    assertThat(
            new SentBatch(side, 0, batchOf(side, "bank-0", "bank-1", "bank-0", "bank-1")).await())
        .containsOnly("executed");
    assertThat(side.line("bank-1").enquiries).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void aBatchThatIsPresentedAgainWhileAtItsBankMakesOneClaimAndNoEnquiry(Priority priority) {
    side.line("bank-1").transferDelay = Duration.ofSeconds(3);
    List<Receipt> batch = side.issue(100, "bank-1");
    var first = new SentBatch(side, 0, batch, _ -> true, priority);
    side.runFor(Duration.ofMillis(500));
    int claims = side.claimCalls;

    var again = new SentBatch(side, 1, batch, _ -> true, priority);
    side.runFor(Duration.ofMillis(100));
    assertThat(again.taken).isTrue();

    assertThat(again.await()).containsOnly("already_spent");
    assertThat(first.await()).containsOnly("executed");
    assertThat(side.claimCalls - claims).isEqualTo(1);
    assertThat(side.line("bank-1").enquiries).isZero();
  }

  @Test
  void aBatchThatWaitsForItsRivalTakesOverOnceThatFreezes() {
    side.line("bank-1").transferDelay = Duration.ofSeconds(2);
    List<Receipt> batch = side.issue(10, "bank-1");
    var _ = new SentBatch(side, 0, batch);
    side.runFor(Duration.ofMillis(500));
    var again = new SentBatch(side, 1, batch);
    side.runFor(Duration.ofMillis(500));

    side.loopOf(0).pause();
    side.line("bank-1").transferDelay = Duration.ofMillis(10);
    side.runFor(Duration.ofMillis(1500));

    assertThat(again.results).hasSize(10);
    assertThat(side.executed()).hasSize(10);
  }

  @Test
  void aParkedSlotOfABatchIsNotPaidNorIsABatchThatLayUnread() {
    List<Receipt> batch = batchOf(side, "bank-0", "bank-0");
    SlotId parked = SlotId.of(batch.getLast().publicPart());
    LedgerApi ledger = side.gateway(1).world().ledger();
    CompletableFuture<Boolean> parking =
        side.on(1, (_, done) -> ledger.park(ledger.shardOf(parked), List.of(parked), true, done));
    assertThat(side.clock.await(parking)).isTrue();

    side.loopOf(0).pause();
    var unread = new SentBatch(side, 0, batch);
    side.runFor(Duration.ofSeconds(8));
    side.loopOf(0).resume();
    assertThat(unread.await()).containsOnly("retry overloaded");
    assertThat(new SentBatch(side, 1, batch).await()).containsExactly("executed", "refused parked");
  }
}
