package org.tallyway.csv;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Writes text so that a spreadsheet takes it for nothing else. */
public final class SpreadsheetText {
  /** Tells a spreadsheet that the file is UTF-8. */
  public static final char BYTE_ORDER_MARK = '\uFEFF';

  /** What a spreadsheet could take for a date or a truth value, though it begins with a letter. */
  private static final Pattern WORD_WITH_VALUE =
      Pattern.compile(
          "(?is)true|false|(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*\\W*\\d.*");

  private SpreadsheetText() {}

  /** The text, behind an apostrophe if it could pass for a formula, a number or another value. */
  public static String of(@Nullable String text) {
    if (text == null || text.isEmpty()) {
      return "";
    }
    return !Character.isLetter(text.codePointAt(0)) || WORD_WITH_VALUE.matcher(text).matches()
        ? "'" + text
        : text;
  }
}
