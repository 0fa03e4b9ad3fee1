package org.tallyway.protocol.decision;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.text.Normalizer;
import java.util.List;
import java.util.stream.Stream;

/**
 * The ways in which Unicode writes one id. An id is hashed as it was sent, so each form has a lane
 * of its own. Only the composed one can get a new receipt, but any may have an old one.
 */
public final class IdForms {
  private IdForms() {}

  /** The id in NFC. */
  public static String composed(String id) {
    return isAscii(id) ? id : Normalizer.normalize(id, Normalizer.Form.NFC);
  }

  /** Its NFC and its NFD, where they differ from it and are short enough to be ids. */
  public static List<String> others(String id) {
    return isAscii(id)
        ? List.of()
        : Stream.of(composed(id), Normalizer.normalize(id, Normalizer.Form.NFD))
            .filter(
                form -> !form.equals(id) && form.getBytes(UTF_8).length <= Decision.MAX_ID_BYTES)
            .distinct()
            .toList();
  }

  private static boolean isAscii(String id) {
    for (int i = 0; i < id.length(); i++) {
      if (id.charAt(i) >= 0x80) {
        return false;
      }
    }
    return true;
  }
}
