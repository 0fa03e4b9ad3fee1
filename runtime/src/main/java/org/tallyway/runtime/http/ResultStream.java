package org.tallyway.runtime.http;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.json.Json;

/** Answers a list with a line for each result, and sends what has gathered once a loop turn. */
final class ResultStream<R> implements ResultSink<R> {
  static final String TYPE = "application/x-ndjson";
  static final String INDEX = "index";
  static final String RESULT = "result";
  static final String TAKEN = "taken";

  /** Unless told not to, nginx holds every line until the slowest has come. */
  private static final Map<String, String> HEADERS =
      Map.of("content-type", TYPE, "cache-control", "no-store", "x-accel-buffering", "no");

  private final Exchange exchange;
  private final Loop loop;
  private final Json.Writer<R> writer;
  private final List<Json.Fields> unsent = new ArrayList<>(1);
  private final boolean saysTaken;
  private int missing;

  ResultStream(Exchange exchange, Loop loop, Json.Writer<R> writer, int count, boolean saysTaken) {
    this.saysTaken = saysTaken;
    this.exchange = exchange;
    this.loop = loop;
    this.writer = writer;
    missing = count;
  }

  @Override
  public void put(int index, R result) {
    missing--;
    add(out -> write(out, index, result));
  }

  @Override
  public boolean isStreamed() {
    return true;
  }

  @Override
  public void taken() {
    exchange.passedOn();
    if (missing > 0 && saysTaken) {
      add(out -> out.writeBooleanField(TAKEN, true));
    }
  }

  private void write(JsonGenerator out, int index, R result) throws IOException {
    out.writeNumberField(INDEX, index);
    out.writeFieldName(RESULT);
    writer.write(out, result);
  }

  private void add(Json.Fields line) {
    if (unsent.isEmpty()) {
      loop.execute(() -> exchange.guard(this::flush));
    }
    unsent.add(line);
  }

  private void flush() {
    var part = new Response(200, HEADERS, Json.lines(unsent));
    unsent.clear();
    if (missing == 0) {
      exchange.respond(part);
    } else {
      exchange.respondInPart(part);
    }
  }
}
