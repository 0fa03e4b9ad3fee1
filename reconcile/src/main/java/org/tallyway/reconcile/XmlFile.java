package org.tallyway.reconcile;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.io.SequenceInputStream;
import java.io.Writer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.xml.XmlWalk;

/** An XML document as it is downloaded and saved. Its patterns are of bytes. */
final class XmlFile {
  private static final int START_BYTES = 256;

  /** In UTF-8, or in UTF-16 of either order. */
  private static final Pattern START =
      Pattern.compile("(\\xEF\\xBB\\xBF|\\xFF\\xFE|\\xFE\\xFF)?[\\s\\x00]*<");

  private static final Pattern LATE_DECLARATION =
      Pattern.compile("^(\\xEF\\xBB\\xBF)?(\\s+)(<\\?xml[^>]*>)");
  private static final Pattern OTHER_ENCODING =
      Pattern.compile("(?i)\\x00|encoding\\s*=\\s*['\"](?!utf-8)");

  private XmlFile() {}

  static boolean isXml(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      return START.matcher(startOf(in)).lookingAt();
    }
  }

  /** Throws an {@link InvalidException} that names the first fault. */
  static void read(Path file, Consumer<XmlWalk.Element> visitor) throws IOException {
    var ended = new AtomicBoolean();
    try (InputStream rest = new BufferedInputStream(Files.newInputStream(file))) {
      // Blank lines move behind the declaration, so that all others keep their numbers.
      String start = LATE_DECLARATION.matcher(startOf(rest)).replaceFirst("$1$3$2");
      try {
        XmlWalk.read(
            new SequenceInputStream(new ByteArrayInputStream(start.getBytes(ISO_8859_1)), rest),
            "",
            visitor.andThen(element -> ended.set(element.path().lastIndexOf('/') == 0)));
      } catch (InvalidException fault) {
        InvalidException.require(
            !ended.get(), "more follows its first document; save each in a file of its own");
        InvalidException.require(
            OTHER_ENCODING.matcher(start).find() || isUtf8(file),
            "it is not UTF-8, and its first line declares no other encoding");
        throw fault;
      }
    }
  }

  private static String startOf(InputStream in) throws IOException {
    return new String(in.readNBytes(START_BYTES), ISO_8859_1);
  }

  private static boolean isUtf8(Path file) throws IOException {
    try (Reader text = Files.newBufferedReader(file, UTF_8)) {
      text.transferTo(Writer.nullWriter());
      return true;
    } catch (CharacterCodingException other) {
      return false;
    }
  }
}
