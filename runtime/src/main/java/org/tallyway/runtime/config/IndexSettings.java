package org.tallyway.runtime.config;

import java.nio.file.Files;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The content of the operator's {@code index.json}. No other party calls the index or relies on it,
 * so the trust file does not list it.
 *
 * @param address where log nodes reach it, over TLS unless that is on loopback
 * @param listen the interface to bind, if not the host in the address
 * @param dataDir absolute, or from the party's directory
 */
public record IndexSettings(
    int version, Address address, @Nullable String listen, String dataDir, int keepMonths) {
  /** What commands call it. */
  public static final String NAME = "index";

  public static final int USUAL_MONTHS = 13;
  private static final int MOST_MONTHS = 600;

  public IndexSettings {
    if (keepMonths < 1 || keepMonths > MOST_MONTHS) {
      throw new IllegalArgumentException("keep_months must be from 1 to " + MOST_MONTHS);
    }
    if (address.loopback() && listen != null && !Address.isLoopback(listen)) {
      throw new IllegalArgumentException("listen would serve plain HTTP off loopback");
    }
  }

  public static IndexSettings read(PartyDirectory files) {
    return JsonFiles.read(
        files.index(),
        IndexSettings.class,
        "Run `tallyway init index HOST:PORT` in the operator's directory.");
  }

  public static Optional<IndexSettings> readIfPresent(PartyDirectory files) {
    return Files.exists(files.index()) ? Optional.of(read(files)) : Optional.empty();
  }

  public Address listenAddress() {
    return listen == null ? address : new Address(listen, address.port());
  }

  /** The start of the oldest day that is kept. */
  public Instant keptFrom(Instant now) {
    return now.atOffset(ZoneOffset.UTC)
        .minusMonths(keepMonths)
        .truncatedTo(ChronoUnit.DAYS)
        .toInstant();
  }
}
