package org.tallyway.client.payout;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** As which a spreadsheet reads UTF-8 that has no byte-order mark, by its system's language. */
final class CodePage {
  static final List<CodePage> USUAL =
      Stream.of(
              "windows-1252 windows-1250 windows-1251 windows-1253 windows-1254 windows-1255",
              "windows-1256 windows-1257 windows-1258 x-windows-874 x-MacRoman",
              "IBM437 IBM850 IBM852 IBM866 GBK windows-31j x-windows-949 x-windows-950")
          .flatMap(names -> Stream.of(names.split(" ", -1)))
          .map(name -> new CodePage(Charset.forName(name)))
          .toList();

  /** In bytes of UTF-8. */
  private static final int LONGEST_LETTER = 4;

  /** Each letter that can be read in two ways doubles them, and each is looked up and kept. */
  private static final int MOST_READINGS = 16;

  private final Charset charset;
  private final boolean isSingleByte;

  /** By a letter's capital, the bytes that stand for it and can begin a letter of UTF-8. */
  private final Map<Character, List<Byte>> leads = new HashMap<>();

  /** The same for the bytes that can follow those. */
  private final Map<Character, List<Byte>> tails = new HashMap<>();

  private CodePage(Charset charset) {
    this.charset = charset;
    isSingleByte = charset.newEncoder().maxBytesPerChar() == 1;
    for (int code = 0x80; code <= 0xFF; code++) {
      char shown = new String(new byte[] {(byte) code}, charset).charAt(0);
      if (shown != '\ufffd') {
        (code < 0xC0 ? tails : leads)
            .computeIfAbsent(Character.toUpperCase(shown), _ -> new ArrayList<>())
            .add((byte) code);
      }
    }
  }

  String misread(String text) {
    return new String(text.getBytes(UTF_8), charset);
  }

  /**
   * What the text may have been before it was misread. A change of case also changes the letters
   * that stand for bytes, but text in mixed case that can be read as it stands has had none.
   */
  List<String> readingsOf(String text) {
    if (isSingleByte && !beginsWithALead(text)) {
      return List.of();
    }
    byte[] bytes = text.getBytes(charset);
    String read = new String(bytes, UTF_8);
    if (read.indexOf('\ufffd') >= 0
        || read.equals(text)
        || !new String(bytes, charset).equals(text)) {
      return beforeRecasing(text);
    }
    boolean oneCase =
        text.equals(text.toUpperCase(Locale.ROOT)) || text.equals(text.toLowerCase(Locale.ROOT));
    return oneCase
        ? Stream.concat(Stream.of(read), beforeRecasing(text).stream()).toList()
        : List.of(read);
  }

  /** Whether its first letter that is not ASCII, and the next, can begin a letter of UTF-8. */
  private boolean beginsWithALead(String text) {
    int at = 0;
    while (at < text.length() && text.charAt(at) < 0x80) {
      at++;
    }
    return at + 1 < text.length()
        && !bytesOf(leads, text.charAt(at)).isEmpty()
        && !bytesOf(tails, text.charAt(at + 1)).isEmpty();
  }

  private List<String> beforeRecasing(String text) {
    List<String> readings = beginsWithALead(text) ? List.of("") : List.of();
    for (int at = 0; at < text.length() && !readings.isEmpty(); ) {
      int length = 1;
      List<String> letters = List.of(text.substring(at, at + 1));
      if (text.charAt(at) >= 0x80) {
        letters = List.of();
        while (letters.isEmpty() && ++length <= LONGEST_LETTER && at + length <= text.length()) {
          letters = lettersFrom(text.substring(at, at + length));
        }
      }
      List<String> next = letters;
      readings =
          readings.stream()
              .flatMap(head -> next.stream().map(head::concat))
              .limit(MOST_READINGS)
              .toList();
      at += length;
    }
    return readings;
  }

  /** Each single letter whose bytes are shown as this, in some letter case. */
  private List<String> lettersFrom(String shown) {
    List<byte[]> codes = List.of(new byte[0]);
    for (int at = 0; at < shown.length(); at++) {
      var longer = new ArrayList<byte[]>();
      for (byte[] head : codes) {
        for (byte next : bytesOf(at == 0 ? leads : tails, shown.charAt(at))) {
          longer.add(Arrays.copyOf(head, at + 1));
          longer.getLast()[at] = next;
        }
      }
      codes = longer;
    }
    return codes.stream()
        .map(code -> new String(code, UTF_8))
        .filter(its -> its.indexOf('\ufffd') < 0 && !Character.isISOControl(its.charAt(0)))
        .toList();
  }

  private static List<Byte> bytesOf(Map<Character, List<Byte>> kind, char shown) {
    return kind.getOrDefault(Character.toUpperCase(shown), List.of());
  }
}
