package org.tallyway.gateway.bank.iso;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;

/**
 * The time that a directory's file system gives to a write. Its gateways take every age from this,
 * since their own clocks may differ by hours. A reading blocks.
 */
public record ShareClock(Path directory) implements InstantSource {
  @Override
  public Instant instant() {
    try {
      Path probe = Files.write(directory.resolve("records/.clock"), new byte[1]);
      return Files.getLastModifiedTime(probe).toInstant();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
