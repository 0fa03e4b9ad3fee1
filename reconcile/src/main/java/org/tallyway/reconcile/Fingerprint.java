package org.tallyway.reconcile;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.LocalDate;
import java.util.Locale;
import java.util.regex.Matcher;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.Sha256;

/** Gathers a {@link Statement}'s id and samples while it is read. */
final class Fingerprint {
  private Hash content = Hash.ZERO;
  private final Samples samples = Samples.none();

  void add(String text) {
    content = Sha256.of(content.raw(), text.getBytes(UTF_8));
  }

  void sample(LocalDate day, String text) {
    Matcher reference = Mentions.ANY_REFERENCE.matcher(text);
    String named =
        reference.find() ? reference.group().toUpperCase(Locale.ROOT) : Mentions.fileIn(text);
    if (!named.isEmpty()) {
      samples.add(day, (int) Sha256.of((day + named).getBytes(UTF_8)).w0());
    }
  }

  long id() {
    return content.w0();
  }

  Samples samples() {
    return samples;
  }
}
