package org.tallyway.client.watch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.tallyway.client.board.BoardApi;
import org.tallyway.protocol.board.KeySchedule;
import org.tallyway.protocol.board.LaneStatus;
import org.tallyway.protocol.board.Standing;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.complaint.ReachReport;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.merkle.TreeHead;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.testkit.ReceiptPrinter;

class WatchCoverTest {
  @Test
  void aMirrorThatIsBehindOrHasGivenEntriesUpDoesNotHoldTheLane() {
    assertThat(holdsNine("{\"mirrored_windows\": 9, \"lacks_entries\": false}")).isTrue();
    assertThat(holdsNine("{\"mirrored_windows\": 8, \"lacks_entries\": false}")).isFalse();
    assertThat(holdsNine("{\"mirrored_windows\": 9, \"lacks_entries\": true}")).isFalse();
  }

  @Test
  void oneThatHasGonePastALossHoldsItOnlyIfItServesAllElseFromItsOwnCopies() {
    String past = "{\"mirrored_windows\": 9, \"lacks_entries\": true%s}";
    JsonValue sound = Json.parse(past.formatted(", \"lacks_objects\": false").getBytes(UTF_8));
    assertThat(WatchCover.holdsAllOf(9, sound, () -> true)).isTrue();
    assertThat(WatchCover.holdsAllOf(9, sound, () -> false)).isFalse();
    for (String field : List.of("", ", \"lacks_objects\": true")) {
      JsonValue report = Json.parse(past.formatted(field).getBytes(UTF_8));
      assertThat(WatchCover.holdsAllOf(9, report, () -> true)).isFalse();
    }
  }

  @Test
  void aWatchThatIsCutOffFromTheBoardCanAnswerNoDemand() {
    assertThat(coversAnEmptyLane("\"hears_board\": false, \"counts_differ\": false,")).isFalse();
    assertThat(coversAnEmptyLane("\"hears_board\": true, \"counts_differ\": false,")).isTrue();
  }

  @Test
  void aWatchWhoseCountsAreNotTheNewestSealsCanAnswerNoCountDemand() {
    assertThat(coversAnEmptyLane("\"hears_board\": true, \"counts_differ\": true,")).isFalse();
  }

  @Test
  void aWatchFromBefore040CoversNothing() {
    assertThat(coversAnEmptyLane("")).isFalse();
  }

  @Test
  void aWatchThatDoesNotDeliverCoversOnlyALaneThatHasNotPledgedTo() {
    JsonValue other = Json.parse("{\"delivers\": false}".getBytes(UTF_8));
    Optional<ReachReport> pledged = Optional.of(new ReachReport(true, 0, 0, List.of()));
    assertTrue(
        WatchCover.followsPledge(other, Optional.of(new ReachReport(false, 0, 0, List.of()))));
    assertFalse(WatchCover.followsPledge(other, pledged));
    assertTrue(
        WatchCover.followsPledge(Json.parse("{\"delivers\": true}".getBytes(UTF_8)), pledged));
  }

  private static boolean coversAnEmptyLane(String fields) {
    var board =
        (BoardApi)
            Proxy.newProxyInstance(
                BoardApi.class.getClassLoader(),
                new Class<?>[] {BoardApi.class},
                (_, _, _) -> CompletableFuture.completedFuture(Optional.empty()));
    var status =
        new Status(
            1,
            Hash.ZERO,
            0,
            0,
            Standing.ACTIVE,
            1,
            100,
            Hash.ZERO,
            KeySchedule.initial(new ReceiptPrinter(1).genesis()),
            List.of(LaneStatus.EMPTY),
            TreeHead.EMPTY,
            TreeHead.EMPTY,
            0);
    String report =
        "{%s \"lane\": 0, \"mirrored_windows\": 0, \"lacks_entries\": false, \"counts_from\": 0, \"delivers\": true}"
            .formatted(fields);
    return new WatchCover(board, status)
        .isWhole(
            new WatchCover.Need(0, OptionalLong.empty(), List::of),
            Json.parse(report.getBytes(UTF_8)),
            () -> false);
  }

  private static boolean holdsNine(String report) {
    return WatchCover.holdsAllOf(9, Json.parse(report.getBytes(UTF_8)), () -> false);
  }
}
