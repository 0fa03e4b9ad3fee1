package org.tallyway.reconcile;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** A bank's statement, as CSV or camt.053. */
public final class BankStatement {
  private static final int BYTES_TO_TELL_XML = 256;
  private static final Pattern XML_START = Pattern.compile("\uFEFF?\\s*<");

  private BankStatement() {}

  public static Dating read(Path file, StatementTable.Terms terms, Consumer<Booking> bookings)
      throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      if (XML_START.matcher(new String(in.readNBytes(BYTES_TO_TELL_XML), UTF_8)).lookingAt()) {
        Coverage coverage = Camt.read(file, bookings);
        return _ -> coverage;
      }
    }
    return StatementTable.read(file, terms, bookings);
  }
}
