package org.tallyway.runtime.metrics;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;

/**
 * A node's measurements. Any thread may use it, and a core may make its own in a test.
 *
 * <p>Names are given whole, as in {@code tallyway_log_decisions_total}. Labels are given as name,
 * value, name, value, and come from closed sets: never a secret, an account or an amount. Asking
 * again for the same name and labels returns the same series; keep it, rather than ask on a hot
 * path.
 */
public final class Metrics {
  /** One name with one set of labels. */
  interface Series {
    /** Appends the series' lines. The labels are already written out, without braces. */
    void write(StringBuilder out, String name, String labels);
  }

  private record Family(String type, String help, Map<String, Series> byLabels) {}

  private record Gauge(DoubleSupplier value) implements Series {
    @Override
    public void write(StringBuilder out, String name, String labels) {
      line(out, name, labels, value.getAsDouble());
    }
  }

  private final Map<String, Family> families = new TreeMap<>();

  private final SlowSteps slowSteps = new SlowSteps(this);

  public SlowSteps slowSteps() {
    return slowSteps;
  }

  public Counter counter(String name, String help, String... labels) {
    return (Counter) series(name, "counter", help, labels, Counter::new);
  }

  /** A histogram of durations, whose name should end in {@code _seconds}. */
  public Histogram histogram(String name, String help, String... labels) {
    return (Histogram) series(name, "histogram", help, labels, Histogram::new);
  }

  /**
   * Sets or replaces a gauge. The value is read when scraped, on the node's main loop, so it may
   * look at that loop's state.
   */
  public synchronized void gauge(String name, String help, DoubleSupplier value, String... labels) {
    family(name, "gauge", help).put(written(labels), new Gauge(value));
  }

  /** Lists an HTTP route or a peer method, so that all that a node serves can be audited. */
  public void endpoint(String name) {
    gauge("tallyway_endpoint_info", "What this node serves.", () -> 1, "endpoint", name);
  }

  /** Everything, in the Prometheus text format. */
  public synchronized String scrape() {
    var out = new StringBuilder();
    families.forEach(
        (name, family) -> {
          out.append("# HELP ").append(name).append(' ').append(family.help()).append('\n');
          out.append("# TYPE ").append(name).append(' ').append(family.type()).append('\n');
          family.byLabels().forEach((labels, series) -> series.write(out, name, labels));
        });
    return out.toString();
  }

  private synchronized Series series(
      String name, String type, String help, String[] labels, Supplier<Series> fresh) {
    return family(name, type, help).computeIfAbsent(written(labels), _ -> fresh.get());
  }

  private Map<String, Series> family(String name, String type, String help) {
    return families.computeIfAbsent(name, _ -> new Family(type, help, new TreeMap<>())).byLabels();
  }

  private static String written(String[] labels) {
    var out = new StringBuilder();
    for (int i = 0; i < labels.length; i += 2) {
      String value = labels[i + 1].replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n");
      out.append(i == 0 ? "" : ",").append(labels[i]).append("=\"").append(value).append('"');
    }
    return out.toString();
  }

  static void line(StringBuilder out, String name, String labels, double value) {
    out.append(name);
    if (!labels.isEmpty()) {
      out.append('{').append(labels).append('}');
    }
    out.append(' ');
    if (value == (double) (long) value) {
      out.append((long) value);
    } else {
      out.append(value);
    }
    out.append('\n');
  }
}
