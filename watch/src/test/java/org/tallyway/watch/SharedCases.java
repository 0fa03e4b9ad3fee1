package org.tallyway.watch;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.tallyway.client.statement.Verdict;
import org.tallyway.protocol.wire.Bytes;

/**
 * Saved statements with the verdict on each, which the page's verifier must give too. It keeps one
 * of each kind. After a change of format, copy {@code target/moments.json} to {@code web/test}.
 */
final class SharedCases {
  private static final String NAME = "moments.json";
  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** Longer text is stored once, and stands in the cases as {@code @} and its place. */
  private static final int SHORT_TEXT = 40;

  private final ObjectNode all = MAPPER.createObjectNode();
  private final Map<String, Integer> places = new HashMap<>();
  private final Set<String> kinds = new HashSet<>();

  SharedCases(PaperMoments world) {
    ObjectNode trust = all.putObject("trust").put("genesis", world.board.genesis.toBytes());
    ArrayNode nodes = trust.putArray("nodes");
    nodes.addObject().put("role", "ledger").put("party", world.board.union.name());
    nodes
        .addObject()
        .put("role", "watch")
        .put("party", "guild")
        .put("url", "https://watch.example")
        .put("key", MixedStatement.WATCH_KEY.publicKey().base64());
    ArrayNode amendments = all.putArray("amendments");
    world.charter.amendments().forEach(each -> amendments.add(Bytes.wrap(each.toBytes()).base64()));
  }

  /** {@code verdict} is empty for a file that was refused. */
  void add(String kind, ObjectNode file, boolean knowsAmendments, Optional<Verdict> verdict) {
    if (!kinds.add(kind)) {
      return;
    }
    ObjectNode added = all.withArray("cases").addObject().put("knows_amendments", knowsAmendments);
    verdict.ifPresent(
        its ->
            added
                .putObject("verdict")
                .put("complete", its.complete())
                .put("as_of_ms", its.asOf().toEpochMilli())
                .put("later", its.later())
                .put("offences", its.offences().size())
                .put("unread_convictions", its.convictions().unread())
                .put("signed_by_leavers", its.signedByLeavers())
                .set("stale_lanes", MAPPER.valueToTree(its.staleLanes())));
    added.set("file", shortened(file.deepCopy()));
  }

  void assertCommitted() throws IOException {
    Path made =
        Files.writeString(Files.createDirectories(Path.of("target")).resolve(NAME), all + "\n");
    Path committed = Path.of(System.getProperty("tallyway.root"), "web", "test", NAME);
    assertEquals(-1, Files.mismatch(made, committed), committed + " differs from " + made);
  }

  private JsonNode shortened(JsonNode node) {
    if (node instanceof ObjectNode object) {
      object.properties().forEach(field -> field.setValue(shortened(field.getValue())));
    } else if (node instanceof ArrayNode array) {
      array.forEach(this::shortened);
    } else if (node.asText().length() > SHORT_TEXT) {
      int place =
          places.computeIfAbsent(
              node.asText(), text -> all.withArray("texts").add(text).size() - 1);
      return new TextNode("@" + place);
    }
    return node;
  }
}
