package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallyway.client.brakes.BatchSums;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.log.DecisionResult.Issued;
import org.tallyway.client.log.DecisionResult.Refused;
import org.tallyway.client.payout.Payout;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.log.book.Origin;
import org.tallyway.log.state.BankStanding;
import org.tallyway.log.state.Banks;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.AccountForm;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.receipt.Receipt;

/** A refusal with no receipt rests on the lane's log, and never on what one node knows. */
class RefusalsTest {
  private static final String FORM = "acct_[A-Za-z0-9]+";
  private static final String ACCOUNT = "acct_1Nv0FGQ9";

  private Rig rig = new Rig(1, 1);
  private Caller caller = new Caller(rig);

  @Test
  void whateverOneNodeLacksItRefusesNoPaidPayoutAsFollowerOrAsLeader() {
    rig.nodes.forEach(node -> give(node, FORM));
    Decision paid = to("x", ACCOUNT);
    assertThat(((PayoutResult.Logged) caller.payOut(rig.node(1), paid)).isExecuted()).isTrue();

    BankKey wrongKey = new BankKey(Hash.random(rig.random));
    for (Banks lacking :
        List.of(
            new Banks(Map.of(), Map.of(Rig.BANK, BankStanding.AWAITED)),
            new Banks(Map.of(), Map.of()),
            new Banks(Map.of(Rig.BANK, wrongKey), Map.of(Rig.BANK, BankStanding.AWAITED)),
            new Banks(Map.of(Rig.BANK, rig.bankKey), Map.of()))) {
      rig.node(2).operator.updateBanks(lacking);
      for (RigNode leader : List.of(rig.node(0), rig.node(2))) {
        leader.lead();
        rig.run(1);
        assertThat(caller.decide(rig.node(2), List.of(paid, to("new", ACCOUNT))))
            .as("%s, led by %s", lacking, leader.name)
            .noneMatch(Refused.class::isInstance);
      }
    }
  }

  @Test
  void anIdThatWasRefusedForARetiredBankIsNotPaidByALeaderThatNeverHeardOfIt() {
    retire(rig.node(0));
    rig.node(1).reachesBoard = false;
    assertThat(detail(rig.decide(rig.node(2), Rig.decision("x")))).contains("retired");
    rig.nodes.forEach(RigNode::persist);
    rig.node(1).crash();
    rig.node(1).restart();
    rig.node(1).lead();
    rig.run(600);

    caller.payOut(rig.node(2), Rig.decision("x"));
    assertThat(rig.gateway.paidSlots).isEmpty();
    assertThat(detail(rig.decide(rig.node(2), Rig.decision("x")))).contains("retired");
  }

  @Test
  void aDecisionThatIsBehindTheRetirementInTheLogGetsNoSlot() {
    rig.node(0).group.stall();
    retire(rig.node(1));
    rig.run(0.3);
    var late = rig.send(rig.node(0), List.of(Rig.decision("x")));
    rig.run(0.1);
    rig.node(0).group.flow();

    assertThat(rig.clock.await(late)).noneMatch(Issued.class::isInstance);
    assertThat(detail(rig.decide(Rig.decision("x")))).contains("retired");
  }

  @Test
  void aLaneThatIsAddedIssuesNothingThatAnEarlierOneRefused() {
    retire(rig.node(0));
    List<Decision> refused = IntStream.range(0, 30).mapToObj(i -> Rig.decision("x" + i)).toList();
    assertThat(caller.decide(rig.node(0), refused)).allMatch(Refused.class::isInstance);
    rig.startLanes(3);
    rig.board.addLanes(3);
    for (int round = 0; round < 60; round++) {
      assertThat(caller.decide(rig.node(round % 9), refused)).noneMatch(Issued.class::isInstance);
      rig.run(0.1);
    }
    assertThat(caller.decide(rig.node(8), refused)).allMatch(Refused.class::isInstance);
  }

  @Test
  void aLaneThatHasLostItsHistoryRefusesNothing() {
    assertThat(rig.decide(Rig.decision("x"))).isInstanceOf(Issued.class);
    rig.run(3);
    rig.reinstall();
    rig.nodes.forEach(this::retire);
    rig.run(3);
    assertThat(rig.decide(Rig.decision("x"))).isInstanceOf(DecisionResult.Retry.class);
  }

  @Test
  void anUnknownBankIsRefusedButATakenIdIsAConflict() {
    Decision elsewhere = Decision.of("x", "w", Kind.PAY, 1, "EUR", "no", "A1", null, null, null);
    assertThat(detail(caller.decide(rig.node(1), elsewhere))).contains("deployment's banks");
    assertThat(rig.decide(Rig.decision("x"))).isInstanceOf(Issued.class);
    assertThat(((Refused) caller.decide(rig.node(1), elsewhere)).reason())
        .isEqualTo(DecisionResult.Refusal.ID_CONFLICT);
  }

  @Test
  void aFormOnOneNodeReachesEveryLaneAndOutlastsThatNode() {
    rig = new Rig(1, 3);
    caller = new Caller(rig);
    give(rig.node(5), FORM);
    rig.run(1);
    rig.node(5).crash();
    rig.startLanes(4);
    rig.board.addLanes(4);
    rig.run(5);

    for (int i = 0; i < 30; i++) {
      assertThat(accountIn(caller.decide(rig.node(0), to("x" + i, ACCOUNT)))).isEqualTo(ACCOUNT);
      assertThat(detail(caller.decide(rig.node(0), to("y" + i, "A1")))).contains(FORM);
    }
  }

  @Test
  void theFormThatWasWrittenLastHoldsAndAFileThatMissedItDoesNotUndoIt() {
    String narrow = "acct_[0-9]+";
    rig.nodes.forEach(node -> give(node, FORM));
    Issued before = (Issued) caller.decide(rig.node(0), to("x", ACCOUNT));
    give(rig.node(2), narrow);
    rig.run(1);
    rig.node(1).crash();
    rig.node(1).restart();
    rig.run(1);
    rig.node(1).lead();
    rig.run(3);
    assertThat(detail(caller.decide(rig.node(0), to("y", ACCOUNT)))).contains(narrow);
    assertThat(caller.decide(rig.node(0), to("x", ACCOUNT))).isEqualTo(before);

    give(rig.node(2), "(?:" + FORM + ")");
    rig.run(1);
    assertThat(caller.decide(rig.node(0), to("y", ACCOUNT))).matches(RigEngine::isWithheld);
    assertThat(accountIn(caller.decide(rig.node(0), to("z", ACCOUNT)))).isEqualTo(ACCOUNT);
  }

  @Test
  void anOldFormThatIsCopiedOverARunningNodeChangesNothingAndIsReported() {
    String narrow = "acct_[0-9]+";
    for (String form : List.of(FORM, narrow, FORM)) {
      give(rig.node(2), form);
      rig.run(1);
    }
    assertThat(caller.decide(rig.node(0), to("x", ACCOUNT))).isInstanceOf(Refused.class);
    assertThat(rig.node(2).core.concerns()).singleElement().asString().contains("(?:" + FORM + ")");

    give(rig.node(2), narrow);
    rig.run(1);
    assertThat(rig.nodes).allMatch(node -> node.core.concerns().isEmpty());
  }

  @Test
  void aNewLeaderWithoutTheFileNeitherRefusesNorCapitalisesBeforeItHasHeardTheOthers() {
    rig = new Rig(1, 2, 0);
    caller = new Caller(rig);
    var fileless = Map.of(Rig.BANK, new BankKey(rig.bankKey.secret(), AccountForm.USUAL));
    rig.nodes.forEach(node -> node.operator.updateBanks(fileless));
    give(rig.node(4), "(acct_)?[A-Za-z0-9]+");
    for (int i = 0; i < 40; i++) {
      String account = i % 2 == 0 ? ACCOUNT : "1Nv0";
      DecisionResult result = caller.decide(rig.node(0), to("x" + i, account));
      if (result.isFinal() || i > 35) {
        assertThat(accountIn(result)).isEqualTo(account);
      }
      rig.run(0.1);
    }
  }

  /** The engine does as each refusal says, and sends its whole file again at the end. */
  @Test
  void aRefusalThatNewTermsCanOverturnAsksForTheBarThatNoneCan() {
    rig.nodes.forEach(node -> give(node, FORM));
    rig.run(1);
    Decision elsewhere = Decision.of("b", "w", Kind.PAY, 1, "EUR", "new", "A1", null, null, null);
    List<Decision> file = List.of(to("a", "A1"), elsewhere, to("c", ACCOUNT));
    for (Decision decision : file) {
      if (decision.id().equals("c")) {
        retire(rig.node(0));
      }
      if (detail(caller.decide(rig.node(1), decision)).contains("cancel this id")) {
        assertThat(caller.cancel(rig.node(2), decision.id())).isEqualTo(new PaymentResult.Barred());
      }
    }
    var wide = new BankKey(rig.bankKey.secret(), AccountForm.matching("[A-Za-z0-9_]+"));
    var opened =
        new Banks(Map.of(Rig.BANK, wide, "new", wide), Map.of(), Map.of(Rig.BANK, 1), false);
    rig.startLanes(3);
    rig.nodes.forEach(node -> node.operator.updateBanks(opened));
    rig.board.addLanes(3);
    rig.node(1).lead();
    rig.run(6);
    file.forEach(decision -> caller.payOut(rig.node(4), decision));
    assertThat(rig.gateway.paidSlots).isEmpty();
    assertThat(caller.decide(rig.node(4), to("d", "A1"))).isInstanceOf(Issued.class);
  }

  /** The engine has paid these another way, cancels nothing, and sends its whole file again. */
  @ParameterizedTest
  @CsvSource({"1, ''", "3, ''", "1, week", "3, week"})
  void whatWasRefusedForItsTermsWaitsForAPersonOnceTheyLetItIn(int lanes, String batch) {
    rig.nodes.forEach(node -> give(node, FORM));
    rig.run(1);
    List<Decision> file = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      file.add(to("form-" + i, "A" + i));
      file.add(Decision.of("bank-" + i, "w", Kind.PAY, 1, "EUR", "new", "A" + i, null, null, null));
    }
    assertThat(caller.decide(rig.node(1), file)).allMatch(Refused.class::isInstance);
    assertThat(caller.decide(rig.node(1), to("corrected", "A9"))).isInstanceOf(Refused.class);
    retire(rig.node(0));
    file.add(to("retired", ACCOUNT));
    assertThat(detail(caller.decide(rig.node(1), file.getLast()))).contains("retired");

    var wide = new BankKey(rig.bankKey.secret(), AccountForm.matching("[A-Za-z0-9_]+"));
    var opened =
        new Banks(Map.of(Rig.BANK, wide, "new", wide), Map.of(), Map.of(Rig.BANK, 1), false);
    rig.startLanes(lanes);
    rig.nodes.forEach(node -> node.operator.updateBanks(opened));
    if (lanes > 1) {
      rig.board.addLanes(lanes);
    }
    rig.replaceLeader(0);
    rig.run(8);
    var engine = new RigEngine(rig, rig.node(1));
    file.addAll(List.of(to("corrected", ACCOUNT), to("fresh", "A1")));
    engine.send(new Origin("engine", batch), file);
    if (!batch.isEmpty()) {
      engine.approve(batch, new BatchSums(file.size(), Map.of("EUR", (long) file.size())));
    }
    rig.run(3);

    assertThat(engine.needingPerson())
        .extracting(Payout::id)
        .containsExactlyInAnyOrderElementsOf(file.stream().limit(17).map(Decision::id).toList());
    assertThat(rig.gateway.paidSlots).hasSize(2);
    rig.clock.await(engine.lookUps().resume(List.of("form-0")));
    rig.run(3);
    assertThat(rig.gateway.paidSlots).hasSize(3);
  }

  private void give(RigNode node, String form) {
    node.operator.updateBanks(
        Map.of(Rig.BANK, new BankKey(rig.bankKey.secret(), AccountForm.matching(form))));
  }

  private void retire(RigNode node) {
    node.operator.updateBanks(
        new Banks(Map.of(Rig.BANK, rig.bankKey), Map.of(Rig.BANK, BankStanding.RETIRED)));
  }

  private static Decision to(String id, String account) {
    return Decision.of(id, "w", Kind.PAY, 1, "EUR", Rig.BANK, account, null, null, null);
  }

  private static String detail(DecisionResult result) {
    assertThat(result).isInstanceOf(Refused.class);
    return ((Refused) result).detail();
  }

  private static String accountIn(DecisionResult result) {
    assertThat(result).isInstanceOf(Issued.class);
    return Receipt.parse(((Issued) result).receipt()).open().account();
  }
}
