package org.tallyway.e2e.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Encoder;

/** Seeded changes to bytes and to JSON. {@code -Dtallyway.fuzz.seed} picks another seed. */
public final class Mutator {
  public static final long SEED = Long.getLong("tallyway.fuzz.seed", 2027);

  private static final JsonMapper JSON = new JsonMapper();
  private static final int MAX_RUN = 96;

  /** The edges of lengths and numbers, as varints and as fixed-width integers. */
  private static final List<byte[]> EDGES =
      Stream.of(
              "00",
              "01",
              "7f",
              "8001",
              "ffff03",
              "ffff3f",
              "ffffff07",
              "ffffffff07",
              "ffffffffffffff0f",
              "7fffffff",
              "80000000",
              "ffffffff",
              "01000000",
              "22",
              "5c",
              "c0af",
              "efbbbf")
          .map(HexFormat.of()::parseHex)
          .toList();

  private static final List<String> VALUES =
      List.of(
          "null",
          "true",
          "0",
          "-1",
          "1.5",
          "1e999",
          "2147483648",
          "9007199254740991",
          "9223372036854775807",
          "99999999999999999999",
          "\"\"",
          "\"a\"",
          "\"AA==\"",
          "\"tw1.\"",
          "\"\\u0000\"",
          "[]",
          "[null]",
          "[[]]",
          "[{}]",
          "{}",
          "{\"a\": null}");

  private final Random random = new Random(SEED);

  public <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  public int below(int bound) {
    return random.nextInt(bound);
  }

  /** Mostly small numbers, which pass as flags, kinds and lengths. */
  public byte[] noise(int length) {
    byte[] bytes = new byte[length];
    for (int i = 0; i < length; i++) {
      bytes[i] = (byte) random.nextInt(random.nextInt(4) == 0 ? 256 : 3);
    }
    return bytes;
  }

  /** Replaces one run of bytes, at or shortly before {@code near}. */
  public byte[] bytes(byte[] input, int near) {
    int at =
        random.nextBoolean()
            ? Math.clamp(near - below(4), 0, input.length)
            : below(input.length + 1);
    int from = below(input.length + 1);
    byte[] put =
        switch (below(6)) {
          case 0 -> new byte[0];
          case 1 -> pick(EDGES);
          case 2 -> noise(below(MAX_RUN));
          case 3 -> Arrays.copyOfRange(input, from, Math.min(input.length, from + below(MAX_RUN)));
          case 4 -> new byte[] {(byte) below(256)};
          default -> new byte[] {(byte) below(10)};
        };
    int cut = pick(List.of(0, 1, put.length, put.length, put.length, below(MAX_RUN), input.length));
    int rest = Math.min(input.length, at + cut);
    return new Encoder().raw(input, 0, at).raw(put).raw(input, rest, input.length - rest).toArray();
  }

  public byte[] bytes(byte[] input) {
    return bytes(input, below(input.length + 1));
  }

  /**
   * Drops or replaces one value, or changes the bytes that it encodes; or else breaks the syntax.
   */
  public byte[] json(byte[] sound) {
    if (below(4) == 0) {
      return bytes(sound);
    }
    try {
      JsonNode root = JSON.readTree(sound);
      List<JsonPointer> places = new ArrayList<>();
      collect(root, JsonPointer.empty(), places);
      if (places.isEmpty()) {
        return bytes(sound);
      }
      JsonPointer place = pick(places);
      JsonNode changed =
          root.at(place).isTextual() && random.nextBoolean()
              ? TextNode.valueOf(text(root.at(place).asText()))
              : JSON.readTree(pick(VALUES));
      if (root.at(place.head()) instanceof ArrayNode list) {
        list.set(place.last().getMatchingIndex(), changed);
      } else if (root.at(place.head()) instanceof ObjectNode object) {
        object.set(place.last().getMatchingProperty(), changed);
        if (changed.isNull() && random.nextBoolean()) {
          object.remove(place.last().getMatchingProperty());
        }
      }
      return JSON.writeValueAsBytes(root);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Changes the bytes inside a receipt or base64, and otherwise the characters. */
  public String text(String text) {
    if (text.matches("tw1(\\.[\\w-]{16,})+")) {
      String part = pick(List.of(text.substring("tw1.".length()).split("\\.")));
      return text.replace(part, Bytes.wrap(bytes(Bytes.fromBase64Url(part).array())).base64Url());
    }
    return text.length() % 4 == 0 && text.matches("[A-Za-z0-9+/]{40,}={0,2}")
        ? Bytes.wrap(bytes(Base64.getDecoder().decode(text))).base64()
        : new String(bytes(text.getBytes(UTF_8)), UTF_8);
  }

  private static void collect(JsonNode node, JsonPointer at, List<JsonPointer> places) {
    if (!at.matches()) {
      places.add(at);
    }
    node.properties()
        .forEach(field -> collect(field.getValue(), at.appendProperty(field.getKey()), places));
    for (int i = 0; node.isArray() && i < node.size(); i++) {
      collect(node.get(i), at.appendIndex(i), places);
    }
  }
}
