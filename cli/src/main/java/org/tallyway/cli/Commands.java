package org.tallyway.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Every command. Only the one that is run gets inspected, which keeps the start quick. */
final class Commands {
  /** The headings of the main help, in order. */
  enum Section {
    TRY("Try it on this machine"),
    PAY("Decide and pay"),
    CHECK("Check the operator"),
    OPERATE("Run a real deployment");

    final String heading;

    Section(String heading) {
      this.heading = heading;
    }
  }

  record Entry(Section section, String name, Class<?> type) {}

  private static final List<Entry> ALL = new ArrayList<>();

  static {
    // Try it
    // Decide and pay
    // Check the operator
    // Run a real deployment
  }

  private Commands() {}

  static List<Entry> all() {
    return List.copyOf(ALL);
  }

  static Optional<Entry> named(String name) {
    return ALL.stream().filter(entry -> entry.name().equals(name)).findFirst();
  }

  static void add(Section section, String name, Class<?> type) {
    ALL.add(new Entry(section, name, type));
  }
}
