package org.tallyway.gateway.bank.iso;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A bank's words that the ledger has yet to take, a file for each. It may not take one for days, so
 * they are gone through in turn. Calls block.
 */
final class Backlog {
  private static final int AT_ONCE = 200;

  private final Path folder;
  private String last = "";

  Backlog(Path folder) {
    this.folder = folder;
  }

  void add(String name, String text) throws IOException {
    Folders.write(folder, name, text);
  }

  void remove(String name) throws IOException {
    Files.deleteIfExists(folder.resolve(name));
  }

  boolean has(String name) throws IOException {
    return Folders.has(folder.resolve(name));
  }

  List<String> names() throws IOException {
    return Folders.names(folder, "TW*");
  }

  /** The texts of the next few by name. After the last come the first again. */
  Map<String, String> next() throws IOException {
    List<String> rest = names().stream().filter(name -> name.compareTo(last) > 0).toList();
    last = rest.size() > AT_ONCE ? rest.get(AT_ONCE - 1) : "";
    var texts = new LinkedHashMap<String, String>();
    for (String name : rest.subList(0, Math.min(rest.size(), AT_ONCE))) {
      Folders.read(folder.resolve(name)).ifPresent(text -> texts.put(name, text));
    }
    return texts;
  }
}
