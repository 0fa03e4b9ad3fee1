package org.tallyway.board.rules;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.tallyway.board.Cast;
import org.tallyway.board.block.Block;
import org.tallyway.board.block.WriteKind;
import org.tallyway.board.lead.Chain;
import org.tallyway.board.state.BoardStore;
import org.tallyway.ledgerapi.ShardFounding;
import org.tallyway.protocol.amendment.Change;
import org.tallyway.protocol.amendment.Charter;
import org.tallyway.protocol.amendment.Enacted;
import org.tallyway.protocol.amendment.Seats;
import org.tallyway.protocol.amendment.ShardMap;
import org.tallyway.protocol.amendment.SignedAmendment;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Level;

class AmendmentRulesTest {
  private final Chain chain = new Chain(3, Timing.DEFAULT);
  private final Cast cast = chain.cast;

  @Test
  void aBoardThatMayHaveOldNodesTakesNone() {
    assertThat(amend(signed(0, 0, new Change.AddLanes(3)))).contains("not every board node");
    assertThat(chain.status().isAmended()).isFalse();
  }

  @Test
  void anAddedLaneReservesUnderTheNewestKeyFromThatBlockOn() {
    chain.at(Level.NEWEST_OF_BOARD).reserve();
    assertThat(chain.reserve(cast.reservation(2, 0))).contains("no such lane");

    assertThat(amend(signed(0, 0, new Change.AddLanes(3)))).isEmpty();

    Enacted enacted = chain.state().enacted().prove(0).under(chain.status().amendments().list());
    assertThat(enacted.height()).isEqualTo(chain.status().height());
    assertThat(enacted.firstWindows()).containsExactly(1L, 0L, 0L);
    assertThat(Charter.of(cast.genesis).with(enacted).summary())
        .isEqualTo(chain.status().amendments());
    assertThat(chain.pledgeBoth(2).reserve(cast.reservation(2, 0))).isEmpty();
    assertThat(chain.seal(cast.emptySeal(2, 0))).isEmpty();
    assertThat(new BoardStore(chain.files, cast.genesis).head()).isEqualTo(chain.store.head());
  }

  @Test
  void aRepeatChangesNothingAndARivalIsRefused() {
    chain.at(Level.NEWEST_OF_BOARD);
    assertThat(amend(signed(0, 0, new Change.AddBank("bank-14", "check")))).isEmpty();
    assertThat(amend(signed(0, 0, new Change.AddBank("bank-14", "check")))).isEmpty();
    assertThat(amend(signed(0, 0, new Change.AddBank("bank-15", "check"))))
        .contains("the next is number 1");
    assertThat(chain.status().amendments().count()).isEqualTo(1);
  }

  @Test
  void oneWaitsForTheHeightThatItStates() {
    chain.raiseTo(Level.NEWEST_OF_BOARD);
    SignedAmendment later = signed(0, 10, new Change.AddLanes(3));
    chain.idle(7, Block.MIN_GAP_MS);
    assertThat(amend(later)).contains("before height 10");
    assertThat(amend(later)).isEmpty();
    assertThat(chain.state().enacted().get(0).height()).isEqualTo(10);
  }

  @Test
  void aShardGetsSlotsOnlyOnceItIsFoundedAndOnlyInWindowsThatWereNotReserved() {
    chain.at(Level.NEWEST_OF_BOARD).reserve();
    assertThat(amend(signed(0, 0, new Change.UseShards(2)))).contains("add more first");
    assertThat(amend(signed(0, 0, new Change.AddShards(2)))).isEmpty();
    assertThat(amend(signed(1, 0, new Change.UseShards(2))))
        .contains("shard 1 has not been founded");
    assertThat(chain.send(WriteKind.FOUNDINGS, new ShardFounding(1, Hash.random(cast.random))))
        .isEmpty();
    Status before = chain.status();

    assertThat(amend(signed(1, 0, new Change.UseShards(2)))).isEmpty();

    ShardMap map = ShardMap.of(cast.genesis, chain.status().amendments());
    for (long window = 0; window < 10; window++) {
      int moved = map.shardOf(0, window, 0) + map.shardOf(0, window, 1);
      assertThat(moved)
          .as("window %d", window)
          .isEqualTo(ShardMap.isFinal(0, window, before) ? 0 : 1);
    }
    assertThat(ShardMap.isFinal(0, 0, before)).isTrue();
  }

  @Test
  void noSeatChangesWhileAnotherIsSettling() {
    chain.at(Level.NEWEST_OF_BOARD);
    assertThat(amend(replacing(0, 6))).isEmpty();
    SignedAmendment second = replacing(1, 5);
    chain.idle(Seats.SETTLING_BLOCKS - 1, Block.MIN_GAP_MS);
    assertThat(amend(second)).contains("another seat has just changed");
    assertThat(amend(second)).isEmpty();
  }

  private SignedAmendment replacing(long number, int seat) {
    var party = new Genesis.Party("newcomer-" + number, cast.newKey().publicKey());
    return signed(number, 0, new Change.ReplaceParty(seat, party))
        .signedBySeat(Genesis.QUORUM, cast.parties.get(Genesis.QUORUM), cast.genesis);
  }

  private String amend(SignedAmendment amendment) {
    return chain.send(WriteKind.AMENDMENTS, amendment);
  }

  private SignedAmendment signed(long number, long notBeforeHeight, Change change) {
    SignedAmendment signed =
        SignedAmendment.propose(number, notBeforeHeight, change, Bytes.wrap(new byte[0]))
            .approvedBy("operator", cast.account, cast.genesis);
    for (int seat = 0; seat < Genesis.QUORUM; seat++) {
      signed = signed.signedBySeat(seat, cast.parties.get(seat), cast.genesis);
    }
    return signed;
  }
}
