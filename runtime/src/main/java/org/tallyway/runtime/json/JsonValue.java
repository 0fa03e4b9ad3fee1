package org.tallyway.runtime.json;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A JSON value that knows its name. Each accessor converts nothing: it returns the value, or throws
 * a {@link JsonException} naming the field. Null and absent are the same.
 */
public final class JsonValue {
  private static final int MAX_QUOTED_CHARS = 40;

  static final class Members {
    /** Up to here a search is quicker than an index, though reading is then quadratic. */
    private static final int MOST_SEARCHED = 128;

    private final List<JsonValue> fields = new ArrayList<>();
    private @Nullable Map<String, JsonValue> index;

    List<JsonValue> fields() {
      return fields;
    }

    boolean isIndexed() {
      return index != null;
    }

    void add(JsonValue field) {
      fields.add(field);
      if (index != null) {
        index.put(field.name, field);
      } else if (fields.size() > MOST_SEARCHED) {
        index = new HashMap<>();
        for (JsonValue each : fields) {
          index.put(each.name, each);
        }
      }
    }

    @Nullable JsonValue find(String name) {
      if (index != null) {
        return index.get(name);
      }
      int hash = name.hashCode();
      for (int i = 0; i < fields.size(); i++) {
        JsonValue field = fields.get(i);
        if (field.name.hashCode() == hash && field.name.equals(name)) {
          return field;
        }
      }
      return null;
    }
  }

  record Elements(List<JsonValue> values) {}

  /** A number with a fraction or an exponent, or far beyond 64 bits. No format has one. */
  enum OtherNumber {
    IT
  }

  /** A string that UTF-8 cannot hold, since it has half a surrogate pair. */
  enum BrokenText {
    IT
  }

  private final String name;
  private final boolean isField;
  private final @Nullable Object content;
  private final @Nullable String flaw;

  JsonValue(String name, boolean isField, @Nullable Object content, @Nullable String flaw) {
    this.name = name;
    this.isField = isField;
    this.content = content;
    this.flaw = flaw;
  }

  /** A field that was not given. */
  public static JsonValue absent(String name) {
    return new JsonValue(name, true, null, null);
  }

  /** This value, unless it repeats a field or is too big to have been kept whole. */
  public JsonValue sound() {
    if (flaw != null) {
      throw new JsonException(flaw);
    }
    return this;
  }

  public boolean isPresent() {
    return content != null;
  }

  public boolean isObject() {
    return content instanceof Members;
  }

  /** A field of this object, which may be absent. */
  public JsonValue get(String field) {
    JsonValue found = members().find(field);
    return found == null ? absent(field) : found;
  }

  /** Whether this is an object with the field. */
  public boolean has(String field) {
    JsonValue value = isObject() ? members().find(field) : null;
    return value != null && value.isPresent();
  }

  /** This object, unless it has a field outside the given ones. */
  public JsonValue only(Set<String> known) {
    for (JsonValue field : members().fields()) {
      if (!known.contains(field.name)) {
        throw new JsonException(quote(field.name) + " is not a known field.");
      }
    }
    return this;
  }

  /** The names of this object's fields, in the order given. */
  public List<String> names() {
    return members().fields().stream().map(field -> field.name).toList();
  }

  /** This string. One that UTF-8 cannot hold, such as half a surrogate pair, is refused. */
  public String text() {
    if (!(content instanceof String text)) {
      throw expected(content == BrokenText.IT ? "valid Unicode" : "a string");
    }
    return text;
  }

  public String text(String field) {
    return get(field).text();
  }

  public @Nullable String textOrNull(String field) {
    JsonValue value = members().find(field);
    return value != null && value.isPresent() ? value.text() : null;
  }

  /** A field's text if it has any, for naming an item that is being refused. It never throws. */
  public Optional<String> peekText(String field) {
    return isObject() && get(field).content instanceof String text
        ? Optional.of(text)
        : Optional.empty();
  }

  /** This whole number, written with no fraction or exponent. */
  public long number() {
    if (content instanceof Long number) {
      return number;
    }
    throw expected("a whole number in range, with no quotes, fraction or exponent");
  }

  /** The same for a sum, which may be beyond 64 bits. */
  public BigInteger bigNumber() {
    return content instanceof BigInteger big ? big : BigInteger.valueOf(number());
  }

  public long number(String field) {
    return get(field).number();
  }

  /** A field that is a whole number from 0 to 2^31 - 1. */
  public int count(String field) {
    long number = number(field);
    if (number < 0 || number > Integer.MAX_VALUE) {
      throw get(field).expected("from 0 to " + Integer.MAX_VALUE);
    }
    return (int) number;
  }

  public boolean bool(String field) {
    return get(field).bool();
  }

  public boolean bool() {
    if (content instanceof Boolean bool) {
      return bool;
    }
    throw expected("true or false");
  }

  /** The bytes that this string holds in base64. */
  public byte[] bytes() {
    if (!(content instanceof String text)) {
      throw expected("a string");
    }
    try {
      return Base64.getDecoder().decode(text);
    } catch (IllegalArgumentException notBase64) {
      throw expected("base64");
    }
  }

  public byte[] bytes(String field) {
    return get(field).bytes();
  }

  /** This array's elements. */
  public List<JsonValue> list() {
    if (content instanceof Elements(List<JsonValue> values)) {
      return values;
    }
    throw expected("a list");
  }

  /** A field that is an array, with each element read by the given function. */
  public <T> List<T> list(String field, Function<JsonValue, T> reader) {
    var read = new ArrayList<T>();
    for (JsonValue element : get(field).list()) {
      read.add(reader.apply(element));
    }
    return read;
  }

  /** Writes a value that was read. What no format has, such as a fraction, becomes null. */
  public static void write(JsonGenerator out, JsonValue value) throws IOException {
    switch (value.content) {
      case Members members -> {
        out.writeStartObject();
        for (JsonValue field : members.fields()) {
          out.writeFieldName(field.name);
          write(out, field);
        }
        out.writeEndObject();
      }
      case Elements(List<JsonValue> values) -> {
        out.writeStartArray();
        for (JsonValue each : values) {
          write(out, each);
        }
        out.writeEndArray();
      }
      case String text -> out.writeString(text);
      case Long number -> out.writeNumber(number);
      case Boolean bool -> out.writeBoolean(bool);
      case null, default -> out.writeNull();
    }
  }

  private Members members() {
    if (content instanceof Members members) {
      return members;
    }
    throw expected("an object");
  }

  private JsonException expected(String what) {
    if (!isField) {
      return new JsonException("Expected " + name + " to be " + what + ".");
    }
    return new JsonException(
        quote(name) + (isPresent() ? " must be " + what : " is missing") + ".");
  }

  /** A sender's field name, cut short and made printable. */
  static String quote(String name) {
    String shown = name.substring(0, Math.min(name.length(), MAX_QUOTED_CHARS));
    return "'" + shown.replaceAll("[^ -~]", "?") + "'";
  }
}
