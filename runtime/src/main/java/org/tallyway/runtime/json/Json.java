package org.tallyway.runtime.json;

import static java.util.Objects.requireNonNullElseGet;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads and writes UTF-8 JSON. Every reader throws {@link JsonException} on bad input. */
public final class Json {
  /** Far deeper than any message, and shallow enough for recursion on a small stack. */
  public static final int MAX_DEPTH = 64;

  /** The parsers remember thousands of names from one document to the next. */
  private static final int MAX_NAME_BYTES = 1024;

  /** A stranger's item is kept small, so that a request cannot swell in memory. */
  private static final Limits REQUEST = Limits.of(4096, 1 << 20, true);

  private static final Limits DOCUMENT = Limits.of(4 << 20, Integer.MAX_VALUE, true);
  private static final Limits KEYED = Limits.of(4 << 20, Integer.MAX_VALUE, false);
  private static final JsonFactory FACTORY = DOCUMENT.parsers();
  private static final int UTF8_CHECK_CHARS = 1024;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final long ONES = 0x0101_0101_0101_0101L;

  /** A thread keeps its buffer for writing, unless that has grown beyond a list of 100 receipts. */
  private static final int KEPT_BUFFER_BYTES = 128 << 10;

  private static final ThreadLocal<@Nullable ByteArrayOutputStream> SPARE = new ThreadLocal<>();

  /**
   * What one item may hold, and parsers that buffer no longer a token than that.
   *
   * @param sharesNames whether the parsers keep a table of field names, which is quicker for a few
   */
  record Limits(int values, int tokenBytes, boolean sharesNames, JsonFactory parsers) {
    static Limits of(int values, int tokenBytes, boolean sharesNames) {
      var constraints =
          StreamReadConstraints.builder()
              .maxNestingDepth(MAX_DEPTH)
              .maxNameLength(MAX_NAME_BYTES)
              .maxNumberLength(tokenBytes)
              .maxStringLength(tokenBytes);
      return new Limits(
          values,
          tokenBytes,
          sharesNames,
          new JsonFactoryBuilder()
              .configure(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES, sharesNames)
              .disable(JsonFactory.Feature.CHARSET_DETECTION)
              .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
              .streamReadConstraints(constraints.build())
              .build());
    }
  }

  /** Writes one whole JSON value. */
  public interface Writer<T> {
    void write(JsonGenerator out, T value) throws IOException;
  }

  /** Writes the fields of an object that is already open. */
  public interface Fields {
    void write(JsonGenerator out) throws IOException;
  }

  private interface Reading<T> {
    T read(JsonParser in, ValueReader values) throws IOException;
  }

  private Json() {}

  /** The bytes of one value. */
  public static <T> byte[] write(T value, Writer<T> writer) {
    // It is taken away meanwhile, since a writer may itself call this.
    ByteArrayOutputStream bytes = requireNonNullElseGet(SPARE.get(), ByteArrayOutputStream::new);
    SPARE.set(null);
    try (JsonGenerator out = FACTORY.createGenerator(bytes)) {
      writer.write(out, value);
    } catch (IOException misuse) {
      throw new UncheckedIOException(misuse);
    }
    byte[] written = bytes.toByteArray();
    if (written.length <= KEPT_BUFFER_BYTES) {
      bytes.reset();
      SPARE.set(bytes);
    }
    return written;
  }

  /** The bytes of one object. */
  public static byte[] object(Fields fields) {
    return write(
        fields,
        (out, all) -> {
          out.writeStartObject();
          all.write(out);
          out.writeEndObject();
        });
  }

  /** The bytes of some objects, each on a line of its own. */
  public static byte[] lines(List<Fields> objects) {
    return write(
        objects,
        (out, all) -> {
          out.setRootValueSeparator(null);
          for (Fields fields : all) {
            out.writeStartObject();
            fields.write(out);
            out.writeEndObject();
            out.writeRaw('\n');
          }
        });
  }

  /** Reads any number of values, one after another. */
  public static void readLines(byte[] json, Consumer<JsonValue> lines) {
    if (json.length > 0) {
      read(
          json,
          DOCUMENT,
          (in, values) -> {
            do {
              lines.accept(values.item("the line").sound());
            } while (in.nextToken() != null);
            return lines;
          });
    }
  }

  /** The bytes of {@code {"field": [items]}}. */
  public static <T> byte[] list(String field, Iterable<T> items, Writer<T> writer) {
    return object(out -> writeList(out, field, items, writer));
  }

  /** The same for items that are already written, with no copy but the one returned. */
  public static byte[] listOfWritten(String field, List<byte[]> items) {
    byte[] empty = list(field, List.<String>of(), JsonGenerator::writeString);
    int opening = empty.length - "]}".length();
    int commas = Math.max(0, items.size() - 1);
    var whole =
        ByteBuffer.allocate(
            empty.length + commas + items.stream().mapToInt(item -> item.length).sum());
    whole.put(empty, 0, opening);
    for (byte[] item : items) {
      if (whole.position() > opening) {
        whole.put((byte) ',');
      }
      whole.put(item);
    }
    return whole.put(empty, opening, empty.length - opening).array();
  }

  /** Adds {@code "field": [items]} to an open object. */
  public static <T> void writeList(
      JsonGenerator out, String field, Iterable<T> items, Writer<T> writer) throws IOException {
    out.writeArrayFieldStart(field);
    for (T item : items) {
      writer.write(out, item);
    }
    out.writeEndArray();
  }

  /** Writes a string, and is quicker than the generator's own way for one as long as a receipt. */
  public static void writeLongText(JsonGenerator out, String text) throws IOException {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    if (needsNoEscape(bytes)) {
      out.writeRawUTF8String(bytes, 0, bytes.length);
    } else {
      out.writeUTF8String(bytes, 0, bytes.length);
    }
  }

  /** It looks at eight bytes at a time, in which only a byte that is not plain sets a high bit. */
  private static boolean needsNoEscape(byte[] text) {
    if (text.length < Long.BYTES) {
      return false;
    }
    long highBits = 0;
    for (int at = 0; at < text.length; at += Long.BYTES) {
      long eight = (long) LONGS.get(text, Math.min(at, text.length - Long.BYTES));
      highBits |= eight | (eight - ONES * ' ');
      highBits |= ((eight ^ (ONES * '"')) - ONES) | ((eight ^ (ONES * '\\')) - ONES);
    }
    return (highBits & (ONES << 7)) == 0;
  }

  /** Reads a whole document, refusing a repeated field. */
  public static JsonValue parse(byte[] json) {
    return read(json, DOCUMENT, (_, values) -> values.item("the JSON")).sound();
  }

  /** The same for a document whose field names are data, such as ids, so that there are many. */
  public static JsonValue parseKeyed(byte[] json) {
    return read(json, KEYED, (_, values) -> values.item("the JSON")).sound();
  }

  /**
   * Reads one item that stands alone, such as a line of a file. The item may be flawed: see {@link
   * JsonValue#sound}.
   */
  public static JsonValue parseItem(byte[] json) {
    return read(json, REQUEST, (_, values) -> values.item("the item"));
  }

  /**
   * Reads {@code {"field": [items]}} one item at a time, and returns the object's other fields. An
   * item may be flawed: see {@link JsonValue#sound}.
   */
  public static Map<String, JsonValue> readList(
      byte[] json, String field, Consumer<JsonValue> items) {
    return read(
        json, DOCUMENT, (in, values) -> new ListReading(in, values, field, _ -> true).read(items));
  }

  /** Like {@link #readList}, for a stranger's request: items are small and other fields known. */
  public static Map<String, JsonValue> readRequest(
      byte[] json, String field, Set<String> others, Consumer<JsonValue> items) {
    return read(
        json,
        REQUEST,
        (in, values) -> new ListReading(in, values, field, others::contains).read(items));
  }

  private record ListReading(
      JsonParser in, ValueReader values, String field, Predicate<String> allowed) {
    Map<String, JsonValue> read(Consumer<JsonValue> items) throws IOException {
      var others = new HashMap<String, JsonValue>();
      boolean found = false;
      while (!in.getParsingContext().inArray() && in.nextToken() == JsonToken.FIELD_NAME) {
        String name = in.currentName();
        JsonToken first = in.nextToken();
        if (name.equals(field) ? found : others.containsKey(name)) {
          throw new JsonException(JsonValue.quote(name) + " is given twice.");
        } else if (name.equals(field)) {
          if (first != JsonToken.START_ARRAY) {
            break;
          }
          found = true;
          while (in.nextToken() != JsonToken.END_ARRAY) {
            items.accept(values.item("the item"));
          }
        } else if (allowed.test(name)) {
          others.put(name, values.field(name).sound());
        } else {
          throw new JsonException(JsonValue.quote(name) + " is not a field of this request.");
        }
      }
      if (!found) {
        throw new JsonException("The body must be an object with a list named '" + field + "'.");
      }
      return others;
    }
  }

  private static <T> T read(byte[] json, Limits limits, Reading<T> reading) {
    requireUtf8(json);
    try (JsonParser in = limits.parsers().createParser(json)) {
      if (in.nextToken() == null) {
        throw new JsonException("There is no JSON.");
      }
      T value = reading.read(in, new ValueReader(in, json, limits));
      if (in.nextToken() != null) {
        throw new JsonException("There is more after the end of the JSON.");
      }
      return value;
    } catch (StreamConstraintsException excessive) {
      throw new JsonException(
          "The JSON is nested over " + MAX_DEPTH + " deep, or has an enormous name or number.");
    } catch (JsonProcessingException malformed) {
      // The parser's own message quotes the input, which may hold an account.
      JsonLocation at = malformed.getLocation();
      String where = at == null || at.getByteOffset() < 0 ? "" : " near byte " + at.getByteOffset();
      throw new JsonException("This is not valid JSON" + where + ".");
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
  }

  private static boolean isAscii(byte[] text) {
    long bits = 0;
    int at = 0;
    for (; at <= text.length - Long.BYTES; at += Long.BYTES) {
      bits |= (long) LONGS.get(text, at);
    }
    for (; at < text.length; at++) {
      bits |= text[at];
    }
    return (bits & (ONES << 7)) == 0;
  }

  /** The parser alone would accept overlong forms, and so two spellings of one id. */
  private static void requireUtf8(byte[] json) {
    if (isAscii(json)) {
      return;
    }
    var decoder = StandardCharsets.UTF_8.newDecoder();
    var bytes = ByteBuffer.wrap(json);
    var unread = CharBuffer.allocate(Math.min(json.length, UTF8_CHECK_CHARS));
    while (bytes.hasRemaining()) {
      if (decoder.decode(bytes, unread.clear(), true).isError()) {
        throw new JsonException("The text is not valid UTF-8.");
      }
    }
  }
}
