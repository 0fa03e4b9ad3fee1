package org.tallyway.board.serve;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.tallyway.board.assembly.chain.AssemblyWorld;
import org.tallyway.board.block.WriteKind;
import org.tallyway.board.lead.CensorshipGuard;
import org.tallyway.board.lead.Intake;
import org.tallyway.client.board.Progress;
import org.tallyway.client.board.wire.Codec;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.replication.Replica;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.ListRequest;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcResult;

/** Gets items to the leader's {@link Intake}, on this node or another. */
public final class Relay {
  private static final RpcMethod OPERATOR_OFFER = RpcMethod.of("board.offer-operator", Role.BOARD);
  private static final RpcMethod PUBLIC_OFFER = RpcMethod.of("board.offer-public", Role.BOARD);
  private static final RpcMethod NODE_OFFER = RpcMethod.of("board.offer-node", Role.BOARD);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Codec<List<Progress>> RESULTS =
      Codec.of(Progress::decode).list(ListRequest.MAX_ITEMS);

  /**
   * {@code leastHeight} keeps a deposed leader from refusing items by an older state than the
   * sender's.
   */
  public record Offer(long leastHeight, WriteKind kind, List<Bytes> items) implements Wire {
    static Offer of(Visit visit, WriteKind kind, List<? extends Wire> items) {
      return new Offer(
          visit.status().height(),
          kind,
          items.stream().map(item -> Bytes.wrap(item.toBytes())).toList());
    }

    public static Offer decode(Decoder in) {
      return new Offer(
          in.number(),
          in.choice(WriteKind.values()),
          in.list(ListRequest.MAX_ITEMS, item -> item.bytes(ListRequest.MAX_BYTES)));
    }

    @Override
    public void encode(Encoder out) {
      out.number(leastHeight).choice(kind).list(items, Encoder::bytes);
    }
  }

  private final Desk desk;
  private final Replica<?> replica;
  private final Intake intake;
  private final CensorshipGuard censorshipGuard;
  private final Peers peers;
  private final Runnable onAdmitted;

  public Relay(
      Desk desk,
      Replica<?> replica,
      Intake intake,
      CensorshipGuard censorshipGuard,
      Peers peers,
      Runnable onAdmitted) {
    this.desk = desk;
    this.replica = replica;
    this.intake = intake;
    this.censorshipGuard = censorshipGuard;
    this.peers = peers;
    this.onAdmitted = onAdmitted;
    peers.serve(
        OPERATOR_OFFER,
        true,
        request -> receive(Priority.OPERATOR, request.caller(), request.body()));
    for (RpcMethod method : List.of(PUBLIC_OFFER, NODE_OFFER)) {
      peers.serve(
          method,
          false,
          request ->
              receive(
                  Priority.bySize(request.body().length),
                  request.caller() + " " + method.name(),
                  request.body()));
    }
  }

  /** One result for each item, on the visit's thread. Without a leader, all are turned away. */
  CompletableFuture<List<Progress>> offer(Visit visit, WriteKind kind, List<? extends Wire> items) {
    if (items.isEmpty()) {
      return completedFuture(List.of());
    }
    Offer offer = Offer.of(visit, kind, items);
    if (replica.leading()) {
      return completedFuture(admit(visit, offer));
    }
    boolean urgent = visit.priority() == Priority.OPERATOR;
    var outcome = new CompletableFuture<RpcResult>();
    replica
        .leader()
        .flatMap(leader -> peers.named(leader, urgent))
        .ifPresentOrElse(
            leader ->
                leader.call(
                    urgent ? OPERATOR_OFFER : visit.turn().forNode() ? NODE_OFFER : PUBLIC_OFFER,
                    offer.toBytes(),
                    TIMEOUT,
                    outcome::complete),
            () -> outcome.complete(new RpcResult.NotDone("there is no leader")));
    censorshipGuard.noteForwarded(visit.store(), kind, offer.items());
    return outcome.thenApplyAsync(
        result -> believed(said(result, items.size()), visit, offer), desk.worker(visit));
  }

  /** For an item that the leader must have from its sender, and not on another node's word. */
  void offerIfLeading(Visit visit, WriteKind kind, Wire item) {
    if (replica.leading()) {
      admit(visit, Offer.of(visit, kind, List.of(item)));
    }
  }

  private static List<Progress> said(RpcResult result, int items) {
    return result instanceof RpcResult.Unknown
        ? Collections.nCopies(items, new Progress.Queued())
        : AssemblyWorld.read(result, RESULTS.read())
            .filter(results -> results.size() == items)
            .orElseGet(() -> Collections.nCopies(items, new Progress.Overloaded()));
  }

  /**
   * A leader's word is taken only that an item waits. This node judges any other item itself,
   * unless a flood was merely turned away, so a leader can neither refuse a sound one nor deny one
   * that is in.
   */
  private List<Progress> believed(List<Progress> said, Visit visit, Offer offer) {
    boolean mayFlood = offer.kind() == WriteKind.DEMANDS || offer.kind() == WriteKind.ANSWERS;
    IntPredicate stands =
        i ->
            said.get(i) instanceof Progress.Queued
                || (mayFlood && said.get(i) instanceof Progress.Overloaded);
    if (IntStream.range(0, said.size()).allMatch(stands)) {
      return said;
    }
    // Each seal or reservation is judged after those before it.
    IntPredicate isJudged = offer.kind() == WriteKind.WINDOWS ? _ -> true : stands.negate();
    Iterator<Progress> own =
        intake
            .judge(
                visit.store(),
                offer.kind(),
                IntStream.range(0, said.size())
                    .filter(isJudged)
                    .mapToObj(offer.items()::get)
                    .toList())
            .iterator();
    return IntStream.range(0, said.size())
        .mapToObj(i -> isJudged.test(i) ? agreed(said.get(i), own.next()) : said.get(i))
        .toList();
  }

  /** Either may have the older state, so a refusal takes both. */
  private static Progress agreed(Progress leaders, Progress own) {
    if (leaders instanceof Progress.Queued) {
      return leaders;
    }
    return own instanceof Progress.Refused && !(leaders instanceof Progress.Refused)
        ? new Progress.Overloaded()
        : own;
  }

  private CompletableFuture<byte[]> receive(Priority priority, String sender, byte[] body) {
    return desk.takeRelayed(
        priority,
        sender,
        body.length,
        turn -> {
          Offer offer = Decoder.parse(body, Offer::decode);
          InvalidException.require(
              offer.kind() != WriteKind.FOUNDINGS, "only a ledger node may offer a founding");
          return desk.recent(turn, offer.leastHeight())
              .thenApply(
                  visit -> {
                    if (!replica.leading()) {
                      throw Problem.unavailable("This board node does not lead.");
                    }
                    return RESULTS.toBytes(admit(visit, offer));
                  });
        });
  }

  private List<Progress> admit(Visit visit, Offer offer) {
    List<Progress> results = intake.admit(visit.store(), offer.kind(), offer.items());
    onAdmitted.run();
    return results;
  }
}
