package org.tallyway.board;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.tallyway.board.block.WriteKind;
import org.tallyway.board.lead.Chain;
import org.tallyway.board.serve.Priority;
import org.tallyway.client.board.BoardClient;
import org.tallyway.client.board.Certified;
import org.tallyway.client.board.Progress;
import org.tallyway.client.board.WindowItem;
import org.tallyway.client.board.wire.BoardCalls;
import org.tallyway.client.board.wire.BoardTransport;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.RecordedTenure;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.window.Tenure;
import org.tallyway.protocol.window.TenureBid;
import org.tallyway.runtime.rpc.RpcResult;

class TenuresTest {
  private static final Tenure LANE = new Tenure(1, new Hash(1, 1, 1, 1));
  private static final Tenure COPY = new Tenure(1, new Hash(2, 2, 2, 2));

  private final BoardRig rig = new BoardRig(11, Timing.DEFAULT);

  @Test
  void ofTwoBidsThatRaceOneIsConfirmedAndStaysSo() {
    List<CompletableFuture<Progress>> racing = List.of(bid(LANE, 0, 0), bid(COPY, 0, 0));
    rig.clock.runFor(Duration.ofSeconds(2));
    assertThat(racing).map(CompletableFuture::join).containsOnlyOnce(new Progress.Confirmed());
    boolean laneWon = racing.getFirst().join() instanceof Progress.Confirmed;
    rig.reserve(0);

    assertThat(rig.clock.await(bid(laneWon ? LANE : COPY, 0, 0)))
        .isEqualTo(new Progress.Confirmed());
    assertThat(rig.clock.await(bid(laneWon ? COPY : LANE, 0, 1)))
        .isInstanceOf(Progress.Refused.class);
  }

  @Test
  void aLaneThatIsBehindTheBoardGetsNoTenure() {
    rig.reserve(0);
    assertThat(rig.clock.await(bid(LANE, 0, 0))).isInstanceOf(Progress.Refused.class);
    rig.seal(rig.cast.emptySeal(0, 0));
    assertThat(rig.clock.await(bid(LANE, 0, 1))).isInstanceOf(Progress.Refused.class);

    assertThat(rig.clock.await(bid(LANE, 1, 1))).isEqualTo(new Progress.Confirmed());
  }

  @Test
  void aBidCountsOnlyUnderTheOperatorsKeyAndFromTheSecondLevel() {
    var chain = new Chain(1, Timing.DEFAULT);
    Cast cast = chain.cast;
    var bid = new TenureBid(0, LANE, 0, 0);
    var signed = new WindowItem.Bid(Signed.sign(bid, cast.genesis, cast.signing));
    assertThat(chain.send(WriteKind.WINDOWS, signed)).contains("no tenures yet");
    chain.upgrade();

    assertThat(
            chain.send(
                WriteKind.WINDOWS, new WindowItem.Bid(Signed.sign(bid, cast.genesis, cast.union))))
        .contains("not signed");
    assertThat(chain.send(WriteKind.WINDOWS, signed)).isEmpty();
    assertThat(chain.state().tenureOf(0)).isEqualTo(LANE);
  }

  private CompletableFuture<Progress> bid(Tenure tenure, long closed, long granted) {
    return rig.client.tenure(
        Signed.sign(new TenureBid(0, tenure, closed, granted), rig.cast.genesis, rig.cast.signing));
  }

  @Test
  void aCopyThatHearsOnlyALiarGetsNoTenure() {
    assertThat(rig.clock.await(bid(LANE, 0, 0))).isEqualTo(new Progress.Confirmed());
    RecordedTenure.Proof proof = proof();
    var forged = new RecordedTenure.Proof(new RecordedTenure(0, COPY), proof.signatures());
    List<Progress> lie = List.of(new Progress.Confirmed());

    assertThat(verdictOn(COPY, lie, Optional.empty())).isEqualTo(new Progress.Overloaded());
    assertThat(verdictOn(COPY, lie, Optional.of(forged))).isEqualTo(new Progress.Overloaded());
    assertThat(verdictOn(COPY, lie, Optional.of(proof))).isInstanceOf(Progress.Refused.class);
  }

  @Test
  void oneNodeCanRelayTheSignaturesThatConfirmABid() {
    assertThat(rig.clock.await(bid(LANE, 0, 0))).isEqualTo(new Progress.Confirmed());

    assertThat(verdictOn(LANE, List.of(new Progress.Refused("no")), Optional.of(proof())))
        .isEqualTo(new Progress.Confirmed());
  }

  @Test
  void aBoardThatSignsNoTenuresSettlesABidOnlyByTwoNodesThatAgree() {
    Progress yes = new Progress.Confirmed();
    Progress no = new Progress.Refused("no");

    assertThat(verdictOn(LANE, List.of(yes, yes), Optional.empty())).isEqualTo(yes);
    assertThat(verdictOn(LANE, List.of(no, no), Optional.empty())).isEqualTo(no);
    assertThat(List.of(List.of(no), List.of(yes, no), List.of(no, yes)))
        .map(replies -> verdictOn(LANE, replies, Optional.empty()))
        .containsOnly(new Progress.Overloaded());
  }

  private RecordedTenure.Proof proof() {
    var visit = rig.nodes.getFirst().core().service().desk().recent(Priority.OPERATOR, 0);
    return rig.clock.await(visit).tip().tenures().getFirst();
  }

  /** What a bidder makes of these nodes' replies and their proof, while the others are down. */
  private Progress verdictOn(
      Tenure tenure, List<Progress> replies, Optional<RecordedTenure.Proof> proof) {
    Certificate certificate = rig.await(rig.client.status(0, false)).certificate();
    BoardTransport few =
        (node, call, _, done) ->
            done.accept(
                node >= replies.size()
                    ? new RpcResult.NotDone("down")
                    : new RpcResult.Reply(
                        call.equals(BoardCalls.TENURE)
                            ? BoardCalls.TENURE
                                .answered()
                                .toBytes(new Certified<>(certificate, replies.get(node)))
                            : BoardCalls.TENURE_PROOF
                                .answered()
                                .toBytes(new Certified<>(certificate, proof))));
    var bid = Signed.sign(new TenureBid(0, tenure, 0, 0), rig.cast.genesis, rig.cast.signing);
    return rig.clock.await(new BoardClient(rig.cast.genesis, rig.loop, few, () -> 0).tenure(bid));
  }
}
