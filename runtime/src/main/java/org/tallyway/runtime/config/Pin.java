package org.tallyway.runtime.config;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * What a node's party checked when it joined. A later trust file lists other nodes, so it can no
 * longer be checked against the fingerprint, and is held to this instead.
 */
public record Pin(int version, String fingerprint, List<Party> parties) {
  public static void write(PartyDirectory files, String node, Trust checked) {
    PrivateFiles.write(files.pin(node), JsonFiles.text(of(checked)));
  }

  /** Refuses another deployment's trust file, or other parties. A node may have no pin. */
  public static void check(PartyDirectory files, String node, Trust trust) {
    Path file = files.pin(node);
    if (Files.exists(file) && !JsonFiles.read(file, Pin.class, "Restore it.").equals(of(trust))) {
      throw new ConfigException(
          files.trust(),
          "its fingerprint, its parties, their roles or their authorities are not those in " + file,
          "Put the old one back.");
    }
  }

  private static Pin of(Trust trust) {
    return new Pin(JsonFiles.VERSION, trust.fingerprint(), trust.parties());
  }
}
