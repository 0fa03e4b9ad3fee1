package org.tallyway.gateway.bank.iso;

import static java.util.Comparator.comparing;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The folder in which released files wait to be joined. Calls block. */
record Waiting(Path folder) {
  private static final Pattern NAME =
      Pattern.compile("([0-9]{1,15})-([A-Z0-9]{3})-([0-9]{1,6})-(TW[0-9A-F-]+)\\.xml");

  /** A file that waits. */
  record Part(Path file, Instant made, String currency, int count, String messageId) {}

  Path placeFor(String messageId, List<Credit> credits, Instant now) throws IOException {
    return Folders.made(folder)
        .resolve(
            "%s-%s-%s-%s.xml"
                .formatted(
                    now.toEpochMilli(), credits.getFirst().currency(), credits.size(), messageId));
  }

  /** Oldest first, so that of two gateways one wins them all. */
  List<Part> parts() throws IOException {
    var parts = new ArrayList<Part>();
    for (String file : Folders.names(folder, "*.xml")) {
      Matcher name = NAME.matcher(file);
      if (name.matches()) {
        parts.add(
            new Part(
                folder.resolve(file),
                Instant.ofEpochMilli(Long.parseLong(name.group(1))),
                name.group(2),
                Integer.parseInt(name.group(3)),
                name.group(4)));
      }
    }
    parts.sort(comparing(Part::made).thenComparing(Part::messageId));
    return parts;
  }
}
