package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.log.DecisionResult.Issued;
import org.tallyway.client.log.DecisionResult.Refused;
import org.tallyway.client.payout.Payout;
import org.tallyway.client.payout.Respelt;
import org.tallyway.client.payout.Spelling;
import org.tallyway.log.ids.IdKey;
import org.tallyway.log.state.Command;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.replication.Outcome;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.store.ObjectId;
import org.tallyway.testkit.MemoryDirectory;
import org.tallyway.testkit.SimulatedStore;

/** Old ids and their handlings lie only in an object store. */
class ColdIdsTest {
  private final Rig rig = new Rig(1, 1);
  private final Caller caller = new Caller(rig);
  private final RigEngine engine = new RigEngine(rig, rig.node(0));
  private final SimulatedStore store = new SimulatedStore("store", rig.clock.newLoop());
  private final List<Payout> payouts = new ArrayList<>();

  @BeforeEach
  void growOld() throws IOException {
    assertThat(caller.cancel(rig.node(0), "barred")).isEqualTo(CatchUpTest.BARRED);
    assertThat(rig.decide(Rig.decision("old"))).isInstanceOf(Issued.class);
    for (int batch = 0; batch < 20; batch++) {
      engine.send(RigEngine.decisions(Rig.BANK, 200).subList(10 * batch, 10 * batch + 10));
    }
    RigEngine.decisions(Rig.BANK, 200).forEach(each -> payouts.add(engine.lookUp(each.id())));
    rig.nodes.forEach(RigNode::persist);
    rig.run(1);
    rig.nodes.forEach(RigNode::persist);
    for (RigNode node : rig.nodes) {
      moveObjectsToTheStore(node);
    }
    restartAll();
  }

  @Test
  void replicasShareTheirObjects() {
    assertThat(store.keys().stream().map(key -> key.substring(0, key.indexOf('.'))))
        .doesNotHaveDuplicates()
        .contains("lane-0/ids/5", "lane-0/handlings/5");
  }

  @Test
  void theIndexGetsEachOldDecisionOnce() {
    store.delay(Duration.ofMillis(60));

    assertThat(RecordsFeedTest.idsForIndex(rig, rig.node(1)))
        .hasSize(201)
        .containsAll(payouts.stream().map(Payout::id).toList());
  }

  @Test
  void oldIdsAreAnsweredAsBefore() {
    store.delay(Duration.ofMillis(60));

    assertThat(RigEngine.decisions(Rig.BANK, 200).stream().map(each -> engine.lookUp(each.id())))
        .isEqualTo(payouts);
    assertThat(rig.decide(Rig.decision("old"))).isInstanceOf(Issued.class);
    assertThat(rig.decide(Rig.decision("barred"))).isInstanceOf(Refused.class);
  }

  @Test
  void aBarWhoseLookUpIsOlderThanMemoryWaitsForTheStoreAndIsNoDamage() {
    store.delay(Duration.ofMillis(60));
    var late = new Command.Bar(0, List.of(IdKey.of(Decision.hashOfId("barred"))));

    var outcome = rig.node(0).core.lane().submit(late.toBytes());
    rig.run(1);

    assertThat(rig.nodes).allMatch(node -> node.core.lane().machine().isPresent());
    assertThat(outcome).isCompletedWithValueMatching(Outcome.Applied.class::isInstance);
    assertThat(rig.decide(Rig.decision("barred"))).isInstanceOf(Refused.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"DOWN", "SILENT"})
  void withoutTheStoreNewIdsAreIssuedAndOldOnesWait(SimulatedStore.Condition condition) {
    store.set(condition);

    assertThat(rig.decide(Rig.decision("old"))).isInstanceOf(DecisionResult.Retry.class);
    assertThat(rig.decide(Rig.decision("barred"))).isInstanceOf(DecisionResult.Retry.class);
    assertThatThrownBy(() -> caller.cancel(rig.node(0), "old")).hasCauseInstanceOf(Problem.class);
    assertThatThrownBy(() -> engine.lookUp("old")).hasCauseInstanceOf(Problem.class);
    assertThatThrownBy(engine::events).hasCauseInstanceOf(Problem.class);
    assertThat(rig.decide(Rig.decision("new"))).isInstanceOf(Issued.class);
    assertThat(caller.cancel(rig.node(0), "free")).isEqualTo(CatchUpTest.BARRED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"DOWN", "SILENT"})
  void withoutTheStoreOnlyTheRowsThatMayBeRespeltWait(SimulatedStore.Condition condition) {
    store.set(condition);
    List<Spelling> rows = Stream.of("OLD", "new").map(Rig::decision).map(Spelling::of).toList();

    assertThat(rig.clock.await(rig.node(1).core.payouts().respeltAmong(rows)))
        .isEqualTo(new Respelt(Set.of(), Map.of(), Set.of("OLD")));
    assertThat(caller.cancel(rig.node(0), "OLD")).isInstanceOf(PaymentResult.Retry.class);
  }

  @Test
  void aLaneThatLosesEveryFingerprintWaitsUntilItHasMadeThemAgain() {
    store.set(SimulatedStore.Condition.DOWN);
    rig.nodes.forEach(node -> node.prints = new MemoryDirectory());
    restartAll();
    for (String id : List.of("old", "new")) {
      assertThat(rig.decide(Rig.decision(id))).isInstanceOf(DecisionResult.Retry.class);
    }

    store.set(SimulatedStore.Condition.WELL);
    rig.run(10);

    for (String id : List.of("old", "new")) {
      assertThat(rig.decide(Rig.decision(id))).isInstanceOf(Issued.class);
    }
  }

  private void moveObjectsToTheStore(RigNode node) throws IOException {
    Path root =
        Objects.requireNonNull(node.folder.file(ObjectId.of("any", new byte[1])).getParent());
    try (Stream<Path> files = Files.walk(root)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        String key = root.relativize(file).toString();
        byte[] bytes = Files.readAllBytes(file);
        store.plant(ObjectId.of(key.substring(0, key.indexOf('.')), bytes), bytes);
        Files.delete(file);
      }
    }
  }

  private void restartAll() {
    rig.node(0).group.allowFlaws();
    rig.nodes.forEach(RigNode::crash);
    rig.nodes.forEach(RigNode::restart);
    rig.nodes.forEach(node -> node.objects.useStores(List.of(store)));
    rig.node(0).lead();
    rig.run(4);
  }
}
