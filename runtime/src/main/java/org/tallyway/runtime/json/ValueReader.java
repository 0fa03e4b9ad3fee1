package org.tallyway.runtime.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Builds one value at a time from a parser. A flaw inside a value is noted and not thrown, so that
 * the parser reaches the value's end and its neighbours can still be read.
 */
final class ValueReader {
  /** The characters of Long.MIN_VALUE. Anything longer is not worth converting. */
  private static final int MAX_NUMBER_CHARS = 20;

  /**
   * The parser keeps every different name, in a table that it copies as it grows, so the cost is
   * quadratic. This leaves room for a stray name in each item of a full list.
   */
  private static final int MAX_NAME_CHARS_IN_ALL = 256 << 10;

  private final JsonParser in;
  private final byte[] json;
  private final Json.Limits limits;
  private final @Nullable Set<String> names;
  private int nameChars;
  private int valuesLeft;
  private @Nullable String flaw;

  ValueReader(JsonParser in, byte[] json, Json.Limits limits) {
    this.in = in;
    this.json = json;
    this.limits = limits;
    names = limits.sharesNames() && json.length > MAX_NAME_CHARS_IN_ALL ? new HashSet<>() : null;
  }

  /** Reads the value at the current token, which messages will call by the given words. */
  JsonValue item(String description) throws IOException {
    return whole(description, false);
  }

  /** Reads the value at the current token, which is the named field's. */
  JsonValue field(String name) throws IOException {
    count(name);
    return whole(name, true);
  }

  private JsonValue whole(String name, boolean isField) throws IOException {
    valuesLeft = limits.values();
    flaw = null;
    Object content = content(name);
    return new JsonValue(name, isField, content, flaw);
  }

  private @Nullable Object content(String name) throws IOException {
    valuesLeft--;
    return switch (in.currentToken()) {
      case VALUE_STRING -> text(name);
      case VALUE_NUMBER_INT -> fitsLong() ? (Object) in.getLongValue() : sum();
      case VALUE_NUMBER_FLOAT -> JsonValue.OtherNumber.IT;
      case VALUE_TRUE -> true;
      case VALUE_FALSE -> false;
      case START_OBJECT -> members();
      case START_ARRAY -> elements(name);
      default -> null;
    };
  }

  private @Nullable Object text(String name) throws IOException {
    if (json.length > limits.tokenBytes()
        && isTooLong((int) in.currentLocation().getByteOffset())) {
      skip(JsonValue.quote(name) + " is far too long.");
      return null;
    }
    String text = in.getText();
    return hasLoneSurrogate(text) ? JsonValue.BrokenText.IT : text;
  }

  private static boolean hasLoneSurrogate(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))) {
        return text.codePoints().anyMatch(c -> Character.getType(c) == Character.SURROGATE);
      }
    }
    return false;
  }

  /** Measures a string in place: the parser can pass over one of any size, but not read it. */
  private boolean isTooLong(int start) {
    int end = start;
    while (end < json.length && json[end] != '"') {
      end += json[end] == '\\' ? 2 : 1;
    }
    return end - start > limits.tokenBytes();
  }

  private Object sum() throws IOException {
    return in.getTextLength() <= 2 * MAX_NUMBER_CHARS
        ? in.getBigIntegerValue()
        : JsonValue.OtherNumber.IT;
  }

  private boolean fitsLong() throws IOException {
    return in.getTextLength() <= MAX_NUMBER_CHARS
        && in.getNumberType() != JsonParser.NumberType.BIG_INTEGER;
  }

  private JsonValue.Members members() throws IOException {
    var members = new JsonValue.Members();
    for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
      count(name);
      in.nextToken();
      if (valuesLeft <= 0) {
        skip("There are too many fields.");
      } else if (members.find(name) != null) {
        skip(JsonValue.quote(name) + " is given twice.");
      } else {
        members.add(new JsonValue(name, true, content(name), null));
        // A place in the index takes as much memory as the value.
        valuesLeft -= members.isIndexed() ? 1 : 0;
      }
    }
    return members;
  }

  private JsonValue.Elements elements(String name) throws IOException {
    var elements = new ArrayList<JsonValue>();
    while (in.nextToken() != JsonToken.END_ARRAY) {
      if (valuesLeft <= 0) {
        skip("There are too many values.");
      } else {
        elements.add(new JsonValue(name, true, content(name), null));
      }
    }
    return new JsonValue.Elements(elements);
  }

  private void skip(String why) throws IOException {
    if (flaw == null) {
      flaw = why;
    }
    for (int depth = in.currentToken().isStructStart() ? 1 : 0; depth > 0; ) {
      JsonToken token = in.nextToken();
      if (token == JsonToken.FIELD_NAME) {
        count(in.currentName());
      } else if (token.isStructStart()) {
        depth++;
      } else if (token.isStructEnd()) {
        depth--;
      }
    }
  }

  private void count(String name) {
    if (names != null && names.add(name)) {
      nameChars += name.length();
      if (nameChars > MAX_NAME_CHARS_IN_ALL) {
        throw new JsonException("The JSON has too many different field names.");
      }
    }
  }
}
