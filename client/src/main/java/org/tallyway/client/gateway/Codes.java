package org.tallyway.client.gateway;

import java.util.Arrays;
import java.util.Locale;
import org.tallyway.runtime.json.JsonException;
import org.tallyway.runtime.json.JsonValue;

/** Enum constants as JSON and metrics spell them: by name, in lower case. */
public final class Codes {
  private Codes() {}

  public static String of(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  /** The constant that a field names. Any other text is a {@link JsonException}. */
  public static <E extends Enum<E>> E read(JsonValue json, String field, E[] constants) {
    String code = json.text(field);
    for (E constant : constants) {
      if (constant.name().equalsIgnoreCase(code)) {
        return constant;
      }
    }
    throw new JsonException(
        "'" + field + "' must be one of " + Arrays.stream(constants).map(Codes::of).toList() + ".");
  }
}
