package org.tallyway.runtime.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.AnnotatedParameter;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ContainerNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Executable;
import java.nio.file.Path;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.wire.InvalidException;

/**
 * Configuration files as records. A key is required unless its component is {@link Nullable}, and
 * every complaint names the file and the key.
 */
public final class JsonFiles {
  /** The version that this build writes in every configuration file, and the newest it reads. */
  public static final int VERSION = 1;

  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .addModule(new WireAsBase64())
          .annotationIntrospector(new RequiredUnlessNullable())
          .defaultPropertyInclusion(
              JsonInclude.Value.construct(
                  JsonInclude.Include.NON_NULL, JsonInclude.Include.NON_NULL))
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .enable(SerializationFeature.INDENT_OUTPUT)
          .enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
          .build();

  private JsonFiles() {}

  /** Reads a file; {@code ifMissing} says how to come by one. */
  public static <T> T read(Path file, Class<T> type, String ifMissing) {
    return parse(file, PrivateFiles.read(file, ifMissing), type, ifMissing);
  }

  /** Reads a file's content, which came from {@code source}. */
  public static <T> T parse(Object source, byte[] content, Class<T> type, String fix) {
    try {
      JsonNode tree = MAPPER.readTree(content);
      if (!tree.isObject()) {
        throw new ConfigException(source, "it holds no JSON object", fix);
      }
      if (tree.path("version").asInt() > VERSION) {
        throw new ConfigException(
            source + ": version",
            "it is " + tree.get("version") + ", and this build reads up to " + VERSION,
            "Upgrade Tallyway.");
      }
      dropNulls(tree);
      return MAPPER.treeToValue(tree, type);
    } catch (JsonMappingException e) {
      throw explain(source, e);
    } catch (JsonProcessingException e) {
      throw new ConfigException(
          e.getLocation() == null ? source : source + ": line " + e.getLocation().getLineNr(),
          "this is not JSON with each key given once",
          "Check the commas, quotes and keys there.");
    } catch (IOException e) {
      throw new ConfigException(source, "it is damaged, or is not text", fix);
    }
  }

  /** Works out how to read a type, which takes far longer than reading one does. */
  public static void prepare(Class<?> type) {
    var _ = MAPPER.readerFor(type);
  }

  /** The same value always gives the same text. */
  public static String text(Object value) {
    try {
      return MAPPER.writeValueAsString(value) + "\n";
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Null means absent, so that a required key cannot be satisfied by it. */
  private static void dropNulls(JsonNode tree) {
    if (tree instanceof ContainerNode<?> container) {
      container.removeNulls();
    }
    tree.forEach(JsonFiles::dropNulls);
  }

  private static ConfigException explain(Object file, JsonMappingException e) {
    String key =
        e.getPath().stream()
            .map(s -> s.getFieldName() == null ? "[" + s.getIndex() + "]" : "." + s.getFieldName())
            .collect(Collectors.joining());
    String where = key.isEmpty() ? file.toString() : file + ": " + key.substring(1);
    if (e instanceof UnrecognizedPropertyException unknown) {
      return new ConfigException(
          where, "there is no such key", "Use one of " + unknown.getKnownPropertyIds() + ".");
    }
    if (e.getCause() instanceof IllegalArgumentException
        || e.getCause() instanceof InvalidException) {
      return new ConfigException(where, String.valueOf(e.getCause().getMessage()), "Correct it.");
    }
    return new ConfigException(
        where,
        "it is missing, or its value is of the wrong kind",
        "Set it as docs/operating/configuration.md shows.");
  }

  private static final class RequiredUnlessNullable extends JacksonAnnotationIntrospector {
    private static final long serialVersionUID = 1;

    @Override
    public @Nullable Boolean hasRequiredMarker(AnnotatedMember member) {
      if (member instanceof AnnotatedParameter parameter
          && parameter.getOwner().getMember() instanceof Executable creator) {
        var type = creator.getAnnotatedParameterTypes()[parameter.getIndex()];
        return !type.isAnnotationPresent(Nullable.class);
      }
      return null;
    }
  }
}
