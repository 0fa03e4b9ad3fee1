package org.tallyway.board;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.tallyway.client.board.marks.AttestedMark;
import org.tallyway.client.board.marks.GroupMark;
import org.tallyway.client.board.marks.HeldMark;
import org.tallyway.client.board.marks.MarkCall;
import org.tallyway.client.board.marks.MarkPoll;
import org.tallyway.client.board.marks.MarkSubject;
import org.tallyway.client.board.marks.MarkSubject.Topic;
import org.tallyway.client.board.marks.RosterMarks;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Level;
import org.tallyway.runtime.RosterRegister.Position;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.RpcResult;

/** Groups record their marks with seven production cores. Node 0 leads. */
class MarksTest {
  private static final MarkSubject SHARD = new MarkSubject(Topic.SHARD_PROGRESS, 0);

  private final BoardRig rig = atNewestLevel(new BoardRig(10, Timing.DEFAULT));

  @Test
  void ofTwoWritersThatReadTheSameMarkOneWinsAndBothLearnWhich() {
    MarkPoll one = pollOf(rig, "ledger-0-a");
    MarkPoll other = pollOf(rig, "ledger-0-b");
    assertThat(rig.clock.await(read(one))).isEqualTo(new HeldMark(true, Optional.empty()));

    var first = offer(one, mark(1, 'a'));
    var second = offer(other, mark(1, 'b'));

    assertThat(rig.clock.await(first).mark().orElseThrow()).isIn(mark(1, 'a'), mark(1, 'b'));
    assertThat(rig.clock.await(second)).isEqualTo(first.join());
    assertThat(rig.leader()).isZero();
  }

  @Test
  void aMarkOutlastsAPowerCutAndIsReplacedWithThreeNodesDown() {
    MarkPoll poll = pollOf(rig, "ledger-0-a");
    rig.clock.await(offer(poll, mark(1, 'a')));
    rig.nodes.forEach(RigNode::kill);
    rig.nodes.forEach(RigNode::start);
    assertThat(rig.clock.await(read(poll)).mark()).contains(mark(1, 'a'));

    rig.silence(rig.leader(), (rig.leader() + 1) % 7, (rig.leader() + 2) % 7);
    assertThat(rig.clock.await(offer(poll, mark(2, 'b'))).mark()).contains(mark(2, 'b'));
  }

  @Test
  void aShardThatCannotReachTheLeaderIsRecordedAllTheSame() {
    rig.network.setReachable(
        (from, to) -> !List.of(from, to).containsAll(List.of("ledger-0-a", "board-0")));

    assertThat(rig.clock.await(offer(pollOf(rig, "ledger-0-a"), mark(1, 'a'))).mark())
        .contains(mark(1, 'a'));
    assertThat(rig.leader()).as("no election").isZero();
  }

  @Test
  void aLeaderThatLeavesMarksOutIsReplacedWellWithinALease() {
    String[] ways = {MarkCall.METHOD.name(), "board.offer-public", "board.insist"};
    BoardRig deaf =
        atNewestLevel(
            new BoardRig(
                10,
                Timing.DEFAULT,
                made ->
                    made.nodes.getFirst().transport =
                        rpc -> RigNode.deafTo(rpc, () -> true, ways)));
    assertThat(deaf.leader()).isZero();

    var held = offer(pollOf(deaf, "ledger-0-a"), mark(1, 'a'));

    assertThat(deaf.clock.runUntil(held::isDone, Duration.ofSeconds(7))).isTrue();
    assertThat(deaf.leader()).isNotZero();
  }

  @Test
  void noNodeSignsTheMarkOfAnotherGroup() {
    var call = new MarkCall(SHARD, Optional.of(new AttestedMark(mark(1, 'a'), List.of())), true);
    for (String caller : List.of("log-0-a", "ledger-1-a", "ledger-unlisted")) {
      var result = new CompletableFuture<RpcResult>();
      rig.network
          .attach(caller, caller.startsWith("log") ? Role.LOG : Role.LEDGER)
          .connect("board-0", rig.loop)
          .call(MarkCall.METHOD, call.toBytes(), Duration.ofSeconds(5), result::complete);
      assertThat(rig.clock.await(result).toString()).contains("only a node of that group");
    }
  }

  @Test
  void aBoardBelowTheFourthLevelSaysThatItKeepsNoMarks() {
    var held =
        new BoardRig(
            1,
            Timing.DEFAULT,
            made -> {
              made.continueAnOlderBoard();
              made.nodes.stream()
                  .skip(3)
                  .forEach(
                      node ->
                          node.transport =
                              rpc ->
                                  RigNode.without(
                                      RigNode.without(rpc, "board.levels"),
                                      MarkCall.METHOD.name()));
            });
    held.network.setReachable(
        (from, to) -> !from.startsWith("ledger") || to.compareTo("board-5") < 0);
    MarkPoll poll = pollOf(held, "ledger-0-a");

    assertThat(held.clock.await(read(poll))).isEqualTo(HeldMark.NOT_KEPT);
    assertThat(held.clock.await(offer(poll, mark(1, 'a')))).isEqualTo(HeldMark.NOT_KEPT);
  }

  @Test
  void aBoardThatIsDownDoesNotPassForOneThatKeepsNoMarks() {
    rig.nodes.forEach(RigNode::kill);
    var held = read(pollOf(rig, "ledger-0-a"));
    rig.clock.runFor(Duration.ofSeconds(20));
    assertThat(held).isNotDone();

    rig.nodes.forEach(RigNode::start);
    assertThat(rig.clock.await(held).keepsMarks()).isTrue();
  }

  @Test
  void aRosterMarkOnlyRisesAndEachGroupHasItsOwn() {
    RosterMarks lane = rosterOf("log-0-a", Role.LOG);
    for (Position position : List.of(new Position(2, 9), new Position(3, 5), new Position(2, 99))) {
      lane.record(position);
      rig.clock.runFor(Duration.ofSeconds(1));
    }

    assertThat(rig.clock.await(lane.read())).contains(new Position(3, 5));
    assertThat(rig.clock.await(rosterOf("ledger-0-a", Role.LEDGER).read())).contains(Position.NONE);
    rig.silence(0, 1, 2, 3);
    assertThat(rig.clock.await(lane.read())).isEmpty();
  }

  private RosterMarks rosterOf(String node, Role role) {
    return new RosterMarks(rig.loop, rig.network.attach(node, role), () -> BoardRig.NAMES, role, 0);
  }

  private static BoardRig atNewestLevel(BoardRig rig) {
    rig.clock.runFor(Duration.ofSeconds(3));
    assertThat(rig.committed(1).level()).isEqualTo(Level.NEWEST_OF_BOARD);
    return rig;
  }

  private static MarkPoll pollOf(BoardRig rig, String node) {
    return new MarkPoll(
        rig.loop, rig.network.attach(node, Role.LEDGER), () -> BoardRig.NAMES, SHARD);
  }

  private static CompletableFuture<HeldMark> read(MarkPoll poll) {
    var held = new CompletableFuture<HeldMark>();
    poll.read(held::complete);
    return held;
  }

  private static CompletableFuture<HeldMark> offer(MarkPoll poll, GroupMark mark) {
    var held = new CompletableFuture<HeldMark>();
    poll.offer(mark, held::complete);
    return held;
  }

  private static GroupMark mark(long serial, char note) {
    return new GroupMark(SHARD, 0, serial, Bytes.wrap(new byte[] {(byte) note}));
  }
}
