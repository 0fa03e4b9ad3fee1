package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.log.DecisionResult.Issued;
import org.tallyway.client.log.DecisionResult.Refused;
import org.tallyway.client.payout.Respelt;
import org.tallyway.client.payout.Spelling;
import org.tallyway.log.ids.Unmarked;
import org.tallyway.log.intake.LookUps;
import org.tallyway.log.state.Command;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.AccountForm;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.json.Json;

/** A new id is told from every other spelling of one that the log holds. */
class RespeltIdsTest {
  private static final PaymentResult BARRED = new PaymentResult.Barred();
  private static final List<String> RANDOM = numbered("po_1Nv0FGq9RKhg-", 40);

  private Rig rig = new Rig(1, 2);

  @Test
  void anIrregularIdIsFoundInEachOtherLetterCaseWhateverItsLane() {
    assertThat(respelt(capitals(RANDOM), "w")).isEmpty();
    log(RANDOM);

    assertThat(respelt(capitals(RANDOM), "W")).isEqualTo(capitals(RANDOM));
    assertThat(respelt(capitals(RANDOM), "00w")).isEqualTo(capitals(RANDOM));
    assertThat(respelt(RANDOM, "w")).isEmpty();
    assertThat(respelt(capitals(RANDOM), "another")).isEmpty();
    assertThat(respelt(List.of("PO_1NV0FGQ9RKHG-40"), "w")).isEmpty();
  }

  @Test
  void itIsFoundUnderAWorkersNumberThatHasLostItsZeros() {
    assertThat(rig.decide(decision("po_1Nv0FGq9RKhg", "007", "A1"))).isInstanceOf(Issued.class);

    assertThat(respelt(List.of("PO_1NV0FGQ9RKHG"), "7")).hasSize(1);
    assertThat(respelt(List.of("PO_1NV0FGQ9RKHG"), "8")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "Wage-Jan-18,Łukasz,WAGE-JAN-18,?ukasz",
    "po_1Nv0FGq9RKhg,MAR-01,po_1nv0fgq9rkhg,1-Mar",
    "#1001,7.10,1001,7.1"
  })
  void anIdIsFoundByItsAccountIfItsWorkerIsChangedToo(
      String id, String worker, String respelt, String changed) {
    assertThat(rig.decide(decision(id, worker, "0012345"))).isInstanceOf(Issued.class);

    for (String account : List.of("0012345", "12345")) {
      assertThat(ask(List.of(Spelling.of(decision(respelt, changed, account)))).found())
          .containsExactly(respelt);
    }
    assertThat(ask(List.of(Spelling.of(decision(respelt, changed, "12346")))))
        .isEqualTo(Respelt.NONE);
  }

  @Test
  void anotherPersonsIdIsNotNamedInPlaceOfTheRowsOwnTwin() {
    for (String id : List.of("k7qx", "m8ry")) {
      assertThat(rig.decide(decision(id, "ann", "A1"))).isInstanceOf(Issued.class);
    }
    for (String id : List.of("K7qx", "M8RY")) {
      assertThat(rig.decide(decision(id, "bo", "A2"))).isInstanceOf(Issued.class);
    }

    assertThat(ask(List.of("K7QX", "M8ry"), "bo"))
        .isEqualTo(new Respelt(Set.of("K7QX", "M8ry"), Map.of(), Set.of()));
  }

  @Test
  void marksBarNoDecision() {
    log(List.of("payRun-7"));

    for (int run = 0; run < 2; run++) {
      assertThat(respelt(List.of("PayRun-7", "payRun–7"), "w")).hasSize(2);
    }
    logOtherPayments(List.of("payrun-7", "PayRun-7"));
    assertThat(respelt(List.of("payrun-7", "PayRun-7", "payRun-7"), "w")).isEmpty();
    rig.assertSealsMatchReceipts();
  }

  @Test
  void anIdIsFoundWithOtherMarksOrAccentsAndInAnotherCodePage() {
    log(List.of("*café-7", "mÃ¼ller-8", "lukasz-9"));

    List<String> changed =
        List.of(
            "café-7",
            "> CAFÉ–7",
            "#cafÃƒÂ©-7",
            "cafe-7",
            "MÜLLER-8",
            "m√ºller-8",
            "muller-8",
            "łukasz-9");
    assertThat(respelt(changed, "w")).isEqualTo(changed);
    assertThat(respelt(List.of("*café-7", "mÃ¼ller-8", "cafa-7", "mäller-8"), "w")).isEmpty();
  }

  @Test
  void anIdThatNoTableSentIsFoundAfterManyLaterPayments() {
    log(List.of("po_1Nv0FGq9RKhg", "payoutID-17"));
    log(numbered("later-", 100));

    assertThat(respelt(List.of("PO_1NV0FGQ9RKHG", "payoutid-17"), "w")).hasSize(2);
  }

  @Test
  void aPayoutOnThePlainPathLeavesItsMarksAndARegularOneAddsNothingToItsCommand() {
    List<Command> seen = new ArrayList<>();
    rig.commands =
        bytes -> {
          seen.add(Decoder.parse(bytes, Command::decode));
          return bytes;
        };
    var engine = new RigEngine(rig, rig.node(0));
    List.of("wk01-17", "01HZX3K9QW7RTB5NMC2VJD8FYA", "10042")
        .forEach(id -> engine.pay(Rig.decision(id)));
    assertThat(seen).noneMatch(Command.WithMarks.class::isInstance);

    RANDOM.forEach(id -> engine.pay(Rig.decision(id)));

    assertThat(respelt(capitals(RANDOM), "w")).isEqualTo(capitals(RANDOM));
  }

  @Test
  void aRowThatGetsNoSlotLeavesNoMark() {
    assertThat(cancel("tr_aBc12")).isEqualTo(BARRED);
    Decision other =
        Decision.of(
            "tr_aBc12", "v", Rig.decision("x").kind(), 1, "EUR", Rig.BANK, "A1", null, null, null);
    assertThat(rig.decide(other)).isInstanceOf(Refused.class);

    assertThat(cancel("TR_ABC12")).isEqualTo(BARRED);
  }

  @Test
  void aBarInAnyLetterCaseHoldsBackEveryWorkersRow() {
    assertThat(List.of(cancel("payoutID-17"), cancel("wk-18"))).containsOnly(BARRED);

    assertThat(respelt(List.of("PAYOUTID-17", "Wk-18", "payoutID-18"), "anyone"))
        .containsExactly("PAYOUTID-17", "Wk-18");
  }

  @Test
  void oneMarkMayComeThousandsOfTimes() {
    List<String> ids =
        IntStream.range(1, 4095)
            .mapToObj(
                bits -> {
                  var id = new StringBuilder();
                  IntStream.range(0, 12)
                      .forEach(at -> id.append((bits >> at & 1) == 0 ? 'x' : 'X'));
                  return id.toString();
                })
            .toList();
    logOtherPayments(ids);
    log(numbered("later-", 100));

    assertThat(respelt(List.of("xxxxxxxxxxxx", "xxxxxxxxxxx"), "w"))
        .containsExactly("xxxxxxxxxxxx");
    logOtherPayments(ids);
    rig.assertSealsMatchReceipts();
  }

  @Test
  void marksAreFoundInALaneThatHasCededTheirIds() {
    log(RANDOM);
    rig.startLanes(4);
    rig.board.addLanes(4);
    rig.run(14);
    List<String> later = numbered("tr_aBc12-", 40);
    log(later);

    assertThat(respelt(capitals(RANDOM), "w")).isEqualTo(capitals(RANDOM));
    assertThat(respelt(capitals(later), "w")).isEqualTo(capitals(later));
  }

  @Test
  void marksOutlastTheLossOfEveryIndex() {
    rig = new Rig(1, 1);
    log(RANDOM.subList(0, 20));
    rig.nodes.forEach(RigNode::persist);
    assertThat(cancel("payoutID-17")).isEqualTo(BARRED);
    log(RANDOM.subList(20, 40));
    rig.nodes.forEach(RigNode::persist);
    rig.nodes.forEach(RigNode::crash);
    rig.nodes.forEach(node -> node.idsUnopenable = true);
    rig.node(0).group.allowFlaws();
    rig.nodes.forEach(RigNode::restart);
    rig.node(0).lead();
    rig.run(8);

    assertThat(respelt(capitals(RANDOM), "w")).isEqualTo(capitals(RANDOM));
    assertThat(respelt(List.of("payoutid-17"), "w")).hasSize(1);
  }

  @Test
  void marksDoNotKeepALaneThatHasLostEveryIndexFromSealing() {
    rig = new Rig(1, 1);
    rig.decide(Rig.decision("payRun-1"));
    rig.decide(Rig.decision("payRun-2"));
    rig.nodes.forEach(RigNode::persist);
    rig.decide(Rig.decision("payRun-3"));
    rig.nodes.forEach(RigNode::crash);
    rig.nodes.forEach(node -> node.idsUnopenable = true);
    rig.node(0).group.allowFlaws();
    rig.nodes.forEach(RigNode::restart);
    rig.node(0).lead();
    rig.run(60);

    assertThat(respelt(capitals(numbered("payRun-", 4)), "w"))
        .containsExactly("PAYRUN-1", "PAYRUN-2", "PAYRUN-3");
    rig.assertSealsMatchReceipts();
  }

  @Test
  void aRestoredLaneGetsItsMarksFromAWatch() {
    rig = new Rig(1, 1);
    var backups = new Backups(rig);
    List<RigNode> old = backups.take();
    log(RANDOM);
    rig.pause();
    assertThat(cancel("payoutID-17")).isEqualTo(BARRED);

    backups.restore(old);

    assertThat(respelt(capitals(RANDOM), "w")).isEqualTo(capitals(RANDOM));
    assertThat(respelt(List.of("payoutid-17"), "w")).hasSize(1);
  }

  @Test
  void oldEntriesAreMarkedThroughAPauseAndChangesOfLeader() {
    asAnEarlierRelease(1);
    List<String> ids = numbered("payoutID-", 2500);
    log(ids.subList(0, 1200));
    log(ids.subList(1200, 2500));
    rig.pause();
    upgrade();
    rig.run(3);
    assertThat(unmarked().below()).as("in a pause").isPositive();

    rig.order(rig.node(0), Control.Order.RESUME);
    for (int turn = 0; turn < 100 && unmarked().below() > 0; turn++) {
      rig.run(rig.random.nextDouble(1.2));
      rig.nodes.forEach(RigNode::persist);
      rig.replaceLeader(0);
      rig.run(0.1);
    }
    rig.run(3);

    assertThat(unmarked().hasAny()).isFalse();
    assertThat(respelt(capitals(ids), "w")).isEqualTo(capitals(ids));
    assertThat(cancel("PAYOUTID-0")).isInstanceOf(PaymentResult.Refused.class);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "'#1001'|##1001",
        "-Vx3k|#-Vx3k",
        "'#wk06-17'|Wk06–17",
        "-wk06-17|-WK06–17",
        "payRun-7|#PAYRUN–7",
        "pay-2027-W01-17|PAY-2027-W01-17",
        "PayRun-W01-7|payrun-w01-7",
        "eu-weeklyPayRun7|Eu-Weeklypayrun7",
        "Wage-Jan-18|wage-jan-18",
        "pay-0B1E7C52-9D3A-4F60-8A11-5C2E9F7D4B30|pay-0b1e7c52-9d3a-4f60-8a11-5c2e9f7d4b30",
        "wk-müller|WK-M眉LLER",
        "wk01-mÃ¼ller|wk01-müller",
        "=\"007\"|007"
      })
  void anOldBarIsStillGuessedAt(String barred, String id) {
    asAnEarlierRelease(1);
    assertThat(cancelExactly(barred)).isEqualTo(BARRED);
    upgrade();
    rig.run(5);

    assertThat(unmarked()).isEqualTo(new Unmarked(0, true, false));
    assertThat(ask(List.of(id), "w").heldAs()).containsEntry(id, barred);
  }

  @Test
  void untilThenAnOldIdIsFoundAmongItsAccountsEntriesWhateverItsLane() {
    asAnEarlierRelease(2);
    log(RANDOM);

    assertThat(inAccount("a1", capitals(RANDOM)).found())
        .containsExactlyInAnyOrderElementsOf(capitals(RANDOM));
    assertThat(inAccount("A1", RANDOM)).isEqualTo(Respelt.NONE);
    assertThat(inAccount("A1", List.of("PO_1NV0FGQ9RKHG-40"))).isEqualTo(Respelt.NONE);
    assertThat(inAccount("A2", capitals(RANDOM))).isEqualTo(Respelt.NONE);
    var nowhere = Optional.of(new Spelling.Payee("no-such-bank", "A1"));
    assertThat(ask(capitals(RANDOM).stream().map(id -> new Spelling(id, "w", nowhere)).toList()))
        .isEqualTo(Respelt.NONE);
    assertThat(rig.decide(Rig.decision(capitals(RANDOM).getFirst(), 1, 7)))
        .isInstanceOf(Issued.class);
  }

  @Test
  void untilThenARowIsClearedOnlyByAllOfItsAccountsUnmarkedEntries() {
    asAnEarlierRelease(1);
    log(List.of("payoutID-17", "po_1Nv0FGq9RKhg"));
    log(numbered("later-", 100));
    log(List.of("payoutID-18"));
    List<String> ids = List.of("PAYOUTID-17", "PO_1NV0FGQ9RKHG", "payoutid-18", "payoutid-19");
    var exact = new Respelt(Set.copyOf(ids.subList(0, 3)), Map.of(), Set.of());
    assertThat(inAccount("A1", ids)).isEqualTo(exact);

    log(numbered("more-than-are-read-", 200));
    assertThat(inAccount("A1", ids)).matches(answer -> ids.stream().noneMatch(answer::clears));
    assertThat(inAccount("A2", List.of("payoutid-19"))).isEqualTo(Respelt.NONE);

    upgrade();
    rig.run(5);
    assertThat(inAccount("A1", ids)).isEqualTo(exact);
  }

  @Test
  void anOldEntryThatIsNotSealedYetLetsNoRowPass() {
    asAnEarlierRelease(1);
    assertThat(rig.decide(Rig.decision("po_1Nv0FGq9RKhg"))).isInstanceOf(Issued.class);

    assertThat(inAccount("A1", List.of("PO_1NV0FGQ9RKHG")).clears("PO_1NV0FGQ9RKHG")).isFalse();
  }

  @Test
  void untilThenOnlyAnExactIdIsBarred() {
    asAnEarlierRelease(1);
    log(List.of("payoutID-17", "wk-1"));

    assertThat(cancel("payoutid-17"))
        .isInstanceOfSatisfying(
            PaymentResult.Retry.class, retry -> assertThat(retry.detail()).contains("exact"));
    assertThat(cancel("wk-1")).isInstanceOf(PaymentResult.Cancelled.class);
    assertThat(cancelExactly("wk-2")).isEqualTo(BARRED);

    upgrade();
    rig.run(5);
    assertThat(cancel("payoutid-17")).isInstanceOf(PaymentResult.Refused.class);
    assertThat(cancel("wk-3")).isEqualTo(BARRED);
  }

  @Test
  void aLaneThatIsRestoredFromBeforeTheUpgradeMarksWhatCameOnEitherSide() {
    asAnEarlierRelease(1);
    log(List.of("payoutID-1"));
    var backups = new Backups(rig);
    List<RigNode> old = backups.take();
    log(List.of("payoutID-2"));
    rig.pause();
    upgrade();
    rig.run(3);
    assertThat(cancelExactly("payoutID-3")).isEqualTo(BARRED);

    backups.restore(old);
    rig.order(rig.node(0), Control.Order.RESUME);
    rig.run(8);

    List<String> ids = List.of("PAYOUTID-1", "PAYOUTID-2", "PAYOUTID-3");
    assertThat(respelt(ids, "w")).isEqualTo(ids);
  }

  @Test
  void aSpellingThatAnEarlierReleaseKeptIsStillFound() {
    asAnEarlierRelease(1);
    for (String kept :
        List.of(
            "own\n" + Decision.hashOfId("payoutID-17\nw").hex(),
            "any\n" + Decision.hashOfId("payoutid-17\nw").hex())) {
      assertThat(cancelExactly(kept)).isEqualTo(BARRED);
    }

    assertThat(respelt(List.of("payoutID-17", "PAYOUTID-17"), "w")).containsExactly("PAYOUTID-17");
  }

  @Test
  void aLeaderWithAWrongKeyForABankMarksItsEntriesOnceItHasTheRightOne() {
    asAnEarlierRelease(1);
    log(List.of("payoutID-17"));
    var wrong = new BankKey(Hash.random(rig.random), AccountForm.ALPHANUMERIC);
    rig.node(0).operator.update(rig.signingKeys, Map.of(Rig.BANK, wrong));
    upgrade();
    rig.run(8);
    assertThat(unmarked().below()).isPositive();

    rig.node(0).operator.update(rig.signingKeys, Map.of(Rig.BANK, rig.bankKey));
    rig.run(3);

    assertThat(unmarked().hasAny()).isFalse();
    assertThat(respelt(List.of("PAYOUTID-17"), "w")).hasSize(1);
  }

  @Test
  void anEntryThatIsLostForGoodDoesNotEndTheMarking() {
    asAnEarlierRelease(1);
    log(List.of("lost", "payoutID-17"));
    for (RigNode node : rig.nodes) {
      node.persist();
      node.objectTileBytes = 1;
    }
    damageTheFirstEntry();
    assertThat(unmarked().below()).as("while it may be mended").isPositive();

    RigWriteOff.of(rig);

    assertThat(unmarked()).isEqualTo(new Unmarked(0, true, false));
    assertThat(respelt(List.of("PAYOUTID-17"), "w")).hasSize(1);
  }

  @Test
  void aDecisionOfTheFirstReleaseKeepsItsAccountSearched() {
    asAnEarlierRelease(1);
    new Caller(rig).issueUnchecked(Rig.decision("po_1Nv0FGq9RKhg"));
    upgrade();
    rig.run(8);
    log(numbered("later-", 300));

    assertThat(unmarked()).isEqualTo(new Unmarked(0, false, true));
    assertThat(inAccount("A1", List.of("PO_1NV0FGQ9RKHG", "new")))
        .isEqualTo(new Respelt(Set.of("PO_1NV0FGQ9RKHG"), Map.of(), Set.of()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anAccountThatCannotBeReadHoldsUpNoOthersRow(boolean old) {
    if (old) {
      asAnEarlierRelease(1);
    } else {
      rig = new Rig(1, 1);
    }
    log(List.of("lost"));
    rig.nodes.forEach(RigNode::persist);
    damageTheFirstEntry();
    Decision unreadable = Rig.decision("01HZX3K9QW7RTB5NMC2VJD8FYA", 1, 100);
    Decision other = Rig.decision("01HZX3K9QW7RTB5NMC2VJD8GZB", 2, 100);

    Respelt answer = ask(List.of(Spelling.of(unreadable), Spelling.of(other)));

    assertThat(answer.found()).isEmpty();
    assertThat(answer.unchecked())
        .containsExactlyElementsOf(old ? List.of(unreadable.id()) : List.of());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "wk02-17|'wk02-17 '|the id wk02-17, and its outcome is not_sent",
        "WK02-18|wk02-18|the id WK02-18, and its outcome is not_sent",
        "wk02-19|wk02–19\u200b|the id wk02-19",
        "010042|10042|the id 010042",
        "po_1Nv0FGq9RKhg|po_1nv0fgq9rkhg|other capitals",
        "wk-müller|wk-muller|other capitals",
        "unrelated|'wk02-20 '|invisible character"
      })
  void aMistypedIdIsBarredOnlyIfItIsCalledExact(String logged, String typed, String why) {
    log(List.of(logged));

    assertThat(cancel(typed))
        .isInstanceOfSatisfying(
            PaymentResult.Refused.class,
            refused -> {
              assertThat(refused.detail()).contains(why, "exact");
              assertThat(refused.spendable()).isTrue();
            });
    assertThat(cancelExactly(typed)).isEqualTo(BARRED);
    assertThat(cancel(logged)).isInstanceOf(PaymentResult.Cancelled.class);
  }

  @Test
  void eachIdOfACancellationKeepsItsPlace() {
    log(List.of("wk-1", "wk-2"));
    var http = new RigHttp(rig);

    for (boolean exact : List.of(false, true)) {
      String body = "{'ids': ['WK-1', 'free', 'wk-2', 'WK-1'], 'exact': %s}".formatted(exact);
      var answer = http.call(rig.node(0), "POST", "/v1/cancellations", RigHttp.OPERATOR, body);

      String mistyped = exact ? "barred" : "refused";
      assertThat(Json.parse(answer.body()).list("results", result -> result.text("status")))
          .containsExactly(mistyped, "barred", "cancelled", mistyped);
    }
  }

  /** Its lanes write no marks, and do not begin to. */
  private void asAnEarlierRelease(int lanes) {
    rig = new Rig(1, lanes, 0);
    rig.commands =
        bytes ->
            switch (Decoder.parse(bytes, Command::decode)) {
              case Command.WithMarks(_, Command command) -> command.toBytes();
              case Command.Mark _ -> new Command.Raise(0).toBytes();
              default -> bytes;
            };
    rig.run(2);
  }

  /** On every replica, as they restart on the new release. */
  private void damageTheFirstEntry() {
    rig.nodes.forEach(RigNode::crash);
    rig.node(0).group.allowFlaws();
    rig.nodes.forEach(RigNode::restart);
    rig.nodes.forEach(node -> node.files.open("entries-0000000000000000.seg").damage(40));
    rig.watch.lacksEntries = true;
    upgrade();
    rig.node(0).lead();
    rig.run(5);
  }

  private void upgrade() {
    rig.commands = UnaryOperator.identity();
  }

  private Unmarked unmarked() {
    return rig.node(0).core.lane().machine().orElseThrow().unmarked();
  }

  private void log(List<String> ids) {
    issue(ids.stream().map(Rig::decision).toList());
  }

  /** Each has its own amount, since a spelling that repeats a payment waits for a person. */
  private void logOtherPayments(List<String> ids) {
    issue(
        IntStream.range(0, ids.size())
            .mapToObj(i -> Rig.decision(ids.get(i), 1, 101 + i))
            .toList());
  }

  private void issue(List<Decision> rows) {
    assertThat(rig.clock.await(rig.send(rig.node(0), rows))).allMatch(Issued.class::isInstance);
    rig.run(3);
  }

  private PaymentResult cancel(String id) {
    return new Caller(rig).cancel(rig.node(1), id);
  }

  private PaymentResult cancelExactly(String id) {
    RigNode node = rig.node(1);
    return rig.clock
        .await(new LookUps(node.core.payouts()).cancelExactly(node.loop, List.of(id)))
        .getFirst();
  }

  private List<String> respelt(List<String> ids, String worker) {
    Respelt answer = ask(ids, worker);
    assertThat(answer.unchecked()).isEmpty();
    return ids.stream().filter(answer.found()::contains).toList();
  }

  private Respelt ask(List<String> ids, String worker) {
    return ask(ids.stream().map(id -> new Spelling(id, worker, Optional.empty())).toList());
  }

  private Respelt inAccount(String account, List<String> ids) {
    var payee = Optional.of(new Spelling.Payee(Rig.BANK, account));
    return ask(ids.stream().map(id -> new Spelling(id, "w", payee)).toList());
  }

  private Respelt ask(List<Spelling> rows) {
    return rig.clock.await(rig.node(1).core.payouts().respeltAmong(rows));
  }

  private static Decision decision(String id, String worker, String account) {
    return Decision.of(id, worker, Kind.PAY, 100, "EUR", Rig.BANK, account, null, null, null);
  }

  private static List<String> numbered(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(n -> prefix + n).toList();
  }

  private static List<String> capitals(List<String> ids) {
    return ids.stream().map(id -> id.toUpperCase(Locale.ROOT)).toList();
  }
}
