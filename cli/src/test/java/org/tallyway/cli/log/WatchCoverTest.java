package org.tallyway.cli.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.log.LogState.LaneState;
import org.tallyway.protocol.board.KeySchedule;
import org.tallyway.protocol.board.LaneStatus;
import org.tallyway.protocol.board.Standing;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.complaint.ReachReport;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.merkle.TreeHead;
import org.tallyway.protocol.window.Vouch;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.testkit.ReceiptPrinter;

class WatchCoverTest {
  @Test
  void aMirrorThatIsBehindOrHasGivenEntriesUpDoesNotHoldTheLane() {
    assertThat(holdsNine("{\"mirrored_windows\": 9}")).isTrue();
    assertThat(holdsNine("{\"mirrored_windows\": 8}")).isFalse();
    assertThat(holdsNine("{\"mirrored_windows\": 9, \"lacks_entries\": true}")).isFalse();
  }

  @Test
  void anOlderWatchHoldsTheLaneOnlyIfItsVouchExcludesNothing() {
    assertThat(holdsNine(olderReport(List.of()))).isTrue();
    assertThat(holdsNine(olderReport(List.of(new Vouch.Span(3, 3))))).isFalse();
  }

  @Test
  void aWatchThatIsCutOffFromTheBoardCanAnswerNoDemand() {
    assertThat(coversAnEmptyLane("\"hears_board\": false,")).isFalse();
    assertThat(coversAnEmptyLane("\"hears_board\": true,")).isTrue();
    assertThat(coversAnEmptyLane("")).as("an older watch does not say").isTrue();
  }

  @Test
  void aWatchWhoseCountsAreNotTheNewestSealsCanAnswerNoCountDemand() {
    assertThat(coversAnEmptyLane("\"counts_differ\": true,")).isFalse();
    assertThat(coversAnEmptyLane("\"counts_differ\": false,")).isTrue();
  }

  @Test
  void anOlderWatchCoversOnlyALaneThatHasNotPledgedToDeliver() {
    JsonValue older = Json.parse(olderReport(List.of()).getBytes(UTF_8));
    Optional<ReachReport> pledged = Optional.of(new ReachReport(true, 0, 0, List.of()));
    assertTrue(
        WatchCover.followsPledge(older, Optional.of(new ReachReport(false, 0, 0, List.of()))));
    assertFalse(WatchCover.followsPledge(older, pledged));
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
    String report = "{%s \"lane\": 0, \"mirrored_windows\": 0}".formatted(fields);
    return new WatchCover(board, status, Timing.DEFAULT)
        .isWhole(
            new LaneState(0, "log-0", true, true, true, "", OptionalLong.empty()),
            Json.parse(report.getBytes(UTF_8)));
  }

  private static String olderReport(List<Vouch.Span> excluded) {
    var vouch = new Vouch(0, 8, Hash.ZERO, Hash.ZERO, excluded);
    var signed = new Signed<>(vouch, SigningKey.generate(new Random(1)).sign(new byte[0]));
    return "{\"mirrored_windows\": 9, \"vouch\": {\"signed\": \"%s\"}}"
        .formatted(Bytes.wrap(signed.toBytes()).base64());
  }

  private static boolean holdsNine(String report) {
    return WatchCover.holdsAllOf(9, Json.parse(report.getBytes(UTF_8)));
  }
}
