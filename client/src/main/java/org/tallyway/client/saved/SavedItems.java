package org.tallyway.client.saved;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.tallyway.client.statement.StatementFile;
import org.tallyway.runtime.http.ListRequest;

/**
 * Walks the items in a file: JSON objects one after another or in a list, the lists that the board
 * answers with, or bare receipts, one a line. A statement comes without its entries.
 */
public final class SavedItems {
  private static final String CERTIFICATE = "certificate";
  private static final List<String> LISTS = List.of("convictions", ListRequest.RESULTS);
  private static final String RECEIPT_PREFIX = "tw1.";
  private static final String BYTE_ORDER_MARK = "\uFEFF";
  private static final int SNIFFED_BYTES = 256;

  /** Takes one item, and the line that it starts on. */
  public interface Visitor {
    void visit(JsonNode item, long line) throws IOException;
  }

  private SavedItems() {}

  /** Throws {@link JsonProcessingException} where the file stops being JSON. */
  public static void forEach(Path file, Visitor visitor) throws IOException {
    if (startsWithReceipt(file)) {
      forEachReceipt(file, visitor);
      return;
    }
    try (JsonParser in = SavedJson.parser(file)) {
      for (JsonToken token = in.nextToken(); token != null; token = in.nextToken()) {
        long line = in.currentTokenLocation().getLineNr();
        if (token == JsonToken.START_OBJECT) {
          expand(SavedJson.readWithout(in, StatementFile.ENTRIES), line, visitor);
        } else if (token.isScalarValue()) {
          visitor.visit(receipt(in.getText()), line);
        }
      }
    }
  }

  /** The board puts one certificate beside a whole list. */
  private static void expand(ObjectNode object, long line, Visitor visitor) throws IOException {
    Optional<JsonNode> list =
        LISTS.stream().map(object::path).filter(JsonNode::isArray).findFirst();
    if (list.isEmpty() || StatementFile.isStatement(object)) {
      visitor.visit(object, line);
      return;
    }
    for (JsonNode item : list.get()) {
      if (item instanceof ObjectNode each && object.has(CERTIFICATE)) {
        each.putIfAbsent(CERTIFICATE, object.get(CERTIFICATE));
      }
      visitor.visit(item, line);
    }
  }

  private static boolean startsWithReceipt(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      return bare(new String(in.readNBytes(SNIFFED_BYTES), UTF_8)).startsWith(RECEIPT_PREFIX);
    }
  }

  private static void forEachReceipt(Path file, Visitor visitor) throws IOException {
    try (var in = new BufferedReader(new InputStreamReader(Files.newInputStream(file), UTF_8))) {
      long number = 1;
      for (String line = in.readLine(); line != null; line = in.readLine(), number++) {
        if (!bare(line).isEmpty()) {
          visitor.visit(receipt(bare(line)), number);
        }
      }
    }
  }

  private static String bare(String line) {
    return line.replace(BYTE_ORDER_MARK, "").strip();
  }

  private static JsonNode receipt(String text) {
    return JsonNodeFactory.instance.objectNode().put("receipt", text);
  }
}
