package org.tallyway.client.saved;

import static org.tallyway.protocol.wire.InvalidException.require;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Function;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.json.Json;

/**
 * Reads saved JSON without trusting it. A reader takes only the proofs from a file, writes the
 * readable fields afresh from those, and compares, so no field can escape the check.
 */
public final class SavedJson {
  private static final JsonMapper MAPPER =
      JsonMapper.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();

  private SavedJson() {}

  /** A streaming parser that refuses a repeated field, and can read a value as a tree. */
  public static JsonParser parser(Path file) throws IOException {
    return MAPPER.createParser(Files.newInputStream(file));
  }

  public static JsonParser parser(String text) throws IOException {
    return MAPPER.createParser(text);
  }

  /** A generator that leaves {@code out} open. */
  public static JsonGenerator generator(Writer out) throws IOException {
    return MAPPER.createGenerator(out).disable(JsonGenerator.Feature.AUTO_CLOSE_TARGET);
  }

  /** Reads the object that starts at the parser's token, leaving one field's value empty. */
  public static ObjectNode readWithout(JsonParser in, String longList) throws IOException {
    ObjectNode object = MAPPER.createObjectNode();
    while (in.nextToken() == JsonToken.FIELD_NAME) {
      String name = in.currentName();
      if (in.nextToken() == JsonToken.START_ARRAY && name.equals(longList)) {
        in.skipChildren();
        object.putArray(name);
      } else {
        object.set(name, in.readValueAsTree());
      }
    }
    return object;
  }

  public static String text(JsonNode object, String field) {
    require(object.path(field).isTextual(), "'" + field + "' is missing");
    return object.path(field).textValue();
  }

  /** The value whose versioned bytes a field holds in base64. */
  public static <T> T decode(JsonNode object, String field, Function<Decoder, T> read) {
    return Decoder.parse(Bytes.fromBase64(text(object, field)).array(), read);
  }

  /** Writes what {@link #decode} reads. */
  public static void encode(JsonGenerator out, String field, Wire value) throws IOException {
    out.writeBinaryField(field, value.toBytes());
  }

  /** Refuses unless {@code saved} has exactly the fields that the proofs give. */
  public static void requireSame(JsonNode saved, Json.Fields proved) {
    JsonNode expected = tree(proved);
    requireFields(saved, expected, expected);
    requireFields(saved, expected, saved);
  }

  /** Refuses unless each field that both have is the same in {@code saved}. */
  public static void requireAgrees(JsonNode saved, Json.Fields proved) {
    JsonNode expected = tree(proved);
    expected.properties().stream()
        .map(Map.Entry::getKey)
        .filter(saved::has)
        .forEach(name -> requireField(saved, expected, name));
  }

  private static void requireFields(JsonNode saved, JsonNode expected, JsonNode named) {
    named.fieldNames().forEachRemaining(name -> requireField(saved, expected, name));
  }

  private static void requireField(JsonNode saved, JsonNode expected, String name) {
    if (!saved.path(name).equals(expected.path(name))) {
      throw new InvalidException(
          expected.has(name)
              ? "'" + name + "' is not what the proofs say"
              : "it has a field that nothing proves");
    }
  }

  private static JsonNode tree(Json.Fields fields) {
    try {
      return MAPPER.readTree(Json.object(fields));
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
  }
}
