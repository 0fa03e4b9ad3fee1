package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tallyway.client.log.SlotRun;
import org.tallyway.log.node.WriteOffRoutes;
import org.tallyway.protocol.window.Windows;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/** Takes the steps of {@code tallyway write-off} at the first node, which must lead. */
final class RigWriteOff {
  private static final int MOST_SECONDS = 60;

  private final Rig rig;
  private long survey;
  private final RigHttp http;

  RigWriteOff(Rig rig) {
    this.rig = rig;
    http = new RigHttp(rig);
  }

  /** Writes off all that is lost, and waits until every replica has packed it. */
  static void of(Rig rig, String... receipts) {
    var steps = new RigWriteOff(rig);
    assertThat(steps.confirm(steps.survey().orElseThrow()).status()).isEqualTo(200);
    assertThat(steps.supply(receipts).status()).isEqualTo(200);
    steps.awaitSearch();
  }

  /** How many entries are lost. Empty if the lane cannot tell. */
  Optional<Long> survey() {
    return surveyFrom(Windows.MAX_WINDOW);
  }

  Optional<Long> surveyFrom(long window) {
    survey = rig.clock.nanoTime() + 1;
    for (int second = 0; second < MOST_SECONDS; second++) {
      Response reply =
          post(
              WriteOffRoutes.SURVEY_PATH,
              "{'survey': %d, 'from_window': %d}".formatted(survey, window));
      JsonValue json = Json.parse(reply.body());
      if (json.has("lost")) {
        return Optional.of(
            json.list("lost", SlotRun::read).stream().mapToLong(SlotRun::count).sum());
      }
      survey += reply.status() == 409 ? 1 : 0;
      rig.run(1);
    }
    return Optional.empty();
  }

  Response confirm(long entries) {
    return post(WriteOffRoutes.PATH, "{'survey': %d, 'entries': %d}".formatted(survey, entries));
  }

  Response confirmWithoutSilentWatches(long entries) {
    return post(
        WriteOffRoutes.PATH,
        "{'survey': %d, 'entries': %d, 'without_silent_watches': true}".formatted(survey, entries));
  }

  Response supply(String... receipts) {
    String list =
        Stream.of(receipts).map(each -> "'" + each + "'").collect(Collectors.joining(","));
    return post(WriteOffRoutes.RECEIPTS_PATH, "{'receipts': [%s]}".formatted(list));
  }

  void awaitSearch() {
    RigNode leader =
        rig.nodes.stream().filter(node -> node.core.lane().leadsWhole()).findFirst().orElseThrow();
    for (int saves = 0; saves < 3 || (saves < MOST_SECONDS && isSearching(leader)); saves++) {
      rig.nodes.forEach(RigNode::persist);
      rig.run(2);
    }
    assertThat(isSearching(leader)).isFalse();
  }

  boolean isSearching(RigNode leader) {
    return Json.parse(http.call(leader, "GET", WriteOffRoutes.PATH, "", "").body())
        .bool("searching");
  }

  List<String> provenReceipts() {
    List<String> all = new ArrayList<>();
    for (long cursor = 0; cursor >= 0; ) {
      String path = WriteOffRoutes.RECEIPTS_PATH + "?cursor=" + cursor;
      JsonValue page = Json.parse(http.call(rig.node(0), "GET", path, RigHttp.OPERATOR, "").body());
      all.addAll(page.list("receipts", JsonValue::text));
      cursor = page.has("next") ? page.number("next") : -1;
    }
    return all;
  }

  private Response post(String path, String json) {
    return http.call(rig.node(0), "POST", path, RigHttp.OPERATOR, json);
  }
}
