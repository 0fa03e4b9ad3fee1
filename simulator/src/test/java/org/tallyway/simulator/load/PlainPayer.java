package org.tallyway.simulator.load;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.tallyway.client.log.DecisionJson;
import org.tallyway.client.payout.Priority;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.simulator.Dice;

/**
 * An engine that knows only the guide's rule: on {@code retry}, {@code unknown}, an error or no
 * answer, it sends the same decision again, to the next log node. It speaks HTTP/2, in order.
 *
 * @param doubling whether it waits twice as long after no answer
 */
record PlainPayer(HttpClient http, List<Node> logs, Dice dice, Payouts payouts, boolean doubling)
    implements Payer {
  /** It is the least stall that this engine sees when a node falls silent. */
  static final Duration TIMEOUT = Duration.ofSeconds(3);

  private static final Duration LONGEST_TIMEOUT = Duration.ofSeconds(30);

  static final Duration LONGEST_PAUSE = Duration.ofMillis(300);

  private static final long WAIT_MS = 2000;

  @Override
  public void pay(List<Decision> decisions, Priority priority, Runnable taken) {
    sendTo(dice.oneOf(logs), decisions, TIMEOUT, taken);
  }

  private void sendTo(Node node, List<Decision> decisions, Duration timeout, Runnable taken) {
    byte[] body =
        Json.object(
            out -> {
              out.writeNumberField("wait_ms", WAIT_MS);
              Json.writeList(out, "decisions", decisions, DecisionJson::write);
            });
    http.send(
        Request.post(node.url(), "/v1/payouts", body, timeout).withToken(""),
        result -> {
          List<Decision> again =
              result instanceof HttpResult.Answered(Response response) && response.status() == 200
                  ? notLogged(decisions, response)
                  : decisions;
          if (again.isEmpty()) {
            taken.run();
          } else {
            Node next = logs.get((logs.indexOf(node) + 1) % logs.size());
            Duration nextTimeout =
                !doubling || result instanceof HttpResult.Answered
                    ? timeout
                    : Collections.min(List.of(timeout.multipliedBy(2), LONGEST_TIMEOUT));
            http.loop()
                .schedule(
                    dice.millis(100, LONGEST_PAUSE.toMillis()),
                    () -> sendTo(next, again, nextTimeout, taken));
          }
        });
  }

  private List<Decision> notLogged(List<Decision> sent, Response response) {
    List<String> statuses =
        Json.parse(response.body()).list("results", (JsonValue each) -> each.text("status"));
    List<Decision> again = new ArrayList<>();
    for (int i = 0; i < sent.size(); i++) {
      switch (statuses.get(i)) {
        case "retry", "unknown" -> again.add(sent.get(i));
        case String status -> payouts.answered(sent.get(i).id(), status.equals("executed"));
      }
    }
    return again;
  }
}
