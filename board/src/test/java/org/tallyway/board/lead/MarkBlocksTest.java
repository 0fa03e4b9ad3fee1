package org.tallyway.board.lead;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallyway.board.Cast;
import org.tallyway.board.block.Block;
import org.tallyway.board.block.WriteKind;
import org.tallyway.client.board.WindowItem;
import org.tallyway.client.board.marks.AttestedMark;
import org.tallyway.client.board.marks.GroupMark;
import org.tallyway.client.board.marks.MarkSubject;
import org.tallyway.client.board.marks.MarkSubject.Topic;
import org.tallyway.protocol.board.PartySignature;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Level;

/** What the rules take as a mark, and which writes marks get. */
class MarkBlocksTest {
  private final Chain chain = new Chain(3, Timing.DEFAULT).at(Level.FOURTH);

  @Test
  void noMarkIsTakenBelowTheFourthLevel() {
    Chain older = new Chain(3, Timing.DEFAULT).at(Level.THIRD);

    assertThat(older.send(WriteKind.MARKS, signed(markOf(0, 1), 0, 1))).contains("no marks yet");
  }

  @Test
  void aLeaderCannotMakeUpAMarkOrPutAnEarlierOneBack() {
    AttestedMark first = signed(markOf(0, 1), 2, 5);
    AttestedMark second = signed(markOf(0, 2), 0, 1);
    assertThat(run(first, second)).isZero();

    GroupMark madeUp = markOf(0, 3);
    assertThat(
            run(
                first,
                signed(madeUp, 0),
                signed(madeUp, 0, 0),
                new AttestedMark(madeUp, second.signatures())))
        .isEqualTo(4);
    assertThat(chain.state().markOf(madeUp.subject())).contains(second.mark());
  }

  @Test
  void everyShardsMarkFitsOneBlockAndASealThatComesWithThemGoesFirst() {
    chain.idle(4, 250);
    chain.reserve();
    offerEveryShardsNextMark();
    chain.admit(WriteKind.WINDOWS, List.of(new WindowItem.Close(chain.cast.emptySeal(0, 0))));

    assertThat(chain.step(Block.MIN_GAP_MS).kind()).isEqualTo(WriteKind.WINDOWS);
    Block next = chain.step(Block.MIN_GAP_MS);
    assertThat(next.kind()).isEqualTo(WriteKind.MARKS);
    assertThat(next.count()).isEqualTo(Genesis.MAX_SHARDS);
  }

  @Test
  void inAFloodOfDemandsMarksGetOneWriteInFive() {
    Cast.Filled window = chain.sealedWindow(12_000);
    chain.admit(WriteKind.DEMANDS, IntStream.range(0, 12_000).mapToObj(window::demand).toList());
    var kinds = new ArrayList<WriteKind>();
    for (int block = 0; block < 2 * Block.MAX_PER_SECOND; block++) {
      offerEveryShardsNextMark();
      kinds.add(chain.step(Block.MIN_GAP_MS).kind());
    }

    assertThat(kinds).containsOnly(WriteKind.DEMANDS, WriteKind.MARKS);
    assertThat(Collections.frequency(kinds, WriteKind.MARKS)).isEqualTo(8);
  }

  /** Beside a stopped watch, a payment waits for the mark that is under way and then its own. */
  @Test
  void marksTakeEveryBlockThatNothingElseWants() {
    for (int block = 0; block < 5; block++) {
      offerEveryShardsNextMark();
      assertThat(chain.step(Block.MIN_GAP_MS).kind()).isEqualTo(WriteKind.MARKS);
    }
  }

  @Test
  void aTrickleOfDemandsAndMarksTakeTurns() {
    Cast.Filled window = chain.sealedWindow(20);
    var kinds = new ArrayList<WriteKind>();
    for (int block = 0; block < 20; block++) {
      chain.admit(WriteKind.DEMANDS, List.of(window.demand(block)));
      offerEveryShardsNextMark();
      kinds.add(chain.step(Block.MIN_GAP_MS).kind());
    }

    for (int from = 0; from + 2 <= kinds.size(); from++) {
      assertThat(kinds.subList(from, from + 2)).contains(WriteKind.DEMANDS, WriteKind.MARKS);
    }
  }

  /** Beside a stopped watch a payment waits for two marks, and has a second. */
  @Test
  void aBurstOfDemandsLeavesRoomForTwoMarksInASecond() {
    Cast.Filled window = chain.sealedWindow(6000);
    chain.admit(WriteKind.DEMANDS, IntStream.range(0, 6000).mapToObj(window::demand).toList());
    var kinds = new ArrayList<WriteKind>();
    for (int block = 0; block < Block.MAX_PER_SECOND; block++) {
      offerEveryShardsNextMark();
      kinds.add(chain.step(Block.MIN_GAP_MS).kind());
    }

    assertThat(Collections.frequency(kinds, WriteKind.MARKS)).isGreaterThanOrEqualTo(2);
  }

  @Test
  void neitherEndlessWindowsNorALanesMarksUseUpAShardsLease() {
    for (int block = 0; block < 4 * Block.MAX_PER_SECOND; block++) {
      long sealed = chain.status().lane(0).sealedWindows();
      chain.admit(
          WriteKind.WINDOWS,
          List.of(
              new WindowItem.Reserve(chain.cast.reservation(0, sealed)),
              new WindowItem.Close(chain.cast.emptySeal(0, sealed))));
      for (int extra = 0; extra < 10; extra++) {
        var lanes = new MarkSubject(Topic.LANE_ROSTER, 0);
        var mark = new GroupMark(lanes, block, extra, Bytes.wrap(new byte[0]));
        chain.admit(WriteKind.MARKS, List.of(signed(mark, 0, 1)));
      }
      if (block > 2 * Block.MAX_PER_SECOND) {
        chain.admit(WriteKind.MARKS, List.of(signed(markOf(0, 1), 0, 1)));
      }
      chain.step(Block.MIN_GAP_MS);
    }

    assertThat(chain.state().markOf(markOf(0, 1).subject())).contains(markOf(0, 1));
    assertThat(chain.status().lane(0).sealedWindows()).isGreaterThan(75);
  }

  /** Each block takes 1.5 s. A lease counts from the offer, so it must outlast two waits. */
  @Test
  void onASlowBoardAFloodLeavesAShardTimeToRenewItsLease() {
    Cast.Filled window = chain.sealedWindow(12_000);
    chain.admit(WriteKind.DEMANDS, IntStream.range(0, 12_000).mapToObj(window::demand).toList());
    var kinds = new ArrayList<WriteKind>();
    for (int block = 0; block < 30; block++) {
      long sealed = chain.status().lane(0).sealedWindows();
      chain.admit(
          WriteKind.WINDOWS,
          List.of(
              new WindowItem.Reserve(chain.cast.reservation(0, sealed)),
              new WindowItem.Close(chain.cast.emptySeal(0, sealed))));
      offerEveryShardsNextMark();
      kinds.add(chain.step(Block.MAX_GAP_MS, Duration.ofMillis(1500)).kind());
    }

    assertThat(kinds.subList(0, 6)).contains(WriteKind.MARKS);
    for (int from = kinds.indexOf(WriteKind.MARKS); from + 4 <= kinds.size(); from++) {
      assertThat(kinds.subList(from, from + 4)).contains(WriteKind.MARKS);
    }
    assertThat(Collections.frequency(kinds, WriteKind.WINDOWS)).isGreaterThan(10);
    assertThat(Collections.frequency(kinds, WriteKind.DEMANDS)).isGreaterThan(6);
  }

  private void offerEveryShardsNextMark() {
    for (int shard = 0; shard < Genesis.MAX_SHARDS; shard++) {
      long held =
          chain.state().markOf(markOf(shard, 0).subject()).map(GroupMark::serial).orElse(0L);
      chain.admit(WriteKind.MARKS, List.of(signed(markOf(shard, held + 1), 0, 1)));
    }
  }

  /** Returns how many were passed over. */
  private int run(AttestedMark... items) {
    List<byte[]> raw = List.of(items).stream().map(AttestedMark::toBytes).toList();
    return chain.run(chain.forge(Block.MIN_GAP_MS, WriteKind.MARKS, raw).toBytes());
  }

  private static GroupMark markOf(int shard, long serial) {
    return new GroupMark(
        new MarkSubject(Topic.SHARD_PROGRESS, shard), 0, serial, Bytes.wrap(new byte[20]));
  }

  private AttestedMark signed(GroupMark mark, int... seats) {
    byte[] message = mark.signedBytes(chain.cast.genesis);
    return new AttestedMark(
        mark,
        IntStream.of(seats)
            .mapToObj(seat -> new PartySignature(seat, chain.cast.parties.get(seat).sign(message)))
            .toList());
  }
}
