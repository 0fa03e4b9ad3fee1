package org.tallyway.log.callers;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.tallyway.log.book.Calendar;
import org.tallyway.log.lanes.Leaders;
import org.tallyway.log.lanes.WorkingLanes;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.state.Lane;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcResult;

/** A log node's side of tokens, freezes and the audit feed. */
public final class Controls {
  /**
   * What they are handed.
   *
   * @param board the newest status, however old
   * @param boardNow the same, unless it is some seconds old
   */
  public record Parts(
      Lane lane,
      Loop replicaLoop,
      Leaders leaders,
      WorkingLanes working,
      Rpc rpc,
      IntFunction<List<String>> nodesOfLane,
      Supplier<Optional<Status>> board,
      Supplier<Optional<Status>> boardNow,
      PayoutWorld payouts) {}

  private final SettingsExchange settings;
  private final Acts acts;
  private final LateOrders late;
  private final TokenRoutes tokens;
  private final NamedCallers callers;
  private final Freezing freezing;
  private final PayoutWorld payouts;

  public Controls(Parts parts) {
    Calendar clock = parts.payouts().rules().clock();
    late = new LateOrders(parts.replicaLoop());
    settings = new SettingsExchange(parts, late);
    acts = new Acts(parts, settings::lanes, late);
    callers = new NamedCallers(settings, clock);
    tokens = new TokenRoutes(settings, new TokenRegistrar(parts), callers, acts, clock);
    freezing = new Freezing(parts, settings, acts, late);
    payouts = parts.payouts().datedBy(new FreezeCalendar(clock, freezing::known));
  }

  public SettingsExchange settings() {
    return settings;
  }

  public Acts acts() {
    return acts;
  }

  /** The world that it was handed, in which frozen payouts neither age nor are sent. */
  public PayoutWorld payouts() {
    return payouts;
  }

  /** What a person must see to. */
  public List<String> concerns() {
    return freezing.concerns();
  }

  /** Lets named callers in. Add every other route to the routes that this gives. */
  public Routes addTo(Routes server) {
    server.recognise(callers::find);
    var routes = new WhileTokenLasts(late.guarding(server), callers);
    tokens.addTo(routes);
    acts.addTo(routes);
    freezing.addTo(routes);
    return new WithoutPayableReceipts(routes);
  }

  static <T> CompletableFuture<Optional<T>> ask(
      Leaders leaders, int lane, RpcMethod method, byte[] body, Function<Decoder, T> reader) {
    var answer = new CompletableFuture<Optional<T>>();
    leaders.call(
        lane,
        method,
        body,
        (result, _) ->
            answer.complete(
                result instanceof RpcResult.Reply(byte[] reply)
                    ? Optional.of(Decoder.parse(reply, reader))
                    : Optional.empty()));
    return answer;
  }

  static <T> CompletableFuture<List<T>> all(Stream<CompletableFuture<T>> futures) {
    List<CompletableFuture<T>> each = futures.toList();
    return CompletableFuture.allOf(each.toArray(CompletableFuture[]::new))
        .thenApply(_ -> each.stream().map(CompletableFuture::join).toList());
  }

  /** Gives the fields, or the {@link Problem} that a stage threw. */
  static void answer(Exchange call, CompletableFuture<Json.Fields> fields) {
    call.after(fields, its -> call.respond(Response.json(its)));
  }
}
