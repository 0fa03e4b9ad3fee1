package org.tallyway.board.serve;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import org.tallyway.client.board.Certified;
import org.tallyway.client.board.wire.BoardCall;
import org.tallyway.client.board.wire.BoardCalls;
import org.tallyway.runtime.http.Exchange;

/** The binary calls, as the peer port and the public port both serve them. Any thread may call. */
public final class BoardService {
  /**
   * A call and its handler.
   *
   * @param publicPriority by the request's size; empty if only the log may call
   */
  public record Endpoint<Q, R>(
      BoardCall<Q, R> call,
      Optional<IntFunction<Priority>> publicPriority,
      BiFunction<Visit, Q, CompletableFuture<Certified<R>>> handler) {
    /** No parcel may hold up a seal. */
    Priority peerPriority() {
      return publicPriority
          .map(bySize -> bySize.apply(0))
          .filter(Priority.PARCELS::equals)
          .orElse(Priority.OPERATOR);
    }
  }

  private final Desk desk;
  private final Submissions submissions;
  private final List<Endpoint<?, ?>> endpoints;

  public BoardService(Desk desk, Submissions submissions, Depot depot, Peers peers) {
    this.desk = desk;
    this.submissions = submissions;
    endpoints =
        List.of(
            read(
                BoardCalls.STATUS,
                Priority.STATUS,
                (visit, notes) -> notes ? visit.tip().checkpoints() : List.of()),
            read(BoardCalls.FUNDS, Priority.STATUS, (visit, _) -> visit.tip().head().funds()),
            read(
                BoardCalls.WINDOWS,
                Priority.PAGES,
                (visit, page) ->
                    visit.state().lane(page.lane()).records().page(page.from(), page.max())),
            read(
                BoardCalls.CONVICTIONS,
                Priority.PAGES,
                (visit, page) -> visit.state().convictions().page(page.from(), page.max())),
            read(
                BoardCalls.OPEN_DEMANDS,
                Priority.PAGES,
                (visit, page) ->
                    visit.store().openDemands(page.from(), page.max(), visit.status())),
            read(
                BoardCalls.AMENDMENTS,
                Priority.STATUS,
                (visit, page) ->
                    visit
                        .state()
                        .enacted()
                        .page(page.from(), Math.min(page.max(), BoardCalls.AMENDMENTS_PER_PAGE))),
            read(BoardCalls.REACH, Priority.PAGES, depot::reach),
            read(BoardCalls.DELIVER, Priority.PARCELS, depot::take),
            read(BoardCalls.PARCEL, Priority.PARCELS, (_, slot) -> depot.parcelWith(slot)),
            read(BoardCalls.COUNTS, Priority.PARCELS, (_, name) -> depot.store().find(name)),
            new Endpoint<>(
                BoardCalls.COMPLAIN, Optional.of(Priority::bySize), submissions::complain),
            new Endpoint<>(BoardCalls.AMEND, Optional.of(Priority::bySize), submissions::amend),
            new Endpoint<>(BoardCalls.TENURE, Optional.empty(), submissions::tenure),
            new Endpoint<>(
                BoardCalls.TENURE_PROOF,
                Optional.empty(),
                (visit, lane) ->
                    completedFuture(
                        visit.certify(visit.tip().tenures().stream().skip(lane).findFirst()))),
            new Endpoint<>(BoardCalls.PLEDGE, Optional.empty(), submissions::pledge),
            new Endpoint<>(BoardCalls.WRITE, Optional.empty(), submissions::write),
            new Endpoint<>(BoardCalls.ORDER, Optional.of(Priority::bySize), submissions::order),
            new Endpoint<>(BoardCalls.DEMAND, Optional.of(Priority::bySize), submissions::demand),
            new Endpoint<>(BoardCalls.ANSWER, Optional.of(Priority::bySize), submissions::answer),
            new Endpoint<>(BoardCalls.REPORT, Optional.of(Priority::bySize), submissions::report));
    endpoints.forEach(
        endpoint ->
            peers.serve(
                endpoint.call().method(),
                true,
                request ->
                    handle(endpoint, endpoint.peerPriority(), Optional.empty(), request.body())));
  }

  public Desk desk() {
    return desk;
  }

  public Submissions submissions() {
    return submissions;
  }

  public List<Endpoint<?, ?>> endpoints() {
    return endpoints;
  }

  /** The encoded reply. The future fails only with a {@link Problem}. */
  public <Q, R> CompletableFuture<byte[]> handle(
      Endpoint<Q, R> endpoint, Priority priority, Optional<Exchange> caller, byte[] body) {
    return desk.take(
        priority,
        caller,
        body.length,
        turn -> {
          BoardCall.Asked<Q> asked = endpoint.call().asked().parse(body);
          return desk.recent(turn, asked.leastHeight())
              .thenCompose(visit -> endpoint.handler().apply(visit, asked.request()))
              .thenApply(endpoint.call().answered()::toBytes);
        });
  }

  private static <Q, R> Endpoint<Q, R> read(
      BoardCall<Q, R> call, Priority priority, BiFunction<Visit, Q, R> reader) {
    return new Endpoint<>(
        call,
        Optional.of(_ -> priority),
        (visit, request) -> completedFuture(visit.certify(reader.apply(visit, request))));
  }
}
