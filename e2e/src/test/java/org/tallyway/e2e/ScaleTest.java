package org.tallyway.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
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

/** Each scale scenario in miniature, on one preloaded cluster. A scenario exits 1 on any fault. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@SuppressWarnings("NullAway.Init") // Set before all tests.
@Tag("long")
class ScaleTest {
  private static final int LEAVES = 81_920;
  private static Throwaway trial;

  @BeforeAll
  static void preloadAndStart() throws Exception {
    trial = new Throwaway(Cluster.LAUNCHER);
    JsonValue built =
        scale("preload --sample 10000 --leaves " + LEAVES + " --port " + Throwaway.freePorts());
    assertThat(built.number("leaves")).isEqualTo(LEAVES);
    trial.up();
  }

  @AfterAll
  static void remove() {
    trial.close();
  }

  @Test
  void aPreloadedLogProvesItsEntriesAndGivesWholeStatements() throws Exception {
    JsonValue report = scale("proofs --proofs 500");

    assertThat(report.get("busy").number("entries")).isEqualTo(2000);
    assertThat(report.get("ordinary_cold").number("entries")).isEqualTo(2);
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
    assertThat(trial.shell().run("scale", "proofs").expect(2).err())
        .contains("--proofs", "10000 or fewer", "--sample");
    assertThat(trial.shell().run("scale", "flood", "--demands", "10000").expect(2).err())
        .contains("--demands", "9999 or fewer");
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
