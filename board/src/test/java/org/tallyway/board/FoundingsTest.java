package org.tallyway.board;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallyway.board.assembly.message.Mark;
import org.tallyway.board.assembly.message.Motion;
import org.tallyway.board.assembly.message.Proposal;
import org.tallyway.board.assembly.message.Tabling;
import org.tallyway.board.block.Block;
import org.tallyway.board.block.WriteKind;
import org.tallyway.ledgerapi.FoundingCall;
import org.tallyway.ledgerapi.ShardFounding;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcResult;

/** Node 0 leads. */
class FoundingsTest {
  private static final ShardFounding FIRST = new ShardFounding(0, new Hash(1, 1, 1, 1));
  private static final ShardFounding SECOND = new ShardFounding(0, new Hash(2, 2, 2, 2));

  private final BoardRig rig = new BoardRig(10, Timing.DEFAULT);

  @Test
  void everyNodeKeepsTheFirstOfTwoThatRaceAndALaterLeaderTakesNoOther() {
    askAll(FIRST, true);
    askAll(SECOND, true);
    rig.clock.runFor(Duration.ofSeconds(1));
    rig.crash(3);
    rig.elect(3);
    rig.clock.runFor(Duration.ofSeconds(1));
    askAll(SECOND, true);

    assertThat(held()).containsOnly(Optional.of(FIRST.id()));
  }

  @Test
  void aMereQuestionOrAShardThatDoesNotExistRecordsNothing() {
    int absent = rig.cast.genesis.shards();
    askAll(FIRST, false);
    askAll(new ShardFounding(absent, FIRST.id()), true);

    assertThat(held()).containsOnly(Optional.empty());
    var store = rig.nodes.getFirst().store();
    assertThat(store.at(store.head()).foundingOf(absent)).isEmpty();
  }

  @Test
  void noOtherRoleAndNoFollowerCanPreEmptAFounding() {
    for (Role role : Role.values()) {
      if (role != Role.LEDGER) {
        assertThat(rig.call(role, 0, FoundingCall.METHOD, new FoundingCall(SECOND, true)))
            .isInstanceOf(RpcResult.NotDone.class);
      }
    }
    Wire relayed =
        out ->
            out.number(0)
                .choice(WriteKind.FOUNDINGS)
                .list(List.of(Bytes.wrap(SECOND.toBytes())), Encoder::bytes);
    for (String method :
        List.of("board.offer-operator", "board.offer-public", "board.offer-node")) {
      assertThat(rig.callAs(1, 0, RpcMethod.of(method), relayed).toString())
          .contains("only a ledger node");
      assertThat(rig.call(Role.BOARD, 0, RpcMethod.of(method), relayed).toString())
          .contains("the caller has no seat");
    }

    assertThat(held()).containsOnly(Optional.empty());
  }

  /** To the others, a founding that only the leader was asked for is one that it made up. */
  @Test
  void aFoundingOnTheLeadersWordAloneIsNotRecordedAndTheTrueOneIs() {
    ask(0, SECOND, true);
    keepAsking(rig, FIRST, 4);

    assertThat(held()).containsOnly(Optional.of(FIRST.id()));
  }

  @Test
  void norIsOneThatTheLeaderHidesUnderASoundBlock() {
    var lying =
        new BoardRig(
            10,
            Timing.DEFAULT,
            made -> made.nodes.getFirst().transport = rpc -> stacking(rpc, made.cast));
    lying.call(Role.LEDGER, 0, FoundingCall.METHOD, new FoundingCall(SECOND, true));
    lying.clock.runFor(Duration.ofSeconds(3));
    keepAsking(lying, FIRST, 2);

    var store = lying.nodes.get(1).store();
    assertThat(store.at(store.head()).foundingOf(0)).contains(FIRST.id());
  }

  @Test
  void aLeaderThatLeavesAFoundingOutIsReplaced() {
    var deaf =
        new BoardRig(
            10,
            Timing.DEFAULT,
            made ->
                made.nodes.getFirst().transport =
                    rpc -> RigNode.deafTo(rpc, () -> true, FoundingCall.METHOD.name()));
    keepAsking(deaf, FIRST, 8);

    var store = deaf.nodes.get(1).store();
    assertThat(store.at(store.head()).foundingOf(0)).contains(FIRST.id());
  }

  @Test
  void aTrueFoundingCostsTheLeaderNothing() {
    keepAsking(rig, FIRST, 10);

    assertThat(held()).containsOnly(Optional.of(FIRST.id()));
    assertThat(rig.leader()).isZero();
  }

  /** Follows each proposal of a founding at once with that of an empty block on top of it. */
  private static Rpc stacking(Rpc rpc, Cast cast) {
    return RigNode.addingTo(
        rpc,
        Tabling.METHOD,
        body -> {
          Tabling sent = Decoder.parse(body, Tabling::decode);
          return sent.block()
              .map(raw -> Block.parse(raw.array()))
              .filter(block -> block.kind() == WriteKind.FOUNDINGS)
              .map(block -> onTopOf(sent, block, cast).toBytes());
        });
  }

  private static Tabling onTopOf(Tabling sent, Block beneath, Cast cast) {
    byte[] block =
        new Block(
                beneath.height() + 1,
                sent.mark().hash(),
                beneath.timeMs() + Block.MIN_GAP_MS,
                beneath.utcMs(),
                Hash.ZERO,
                WriteKind.EMPTY,
                0,
                Bytes.wrap(new byte[0]))
            .toBytes();
    var motion = new Motion(sent.proposal().motion().term(), Mark.of(block));
    return new Tabling(
        Proposal.sign(motion, cast.parties.getFirst(), cast.genesis),
        sent.grounds(),
        Optional.of(Bytes.wrap(block)));
  }

  /** Asks every node ten times a second, as a ledger does. */
  private static void keepAsking(BoardRig rig, ShardFounding founding, int seconds) {
    for (int round = 0; round < 10 * seconds; round++) {
      for (int node = 0; node < Genesis.PARTIES; node++) {
        rig.call(Role.LEDGER, node, FoundingCall.METHOD, new FoundingCall(founding, true));
      }
      rig.clock.runFor(Duration.ofMillis(100));
    }
  }

  private void askAll(ShardFounding founding, boolean mayRecord) {
    IntStream.range(0, Genesis.PARTIES).forEach(node -> ask(node, founding, mayRecord));
  }

  /** What each node holds a second from now. */
  private List<Optional<Hash>> held() {
    rig.clock.runFor(Duration.ofSeconds(1));
    return IntStream.range(0, Genesis.PARTIES).mapToObj(node -> ask(node, SECOND, false)).toList();
  }

  private Optional<Hash> ask(int node, ShardFounding founding, boolean mayRecord) {
    RpcResult result =
        rig.call(Role.LEDGER, node, FoundingCall.METHOD, new FoundingCall(founding, mayRecord));
    return FoundingCall.REPLY.parse(((RpcResult.Reply) result).body());
  }
}
