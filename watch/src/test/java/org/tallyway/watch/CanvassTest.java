package org.tallyway.watch;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallyway.client.board.Canvass;
import org.tallyway.client.board.Certified;
import org.tallyway.client.board.wire.BoardCalls;
import org.tallyway.protocol.amendment.Enacted;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.merkle.MemoryTree;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.merkle.Proven;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.rpc.RpcResult;

/** What a reader with the founding trust file learns of the board, whoever answers it. */
class CanvassTest {
  static final PaperMoments WORLD = new PaperMoments();
  private static final Certificate OLD = WORLD.snapshots.getFirst().certificate();
  private static final Certificate NEW = WORLD.snapshots.getLast().certificate();
  private static final Certificate FORGED = WORLD.forged.getFirst();

  @Test
  void oneNodesWordIsNotTakenForHowTheBoardStands() {
    assertEquals(OptionalLong.empty(), canvass(Map.of("board-party-4", OLD)).height());
  }

  @Test
  void aNodeThatRepeatsAnOldCertificateIsOutweighed() {
    Canvass found =
        canvass(Map.of("board-party-4", OLD, "board-party-5", NEW, "board-party-6", NEW));

    assertEquals(OptionalLong.of(NEW.status().height()), found.height());
    assertEquals(WORLD.charter, found.trust().charter());
  }

  @Test
  void oneWatchOutweighsFourKeysThatHaveLeftAndClaimAGreaterHeight() {
    Canvass found =
        canvass(
            Map.of(
                "board-party-0", FORGED,
                "board-party-1", FORGED,
                "board-party-2", FORGED,
                "board-party-3", FORGED,
                "watch-0", NEW,
                "board-newcomer-0", NEW,
                "board-newcomer-1", NEW));

    assertEquals(WORLD.charter, found.trust().charter());
    assertEquals(OptionalLong.of(NEW.status().height()), found.height());
  }

  @Test
  void nodesWithNoCallForAmendmentsAreNotBelieved() {
    assertEquals(OptionalLong.empty(), canvassOfStatuses(OLD).height());
    assertEquals(OptionalLong.empty(), canvassOfStatuses(NEW).height());
  }

  private static Canvass canvassOfStatuses(Certificate certificate) {
    byte[] status = BoardCalls.STATUS.answered().toBytes(new Certified<>(certificate, List.of()));
    return Canvass.take(
        founding(),
        (_, call, _, done) ->
            done.accept(
                call.equals(BoardCalls.STATUS)
                    ? new RpcResult.Reply(status)
                    : new RpcResult.NotDone("there is no such route")),
        _ -> {});
  }

  /** Each named node answers under its certificate, and the rest are down. */
  private static Canvass canvass(Map<String, Certificate> answers) {
    return Canvass.take(
        founding(),
        (node, _, request, done) -> {
          Certificate certificate = answers.get(node.name());
          done.accept(
              certificate == null
                  ? new RpcResult.NotDone("down")
                  : new RpcResult.Reply(amendmentsUnder(certificate, request)));
        },
        _ -> {});
  }

  static byte[] amendmentsUnder(Certificate certificate, byte[] request) {
    int from = (int) BoardCalls.AMENDMENTS.asked().parse(request).request().from();
    List<Enacted> all =
        WORLD.charter.amendments().subList(0, (int) certificate.status().amendments().count());
    var tree = new MemoryTree();
    all.forEach(each -> tree.add(Merkle.leaf(each.toBytes())));
    List<Proven<Enacted>> page =
        IntStream.range(from, all.size())
            .mapToObj(place -> new Proven<>(all.get(place), place, tree.path(place)))
            .toList();
    return BoardCalls.AMENDMENTS.answered().toBytes(new Certified<>(certificate, page));
  }

  static Trust founding() {
    Genesis genesis = WORLD.board.genesis;
    var watch =
        new Node(
            "watch-0", Role.WATCH, 0, "union", URI.create("https://watch.example:1"), null, null);
    List<Node> nodes =
        Stream.concat(genesis.parties().stream().map(PaperMoments::nodeOf), Stream.of(watch))
            .toList();
    return new Trust(1, genesis.fingerprint().hex(), genesis, List.of(), nodes, List.of(), null);
  }
}
