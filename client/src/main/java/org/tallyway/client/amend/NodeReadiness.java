package org.tallyway.client.amend;

import com.fasterxml.jackson.core.JsonGenerator;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonException;
import org.tallyway.runtime.json.JsonValue;

/**
 * What one node says before and after an amendment. It is the node's word alone, and serves only to
 * keep people from mistakes.
 */
public sealed interface NodeReadiness {
  String PATH = "/v1/amendments";

  /** No usable answer came. */
  record Silent() implements NodeReadiness {}

  /** Its release knows nothing of amendments, and could not read the board after one. */
  record Outdated() implements NodeReadiness {}

  /**
   * @param known how many amendments it follows
   * @param bankKeys the checks of the bank keys that a log node holds, or a gateway pays with
   * @param canServe how many shards a gateway reaches, or for how many lanes a watch has room.
   */
  record Following(long known, List<String> bankKeys, int canServe) implements NodeReadiness {
    public byte[] toJson() {
      return Json.object(
          out -> {
            out.writeNumberField("known", known);
            Json.writeList(out, "bank_keys", bankKeys, JsonGenerator::writeString);
            out.writeNumberField("can_serve", canServe);
          });
    }
  }

  /** Asks all the nodes at once, and waits a second at most. */
  static Map<Node, NodeReadiness> ask(HttpClient http, List<Node> nodes) {
    Map<Node, CompletableFuture<HttpResult>> asked = new LinkedHashMap<>();
    nodes.forEach(
        node -> asked.put(node, http.send(Request.get(node.url(), PATH, Duration.ofSeconds(1)))));
    Map<Node, NodeReadiness> answers = new LinkedHashMap<>();
    asked.forEach((node, result) -> answers.put(node, read(result.join())));
    return answers;
  }

  private static NodeReadiness read(HttpResult result) {
    if (!(result instanceof HttpResult.Answered(Response reply))) {
      return new Silent();
    }
    if (reply.status() == 404) {
      return new Outdated();
    }
    try {
      JsonValue body = Json.parse(reply.body());
      return new Following(
          body.number("known"), body.list("bank_keys", JsonValue::text), body.count("can_serve"));
    } catch (JsonException unreadable) {
      return new Silent();
    }
  }
}
