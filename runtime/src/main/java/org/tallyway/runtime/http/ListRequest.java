package org.tallyway.runtime.http;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.Halt;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonException;
import org.tallyway.runtime.json.JsonValue;

/**
 * A request of the form {@code {"things": [...]}}, answered by {@code {"results": [...]}} with one
 * result for each item, in order. An item that cannot be read gets its own refusal, and the handler
 * sees only the others.
 *
 * @param <T> an item
 * @param <R> an item's result
 */
public final class ListRequest<T, R> {
  public static final int MAX_ITEMS = 10_000;
  public static final int MAX_BYTES = 16 << 20;

  /** The name of the list in every answer. */
  public static final String RESULTS = "results";

  /**
   * How one kind of list request is read and answered.
   *
   * @param field the name of the request's list
   * @param options the other fields that the request may have
   * @param reader reads an item, or throws a {@link JsonException} or an {@link InvalidException}
   * @param invalid the result for an item that cannot be read, from the item and the reason
   */
  public record Form<T, R>(
      String field,
      Set<String> options,
      Function<JsonValue, T> reader,
      Invalid<R> invalid,
      Json.Writer<R> writer) {
    public Form(
        String field, Function<JsonValue, T> reader, Invalid<R> invalid, Json.Writer<R> writer) {
      this(field, Set.of(), reader, invalid, writer);
    }

    /**
     * A handler that passes the readable items to a service, which calls back with their results.
     */
    public Consumer<Exchange> handler(BiConsumer<List<T>, Consumer<List<R>>> service) {
      return exchange -> {
        ListRequest<T, R> request = read(exchange);
        if (request.items().isEmpty()) {
          request.respond(List.of());
        } else {
          service.accept(request.items(), request::respond);
        }
      };
    }

    /** The same, but it answers as a slow route would: for warming that code up. */
    public Consumer<Exchange> sinkHandler(BiConsumer<List<T>, Consumer<List<R>>> service) {
      return exchange -> {
        ListRequest<T, R> request = read(exchange);
        request.pushBack(true);
        Loop loop = exchange.loop();
        ResultSink<R> sink = request.sink(loop);
        service.accept(
            request.items(),
            results -> {
              for (int i = 0; i < results.size(); i++) {
                int index = i;
                loop.execute(() -> sink.put(index, results.get(index)));
              }
            });
      };
    }

    /** Reads a request, or throws the {@link Problem} or {@link JsonException} that refuses it. */
    public ListRequest<T, R> read(Exchange exchange) {
      return new ListRequest<>(this, exchange);
    }
  }

  /** Makes the result for an item that cannot be read. */
  public interface Invalid<R> {
    R refuse(JsonValue item, String detail);
  }

  private final Form<T, R> form;
  private final Exchange exchange;
  private final List<T> items = new ArrayList<>(1);

  /** A place for every item: its refusal, or null where the handler's result goes. */
  private final List<@Nullable R> refusals = new ArrayList<>(1);

  private final Map<String, JsonValue> options;
  private boolean saysTaken = true;

  private ListRequest(Form<T, R> form, Exchange exchange) {
    this.form = form;
    this.exchange = exchange;
    options = Json.readRequest(exchange.body(), form.field(), form.options(), this::add);
  }

  private void add(JsonValue item) {
    if (refusals.size() == MAX_ITEMS) {
      throw Problem.tooLarge("A request holds at most " + MAX_ITEMS + " items.");
    }
    try {
      items.add(form.reader().apply(item.sound()));
      refusals.add(null);
    } catch (JsonException | InvalidException invalid) {
      refusals.add(form.invalid().refuse(item, String.valueOf(invalid.getMessage())));
    }
  }

  /** The items that could be read, in order. */
  public List<T> items() {
    return items;
  }

  /**
   * See {@link Exchange#pushBack}. The request is passed on when its {@link #sink} says taken. Flow
   * control alone paces an instant caller, so that gets no line about it.
   */
  public void pushBack(boolean instant) {
    exchange.pushBack(instant);
    saysTaken = !instant;
  }

  /** One of the request's other fields. */
  public JsonValue option(String name) {
    JsonValue given = options.get(name);
    return given == null ? JsonValue.absent(name) : given;
  }

  /**
   * Answers with one result for each of {@link #items}, from any thread. The JSON is written on the
   * connection's loop, so that a core's thread does not pay for it.
   */
  public void respond(List<R> results) {
    exchange.loop().dispatch(() -> respondHere(results));
  }

  /** Like {@link #respond}, but writes the JSON on the calling thread: for large answers. */
  public void respondHere(List<R> results) {
    Halt.check(results.size() == items.size(), "a list request needs one result for each item");
    exchange.guard(() -> exchange.respond(encode(results)));
  }

  /**
   * For a service that takes long, and bounds the items that it has in hand. The results for {@link
   * #items} are put on {@code loop}, where this is called too. Each leaves at once if the caller
   * accepts lines of JSON. Neither the body nor the items are kept meanwhile.
   */
  public ResultSink<R> sink(Loop loop) {
    return sink(loop, form.writer());
  }

  /** The same, where the request chooses how its results are written. */
  public ResultSink<R> sink(Loop loop, Json.Writer<R> writer) {
    exchange.forgetBody();
    ResultSink<R> all = sinkFor(exchange, loop, writer, refusals.size(), saysTaken);
    if (refusals.size() == items.size()) {
      return all;
    }
    for (int place = 0; place < refusals.size(); place++) {
      R refusal = refusals.get(place);
      if (refusal != null) {
        all.put(place, refusal);
      }
    }
    return new Renumbered<>(
        all,
        IntStream.range(0, refusals.size()).filter(i -> refusals.get(i) == null).boxed().toList());
  }

  private static <R> ResultSink<R> sinkFor(
      Exchange exchange, Loop loop, Json.Writer<R> writer, int count, boolean saysTaken) {
    String accepted = exchange.header("accept");
    if (count > 0
        && accepted != null
        && accepted.contains(ResultStream.TYPE)
        && exchange.canRespondInParts()) {
      return new ResultStream<>(exchange, loop, writer, count, saysTaken);
    }
    return new WholeAnswer<>(
        exchange,
        ResultSink.whole(
            count,
            results ->
                exchange.guard(
                    () ->
                        exchange.respond(
                            Response.json(200, Json.list(RESULTS, results, writer))))));
  }

  private record WholeAnswer<R>(Exchange exchange, ResultSink<R> gathering)
      implements ResultSink<R> {
    @Override
    public void put(int index, R result) {
      gathering.put(index, result);
    }

    @Override
    public void taken() {
      exchange.passedOn();
    }
  }

  private record Renumbered<R>(ResultSink<R> all, List<Integer> places) implements ResultSink<R> {
    @Override
    public void put(int index, R result) {
      all.put(places.get(index), result);
    }

    @Override
    public boolean isStreamed() {
      return all.isStreamed();
    }

    @Override
    public void taken() {
      all.taken();
    }
  }

  /** The results for {@link #items}, with the other items' refusals in their places. */
  public List<R> withRefusals(List<R> results) {
    if (refusals.size() == results.size()) {
      return results;
    }
    var all = new ArrayList<R>(refusals.size());
    var handled = results.iterator();
    for (R refusal : refusals) {
      all.add(refusal == null ? handled.next() : refusal);
    }
    return all;
  }

  private Response encode(List<R> results) {
    return Response.json(200, Json.list(RESULTS, withRefusals(results), form.writer()));
  }
}
