package org.tallyway.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.sandbox.cluster.Shell;
import org.tallyway.sandbox.cluster.Throwaway;

/**
 * Each scale scenario in miniature, on one preloaded cluster whose history is only in stores, of
 * which one is down. A scenario exits 1 on any fault.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@SuppressWarnings("NullAway.Init") // Set before all tests.
@Tag("long")
class ScaleTest {
  /** Enough to fill a volume of ids. */
  private static final int LEAVES = 614_400;

  private static Throwaway trial;

  @BeforeAll
  static void preloadAndStart() throws Exception {
    trial = new Throwaway(Cluster.LAUNCHER);
    JsonValue built = scale("preload --leaves " + LEAVES + " --port " + Throwaway.freePorts());
    assertThat(built.number("leaves")).isEqualTo(LEAVES);
    var _ = trial.shell().start(List.of("scale", "stores", "--only", "2"));
    trial.up();
  }

  @AfterAll
  static void remove() {
    trial.close();
  }

  /** It comes first, since the other scenarios pay these accounts. */
  @Test
  @Order(0)
  void aPreloadedLogProvesItsEntriesAndGivesWholeStatements() throws Exception {
    JsonValue report = scale("proofs --proofs 500");

    assertThat(report.get("long_serving_cold").number("entries")).isEqualTo(1499);
    assertThat(report.get("ordinary").number("entries")).isEqualTo(749);
  }

  @Test
  void racedAndReplayedReceiptsArePaidOnce() throws Exception {
    JsonValue report = scale("race --presentations 3000");

    assertThat(report.number("presentations")).isGreaterThanOrEqualTo(3000);
    assertThat(report.get("replies").number("already_spent")).isPositive();
  }

  @Test
  void aKilledReplicaComesBackWithThePreloadedHistory() throws Exception {
    assertThat(scale("restart log-0-1").number("decisions")).isGreaterThanOrEqualTo(LEAVES);
  }

  @Test
  void askingForMoreThanWasKeptNamesTheOption() throws Exception {
    assertThat(trial.shell().run("scale", "proofs", "--proofs", "700000").expect(2).err())
        .contains("--proofs", "614400 or fewer", "--leaves");
    assertThat(trial.shell().run("scale", "flood", "--demands", "614400").expect(2).err())
        .contains("--demands", "614399 or fewer");
  }

  @Test
  void aClusterWithAHistoryIsNeverPreloaded() throws Exception {
    Shell.Output refusal = trial.shell().run("scale", "preload", "--leaves", "100000").expect(2);

    assertThat(refusal.err()).contains("already has a history");
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void aFloodIsAnsweredWhileFourNodesAreKilled() throws Exception {
    JsonValue report = scale("flood --demands 1000 --kill");

    assertThat(report.number("answered")).isEqualTo(1000);
    assertThat(report.get("killed").list()).hasSize(4);
    assertThat(report.get("replies").number("forgery refused")).isPositive();
  }

  private static JsonValue scale(String arguments) throws IOException, InterruptedException {
    return trial.shell().run(("scale " + arguments + " --json").split(" ", -1)).expect(0).json();
  }
}
