package org.tallyway.client.board;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.tallyway.client.board.wire.BoardCall;
import org.tallyway.client.board.wire.BoardCalls;
import org.tallyway.client.board.wire.BoardTransport;
import org.tallyway.protocol.amendment.Enacted;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.merkle.Proven;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.rpc.RpcResult;

/**
 * How the board stands, by the word of every board node and watch that answers. One node's word
 * will not do, since it may repeat old certificates. Nor will four that an old trust file lists,
 * since they may have lost their seats and kept their keys.
 *
 * @param trust with the board's later amendments, and the operator's later signing keys
 * @param height the highest that was shown, if enough nodes answered for one of them to be honest
 */
public record Canvass(Trust trust, OptionalLong height) {
  /** The board tolerates one liar, and an honest node answers only under a recent certificate. */
  private static final int ENOUGH_NODES = 2;

  /** How long the rest are waited for, once enough have answered. */
  private static final Duration GRACE = Duration.ofSeconds(1);

  /** Keys that have left can sign any height, but cannot undo a change of seats. */
  private static final Comparator<Reply> BY_NEWNESS =
      Comparator.<Reply>comparingLong(
              reply -> reply.status().amendments().seatChangesBelow(reply.status().height()))
          .thenComparingLong(reply -> reply.status().height());

  private record Reply(Role role, Certificate certificate, Trust amended) {
    Status status() {
      return certificate.status();
    }
  }

  /**
   * Blocks, for a few seconds at most in each round of amendments.
   *
   * @param learnt is given each newer trust before its nodes are asked, for the sake of their TLS
   */
  public static Canvass take(
      Trust known, BoardTransport.ToAnyNode transport, Consumer<Trust> learnt) {
    Trust trust = known;
    while (true) {
      List<Reply> replies = askAll(trust, transport);
      Optional<Reply> newest = replies.stream().max(BY_NEWNESS);
      if (newest.isEmpty()) {
        return new Canvass(trust, OptionalLong.empty());
      }
      if (newest.get().amended().charter().equals(trust.charter())) {
        return areEnough(replies)
            ? new Canvass(
                trust.withKeysOf(newest.get().certificate()),
                OptionalLong.of(newest.get().status().height()))
            : new Canvass(trust, OptionalLong.empty());
      }
      trust = newest.get().amended();
      learnt.accept(trust);
    }
  }

  private static List<Reply> askAll(Trust trust, BoardTransport.ToAnyNode transport) {
    var page =
        new BoardCalls.Page(0, trust.charter().amendments().size(), BoardCalls.AMENDMENTS_PER_PAGE);
    Queue<Reply> replies = new ConcurrentLinkedQueue<>();
    var enough = new CompletableFuture<Void>();
    List<CompletableFuture<Void>> asked = new ArrayList<>();
    for (Role role : List.of(Role.BOARD, Role.WATCH)) {
      for (Node node : trust.nodes(role)) {
        asked.add(
            ask(node, page, trust, transport)
                .thenAccept(
                    reply -> {
                      reply.ifPresent(replies::add);
                      if (areEnough(List.copyOf(replies))) {
                        enough.complete(null);
                      }
                    }));
      }
    }
    var all = CompletableFuture.allOf(asked.toArray(CompletableFuture[]::new));
    CompletableFuture.anyOf(all, enough).join();
    all.completeOnTimeout(null, GRACE.toMillis(), TimeUnit.MILLISECONDS).join();
    return List.copyOf(replies);
  }

  private static CompletableFuture<Optional<Reply>> ask(
      Node node, BoardCalls.Page page, Trust trust, BoardTransport.ToAnyNode transport) {
    var result = new CompletableFuture<RpcResult>();
    byte[] asked = BoardCalls.AMENDMENTS.asked().toBytes(new BoardCall.Asked<>(0, page));
    transport.send(node, BoardCalls.AMENDMENTS, asked, result::complete);
    return result.thenApply(answer -> read(answer, page, node.role(), trust));
  }

  private static boolean areEnough(List<Reply> replies) {
    return replies.stream().filter(reply -> reply.role() == Role.BOARD).count() >= ENOUGH_NODES;
  }

  private static Optional<Reply> read(
      RpcResult result, BoardCalls.Page asked, Role role, Trust trust) {
    if (!(result instanceof RpcResult.Reply(byte[] body))) {
      return Optional.empty();
    }
    try {
      Certified<List<Proven<Enacted>>> page = BoardCalls.AMENDMENTS.answered().parse(body);
      Status status = trust.charter().verifyCurrent(page.certificate());
      ReplyChecks.page(page.value(), asked, status.amendments().list());
      return Optional.of(new Reply(role, page.certificate(), TrustFeed.amended(trust, page)));
    } catch (InvalidException falseReply) {
      return Optional.empty();
    }
  }
}
