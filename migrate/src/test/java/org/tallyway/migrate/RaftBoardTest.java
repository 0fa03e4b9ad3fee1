package org.tallyway.migrate;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallyway.board.BoardRig;
import org.tallyway.board.RigNode;
import org.tallyway.board.assembly.Assembly;
import org.tallyway.board.assembly.chain.AssemblyWorld;
import org.tallyway.board.audit.Replay;
import org.tallyway.board.block.Block;
import org.tallyway.board.block.WriteKind;
import org.tallyway.board.rules.Execution;
import org.tallyway.board.state.BoardStore;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Level;
import org.tallyway.replication.engine.RaftReplication;
import org.tallyway.replication.machine.StateDirectories;
import org.tallyway.replication.world.Seat;
import org.tallyway.replication.world.Tuning;
import org.tallyway.replication.world.World;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.store.FileWork;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.testkit.MemoryKeyValue;

/** A node that lacks the new peer methods stands for one of the first release. */
class RaftBoardTest {
  private static final Tuning RAFT_TUNING =
      new Tuning(
          Tuning.DEFAULT.electionTimeout(),
          16 << 10,
          2,
          8 << 10,
          32 << 10,
          16 << 10,
          Duration.ofSeconds(3),
          8 << 20);

  @Test
  void aNewBoardLeavesTheFirstLevelWithItsFirstBlockAndNeverRunsRaft() {
    var rig = new BoardRig(1, Timing.DEFAULT);

    assertThat(rig.nodes).noneMatch(node -> RaftBoard.isIn(node.dataDir()));

    assertThat(Block.parse(blocks(rig).getFirst()).version()).isEqualTo(Level.NEWEST_OF_BOARD);
    assertThat(levels(rig)).containsOnly(Level.NEWEST_OF_BOARD);
  }

  @Test
  void anOlderBoardWaitsForEveryNodeRaisesOnceAndStillReplays() {
    var rig = new BoardRig(2, Timing.DEFAULT, RaftBoardTest::continueAnOlderBoard);
    rig.clock.runFor(Duration.ofSeconds(10));
    assertThat(rig.status().height()).isGreaterThan(30);
    assertThat(levels(rig)).containsOnly(Level.FIRST);

    rig.nodes.get(6).transport = UnaryOperator.identity();
    rig.crash(6);
    rig.clock.runFor(Duration.ofSeconds(5));
    rig.crash(2);
    rig.clock.runFor(Duration.ofSeconds(3));

    assertThat(levels(rig)).containsOnly(Level.NEWEST_OF_BOARD);
    assertThat(rig.nodes)
        .as("Raft's files go at the next start, when nothing can be writing them")
        .filteredOn(node -> !RaftBoard.isIn(node.dataDir()))
        .containsExactly(rig.nodes.get(2));
    assertThat(blocks(rig)).filteredOn(raw -> raw[0] == Level.SECOND).hasSize(1);
    assertThat(blocks(rig)).filteredOn(raw -> raw[0] == Level.THIRD).hasSize(1);
    assertThat(blocks(rig)).filteredOn(raw -> raw[0] == Level.FOURTH).hasSize(1);
    Certificate certificate = rig.await(rig.client.status(0, true)).certificate();
    var replay = new Replay(new MemoryKeyValue(), 1, rig.cast.genesis);
    blocks(rig).stream().limit(certificate.status().height()).forEach(replay::accept);
    assertThat(replay.finish(certificate).replayed()).isTrue();
  }

  @Test
  void aPartyThatNeverUpgradesKeepsTheFirstLevelForADayAndCanJoinLater() {
    var rig = new BoardRig(2, Timing.DEFAULT, RaftBoardTest::continueAnOlderBoard);
    rig.clock.runFor(Duration.ofSeconds(5));
    rig.nodes.get(6).kill();

    for (int day = 0; day < 3 && rig.committed(0).level() == Level.FIRST; day++) {
      rig.sleep(Duration.ofDays(1));
      rig.clock.runFor(Duration.ofSeconds(10));
    }

    assertThat(rig.committed(0).level()).isEqualTo(Level.SECOND);
    rig.reserve(0);
    rig.nodes.get(6).transport = UnaryOperator.identity();
    rig.nodes.get(6).start();
    rig.clock.runFor(Duration.ofSeconds(10));
    assertThat(levels(rig)).containsOnly(Level.NEWEST_OF_BOARD);
  }

  private static void continueAnOlderBoard(BoardRig rig) {
    Genesis genesis = rig.cast.genesis;
    var first =
        new Block(
            1,
            genesis.fingerprint(),
            50,
            0,
            Hash.ZERO,
            WriteKind.EMPTY,
            0,
            Bytes.wrap(new byte[0]));
    for (RigNode node : rig.nodes) {
      try (KeyValue files = node.open(new StateDirectories(node.dataDir()).live())) {
        Execution.run(new BoardStore(files, genesis), first.toBytes(), 0, genesis);
      }
      FileWork.orHalt("make a log", () -> Files.createDirectories(RaftBoard.logIn(node.dataDir())));
      node.ordering =
          (world, member) ->
              RaftBoard.isIn(node.dataDir())
                  ? new OrderingSwitch(world, member, raftOf(node, world))
                  : Assembly.open(world, member);
    }
    rig.nodes.get(6).transport = rpc -> RigNode.without(rpc, "group.level", "board.era");
  }

  private static RaftReplication raftOf(RigNode node, AssemblyWorld world) {
    Loop loop = world.loop();
    return new RaftReplication(
        new Seat(BoardRig.NAMES.get(node.party), Role.BOARD, () -> BoardRig.NAMES, node.dataDir()),
        new World(
            loop,
            loop,
            loop,
            loop,
            loop,
            world.rpc(),
            node,
            world.random(),
            world.metrics(),
            RAFT_TUNING),
        _ -> {});
  }

  private static List<Integer> levels(BoardRig rig) {
    return IntStream.range(0, Genesis.PARTIES)
        .mapToObj(node -> rig.committed(node).level())
        .toList();
  }

  private static List<byte[]> blocks(BoardRig rig) {
    var store = rig.nodes.getFirst().store();
    List<byte[]> all = new ArrayList<>();
    store.blocks(1, store.head().height(), all::add);
    return all;
  }
}
