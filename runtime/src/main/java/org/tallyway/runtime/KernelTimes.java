package org.tallyway.runtime;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;

/** Reads how Linux has spent all of the machine's processors. */
final class KernelTimes {
  private static final Path FILE = Path.of("/proc/stat");
  private static final Loop.MachineTime UNKNOWN = new Loop.MachineTime(0, 0);

  /** The columns after the name: user, nice, system, idle, iowait, irq, softirq and steal. */
  private static final int COLUMNS = 8;

  private KernelTimes() {}

  static Loop.MachineTime read() {
    try (BufferedReader lines = Files.newBufferedReader(FILE)) {
      return parse(Objects.requireNonNullElse(lines.readLine(), ""));
    } catch (IOException notLinux) {
      return UNKNOWN;
    }
  }

  static Loop.MachineTime parse(String firstLine) {
    long[] ticks;
    try {
      ticks =
          Arrays.stream(firstLine.split(" +"))
              .skip(1)
              .limit(COLUMNS)
              .mapToLong(Long::parseLong)
              .toArray();
    } catch (NumberFormatException otherKernel) {
      return UNKNOWN;
    }
    return ticks.length < COLUMNS
        ? UNKNOWN
        : new Loop.MachineTime(ticks[0] + ticks[1] + ticks[2] + ticks[5] + ticks[6], ticks[7]);
  }
}
