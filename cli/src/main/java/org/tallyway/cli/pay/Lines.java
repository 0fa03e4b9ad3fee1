package org.tallyway.cli.pay;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonException;
import org.tallyway.runtime.json.JsonValue;

/**
 * The lines of a UTF-8 file of any size. Any kind of line ending will do. Blank lines and
 * byte-order marks are passed over. Lines stay bytes, so that bad UTF-8 spoils only its own line.
 */
public final class Lines {
  /** Several times the longest decision or receipt, even with every character escaped. */
  private static final int MAX_LINE_BYTES = 64 << 10;

  private static final byte[] UTF8_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

  private final InputStream in;
  private final byte[] buffer = new byte[4 * MAX_LINE_BYTES];
  private int start;
  private int end;
  private boolean afterCarriageReturn;
  private boolean tooLong;
  private long number;
  private byte[] line = {};

  public Lines(InputStream in) {
    this.in = in;
  }

  /** Moves to the next line that is not blank, and returns false if there is none. */
  public boolean advance() throws IOException {
    while (readLine()) {
      if (number == 1 && isUtf16(line)) {
        throw new Failure(Exit.USAGE, "the file is in UTF-16", "Save it as UTF-8.");
      }
      if (line.length >= UTF8_MARK.length
          && Arrays.equals(line, 0, UTF8_MARK.length, UTF8_MARK, 0, UTF8_MARK.length)) {
        line = Arrays.copyOfRange(line, UTF8_MARK.length, line.length);
      }
      if (tooLong || !isBlank(line)) {
        return true;
      }
    }
    return false;
  }

  /** Counts from 1, as an editor does. */
  public long number() {
    return number;
  }

  /**
   * The line as an item that may be flawed, or a {@link JsonException} if it is not JSON at all.
   */
  public JsonValue json() {
    if (tooLong) {
      throw new JsonException("The line is longer than " + (MAX_LINE_BYTES >> 10) + " KiB.");
    }
    return Json.parseItem(line);
  }

  /** The line's bytes, without its ending. */
  public byte[] bytes() {
    return line;
  }

  private boolean readLine() throws IOException {
    if (afterCarriageReturn && (start < end || fill()) && buffer[start] == '\n') {
      start++;
    }
    tooLong = false;
    int length = 0;
    while (true) {
      int at = start + length;
      while (at < end && buffer[at] != '\n' && buffer[at] != '\r') {
        at++;
      }
      length = at - start;
      tooLong |= length > MAX_LINE_BYTES;
      if (at < end) {
        afterCarriageReturn = buffer[at] == '\r';
        return take(length, 1);
      }
      if (tooLong) {
        start = end;
        length = 0;
      }
      if (!fill()) {
        afterCarriageReturn = false;
        return (length > 0 || tooLong) && take(length, 0);
      }
    }
  }

  private boolean take(int length, int endingBytes) {
    line = Arrays.copyOfRange(buffer, start, tooLong ? start : start + length);
    start += length + endingBytes;
    number++;
    return true;
  }

  private boolean fill() throws IOException {
    System.arraycopy(buffer, start, buffer, 0, end - start);
    end -= start;
    start = 0;
    int read = in.read(buffer, end, buffer.length - end);
    end += Math.max(0, read);
    return read > 0;
  }

  private static boolean isUtf16(byte[] first) {
    return first.length >= 2
        && ((first[0] == (byte) 0xFF && first[1] == (byte) 0xFE)
            || (first[0] == (byte) 0xFE && first[1] == (byte) 0xFF));
  }

  private static boolean isBlank(byte[] text) {
    for (byte b : text) {
      if (b != ' ' && b != '\t') {
        return false;
      }
    }
    return true;
  }
}
