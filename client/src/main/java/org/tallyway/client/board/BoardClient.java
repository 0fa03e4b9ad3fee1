package org.tallyway.client.board;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.board.wire.BoardCall;
import org.tallyway.client.board.wire.BoardCalls;
import org.tallyway.client.board.wire.BoardTransport;
import org.tallyway.protocol.amendment.Charter;
import org.tallyway.protocol.amendment.Enacted;
import org.tallyway.protocol.amendment.SignedAmendment;
import org.tallyway.protocol.board.AccountOrder;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.Checkpoint;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.demand.Filing;
import org.tallyway.protocol.evidence.Conviction;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.merkle.Proven;
import org.tallyway.protocol.window.CountsPledge;
import org.tallyway.protocol.window.Tenure;
import org.tallyway.protocol.window.TenureBid;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.flow.Race;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.rpc.RpcResult;

/** The {@link BoardApi} over any transport. It stays with a node while that makes progress. */
public final class BoardClient implements BoardApi {
  private static final int STATUS_READS_PER_NODE = 8;

  private static final int NO_NODE = -1;

  private final Genesis genesis;
  private final Supplier<Charter> charter;
  private final Loop loop;
  private final BoardTransport transport;
  private final NodeOrder nodes;

  /** The last note verified in each lane, which most statuses repeat. */
  private final Map<Integer, VerifiedNote> notes = new HashMap<>();

  private @Nullable Certificate newest;
  private int statusReads;

  private record VerifiedNote(String text, Checkpoint checkpoint) {}

  /** {@code random} picks the first node to ask, so that many clients spread out. */
  public BoardClient(Genesis genesis, Loop loop, BoardTransport transport, RandomGenerator random) {
    this(always(Charter.of(genesis)), loop, transport, random);
  }

  private BoardClient(
      Supplier<Charter> charter, Loop loop, BoardTransport transport, RandomGenerator random) {
    this.genesis = charter.get().genesis();
    this.charter = charter;
    this.loop = loop;
    this.transport = transport;
    nodes = new NodeOrder(random.nextInt(Genesis.PARTIES));
  }

  /** For anyone. {@code http} must run on {@code loop}. */
  public static BoardClient overHttp(Trust trust, Loop loop, HttpClient http) {
    return overHttp(always(trust), loop, http);
  }

  /** As above, calling whichever nodes hold the seats in the trust that is given at the time. */
  public static BoardClient overHttp(Supplier<Trust> trust, Loop loop, HttpClient http) {
    return new BoardClient(
        () -> trust.get().charter(),
        loop,
        BoardTransport.overHttp(trust, http),
        new SplittableRandom());
  }

  /** For a caller that compares the nodes. Every try goes to the one in this seat. */
  public static BoardClient ofOneNode(Trust trust, int seat, Loop loop, HttpClient http) {
    BoardTransport all = BoardTransport.overHttp(always(trust), http);
    return new BoardClient(
        trust::charter,
        loop,
        (_, call, request, done) -> all.send(seat, call, request, done),
        new SplittableRandom());
  }

  /** For the log, whose seals and answers must not queue behind the public. */
  public static BoardClient overPeerPort(Supplier<Trust> trust, Loop loop, Rpc rpc) {
    IntFunction<String> nodes = seat -> trust.get().nodes(Role.BOARD).get(seat).name();
    return new BoardClient(
        () -> trust.get().charter(),
        loop,
        BoardTransport.overPeerPort(nodes, rpc, loop),
        new SplittableRandom());
  }

  @Override
  public CompletableFuture<Certified<List<String>>> status(
      long leastHeight, boolean withCheckpoints) {
    return call(
        BoardCalls.STATUS,
        leastHeight,
        withCheckpoints,
        (status, checkpoints) -> {
          require(
              checkpoints.size() == (withCheckpoints ? status.lanes().size() : 0),
              "a checkpoint is missing");
          for (int lane = 0; lane < checkpoints.size(); lane++) {
            require(
                verified(checkpoints.get(lane), lane, status).log().equals(status.lane(lane).log()),
                "a checkpoint is not the status's");
          }
        });
  }

  @Override
  public CompletableFuture<Certified<Funds>> funds() {
    return call(
        BoardCalls.FUNDS,
        0,
        true,
        (status, funds) ->
            require(
                funds.hash().equals(status.balancesHash()),
                "the funds are not under the certificate"));
  }

  @Override
  public CompletableFuture<Certified<List<Proven<WindowRecord>>>> windows(
      int lane, long from, int max) {
    var page = new BoardCalls.Page(lane, from, Math.min(max, MAX_ITEMS));
    return call(
        BoardCalls.WINDOWS,
        0,
        page,
        (status, records) -> ReplyChecks.page(records, page, status.lane(lane).records()));
  }

  @Override
  public CompletableFuture<Certified<List<Proven<Conviction>>>> convictions(long from, int max) {
    var page = new BoardCalls.Page(0, from, Math.min(max, MAX_ITEMS));
    return call(
        BoardCalls.CONVICTIONS,
        0,
        page,
        (status, items) -> ReplyChecks.page(items, page, status.convictions()));
  }

  @Override
  public CompletableFuture<Certified<OpenDemands>> openDemands(long cursor, int max) {
    return call(
        BoardCalls.OPEN_DEMANDS,
        0,
        new BoardCalls.Page(0, cursor, Math.min(max, MAX_ITEMS)),
        (_, _) -> {});
  }

  @Override
  public CompletableFuture<Certified<List<Progress>>> write(WindowWrite write) {
    return call(
        BoardCalls.WRITE,
        0,
        write,
        (status, results) ->
            ReplyChecks.each(
                write.items(),
                results,
                (item, progress) ->
                    require(
                        !(progress instanceof Progress.Confirmed) || item.isShownBy(status),
                        "the status does not show the write")));
  }

  @Override
  public CompletableFuture<Progress> tenure(Signed<TenureBid> bid) {
    return ask(BoardCalls.TENURE, 0, bid, (_, its) -> ReplyChecks.unproven(its), NO_NODE)
        .thenCompose(
            first ->
                provenFate(bid.message())
                    .thenCompose(
                        proven ->
                            proven
                                .map(CompletableFuture::completedFuture)
                                .orElseGet(() -> secondedFate(bid, first))));
  }

  @Override
  public CompletableFuture<Optional<Tenure>> tenureOf(int lane) {
    return call(
            BoardCalls.TENURE_PROOF,
            0,
            lane,
            (status, proof) -> proof.ifPresent(its -> its.verify(lane, status, genesis)))
        .thenApply(reply -> reply.value().map(proof -> proof.recorded().tenure()))
        .exceptionally(_ -> Optional.empty());
  }

  /** What the parties' signatures show of a bid, if they settle it. */
  private CompletableFuture<Optional<Progress>> provenFate(TenureBid bid) {
    return tenureOf(bid.lane())
        .thenApply(
            proven ->
                proven
                    .filter(recorded -> recorded.number() >= bid.tenure().number())
                    .map(
                        recorded ->
                            recorded.equals(bid.tenure())
                                ? new Progress.Confirmed()
                                : new Progress.Refused("a copy of the lane has gone ahead")));
  }

  /** The first node's reply if another gives it too, since one of any two is honest. */
  private CompletableFuture<Progress> secondedFate(
      Signed<TenureBid> bid, Race.Won<Certified<Progress>> first) {
    Progress said = first.reply().value();
    return ask(BoardCalls.TENURE, 0, bid, (_, its) -> ReplyChecks.unproven(its), first.server())
        .handle(
            (second, _) ->
                second != null && second.reply().value().getClass() == said.getClass()
                    ? said
                    : new Progress.Overloaded());
  }

  @Override
  public <Q, R> CompletableFuture<Optional<R>> askParty(int seat, BoardCall<Q, R> call, Q request) {
    byte[] asked = call.asked().toBytes(new BoardCall.Asked<>(0, request));
    var result = new CompletableFuture<RpcResult>();
    loop.dispatch(() -> transport.send(seat, call, asked, result::complete));
    return result.thenApply(its -> wordIn(its, call));
  }

  private static <R> Optional<R> wordIn(RpcResult result, BoardCall<?, R> call) {
    try {
      return result instanceof RpcResult.Reply(byte[] body)
          ? Optional.of(call.answered().parse(body).value())
          : Optional.empty();
    } catch (InvalidException malformed) {
      return Optional.empty();
    }
  }

  @Override
  public void ready(int lane) {
    byte[] request = BoardCalls.READY.asked().toBytes(new BoardCall.Asked<>(0, lane));
    loop.dispatch(
        () -> {
          for (int node = 0; node < Genesis.PARTIES; node++) {
            transport.send(node, BoardCalls.READY, request, _ -> {});
          }
        });
  }

  @Override
  public CompletableFuture<Progress> pledge(Signed<CountsPledge> pledge) {
    return call(BoardCalls.PLEDGE, 0, pledge, (_, its) -> ReplyChecks.unproven(its))
        .thenApply(Certified::value);
  }

  @Override
  public CompletableFuture<Certified<Progress>> order(Signed<AccountOrder> order) {
    return submit(BoardCalls.ORDER, order)
        .thenCompose(
            reply ->
                reply.value() instanceof Progress.Confirmed
                    ? funds().thenApply(funds -> progressOf(order.message(), funds))
                    : CompletableFuture.completedFuture(reply));
  }

  private static Certified<Progress> progressOf(AccountOrder order, Certified<Funds> funds) {
    boolean shown = funds.value().lastOrder().equals(Funds.hashOf(order));
    return new Certified<>(
        funds.certificate(), shown ? new Progress.Confirmed() : new Progress.Queued());
  }

  @Override
  public CompletableFuture<Certified<List<Progress>>> demand(List<Filing> filings) {
    return submitAll(
        BoardCalls.DEMAND,
        limited(filings),
        (status, results) ->
            ReplyChecks.each(
                filings,
                results,
                (filing, progress) ->
                    ReplyChecks.demand(filing.demand(), progress, status, genesis)));
  }

  @Override
  public CompletableFuture<Certified<List<Progress>>> answer(List<DemandAnswer> answers) {
    return call(
        BoardCalls.ANSWER,
        0,
        limited(answers),
        (_, results) -> ReplyChecks.each(answers, results, (_, its) -> ReplyChecks.unsettled(its)));
  }

  @Override
  public CompletableFuture<Certified<List<Progress>>> report(List<Report> reports) {
    return submitAll(
        BoardCalls.REPORT,
        limited(reports),
        (status, results) ->
            ReplyChecks.each(
                reports,
                results,
                (report, progress) -> ReplyChecks.report(report, progress, status, genesis)));
  }

  /** The enacted amendments from that number on: a page of them, and none if there are no more. */
  public CompletableFuture<Certified<List<Proven<Enacted>>>> amendments(long from) {
    var page = new BoardCalls.Page(0, from, BoardCalls.AMENDMENTS_PER_PAGE);
    return call(
        BoardCalls.AMENDMENTS,
        0,
        page,
        (status, items) -> ReplyChecks.page(items, page, status.amendments().list()));
  }

  /** Submits an amendment, and waits briefly. Only {@link #amendments} proves that it counts. */
  public CompletableFuture<Certified<Progress>> amend(SignedAmendment amendment) {
    return submit(BoardCalls.AMEND, amendment);
  }

  private <Q> CompletableFuture<Certified<Progress>> submit(BoardCall<Q, Progress> call, Q item) {
    return seconded(call, item, (_, its) -> ReplyChecks.unproven(its), List::of)
        .thenApply(reply -> new Certified<>(reply.certificate(), reply.value().getFirst()));
  }

  private <Q> CompletableFuture<Certified<List<Progress>>> submitAll(
      BoardCall<Q, List<Progress>> call, Q items, BiConsumer<Status, List<Progress>> check) {
    return seconded(call, items, check, results -> results);
  }

  /** A refusal has no proof, so it is passed on only if two different nodes give it. */
  private <Q, R> CompletableFuture<Certified<List<Progress>>> seconded(
      BoardCall<Q, R> call,
      Q request,
      BiConsumer<Status, R> check,
      Function<R, List<Progress>> read) {
    return ask(call, 0, request, check, NO_NODE)
        .thenCompose(
            first -> {
              List<Progress> results = read.apply(first.reply().value());
              var alone = new Certified<>(first.reply().certificate(), agreed(results, _ -> false));
              if (results.stream().noneMatch(Progress.Refused.class::isInstance)) {
                return CompletableFuture.completedFuture(alone);
              }
              return ask(call, 0, request, check, first.server())
                  .thenApply(
                      second ->
                          new Certified<>(
                              second.reply().certificate(),
                              agreed(
                                  read.apply(second.reply().value()),
                                  i -> results.get(i) instanceof Progress.Refused)))
                  .exceptionally(_ -> alone);
            });
  }

  private static List<Progress> agreed(List<Progress> results, IntPredicate refusedByAnother) {
    return IntStream.range(0, results.size())
        .mapToObj(
            i ->
                results.get(i) instanceof Progress.Refused && !refusedByAnother.test(i)
                    ? new Progress.Overloaded()
                    : results.get(i))
        .toList();
  }

  private <Q, R> CompletableFuture<Certified<R>> call(
      BoardCall<Q, R> call, long leastHeight, Q request, BiConsumer<Status, R> check) {
    return ask(call, leastHeight, request, check, NO_NODE).thenApply(Race.Won::reply);
  }

  /** Gives the first sound reply from any node but {@code except}, and that node's seat. */
  private <Q, R> CompletableFuture<Race.Won<Certified<R>>> ask(
      BoardCall<Q, R> call, long leastHeight, Q request, BiConsumer<Status, R> check, int except) {
    return CompletableFuture.supplyAsync(
            () -> race(call, Math.max(leastHeight, newestHeight()), request, check, except),
            loop::dispatch)
        .thenCompose(reply -> reply);
  }

  private <Q, R> CompletableFuture<Race.Won<Certified<R>>> race(
      BoardCall<Q, R> call, long leastHeight, Q request, BiConsumer<Status, R> check, int except) {
    String turn = turnOf(call, request);
    // A node could also drip out old certificates, each a little newer than the last.
    boolean polls = call.equals(BoardCalls.STATUS) || call.equals(BoardCalls.AMENDMENTS);
    boolean mayKeep = !polls || ++statusReads % STATUS_READS_PER_NODE != 0;
    List<Integer> order = nodes.forCall(turn).stream().filter(node -> node != except).toList();
    return new BoardQuestion<>(
            transport,
            order,
            call,
            call.asked().toBytes(new BoardCall.Asked<>(leastHeight, request)),
            body -> verified(call.answered().parse(body), leastHeight, check))
        .race(loop, BoardCalls.patienceFor(call, request))
        .thenApply(
            won -> {
              nodes.answered(
                  turn,
                  order.subList(0, won.server() + 1),
                  mayKeep && showsProgress(call, won.reply().value()));
              return new Race.Won<>(order.get(won.server()), won.reply());
            });
  }

  /**
   * The oldest open demands have turns of their own, or one node could time its way to all of them.
   */
  private static String turnOf(BoardCall<?, ?> call, Object request) {
    boolean oldest =
        call.equals(BoardCalls.OPEN_DEMANDS)
            && request instanceof BoardCalls.Page page
            && page.from() == 0;
    return oldest ? call.name() + "/oldest" : call.name();
  }

  /** False for a reply that is not proven and final, since a node could give that for ever. */
  private static boolean showsProgress(BoardCall<?, ?> call, Object reply) {
    return switch (reply) {
      case List<?> items -> items.stream().allMatch(item -> showsProgress(call, item));
      case Progress.Confirmed _ -> call.equals(BoardCalls.WRITE);
      case Progress.Queued _, Progress.Overloaded _, Progress.Refused _, Progress.Open _ -> false;
      case OpenDemands _, Optional<?> _ -> false;
      default -> true;
    };
  }

  private <R> Certified<R> verified(
      Certified<R> reply, long leastHeight, BiConsumer<Status, R> check) {
    require(reply.status().height() >= leastHeight, "the node is behind");
    if (!reply.certificate().equals(newest)) {
      charter.get().verify(reply.certificate());
    }
    check.accept(reply.status(), reply.value());
    if (reply.status().height() >= newestHeight()) {
      newest = reply.certificate();
    }
    return reply;
  }

  private Checkpoint verified(String note, int lane, Status status) {
    VerifiedNote last = notes.get(lane);
    if (last == null || !last.text().equals(note)) {
      last = new VerifiedNote(note, Checkpoint.verify(note, lane, genesis, status.seats(genesis)));
      notes.put(lane, last);
    }
    return last.checkpoint();
  }

  private long newestHeight() {
    return newest == null ? 0 : newest.status().height();
  }

  private static <T> Supplier<T> always(T value) {
    return () -> value;
  }

  private static <T> List<T> limited(List<T> items) {
    if (items.size() > MAX_ITEMS) {
      throw new IllegalArgumentException(
          "a call to the board holds at most " + MAX_ITEMS + " items");
    }
    return items;
  }
}
