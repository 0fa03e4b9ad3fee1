package org.tallyway.cli.status;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.metrics.FreeDisk;

class AdviceTest {
  private static final Survey.Board BOARD = new Survey.Board(9, 90_000, "active", 100, 0, 0);

  @Test
  void aConcernOfReadyNodesIsReportedOnceWithTheirNames() {
    var nodes =
        List.of(gateway("a", "bank-3 is down."), gateway("b", "bank-3 is down."), gateway("c"));
    assertThat(Advice.on(new Survey("f", BOARD, List.of(), nodes)))
        .containsExactly("bank-3 is down. (Reported by a, b.)");
  }

  @Test
  void aLaneThatIsNotSealingIsReportedBeforeItMissesTheSeal() {
    assertThat(adviceOnWindowOpenFor(3_000)).isEmpty();
    assertThat(adviceOnWindowOpenFor(11_000))
        .singleElement()
        .asString()
        .contains("not sealing", "19 s");
    assertThat(adviceOnWindowOpenFor(31_000)).singleElement().asString().contains("missed a seal");
  }

  @Test
  void nodesWithNoVoteAreNamedAsSuchAndCostNoMajority() {
    var nodes =
        List.of(
            replica("a", true, true, "a", "b", "c"),
            replica("b", true, false, "a", "b", "c"),
            replica("c", true, false, "a", "b", "c"),
            replica("d", false, false),
            replica("e", false, false),
            replica("f", false, false, "a", "b", "f"));

    assertThat(Advice.on(new Survey("f", BOARD, List.of(), nodes)))
        .singleElement()
        .asString()
        .startsWith("Ledger shard 0 gives no vote to d, e, f: removed");
  }

  @Test
  void aLeaderThatTheTrustFileLeavesOutIsReported() {
    var nodes =
        List.of(
            replica("a", true, false, "a", "b", "new"), replica("b", true, false, "a", "b", "new"));

    assertThat(Advice.on(new Survey("f", BOARD, List.of(), nodes)))
        .singleElement()
        .asString()
        .contains("Ledger shard 0", "leaves out: new", "No listed node leads");
  }

  @Test
  void aLaneThatIsShortOfDiskIsToldToMakeRoom(@TempDir Path data) {
    var disk = new FreeDisk(data);
    assertThat(disk.concern(Role.LOG, 0)).isEmpty();
    List<String> concerns = disk.concern(Role.LOG, Long.MAX_VALUE).stream().toList();
    var node = new Survey.NodeHealth("a", Role.LOG, 0, true, true, true, "", concerns, List.of());
    var idle = new Survey.Lane(0, 5, 5, 0, null, 0, 5, 0);

    assertThat(Advice.on(new Survey("f", BOARD, List.of(idle), List.of(node))))
        .satisfiesExactly(
            first -> assertThat(first).contains("nearly full", "disk_low", "Reported by a"),
            second -> assertThat(second).contains("has no window", "Make room"));
  }

  @Test
  void aShardThatHasALeaderAndWaitsIsNotSaidToLackAMajority() {
    var nodes = List.of(replica("a", false, true), replica("b", false, false));

    assertThat(Advice.on(new Survey("f", BOARD, List.of(), nodes)))
        .singleElement()
        .asString()
        .startsWith("Not ready: a, b");
  }

  private static Survey.NodeHealth replica(
      String name, boolean ready, boolean leader, String... voters) {
    return new Survey.NodeHealth(
        name, Role.LEDGER, 0, true, ready, leader, "", List.of(), List.of(voters));
  }

  private static List<String> adviceOnWindowOpenFor(long millis) {
    var lane = new Survey.Lane(0, 5, 5, 3, 30_000 - millis, millis, 5, 0);
    return Advice.on(new Survey("f", BOARD, List.of(lane), List.of(gateway("a"))));
  }

  private static Survey.NodeHealth gateway(String name, String... concerns) {
    return new Survey.NodeHealth(
        name, Role.GATEWAY, 0, true, true, false, "", List.of(concerns), List.of());
  }
}
