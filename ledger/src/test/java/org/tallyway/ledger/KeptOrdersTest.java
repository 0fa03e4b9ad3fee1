package org.tallyway.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.control.Freeze;
import org.tallyway.ledgerapi.Bundle;
import org.tallyway.ledgerapi.Departure;
import org.tallyway.ledgerapi.Freezes;
import org.tallyway.ledgerapi.HeldAttempt;
import org.tallyway.ledgerapi.LateExecution;
import org.tallyway.ledgerapi.LedgerActs;
import org.tallyway.ledgerapi.Retelling;
import org.tallyway.ledgerapi.ShardFreezes;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.payment.Fate;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.store.Act;
import org.tallyway.runtime.store.ActList;
import org.tallyway.runtime.store.AppendFile;
import org.tallyway.spend.Presentation;
import org.tallyway.spend.Presentation.SealCheck;
import org.tallyway.spend.Settlement;
import org.tallyway.spend.Settlement.Ending;
import org.tallyway.spend.SlotState;
import org.tallyway.testkit.MemoryDirectory;
import org.tallyway.testkit.SimulatedHttp;
import org.tallyway.testkit.replication.MemoryGroup;

/** What a rollback does to orders of which only the payment side knows. No log runs here. */
class KeptOrdersTest extends WitnessedShard {
  private static final String ORDERS = "witness-0-orders";
  private static final Freeze FREEZE = new Freeze("f", "", "why", "ann", 1, 0);
  private static final Optional<SlotState> FORGOTTEN = Optional.of(new SlotState.Forgotten());

  private final SimulatedHttp http = new SimulatedHttp(network);
  private MemoryGroup backup = group.copy(outside);
  private int barredWindows;
  private int doors;

  KeptOrdersTest() {
    super(true);
  }

  @Test
  void aFreezeThatOnlyTheLedgerHadOutlastsARollback() {
    offer(FREEZE);

    rollBackAndResume();

    assertThat(freezes().freezes().standing()).containsExactly(FREEZE);
    assertThat(claim(LATER_SLOT)).contains(new SlotState.Frozen());
  }

  @Test
  void aFreezeThatWasLiftedSinceTheBackupStaysLifted() {
    offer(FREEZE);
    backup = group.copy(outside);
    offer(FREEZE.liftedAt(2));

    rollBackAndResume();

    assertThat(claim(LATER_SLOT)).isEqualTo(GRANTED);
  }

  /** A log node that missed the lifting must hear of it, to freeze under a new id. */
  @Test
  void withNoBoardAFreezeStopsTheMoneyUnconfirmedAndALiftedOneIsStillSaidToBeLifted() {
    offer(FREEZE);
    offer(FREEZE.liftedAt(2));
    board.behindUntil = Long.MAX_VALUE;
    assertThat(claim(1)).isEqualTo(GRANTED);

    offer(FREEZE);
    var next = new Freeze("g", "", "why", "ann", 3, 0);
    var offer = new ShardFreezes.Offer(Freezes.of(next), ShardFreezes.Lack.NONE, next.id());
    var confirmed = new CompletableFuture<Optional<ShardFreezes>>();
    gateway.freezes(0, offer, confirmed::complete);
    clock.runFor(Duration.ofMillis(50));

    assertThat(claim(2)).contains(new SlotState.Frozen());
    assertThat(clock.await(confirmed)).isEmpty();
  }

  @Test
  void theFeedKeepsEveryOrderInItsPlaceThoughNoLogHasCopiedIt() {
    record("before", "");
    backup = group.copy(outside);
    IntStream.range(0, 700).forEach(i -> record("rule " + i, "private words ".repeat(70)));
    List<ActList.Placed> before = acts();

    rollBackAndResume();

    List<ActList.Placed> after = acts();
    assertThat(after.subList(0, after.size() - 1)).hasSize(701).isEqualTo(before);
    assertThat(lastResumption().bool("all_orders_kept")).isTrue();
    assertThat(linksOn("east")).noneMatch(link -> new String(link, UTF_8).contains("private"));
  }

  @Test
  void aCancellationThatWentStraightToAGatewayOutlastsARulingOfNotExecuted() {
    assertThat(cancel(1)).isEqualTo(CANCELLED);

    rollBackAndResume();
    ruleNotExecuted(1, 2);

    assertThat(claim(1)).isEqualTo(CANCELLED);
    assertThat(claim(2)).as("one that nobody cancelled").isEqualTo(GRANTED);
  }

  @Test
  void soDoesOneThatFollowedTheReleaseOfAnAttemptWhichTheBackupHolds() {
    assertThat(claim(1)).isEqualTo(GRANTED);
    backup = group.copy(outside);
    settle(new Settlement(slot(1), heldAttempt(1), Ending.RELEASED));
    assertThat(cancel(1)).isEqualTo(CANCELLED);

    rollBackAndResume();

    assertThat(look(1)).isEqualTo(CANCELLED);
  }

  @Test
  void aCancellationThatMetAForgottenGrantIsOnlyAWish() {
    assertThat(claim(1)).isEqualTo(GRANTED);
    assertThat(cancel(1).orElseThrow()).isInstanceOf(SlotState.Held.class);
    pause();

    rollBackAndResume();

    assertThat(look(1)).as("it may have been paid").isEqualTo(FORGOTTEN);
    ruleNotExecuted(1);
    claimForLog(1);
    pause();
    assertThat(look(1)).isEqualTo(CANCELLED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCancellationWaitsForWhatABankPaidLateThoughTheBackupIsOlderThanThatBank(boolean paidLate) {
    retell(Retelling.offer("east"));
    assertThat(present(1, new Presentation.Claim("east", 7))).isEqualTo(GRANTED);
    settle(new Settlement(slot(1), 7, Ending.RELEASED));
    assertThat(cancel(1)).isEqualTo(CANCELLED);
    List<LateExecution> words =
        paidLate ? List.of(new LateExecution(slot(1), 7, "east", true)) : List.of();
    retell(new Retelling("east", words, Retelling.NONE));
    pause();
    Optional<SlotState> truth = look(1);
    assertThat(truth).contains(new SlotState.Settled(paidLate ? Fate.EXECUTED : Fate.CANCELLED));

    rollBackAndResume();

    assertThat(look(1)).isEqualTo(UNWITNESSED);
    retell(new Retelling("east", words, retell(Retelling.offer("east"))));
    pause();
    assertThat(look(1)).isEqualTo(truth);
  }

  @Test
  void aRulingOfNotExecutedIsNeverReplayed() {
    assertThat(claim(2)).isEqualTo(GRANTED);
    rollBackAndResume();
    backup = group.copy(outside);
    ruleNotExecuted(1);
    assertThat(claim(1)).isEqualTo(GRANTED);

    rollBackAndResume();

    assertThat(claim(1)).isEqualTo(FORGOTTEN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aParkingThatWasLiftedStaysLiftedAndOneThatWasMadeStands(boolean besideAnAttempt) {
    long attempt = 7;
    if (besideAnAttempt) {
      assertThat(present(1, new Presentation.Claim("bank-0", attempt))).isEqualTo(GRANTED);
    }
    park(List.of(slot(1)), true);
    backup = group.copy(outside);
    park(List.of(slot(1)), false);
    park(
        LongStream.range(2, 5000).filter(n -> n != 9).mapToObj(WitnessedShard::slot).toList(),
        true);

    rollBackAndResume();
    ruleNotExecuted(1, 2, 9, 4999);
    settle(new Settlement(slot(1), attempt, Ending.RELEASED));

    assertThat(List.of(claimForLog(1), claimForLog(9))).containsOnly(GRANTED);
    assertThat(List.of(claimForLog(2), claimForLog(4999)))
        .containsOnly(Optional.of(new SlotState.Parked()));
  }

  @Test
  void ordersOutlastASecondRollbackToTheSameBackup() {
    assertThat(cancel(1)).isEqualTo(CANCELLED);
    rollBackAndResume();
    offer(FREEZE);

    rollBackAndResume();

    assertThat(look(1)).isEqualTo(CANCELLED);
    assertThat(freezes().freezes().standing()).containsExactly(FREEZE);
    assertThat(lastResumption().bool("all_orders_kept")).isTrue();
  }

  @Test
  void aWatchWithAnEmptyDiskFetchesEveryOrderAndCanThenStandInForTheOther() {
    assertThat(cancel(1)).isEqualTo(CANCELLED);
    startWatch("east", new MemoryDirectory());
    pause();
    down.add("west");

    rollBackAndResume();

    assertThat(look(1)).isEqualTo(CANCELLED);
  }

  @Test
  void aShardThatCannotGetAFreezeBackGrantsNothingUntilAPersonHasChecked() {
    offer(FREEZE);

    loseTheWatchesToo();
    JsonValue answer = rollBackAndResume();

    assertThat(answer.bool("may_lack_freezes")).isTrue();
    assertThat(lastResumption().number("orders_lost")).isEqualTo(1);
    assertThat(claim(LATER_SLOT)).isEmpty();
    assertThat(leader().health().concerns()).anyMatch(its -> its.contains("--freezes-checked"));
    post("/v1/shard/freezes-checked", "{}");
    assertThat(claim(LATER_SLOT)).isEqualTo(GRANTED);
  }

  @Test
  void aShardThatCannotGetACancellationBackFreesNoEarlierSlotEvenAfterASecondRollback() {
    assertThat(present(2, new Presentation.Claim("bank-0", 7))).isEqualTo(GRANTED);
    backup = group.copy(outside);
    assertThat(cancel(1)).isEqualTo(CANCELLED);
    pause();

    loseTheWatchesToo();
    assertThat(rollBackAndResume().bool("may_lack_cancellations")).isTrue();
    assertThat(claim(LATER_SLOT)).as("it has lost no freeze").isEqualTo(GRANTED);
    rollBackAndResume();
    ruleNotExecuted(1, 2, LATER_SLOT + 1);
    assertThat(share(2, 7)).isFalse();
    settle(new Settlement(slot(2), 7, Ending.RELEASED));
    pause();

    assertThat(List.of(claim(1), claim(2))).containsOnly(CANCELLED);
    assertThat(claim(LATER_SLOT + 1)).isEqualTo(GRANTED);
  }

  @Test
  void norOneWhoseAttemptIsTakenBackFromItsFile() {
    assertThat(present(1, new Presentation.Claim("bank-0", 7))).isEqualTo(GRANTED);
    backup = group.copy(outside);
    assertThat(cancel(2)).isEqualTo(CANCELLED);
    pause();
    loseTheWatchesToo();
    rollBackAndResume();
    ruleNotExecuted(1);

    assertThat(this.<Boolean>await(done -> gateway.takeBack(0, List.of(slot(1)), done))).isTrue();
    var withdrawal =
        new Departure(
            new HeldAttempt(slot(1), 7), "bank-0", Departure.UNNAMED, Departure.CANCELLED);
    gateway.depart(0, List.of(withdrawal), _ -> {});
    pause();

    assertThat(claim(1)).isEqualTo(CANCELLED);
  }

  @Test
  void withNoWitnessAnAdminsOrderIsRefusedAndACancellationsRecordIsTaken() {
    down.addAll(pinned);
    down.addAll(MemoryBoard.NAMES);
    clock.runFor(Duration.ofSeconds(10));

    for (String caller : List.of(LedgerActs.ADMIN, LedgerActs.GATEWAY)) {
      Act act = Act.of(outside.utcMillis(), caller, "order", "", _ -> {});
      assertThat(this.<Boolean>await(done -> gateway.record(0, act, done)))
          .isEqualTo(caller.equals(LedgerActs.GATEWAY));
    }
    assertThat(acts()).map(each -> each.act().caller()).containsExactly(LedgerActs.GATEWAY);
  }

  @Test
  void aBackupFromAReleaseThatKeptNoOrdersIsNeverSureAndStillGetsLaterFreezesBack() {
    backup = new MemoryGroup(outside);
    for (byte[] entry : group.commands()) {
      var older = new ArrayList<>(Command.split(entry));
      older.removeIf(command -> command.type() == Command.Type.BEGIN_ORDERS);
      backup.append(Command.join(older));
    }
    offer(FREEZE);

    JsonValue answer = rollBackAndResume();

    assertThat(answer.bool("may_lack_freezes")).isTrue();
    assertThat(answer.bool("may_lack_cancellations")).isTrue();
    assertThat(freezes().freezes().standing()).containsExactly(FREEZE);
  }

  @Test
  void aCancellationThatTheBoardHadYetToCountIsNotUndoneWhenTheWatchesGoBackToo() {
    Runnable putBack = snapshotOfTheSite();
    assertThat(claim(2)).isEqualTo(GRANTED);
    pause();
    board.behindUntil = Long.MAX_VALUE;
    assertThat(cancel(1)).isEqualTo(CANCELLED);
    putBack.run();
    board.behindUntil = Long.MIN_VALUE;

    rollBackAndResume();
    ruleNotExecuted(1);

    assertThat(claim(1)).isEqualTo(CANCELLED);
  }

  @Test
  void aStaleWatchWithTheRightCountOfTheWrongOrdersIsNotBelieved() {
    offer(FREEZE);
    offer(FREEZE.liftedAt(2));
    IntStream.range(0, 10).forEach(_ -> record("rule", ""));
    List<byte[]> stale = linksOn("east");
    loseTheWatchesToo();
    rollBackAndResume();
    post("/v1/shard/freezes-checked", "{}");
    offer(new Freeze("g", "", "why", "ann", 3, 0));
    assertThat(linksOn("east").size()).isLessThan(stale.size());

    start(backup);
    pinned.forEach(watch -> startWatchWith(watch, stale));

    assertThat(rollBackAndResume().bool("may_lack_freezes")).isTrue();
    assertThat(claim(2 * LATER_SLOT)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"cut short", "reordered", "changed"})
  void aLiftingIsNotReplayedFromAChainThatIsNotWhole(String damage) {
    offer(FREEZE);
    backup = group.copy(outside);
    offer(FREEZE.liftedAt(2));
    offer(new Freeze("g", "", "why", "ann", 3, 0));
    var links = new ArrayList<>(linksOn("east"));
    switch (damage) {
      case "cut short" -> links.removeLast();
      case "reordered" -> Collections.swap(links, links.size() - 1, links.size() - 2);
      default -> links.getLast()[40] ^= 1;
    }
    start(backup);
    pinned.forEach(watch -> startWatchWith(watch, links));

    assertThat(rollBackAndResume().bool("may_lack_freezes")).isTrue();
    assertThat(freezes().freezes().standing()).containsExactly(FREEZE);
  }

  @Test
  void watchesThatKeepNoOrdersStopNoPaymentAndConfirmNoOrderThoughTheBoardCountsIt() {
    pinned.forEach(this::startWatchOfRelease040);
    pause();
    board.behindUntil = Long.MAX_VALUE;

    assertThat(cancel(1)).isEqualTo(UNWITNESSED);
    assertThat(claim(2)).isEqualTo(GRANTED);
    board.behindUntil = Long.MIN_VALUE;
    pause();
    int writes = board.writes;
    assertThat(cancel(3)).isEqualTo(UNWITNESSED);
    assertThat(board.writes).isGreaterThan(writes);

    assertThat(rollBackAndResume().bool("may_lack_cancellations")).isTrue();
    ruleNotExecuted(1);
    assertThat(claim(1)).isEqualTo(UNWITNESSED);
    assertThat(claim(LATER_SLOT)).isEqualTo(GRANTED);

    startWatch("east", disk("east"));
    pause();
    assertThat(claim(1)).isEqualTo(CANCELLED);
  }

  /** The last block is older than the snapshots, so only notes know that an order followed. */
  @Test
  void aSiteThatGoesBackBesideAStalledBoardKnowsThatItLacksACancellation() {
    assertThat(cancel(1)).isEqualTo(CANCELLED);
    clock.runFor(Duration.ofSeconds(2));
    board.behindUntil = Long.MAX_VALUE;
    clock.runFor(Lease.LENGTH);
    Runnable putBack = snapshotOfTheSite();
    assertThat(cancel(2)).isEqualTo(CANCELLED);
    clock.runFor(Duration.ofSeconds(4));

    putBack.run();
    assertRolledBack();
    awaitStillness();

    assertThat(
            post("/v1/shard/resume", "{\"reserved_windows\": [1]}").bool("may_lack_cancellations"))
        .isTrue();
  }

  /**
   * A shard gets ahead of all but east and one board node, and grants none of that. A copy then
   * opens without those two, and confirms orders. The first disks return, and their note has the
   * greater index.
   */
  @ParameterizedTest
  @ValueSource(strings = {"cancellation", "freeze", "freeze that no watch has"})
  void aNoteOfAHistoryThatWasGivenUpHidesNoOrderThatABlockCounted(String order) {
    record("before", "");
    pause();
    down.add("west");
    board.behindUntil = Long.MAX_VALUE;
    board.slow.addAll(MemoryBoard.NAMES.subList(1, 7));
    MemoryGroup copy = group.copy(outside);
    for (int slot = 100; slot < 140; slot++) {
      var claim = new Presentation.Claim("bank-0", slot);
      var shown = new Presentation(slot(slot), new Hash(1, slot, 0, 0), SealCheck.MATCHES, claim);
      gateway.present(0, List.of(new Bundle(List.of(shown), new byte[20])), (_, _) -> {});
      clock.runFor(Duration.ofMillis(50));
    }
    backup = group.copy(outside);
    down.addAll(REPLICAS);
    clock.runFor(Lease.LENGTH);

    board.behindUntil = Long.MIN_VALUE;
    board.slow.clear();
    start(copy);
    down.clear();
    down.addAll(List.of("east", MemoryBoard.NAMES.getFirst()));
    clock.runFor(Duration.ofSeconds(8));
    if (order.equals("cancellation")) {
      assertThat(cancel(2)).isEqualTo(CANCELLED);
    } else {
      offer(FREEZE);
    }
    pause();

    down.clear();
    if (order.equals("freeze that no watch has")) {
      loseTheWatchesToo();
    }
    JsonValue answer = rollBackAndResume();

    switch (order) {
      case "cancellation" -> {
        ruleNotExecuted(2);
        assertThat(claim(2)).isEqualTo(CANCELLED);
      }
      case "freeze" -> assertThat(claim(LATER_SLOT)).contains(new SlotState.Frozen());
      default -> {
        assertThat(claim(LATER_SLOT)).isEmpty();
        assertThat(answer.bool("may_lack_freezes")).isTrue();
      }
    }
  }

  /**
   * A site is copied with its watches, and resumed as it loses the board. The original then runs
   * again, which voids that, and confirms an order. It is lost for good, so the copy is resumed
   * once more.
   */
  @ParameterizedTest
  @ValueSource(strings = {"cancellation", "freeze"})
  void aVoidResumptionHidesNoOrderThatTheOriginalConfirmedAfterIt(String order) {
    record("before", "");
    pause();
    backup = group.copy(outside);
    assertThat(claim(1)).isEqualTo(GRANTED);
    pause();
    Runnable original = snapshotOfTheSite();
    start(backup);
    assertRolledBack();
    awaitStillness();
    down.addAll(MemoryBoard.NAMES);
    post("/v1/shard/resume", "{\"reserved_windows\": [1]}");
    pause();
    Runnable copy = snapshotOfTheSite();

    original.run();
    down.clear();
    pause();
    if (order.equals("cancellation")) {
      assertThat(cancel(2)).isEqualTo(CANCELLED);
    } else {
      offer(FREEZE);
    }
    pause();

    copy.run();
    assertRolledBack();
    awaitStillness();
    post("/v1/shard/resume", "{\"reserved_windows\": [1]}");
    pause();

    if (order.equals("cancellation")) {
      ruleNotExecuted(2);
      assertThat(claim(2)).isEqualTo(CANCELLED);
    } else {
      assertThat(claim(LATER_SLOT)).isNotEqualTo(GRANTED);
    }
  }

  /** Shows the shard only the calls that a watch of that release makes. */
  private void startWatchOfRelease040(String name) {
    startWatch(name, disk(name), rpc -> new Withholding(rpc, "ledger.keepOrders"));
  }

  private void loseTheWatchesToo() {
    start(backup);
    pinned.forEach(watch -> startWatch(watch, new MemoryDirectory()));
  }

  private void startWatchWith(String watch, List<byte[]> links) {
    AppendFile file = disk(watch).open(ORDERS);
    file.truncate(0);
    file.appendAll(links);
    startWatch(watch, disk(watch));
  }

  private List<byte[]> linksOn(String watch) {
    AppendFile file = disk(watch).open(ORDERS);
    return file.readAll(0, file.size());
  }

  private JsonValue rollBackAndResume() {
    start(backup);
    assertRolledBack();
    awaitStillness();
    JsonValue answer =
        post("/v1/shard/resume", "{\"reserved_windows\": [" + ++barredWindows + "]}");
    pause();
    return answer;
  }

  private JsonValue post(String path, String json) {
    String door = "door-" + doors++;
    new ShardRoutes(leader(), () -> 1).addTo(http.listen(door, shardLoop));
    var request =
        Request.post(
            URI.create("http://" + door), path, json.getBytes(UTF_8), Duration.ofSeconds(5));
    var answer = (HttpResult.Answered) clock.await(http.client("admin", outside).send(request));
    assertThat(answer.response().status()).isEqualTo(200);
    return Json.parse(answer.response().body());
  }

  /** Asks again for a moment, as a gateway does. */
  private Optional<SlotState> cancel(long slot) {
    Optional<SlotState> state = present(slot, new Presentation.Cancel());
    for (int waits = 0; waits < 30 && state.equals(UNWITNESSED); waits++) {
      clock.runFor(Duration.ofMillis(10));
      state = look(slot);
    }
    return state;
  }

  private Optional<SlotState> claimForLog(long slot) {
    return present(slot, new Presentation.Claim("bank-0", random.nextLong(), "", true));
  }

  private void ruleNotExecuted(long... slots) {
    for (long number : slots) {
      settle(Settlement.ofForgotten(slot(number), Ending.RELEASED));
    }
    pause();
  }

  private long retell(Retelling told) {
    return this.<Optional<Long>>await(done -> gateway.retell(0, told, done)).orElseThrow();
  }

  private void park(List<SlotId> slots, boolean parked) {
    assertThat(this.<Boolean>await(done -> gateway.park(0, slots, parked, done))).isTrue();
  }

  private void offer(Freeze freeze) {
    var offer = new ShardFreezes.Offer(Freezes.of(freeze), ShardFreezes.Lack.NONE, freeze.id());
    assertThat(this.<Optional<ShardFreezes>>await(done -> gateway.freezes(0, offer, done)))
        .isPresent();
  }

  private ShardFreezes freezes() {
    var offer = new ShardFreezes.Offer(Freezes.NONE, ShardFreezes.Lack.NONE, "");
    return this.<Optional<ShardFreezes>>await(done -> gateway.freezes(0, offer, done))
        .orElseThrow();
  }

  private void record(String action, String reason) {
    Act act = Act.of(outside.utcMillis(), LedgerActs.ADMIN, action, reason, _ -> {});
    assertThat(this.<Boolean>await(done -> gateway.record(0, act, done))).isTrue();
  }

  private List<ActList.Placed> acts() {
    var all = new ArrayList<ActList.Placed>();
    List<ActList.Placed> page;
    do {
      long after = all.isEmpty() ? 0 : all.getLast().place();
      page =
          this.<Optional<List<ActList.Placed>>>await(done -> gateway.acts(0, after, done))
              .orElseThrow();
    } while (all.addAll(page));
    return all;
  }

  private JsonValue lastResumption() {
    Act last = acts().getLast().act();
    assertThat(last.action()).isEqualTo(LedgerActs.RESUME_SHARD);
    return Json.parse(last.details().array());
  }

  private <T> T await(Consumer<Consumer<T>> call) {
    var result = new CompletableFuture<T>();
    call.accept(result::complete);
    return clock.await(result);
  }
}
