package org.tallyway.gateway.bank.iso;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Notes in {@code mismatched} on the transfers whose payee's name the bank has found not to be the
 * account's. They change no outcome, and stay until a person deletes them. Calls block.
 */
record Mismatches(Path folder) {
  void look(StatusReport newest, FileReports before) throws IOException {
    var rows = new LinkedHashSet<>(newest.mismatches());
    before.reports().forEach(report -> report.mismatches().forEach(rows::remove));
    if (rows.isEmpty()) {
      return;
    }
    String name = newest.messageId() + ".txt";
    var all = new LinkedHashSet<>(Folders.read(folder.resolve(name)).orElse("").lines().toList());
    rows.forEach(row -> all.add(row.replaceAll("[\\p{C}\\p{Z}]+", " ").strip()));
    Folders.write(folder, name, all.stream().collect(Collectors.joining("\n", "", "\n")));
  }

  List<String> notes() throws IOException {
    return Folders.names(folder, "TW*.txt");
  }
}
