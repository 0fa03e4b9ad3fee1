package org.tallyway.board.seat;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallyway.board.BoardRig;
import org.tallyway.board.Cast;
import org.tallyway.board.assembly.message.Mandate;
import org.tallyway.board.block.Block;
import org.tallyway.board.block.WriteKind;
import org.tallyway.board.follow.AmendmentFollower;
import org.tallyway.board.lead.Chain;
import org.tallyway.client.amend.Recollection;
import org.tallyway.client.board.TrustFeed;
import org.tallyway.protocol.amendment.Change;
import org.tallyway.protocol.amendment.Enacted;
import org.tallyway.protocol.amendment.Seats;
import org.tallyway.protocol.amendment.SignedAmendment;
import org.tallyway.protocol.board.PartySignature;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Listing;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Party;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.testkit.SimulatedClock;

class RosterTest {
  private static final int SEAT = 6;

  private final Chain chain = new Chain(5, Timing.DEFAULT);
  private final Cast cast = chain.cast;
  private final SigningKey oldKey = cast.parties.get(SEAT);
  private final SigningKey newKey = cast.newKey();
  private final Trust before = BoardRig.trustOf(cast.genesis);
  private final Trust after = replace();
  private final List<Integer> left = new ArrayList<>();
  private Trust listed = before;
  private final Roster roster = new Roster(() -> listed, cast.parties.getFirst().publicKey());

  @Test
  void theOldNodeIsHeardUntilTheTrustFileNamesTheNewOne() {
    review(0);
    assertThat(roster.seatOfPeer("board-6")).isEqualTo(SEAT);
    assertThat(roster.restsOnLeaver(mandateBy(oldKey))).isFalse();

    listed = after;
    review(0);
    assertThat(left).containsExactly(SEAT);
    assertThat(roster.seatOfPeer("board-7")).isEqualTo(SEAT);
    assertThatThrownBy(() -> roster.seatOfPeer("board-6")).isInstanceOf(InvalidException.class);
    assertThat(roster.restsOnLeaver(mandateBy(oldKey))).isTrue();
    assertThat(roster.restsOnLeaver(mandateBy(newKey))).isFalse();
  }

  @Test
  void aNodeWhoseTrustFileLagsDropsTheOldNodeAndThenItsKeyAllTheSame() {
    review(Seats.SETTLING_BLOCKS);
    assertThat(left).containsExactly(SEAT);
    assertThatThrownBy(() -> roster.seatOfPeer("board-6")).isInstanceOf(InvalidException.class);
    assertThat(counts(oldKey)).isTrue();

    review(1);
    assertThat(counts(oldKey)).isFalse();
    assertThat(counts(newKey)).isTrue();
  }

  @Test
  void theOldNodeRetiresAtTheChangeAndTheNewOneWaitsUntilPastItsReach() {
    var leaver = new Roster(() -> before, oldKey.publicKey());
    assertThat(leaver.isRetired()).isFalse();
    leaver.review(chain.status(), _ -> {});
    assertThat(leaver.isRetired()).isTrue();

    assertThat(new Roster(() -> after, newKey.publicKey()).backsAbove(12))
        .isEqualTo(chain.status().height() + 12);
    review(0);
    assertThat(roster.backsAbove(12)).isNegative();
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, true"})
  void withNoCertificateANodeLearnsOfTheChangeFromTwoThatSavedIt(int saved, boolean learns) {
    List<Enacted> enacted = after.charter().amendments();
    List<Node> witnesses = before.nodes(Role.BOARD).subList(1, 1 + saved);
    var time = new SimulatedClock();
    Loop loop = time.newLoop();
    var http =
        new HttpClient() {
          @Override
          public void send(Request request, Consumer<HttpResult> done) {
            boolean tells =
                request.path().equals(Recollection.PATH + "?place=0")
                    && witnesses.stream().anyMatch(node -> node.url().equals(request.server()));
            Response reply =
                Response.json(tells ? 200 : 503, Recollection.toJson(enacted.stream().findFirst()));
            loop.execute(() -> done.accept(new HttpResult.Answered(reply)));
          }

          @Override
          public Loop loop() {
            return loop;
          }

          @Override
          public void close() {}
        };
    var feed = new TrustFeed(before, loop, () -> listed, http);
    AmendmentFollower.recallSeats(feed, () -> listed, http, reseated -> listed = reseated);

    feed.poll();
    time.runFor(Duration.ofMinutes(1));

    assertThat(listed).isEqualTo(learns ? after : before);
  }

  private void review(int blocksLater) {
    chain.idle(blocksLater, Block.MIN_GAP_MS);
    roster.review(chain.status(), left::add);
  }

  private boolean counts(SigningKey key) {
    return roster.verifies(mandateBy(key).votes().getFirst(), Mandate.ballot(1, cast.genesis));
  }

  private Mandate mandateBy(SigningKey key) {
    return new Mandate(
        1, List.of(new PartySignature(SEAT, key.sign(Mandate.ballot(1, cast.genesis)))));
  }

  private Trust replace() {
    var party = new Genesis.Party("party-7", newKey.publicKey());
    var listing =
        new Listing(
            1,
            List.of(new Party(party.name(), List.of(Role.BOARD), "")),
            List.of(BoardRig.nodeOf("board-7", party)),
            List.of());
    var amendment =
        SignedAmendment.propose(0, 0, new Change.ReplaceParty(SEAT, party), listing.toBytes());
    for (int seat = 0; seat < Seats.TO_REPLACE; seat++) {
      amendment = amendment.signedBySeat(seat, cast.parties.get(seat), cast.genesis);
    }
    assertThat(chain.upgrade().send(WriteKind.AMENDMENTS, amendment)).isEmpty();
    return before.amendedBy(List.of(chain.state().enacted().get(0)));
  }
}
