package org.tallyway.runtime.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonException;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.json.StrayBytes;

/**
 * Reads the answer to a list request as it comes: line by line from a server that streams, and all
 * at once from any other. A result that cannot be read spoils no other. Used on the client's loop.
 */
public final class ListAnswer<R> {
  /** Hears of each item once at most. */
  public interface Listener<R> {
    void result(int index, R result);

    /** See {@link ResultSink#taken}. Not every server says so. */
    default void taken() {}
  }

  private static final byte[] NOTHING = {};

  private final int items;
  private final Function<JsonValue, R> reader;
  private final Listener<R> listener;
  private final BitSet heard = new BitSet();
  private byte[] halfLine = NOTHING;
  private int linesRead;
  private String unread = "The answer lacks some results.";

  /** Set once results cannot be told apart, so that no further one counts. */
  private @Nullable String garbled;

  /** {@code reader} throws a {@link JsonException} for what is not a result. */
  public ListAnswer(int items, Function<JsonValue, R> reader, Listener<R> listener) {
    this.items = items;
    this.reader = reader;
    this.listener = listener;
  }

  /** The same request, asking for each result as soon as it is known. */
  public static Request streamed(Request request) {
    return request.withHeader("accept", ResultStream.TYPE + ", application/json");
  }

  /** Sends a list of this many items. {@code done} comes last, with what {@link #end} gives. */
  public static <R> void send(
      HttpClient http,
      Request request,
      int items,
      Function<JsonValue, R> reader,
      Listener<R> listener,
      Consumer<HttpResult> done) {
    var answer = new ListAnswer<>(items, reader, listener);
    BooleanSupplier always = () -> true;
    http.send(streamed(request), always, answer::part, result -> done.accept(answer.end(result)));
  }

  /** Whether the answer was unreadable as a whole, and not only in some results. */
  public boolean isGarbled() {
    return garbled != null;
  }

  public boolean hasHeard(int index) {
    return heard.get(index);
  }

  /** Reads the next piece of a streamed answer, which may end anywhere. */
  public void part(Response part) {
    if (garbled != null) {
      return;
    }
    byte[] bytes = halfLine.length == 0 ? part.body() : joined(halfLine, part.body());
    int end = bytes.length;
    while (end > 0 && bytes[end - 1] != '\n') {
      end--;
    }
    halfLine = end == bytes.length ? NOTHING : Arrays.copyOfRange(bytes, end, bytes.length);
    linesRead = 0;
    try {
      Json.readLines(end == bytes.length ? bytes : Arrays.copyOf(bytes, end), this::readLine);
    } catch (JsonException wrong) {
      new String(bytes, 0, end, UTF_8)
          .lines()
          .filter(line -> !line.isBlank())
          .skip(linesRead)
          .forEach(this::readAlone);
    }
  }

  private void readAlone(String line) {
    try {
      if (garbled == null) {
        readLine(Json.parse(StrayBytes.replaced(line.getBytes(UTF_8))));
      }
    } catch (JsonException wrong) {
      unread = wrong.detail();
    }
  }

  /** Reads the rest, and gives how the request ended: a 200 only if every item has had a result. */
  public HttpResult end(HttpResult result) {
    if (!(result instanceof HttpResult.Answered(Response response)) || response.status() != 200) {
      return result;
    }
    if (response.isStreamed()) {
      part(response);
      if (halfLine.length > 0) {
        readAlone(new String(halfLine, UTF_8));
      }
    } else {
      readWhole(response.body());
    }
    if (heard.cardinality() == items && garbled == null) {
      return result;
    }
    return new HttpResult.Unknown(garbled == null ? unread : garbled);
  }

  private void readWhole(byte[] body) {
    List<JsonValue> results = new ArrayList<>(items);
    try {
      Json.readList(StrayBytes.replaced(body), ListRequest.RESULTS, results::add);
      Results.requireOneForEach(results.size(), items);
    } catch (JsonException wrong) {
      garbled = wrong.detail();
      return;
    }
    for (int i = 0; i < items; i++) {
      try {
        hear(i, results.get(i).sound());
      } catch (JsonException wrong) {
        unread = wrong.detail();
      }
    }
  }

  private void hear(int index, JsonValue json) {
    R result = reader.apply(json);
    heard.set(index);
    listener.result(index, result);
  }

  private void readLine(JsonValue line) {
    if (line.has(ResultStream.INDEX)) {
      int index = line.count(ResultStream.INDEX);
      if (index >= items || heard.get(index)) {
        garbled = "A result came twice, or for no item.";
        throw new JsonException(garbled);
      }
      hear(index, line.get(ResultStream.RESULT));
    } else if (line.has(ResultStream.TAKEN)) {
      listener.taken();
    }
    linesRead++;
  }

  private static byte[] joined(byte[] first, byte[] second) {
    byte[] both = Arrays.copyOf(first, first.length + second.length);
    System.arraycopy(second, 0, both, first.length, second.length);
    return both;
  }
}
