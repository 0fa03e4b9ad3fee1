package org.tallyway.sandbox.bank;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.http.Routes.Access;
import org.tallyway.runtime.json.JsonValue;

/** The sandbox bank's side of the protocol with keys, and the routes that set its terms. */
final class KeyRoutes {
  private static final Response LIMITED =
      new Problem(429, "rate_limited", "The bank's rate limit is reached.").response();
  private static final Response KEY_IN_USE =
      new Problem(409, "key_in_use", "Another request is using this key.").response();
  private static final Response RETURNED =
      Response.json(out -> out.writeStringField("status", "returned"));
  private static final List<Response> STATUSES =
      Stream.of(Verdict.values()).map(KeyRoutes::statusOf).toList();

  /** Serves a request as the bank's mode has it. The work says whether it took the request. */
  interface Door {
    void serve(Exchange call, String bank, Predicate<Consumer<Supplier<Response>>> work);
  }

  private final Map<String, KeyDesk> desks = new ConcurrentHashMap<>();
  private final Clearing clearing;
  private final Function<String, Delays> delays;
  private final Door door;
  private final Returns returns;
  private final Executor worker;

  KeyRoutes(
      Clearing clearing,
      Function<String, Delays> delays,
      Door door,
      Returns returns,
      Executor worker) {
    this.returns = returns;
    this.worker = worker;
    this.delays = delays;
    this.door = door;
    this.clearing = clearing;
  }

  void open(String bank) {
    desks.computeIfAbsent(bank, _ -> new KeyDesk(clearing));
  }

  void addTo(Routes routes) {
    routes.post("/v1/banks/{bank}/orders", Access.TOKEN, this::pay);
    routes
        .taking("reference", "attempt")
        .get("/v1/banks/{bank}/orders", Access.TOKEN, this::lookUp);
    routes.taking("after").get("/v1/banks/{bank}/returns", Access.TOKEN, this::returns);
    routes.post("/v1/faults/keys", Access.TOKEN, this::setTerms);
    routes.post("/v1/faults/returns", Access.TOKEN, this::sendBack);
  }

  private void pay(Exchange call) {
    String bank = String.valueOf(call.parameter("bank"));
    JsonValue body = call.json();
    var transfer = new Books.HandOver(AttemptId.read(body), Instruction.read(body, bank));
    String key = transfer.attempt().reference() + "." + body.text("attempt");
    String givenKey = call.header("idempotency-key");
    boolean keyed = givenKey != null;
    if (keyed && !key.equals(givenKey)) {
      throw Problem.badRequest("Idempotency-Key must be the reference, a dot and the attempt.");
    }
    serve(
        call,
        bank,
        (desk, done) ->
            desk.take(
                call.loop(),
                transfer,
                keyed,
                delays.apply(bank),
                verdict ->
                    done.accept(
                        verdict == Verdict.NOT_SEEN ? KEY_IN_USE : status(verdict, false))));
  }

  private void lookUp(Exchange call) {
    String bank = String.valueOf(call.parameter("bank"));
    AttemptId attempt =
        AttemptId.of(
            String.valueOf(call.parameter("reference")), String.valueOf(call.parameter("attempt")));
    serve(
        call,
        bank,
        (desk, done) ->
            desk.lookUp(
                call.loop(),
                attempt,
                verdict ->
                    done.accept(status(verdict, returns.contains(bank, attempt.reference())))));
  }

  private void returns(Exchange call) {
    long seen = "".equals(call.parameter("after")) ? 0 : call.number("after", 0);
    String bank = String.valueOf(call.parameter("bank"));
    serve(
        call,
        bank,
        (_, done) -> done.accept(Response.json(out -> returns.writePage(out, bank, seen))));
  }

  private void serve(Exchange call, String bank, BiConsumer<KeyDesk, Consumer<Response>> work) {
    KeyDesk desk = desk(bank);
    if (desk.admits(call.loop().nanoTime())) {
      door.serve(
          call,
          bank,
          done -> {
            work.accept(desk, response -> done.accept(() -> response));
            return true;
          });
    } else {
      call.respond(LIMITED);
    }
  }

  private void setTerms(Exchange call) {
    JsonValue body = call.json().only(KeyTerms.FIELDS);
    KeyDesk desk = desk(body.text("bank"));
    desk.set(KeyTerms.read(body));
    call.respond(Response.json(desk::writeCounts));
  }

  private void sendBack(Exchange call) {
    JsonValue body = call.json().only(Set.of("bank", "reference"));
    String bank = body.text("bank");
    String reference = body.text("reference");
    var _ = desk(bank);
    worker.execute(
        () -> {
          returns.add(bank, reference);
          call.respond(RETURNED);
        });
  }

  private static Response status(Verdict verdict, boolean sentBack) {
    return verdict == Verdict.EXECUTED && sentBack ? RETURNED : STATUSES.get(verdict.ordinal());
  }

  private static Response statusOf(Verdict verdict) {
    return Response.json(
        verdict == Verdict.FENCED
            ? out -> out.writeStringField("status", "no_funds")
            : verdict::writeFields);
  }

  private KeyDesk desk(String bank) {
    KeyDesk desk = desks.get(bank);
    if (desk == null) {
      throw Problem.notFound("There is no such bank.");
    }
    return desk;
  }
}
