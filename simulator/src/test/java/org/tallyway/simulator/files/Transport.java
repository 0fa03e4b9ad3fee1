package org.tallyway.simulator.files;

import java.time.Duration;
import java.util.List;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.simulator.Dice;

/** Takes each file to the bank once, from any gateway or out of the outbox, as the manual says. */
record Transport(
    HttpClient http, List<Node> gateways, Dice dice, Folder folder, ReportingBank bank) {
  static final String HOST = "transport";

  private static final String PATH = "/v1/banks/" + ReportingBank.NAME;
  private static final Duration TIMEOUT = Duration.ofSeconds(6);

  /** Takes all the files that are ready, and runs {@code done} once the bank has them. */
  void goOnce(boolean fromOutbox, Runnable done) {
    if (fromOutbox) {
      upload(folder.take("outbox", "*.xml"), done);
      return;
    }
    Node gateway = dice.oneOf(gateways);
    http.send(
        Request.post(gateway.url(), PATH + "/fetch", Json.object(_ -> {}), TIMEOUT),
        result -> {
          if (result instanceof HttpResult.Answered(Response response)
              && response.status() == 200
              && Json.parse(response.body()).has("xml")) {
            JsonValue file = Json.parse(response.body());
            byte[] word =
                Json.object(out -> out.writeStringField("message_id", file.text("message_id")));
            http.send(Request.post(gateway.url(), PATH + "/fetched", word, TIMEOUT), _ -> {});
            upload(List.of(file.text("xml")), () -> goOnce(false, done));
          } else {
            done.run();
          }
        });
  }

  private void upload(List<String> files, Runnable done) {
    http.loop()
        .schedule(
            dice.millis(0, 100),
            () -> {
              files.forEach(bank::take);
              done.run();
            });
  }
}
