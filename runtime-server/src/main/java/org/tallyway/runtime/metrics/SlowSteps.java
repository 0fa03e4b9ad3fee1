package org.tallyway.runtime.metrics;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/**
 * Where payouts have lately been slow on this node, by second, stage and bank. A step in good time
 * costs one reading of the clock. It is public, so it names no payout. Any thread may use it.
 */
public final class SlowSteps {
  public static final String PATH = "/v1/slow-steps";

  private static final int ROWS_KEPT = 2000;

  /** A part of a payout's way. docs/faults.md says what each spans. */
  public enum Stage {
    LOGGING(100),
    FINDING_REPEAT(100),
    REACHING_GATEWAY(100),
    BANK_QUEUE(100),
    CLAIMING(100),
    COMMITTING(100),
    WITNESSING(100),
    ENQUIRING(100),
    LYING_UNSENT(100),
    AT_BANK(5000);

    private final long slowNanos;

    Stage(long slowMillis) {
      slowNanos = TimeUnit.MILLISECONDS.toNanos(slowMillis);
    }
  }

  /** The slow steps that ended in one second. */
  public record Row(long utcMs, String stage, String bank, long count, long longestMs) {
    private Row plus(Row more) {
      return new Row(utcMs, stage, bank, count + more.count, Math.max(longestMs, more.longestMs));
    }

    private static void write(JsonGenerator out, Row row) throws IOException {
      out.writeStartObject();
      out.writeNumberField("utc_ms", row.utcMs);
      out.writeStringField("stage", row.stage);
      out.writeStringField("bank", row.bank);
      out.writeNumberField("count", row.count);
      out.writeNumberField("longest_ms", row.longestMs);
      out.writeEndObject();
    }

    private static Row read(JsonValue json) {
      return new Row(
          json.number("utc_ms"),
          json.text("stage"),
          json.text("bank"),
          json.number("count"),
          json.number("longest_ms"));
    }
  }

  private record Key(long utcMs, Stage stage, String bank) {}

  private final LinkedHashMap<Key, Row> rows = new LinkedHashMap<>();
  private final Map<Stage, Histogram> times = new ConcurrentHashMap<>();
  private final Function<Stage, Histogram> newSeries;

  SlowSteps(Metrics metrics) {
    newSeries =
        stage ->
            metrics.histogram(
                "tallyway_step_seconds",
                "Steps that payouts take together, slow or not.",
                "stage",
                Codes.of(stage));
  }

  /** Takes a step that so many payouts have just ended together, whatever their banks. */
  public void ended(Stage stage, int count, Loop clock, long beganNanos) {
    times.computeIfAbsent(stage, newSeries).recordNanos(clock.nanoTime() - beganNanos);
    ended(stage, "", count, clock, beganNanos);
  }

  /** The same for one payout. */
  public void ended(Stage stage, String bank, Loop clock, long beganNanos) {
    ended(stage, bank, 1, clock, beganNanos);
  }

  private void ended(Stage stage, String bank, int count, Loop clock, long beganNanos) {
    long nanos = clock.nanoTime() - beganNanos;
    if (nanos >= stage.slowNanos) {
      long second = Math.floorDiv(clock.utcMillis(), 1000) * 1000;
      add(
          new Key(second, stage, bank),
          new Row(second, Codes.of(stage), bank, count, TimeUnit.NANOSECONDS.toMillis(nanos)));
    }
  }

  private synchronized void add(Key key, Row row) {
    rows.merge(key, row, Row::plus);
    if (rows.size() > ROWS_KEPT) {
      rows.pollFirstEntry();
    }
  }

  /** Oldest first. */
  public synchronized List<Row> rows() {
    return List.copyOf(rows.values());
  }

  public void writeFields(JsonGenerator out) throws IOException {
    Json.writeList(out, "steps", rows(), Row::write);
  }

  public static List<Row> read(JsonValue json) {
    return json.list("steps", Row::read);
  }
}
