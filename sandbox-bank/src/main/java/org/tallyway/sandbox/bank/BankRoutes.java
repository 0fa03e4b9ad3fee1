package org.tallyway.sandbox.bank;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.ListRequest;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.ResultSink;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.http.Routes.Access;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonException;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.store.AppendFile;

/** The sandbox bank's HTTP API: the HTTP adapter's protocol, the list of transfers, and faults. */
public final class BankRoutes {
  private static final Duration SLOWNESS = Duration.ofSeconds(2);
  private static final int TRANSFERS_IN_PAGE = 10_000;
  private static final Set<String> FAULT_FIELDS = Set.of("bank", "mode", "median_ms", "p98_ms");
  private static final Response NOT_TAKEN =
      new Problem(503, "not_taken", "The bank is down, and did nothing.").response();
  private static final Response REPLY_LOST =
      new Problem(504, "reply_lost", "The bank's reply was lost.").response();

  private enum Mode {
    UP,
    /** Takes nothing, and says so. */
    DOWN,
    /** Sits on each transfer and enquiry before it acts. */
    SLOW,
    /** Acts on each transfer and enquiry, and answers as a proxy would that gave up waiting. */
    LOSE_REPLIES
  }

  private final Books books;
  private final Clearing clearing;
  private final KeyRoutes keyed;
  private final Executor reader;
  private final Map<String, Mode> modes = new ConcurrentHashMap<>();
  private final Map<String, Delays> delays = new ConcurrentHashMap<>();

  /**
   * @param reader one thread, which reads the journal for the list of transfers, and syncs returns
   */
  public BankRoutes(List<String> banks, Books books, AppendFile returns, Executor reader) {
    this.books = books;
    this.reader = reader;
    clearing = new Clearing(books);
    keyed = new KeyRoutes(clearing, this::delays, this::admit, new Returns(returns), reader);
    banks.forEach(this::open);
  }

  /** Opens a bank, unless it is open. Any thread may call. */
  public void open(String bank) {
    keyed.open(bank);
    modes.putIfAbsent(bank, Mode.UP);
  }

  public void addTo(Routes routes) {
    routes.get("/v1/banks/{bank}", Access.TOKEN, this::probe);
    routes.post("/v1/banks/{bank}/transfers", Access.TOKEN, call -> handOver(call, bank(call)));
    routes.post("/v1/banks/{bank}/enquiries", Access.TOKEN, this::enquire);
    routes.taking("from").get("/v1/transfers", Access.TOKEN, this::list);
    routes.post("/v1/faults", Access.TOKEN, this::setFault);
    keyed.addTo(routes);
  }

  private void probe(Exchange call) {
    Mode mode = mode(bank(call));
    Delays own =
        mode == Mode.SLOW
            ? new Delays(SLOWNESS.toMillis(), SLOWNESS.toMillis())
            : delays(bank(call));
    call.respond(
        mode == Mode.DOWN
            ? NOT_TAKEN
            : Response.json(
                out -> {
                  out.writeStringField("status", "up");
                  own.writeFields(out);
                }));
  }

  void handOver(Exchange call, String bank) {
    ListRequest<Books.HandOver, Verdict> request =
        new ListRequest.Form<Books.HandOver, Verdict>(
                "transfers",
                item -> new Books.HandOver(AttemptId.read(item), Instruction.read(item, bank)),
                (_, detail) -> {
                  throw new JsonException(detail);
                },
                BankRoutes::writeVerdict)
            .read(call);
    List<Books.HandOver> transfers = request.items();
    Delays own = delays(bank);
    Mode mode = mode(bank);
    act(
        call,
        mode,
        () -> {
          ResultSink<Verdict> verdicts =
              mode == Mode.LOSE_REPLIES
                  ? ResultSink.whole(transfers.size(), _ -> call.respond(REPLY_LOST))
                  : request.sink(call.loop());
          return clearing.take(call.loop(), transfers, own, verdicts);
        });
  }

  private void enquire(Exchange call) {
    JsonValue body = call.json();
    List<AttemptId> attempts = body.list("attempts", AttemptId::read);
    boolean fence = body.bool("fence");
    admit(
        call,
        bank(call),
        done ->
            clearing.enquire(attempts, fence, verdicts -> done.accept(() -> results(verdicts))));
  }

  private void admit(Exchange call, String bank, Predicate<Consumer<Supplier<Response>>> offer) {
    Mode mode = mode(bank);
    call.passedOn();
    Consumer<Supplier<Response>> answer =
        response ->
            call.loop()
                .dispatch(
                    () -> call.respond(mode == Mode.LOSE_REPLIES ? REPLY_LOST : response.get()));
    act(call, mode, () -> offer.test(answer));
  }

  /** {@code offer} says whether the bank has taken the request. */
  private static void act(Exchange call, Mode mode, BooleanSupplier offer) {
    call.leaveDoor();
    Runnable act =
        () -> {
          if (mode == Mode.DOWN || !offer.getAsBoolean()) {
            call.respond(NOT_TAKEN);
          }
        };
    if (mode == Mode.SLOW) {
      call.loop().schedule(SLOWNESS, act);
    } else {
      act.run();
    }
  }

  private static Response results(List<Verdict> verdicts) {
    return Response.json(200, Json.list(ListRequest.RESULTS, verdicts, BankRoutes::writeVerdict));
  }

  private static void writeVerdict(JsonGenerator out, Verdict verdict) throws IOException {
    out.writeStartObject();
    verdict.writeFields(out);
    out.writeEndObject();
  }

  private void list(Exchange call) {
    long from = call.number("from", 0);
    reader.execute(
        () -> {
          long total = books.executionCount();
          List<Line> lines = books.executions(from, TRANSFERS_IN_PAGE);
          call.respond(
              Response.json(
                  out -> {
                    Json.writeList(out, "transfers", lines, BankRoutes::writeExecution);
                    out.writeNumberField(
                        "next", lines.isEmpty() ? Math.min(from, total) : from + lines.size());
                  }));
        });
  }

  private static void writeExecution(JsonGenerator out, Line line) throws IOException {
    out.writeStartObject();
    out.writeStringField("reference", line.attempt().reference());
    line.instruction().orElseThrow().writeFields(out);
    out.writeEndObject();
  }

  private void setFault(Exchange call) {
    JsonValue body = call.json().only(FAULT_FIELDS);
    String bank = body.text("bank");
    Mode mode = Codes.read(body, "mode", Mode.values());
    Delays wanted = Delays.read(body);
    if (modes.replace(bank, mode) == null) {
      throw Problem.badRequest("'bank' is not one of this sandbox's banks.");
    }
    delays.put(bank, wanted);
    call.respond(
        Response.json(
            out -> {
              out.writeStringField("bank", bank);
              out.writeStringField("mode", Codes.of(mode));
              wanted.writeFields(out);
            }));
  }

  private Delays delays(String bank) {
    return delays.getOrDefault(bank, Delays.NONE);
  }

  private Mode mode(String bank) {
    Mode mode = modes.get(bank);
    if (mode == null) {
      throw Problem.notFound("There is no such bank.");
    }
    return mode;
  }

  private static String bank(Exchange call) {
    return String.valueOf(call.parameter("bank"));
  }
}
