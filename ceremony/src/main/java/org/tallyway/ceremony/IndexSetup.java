package org.tallyway.ceremony;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.config.ConfigException;
import org.tallyway.runtime.config.IndexSettings;
import org.tallyway.runtime.config.JsonFiles;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.PrivateFiles;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.config.Tokens;
import org.tallyway.runtime.config.Trust;

/** Places the operator's index. No other party takes part. */
public final class IndexSetup {
  private static final String JVM_OPTIONS =
      """
      # Java options that `tallyway node` gives the index.
      -Xms32m -Xmx2g -XX:MaxNewSize=256m -XX:+UseSerialGC -XX:TrimNativeHeapInterval=5000
      """;

  private IndexSetup() {}

  /** Run again, it gives the index another address, and keeps its other settings. */
  public static void place(PartyDirectory files, Address address) {
    if (!Card.read(files.card()).party().roles().contains(Role.LOG)) {
      throw new ConfigException(
          files.root(), "only the operator has an index", "Give --dir the operator's directory.");
    }
    if (Trust.read(files.trust()).nodes().stream()
        .anyMatch(node -> address.equals(node.httpAddress()) || address.equals(node.peer()))) {
      throw new ConfigException(address, "a node has that address", "Give the index another port.");
    }
    IndexSettings settings =
        IndexSettings.readIfPresent(files)
            .map(
                old ->
                    new IndexSettings(
                        old.version(),
                        address,
                        address.loopback() ? null : old.listen(),
                        old.dataDir(),
                        old.keepMonths()))
            .orElse(
                new IndexSettings(
                    JsonFiles.VERSION,
                    address,
                    null,
                    PartyDirectory.usualDataDir(IndexSettings.NAME),
                    IndexSettings.USUAL_MONTHS));
    certify(files, address);
    if (!Files.exists(files.token(Token.INDEX))) {
      Tokens.of().withFresh().write(files.token(Token.INDEX));
    }
    if (!Files.exists(jvmOptions(files))) {
      PrivateFiles.write(jvmOptions(files), JVM_OPTIONS);
    }
    PrivateFiles.write(files.index(), JsonFiles.text(settings));
  }

  /** Gathers what the index's machine needs, which is no signing key and no bank's key. */
  public static void pack(PartyDirectory files, PartyDirectory to) {
    Trust trust = Trust.read(files.trust());
    Packing.requireFitFor(trust, to);
    Stream.concat(
            sharedWithLog(files).stream(),
            Stream.of(jvmOptions(files), files.credentials(IndexSettings.NAME))
                .filter(Files::exists))
        .forEach(
            file ->
                PrivateFiles.write(
                    to.root().resolve(files.root().relativize(file)),
                    PrivateFiles.readSecret(file, "Restore it.")));
    PrivateFiles.publish(to.trust(), JsonFiles.text(trust));
  }

  static List<Path> sharedWithLog(PartyDirectory files) {
    return Files.exists(files.index())
        ? List.of(files.token(Token.INDEX), files.index())
        : List.of();
  }

  static void renewCertificate(PartyDirectory files) {
    IndexSettings.readIfPresent(files).ifPresent(settings -> certify(files, settings.address()));
  }

  private static void certify(PartyDirectory files, Address address) {
    if (!address.loopback()) {
      Joining.authority(files).issueToIndex(address).write(files.credentials(IndexSettings.NAME));
    }
  }

  private static Path jvmOptions(PartyDirectory files) {
    return files.node(IndexSettings.NAME).resolve("jvm.options");
  }
}
