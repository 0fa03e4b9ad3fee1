package org.tallyway.log;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.brakes.BatchReport;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.log.DecisionResult.Issued;
import org.tallyway.client.log.DecisionResult.Refused;
import org.tallyway.client.payout.PayoutEvent;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.log.book.Origin;
import org.tallyway.log.book.StoredReservations;
import org.tallyway.protocol.archive.JournalPiece;
import org.tallyway.protocol.decision.Decision;

/**
 * A lane is forced back onto old disks. The rig fails a test if an id gets a second slot, a repeat
 * another receipt, or a seal lacks a receipt.
 */
class CatchUpTest {
  static final PaymentResult BARRED = new PaymentResult.Barred();

  private final Rig rig = new Rig(1, 1);
  private final Caller caller = new Caller(rig);

  @Test
  void aLaneThatIsForcedBackToBeforeAChangeOfWindowsIssuesAgain() {
    rig.decide(Rig.decision("kept"));
    List<RigNode> old = backUp();
    rig.decide(Rig.decision("lost"));
    rig.assertSealsMatchReceipts();

    forceBackTo(old);

    assertThat(rig.decide(Rig.decision("new")).toString()).contains("paused");
    resume();
    for (String id : List.of("new", "lost", "kept")) {
      assertThat(rig.decide(Rig.decision(id))).isInstanceOf(Issued.class);
    }
    rig.assertSealsMatchReceipts();
  }

  @Test
  void aLaneThatHasCaughtUpHasEveryBarRequestAndOutcome() {
    List<RigNode> old = backUp();
    var engine = new RigEngine(rig, rig.node(0));
    engine.send(RigEngine.decisions(Rig.BANK, 3000));
    rig.decide(Rig.decision("asked later"));
    assertThat(caller.cancel(rig.node(1), "barred at work")).isEqualTo(BARRED);
    rig.gateway.bankDown = true;
    engine.pay(Rig.decision("asked later"));
    engine.pay(Rig.decision("unsent"));
    rig.rotateKey();
    rig.run(5);
    rig.pause();
    assertThat(caller.cancel(rig.node(1), "barred at rest")).isEqualTo(BARRED);
    List<PayoutEvent> events = engine.events();
    old.forEach(node -> node.operator.updateSigningKeys(rig.signingKeys));

    forceBackTo(old);

    assertThat(new RigEngine(rig, rig.node(0)).events()).hasSize(3000).isEqualTo(events);
    rig.gateway.bankDown = false;
    resume();
    rig.run(10);
    assertThat(rig.gateway.paidSlots).hasSize(3002);
    for (String id : List.of("barred at work", "barred at rest")) {
      assertThat(rig.decide(Rig.decision(id))).isInstanceOf(Refused.class);
    }
  }

  @Test
  void aKeyThatIsRotatedDuringARestoreDoesNotStrandTheLane() {
    List<RigNode> old = backUp();
    rig.decide(Rig.decision("lost"));
    rig.pause();
    assertThat(caller.cancel(rig.node(1), "barred at rest")).isEqualTo(BARRED);
    rig.run(1);
    rig.nodes.forEach(node -> node.reachesBoard = false);
    rig.rotateKey();
    old.forEach(node -> node.operator.updateSigningKeys(rig.signingKeys));

    forceBackTo(old);
    resume();

    assertThat(rig.decide(Rig.decision("new"))).isInstanceOf(Issued.class);
    assertThat(rig.decide(Rig.decision("barred at rest"))).isInstanceOf(Refused.class);
  }

  /** Expected to fail: a catch-up needs the bytes of every entry that the backup lacks. */
  @Test
  void aBackupFromBeforeAnEntryThatWasWrittenOffCatchesUp() {
    List<RigNode> old = backUp();
    var lost = (Issued) rig.decide(Rig.decision("lost"));
    rig.run(3);
    rig.nodes.forEach(RigNode::persist);
    rig.nodes.forEach(RigNode::crash);
    rig.node(0).group.allowFlaws();
    rig.nodes.forEach(RigNode::restart);
    rig.nodes.forEach(node -> node.files.open("entries-0000000000000000.seg").damage(40));
    rig.watch.hasOnlyLeaves = true;
    rig.node(0).lead();
    rig.run(3);
    RigWriteOff.of(rig, lost.receipt());
    rig.pause();

    forceBackTo(old);
    resume();

    DecisionResult result = rig.decide(Rig.decision("new"));
    assertThatThrownBy(() -> assertThat(result).isInstanceOf(Issued.class))
        .isInstanceOf(AssertionError.class);
    assertThat(rig.node(0).core.concerns()).anyMatch(why -> why.contains("gives the entries"));
  }

  @Test
  void aLaneThatHasCaughtUpHasItsBatchesAndWhatItHadSpentOfTheHour() {
    List<RigNode> old = backUp();
    List<Decision> all = RigEngine.decisions(Rig.BANK, 60);
    var engine = new RigEngine(rig, rig.node(0));
    engine.setLimits(LimitsTest.limits("EUR", 100, 2500));
    engine.send(new Origin("engine", "paid"), all.subList(0, 10));
    engine.approve("paid", 10);
    engine.send(new Origin("engine", "open"), all.subList(10, 30));
    engine.send(all.subList(30, 40));
    Decision large = Rig.decision("large", 1, 101);
    engine.pay(large);
    rig.pause();
    List<BatchReport> before = List.of(engine.show("paid"), engine.show("open"));

    forceBackTo(old);
    resume();
    engine = new RigEngine(rig, rig.node(0));

    assertThat(List.of(engine.show("paid"), engine.show("open"))).isEqualTo(before);
    assertThat(List.of(rig.decide(large), rig.decide(all.get(10)))).allMatch(RigEngine::isWithheld);
    assertThat(engine.send(new Origin("engine", "paid"), all.subList(40, 41)))
        .allMatch(PayoutResult.NotLogged.class::isInstance);
    assertThat(engine.approve("open", 20).overLimit()).isEqualTo(15);
    assertThat(rig.gateway.paidSlots).hasSize(25);
  }

  @Test
  void aLaneThatIsRestoredFromEarlierInItsPauseDoesNotPayABatchThatWasCancelled() {
    var engine = new RigEngine(rig, rig.node(0));
    engine.send(new Origin("engine", "wrong"), RigEngine.decisions(Rig.BANK, 10));
    rig.pause();
    engine.approve("wrong", 10);
    List<RigNode> old = backUp();
    rig.gateway.takesNoCancellations = true;
    rig.clock.await(rig.node(0).core.batches().cancel("wrong", () -> completedFuture(true)));

    forceBackTo(old);
    resume();

    assertThat(new RigEngine(rig, rig.node(0)).show("wrong").state())
        .isEqualTo(BatchReport.State.CANCELLED);
    assertThat(rig.gateway.presented).isZero();
  }

  @Test
  void aLaneThatIsRestoredFromEarlierInItsPauseGetsItsLimitsBack() {
    rig.pause();
    List<RigNode> old = backUp();
    new RigEngine(rig, rig.node(0)).setLimits(LimitsTest.limits("EUR", 99, -1));

    forceBackTo(old);
    resume();

    assertThat(rig.decide(Rig.decision("large"))).matches(RigEngine::isWithheld);
  }

  @Test
  void aLaneThatIsRestoredFromEarlierInItsPausePaysABatchThatWasApproved() {
    var engine = new RigEngine(rig, rig.node(0));
    engine.send(new Origin("engine", "right"), RigEngine.decisions(Rig.BANK, 10));
    rig.pause();
    List<RigNode> old = backUp();
    engine.approve("right", 10);

    forceBackTo(old);
    resume();

    assertThat(rig.gateway.paidSlots).hasSize(10);
  }

  @Test
  void aLaneThatIsRestoredFromEarlierInItsPauseGetsItsBarsBack() {
    rig.assertSealsMatchReceipts();
    List<RigNode> old = backUp();
    assertThat(caller.cancel(rig.node(1), "x")).isEqualTo(BARRED);
    old.forEach(node -> node.reachesBoard = true);
    rig.order(old.getFirst(), Control.Order.RESUME);
    rig.run(3);

    forceBackTo(old);

    resume();
    assertThat(rig.decide(Rig.decision("x"))).isInstanceOf(Refused.class);
    assertThat(rig.decide(Rig.decision("y"))).isInstanceOf(Issued.class);
  }

  @Test
  void aLaneThatHasCaughtUpHasItsReservations() {
    rig.gateway.paidSlots.add(((Issued) rig.decide(ReservationsTest.HOLD)).slot());
    List<RigNode> old = backUp();
    rig.decide(ReservationsTest.release("first", 40));
    rig.assertSealsMatchReceipts();

    forceBackTo(old);
    resume();

    assertThat(rig.decide(ReservationsTest.release("second", 40))).isInstanceOf(Refused.class);
    assertThat(rig.decide(ReservationsTest.release("third", 20))).isInstanceOf(Issued.class);
  }

  @Test
  void aLaneThatIsRestoredFromEarlierInItsPauseGetsItsReservationsBack() {
    long hold = ((Issued) rig.decide(ReservationsTest.HOLD)).slot();
    rig.gateway.paidSlots.add(hold);
    rig.assertSealsMatchReceipts();
    List<RigNode> old = backUp();
    rig.decide(ReservationsTest.release("at rest", 60));

    forceBackTo(old);

    var stored =
        rig.node(0)
            .core
            .lane()
            .consult(
                book -> book.written().reservations(StoredReservations.keyOf(hold, 0)),
                (_, found) -> found.version(),
                Runnable::run);
    assertThat(rig.clock.await(stored)).contains(1L);
  }

  @Test
  void aLaneCanCatchUpFromWhatALaneThatCaughtUpHasLeft() {
    List<RigNode> first = backUp();
    List<RigNode> second = backUp();
    rig.decide(Rig.decision("a"));
    rig.assertSealsMatchReceipts();
    assertThat(caller.cancel(rig.node(1), "x")).isEqualTo(BARRED);
    forceBackTo(first);
    resume();
    rig.decide(Rig.decision("b"));
    rig.assertSealsMatchReceipts();

    forceBackTo(second);

    resume();
    assertThat(rig.decide(Rig.decision("x"))).isInstanceOf(Refused.class);
    for (String id : List.of("a", "b", "c")) {
      assertThat(rig.decide(Rig.decision(id))).isInstanceOf(Issued.class);
    }
    rig.assertSealsMatchReceipts();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 5, 8, 13, 21, 34})
  void aChangeOfLeaderWhileItCatchesUpLosesNothing(int afterCommands) {
    List<RigNode> old = backUp();
    for (int i = 0; i < 30; i++) {
      rig.decide(Rig.decision("id-" + i));
      assertThat(caller.cancel(rig.node(1), "barred-" + i)).isEqualTo(BARRED);
    }
    rig.assertSealsMatchReceipts();
    var commands = new AtomicInteger();
    rig.commands =
        command -> {
          if (commands.getAndIncrement() == afterCommands) {
            old.get(1).lead();
          }
          return command;
        };

    forceBackTo(old);

    resume();
    for (int i = 0; i < 30; i++) {
      assertThat(rig.decide(Rig.decision("id-" + i))).isInstanceOf(Issued.class);
      assertThat(rig.decide(Rig.decision("barred-" + i))).isInstanceOf(Refused.class);
    }
    rig.assertSealsMatchReceipts();
  }

  @Test
  void aLaneStaysStoppedIfTheCopyLacksAWindow() {
    List<RigNode> old = backUp();
    rig.run(2);
    rig.watch.running = false;
    rig.decide(Rig.decision("lost"));
    rig.assertSealsMatchReceipts();

    forceBackTo(old);

    assertStaysStopped("no copy covers window");
  }

  @Test
  void aLaneStaysStoppedIfTheCopyLacksABarThatWasMadeAtRest() {
    List<RigNode> old = backUp();
    rig.assertSealsMatchReceipts();
    rig.run(1);
    int before = rig.watch.copyOf(0).size();
    JournalPiece.Name end = rig.watch.copyOf(0).get(before - 1).next();
    assertThat(caller.cancel(rig.node(1), "lost")).isEqualTo(BARRED);
    rig.watch.spoiler =
        pieces -> pieces.stream().filter(piece -> piece.name().compareTo(end) < 0).toList();

    forceBackTo(old);

    assertStaysStopped("newest tenure");
  }

  @Test
  void aLaneStaysStoppedIfAPieceWasChanged() {
    List<RigNode> old = backUp();
    rig.decide(Rig.decision("lost"));
    rig.assertSealsMatchReceipts();
    rig.watch.spoiler =
        pieces ->
            pieces.stream()
                .map(
                    piece ->
                        new JournalPiece(
                            piece.name(),
                            piece.last(),
                            pieces.getLast().salt(),
                            pieces.getLast().ciphertext()))
                .toList();

    forceBackTo(old);

    assertStaysStopped("does not decrypt");
  }

  /**
   * Receipts may have been given in an open window, and no copy could show that there were none.
   */
  @Test
  void aLaneStaysStoppedIfItWasLostWithWindowsOpen() {
    List<RigNode> old = backUp();
    rig.run(5);
    rig.decide(Rig.decision("lost"));
    rig.nodes.forEach(RigNode::crash);
    rig.nodes.clear();
    rig.nodes.addAll(old);
    old.forEach(node -> node.reachesBoard = true);
    old.forEach(node -> node.reachesWatch = true);
    rig.run(6);

    assertStaysStopped("not sealed");
  }

  @Test
  void aCopyThatCatchesUpBesideAPausedLaneLeavesItTheTenure() {
    List<RigNode> copy = backUp();
    rig.decide(Rig.decision("a"));
    rig.assertSealsMatchReceipts();
    copy.forEach(node -> node.reachesBoard = true);
    copy.forEach(node -> node.reachesWatch = true);
    rig.run(10);
    assertThat(rig.decide(copy.getFirst(), Rig.decision("a"))).isInstanceOf(Issued.class);

    resume();

    assertThat(rig.decide(Rig.decision("b"))).isInstanceOf(Issued.class);
    assertThat(rig.decide(copy.getFirst(), Rig.decision("c"))).isNotInstanceOf(Issued.class);
    rig.assertSealsMatchReceipts();
  }

  @Test
  void aBarIsReportedOnlyOnceAWatchHasItButNoSealWaitsForThat() {
    rig.watch.running = false;
    var cancelled = caller.startCancel(rig.node(1), List.of("x"));
    int sealed = rig.board.lanes.getFirst().sealed.size();
    rig.run(15);
    assertThat(cancelled).isCompletedExceptionally();
    assertThat(rig.board.lanes.getFirst().sealed).hasSizeGreaterThan(sealed + 10);

    rig.watch.running = true;

    assertThat(caller.cancel(rig.node(1), "x")).isEqualTo(BARRED);
  }

  private List<RigNode> backUp() {
    return new Backups(rig).take();
  }

  private void forceBackTo(List<RigNode> old) {
    rig.run(1);
    rig.watch.running = true;
    new Backups(rig).restore(old);
  }

  private void resume() {
    rig.order(rig.node(0), Control.Order.RESUME);
    rig.run(4);
  }

  private void assertStaysStopped(String why) {
    resume();
    rig.run(2.5);
    assertThat(rig.decide(Rig.decision("lost"))).isInstanceOf(DecisionResult.Retry.class);
    assertThat(rig.decide(Rig.decision("new"))).isInstanceOf(DecisionResult.Retry.class);
    assertThat(rig.node(0).core.concerns()).singleElement().asString().contains(why);
  }
}
