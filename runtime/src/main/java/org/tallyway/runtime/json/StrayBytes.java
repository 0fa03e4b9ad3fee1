package org.tallyway.runtime.json;

import static java.nio.charset.StandardCharsets.UTF_8;

/** For JSON into which its writer has copied someone's text as it came. */
public final class StrayBytes {
  private StrayBytes() {}

  /**
   * With U+FFFD for what is not UTF-8, and a space for each control character. Sound JSON means the
   * same.
   */
  public static byte[] replaced(byte[] json) {
    byte[] text = new String(json, UTF_8).getBytes(UTF_8);
    for (int i = 0; i < text.length; i++) {
      if (text[i] >= 0 && text[i] < ' ') {
        text[i] = ' ';
      }
    }
    return text;
  }
}
