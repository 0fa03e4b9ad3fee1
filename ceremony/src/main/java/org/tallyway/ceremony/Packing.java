package org.tallyway.ceremony;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.tallyway.runtime.config.AdminTokens;
import org.tallyway.runtime.config.ConfigException;
import org.tallyway.runtime.config.JsonFiles;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.PrivateFiles;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.config.Trust;

/** Gathers what one node's machine needs, and no other secret. */
public final class Packing {
  private Packing() {}

  /**
   * Copies the node's files to {@code to}. A founder's marker is moved, never copied, so that a
   * later pack for a lost machine cannot start a second group.
   *
   * @param markerIn where a data directory's marker would be
   */
  public static void pack(NodeConfig node, PartyDirectory to, UnaryOperator<Path> markerIn)
      throws IOException {
    requireFitFor(node.trust(), to);
    node.credentials().requireBegun(node.files().credentials(node.name()), Instant.now());
    Path from = node.files().root();
    for (Path needed : needs(node)) {
      for (Path file : filesUnder(needed)) {
        PrivateFiles.write(
            to.root().resolve(from.relativize(file)), PrivateFiles.readSecret(file, "Restore it."));
      }
    }
    AdminTokens.of(node.files(), node.role()).write(AdminTokens.file(to, node.role()));
    PrivateFiles.publish(to.trust(), JsonFiles.text(node.trust()));
    // The node's own data directory may be on a disk that only its machine has.
    String usual = PartyDirectory.usualDataDir(node.name());
    Path packed = to.root().resolve(usual);
    for (Path dataDir : List.of(from.resolve(usual), node.dataDir())) {
      Path marker = markerIn.apply(dataDir);
      if (Files.exists(marker) && !dataDir.equals(packed)) {
        PrivateFiles.createDirectory(packed);
        Files.move(marker, markerIn.apply(packed), StandardCopyOption.REPLACE_EXISTING);
      }
    }
  }

  static void requireFitFor(Trust trust, PartyDirectory to) {
    if (Files.exists(to.card())
        || (Files.exists(to.trust())
            && !Trust.read(to.trust()).genesis().equals(trust.genesis()))) {
      throw new ConfigException(
          to.root(),
          "it is a party's own directory, or another deployment's",
          "Give --out a new one.");
    }
  }

  private static List<Path> needs(NodeConfig node) {
    PartyDirectory files = node.files();
    List<Path> needs = new ArrayList<>(List.of(files.node(node.name())));
    switch (node.role()) {
      case BOARD -> {}
      case LEDGER, WATCH -> needs.add(files.accountKey());
      case BANK -> needs.add(files.token(Token.SANDBOX));
      case LOG -> {
        needs.addAll(IndexSetup.sharedWithLog(files));
        needs.addAll(List.of(files.token(Token.LOG), files.signingKeys()));
        Stream.of(files.token(Token.GATEWAY)).filter(Files::exists).forEach(needs::add);
      }
      case GATEWAY -> {
        needs.add(files.token(Token.GATEWAY));
        Stream.of(files.token(Token.FETCH)).filter(Files::exists).forEach(needs::add);
        node.banks().stream()
            .flatMap(bank -> bank.options().entrySet().stream())
            .filter(
                option ->
                    option.getKey().endsWith("_file") && !Path.of(option.getValue()).isAbsolute())
            .map(option -> node.resolve(option.getValue()).normalize())
            .filter(file -> file.startsWith(files.root()))
            .forEach(needs::add);
      }
    }
    if (node.role() == Role.LOG || node.role() == Role.GATEWAY) {
      node.bankKeys().keySet().forEach(bank -> needs.add(files.bankKey(bank)));
      node.bankKeys().keySet().stream()
          .map(files::accountForm)
          .filter(Files::exists)
          .forEach(needs::add);
    }
    return needs.stream().distinct().toList();
  }

  private static List<Path> filesUnder(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      return List.of(path);
    }
    try (Stream<Path> files = Files.list(path)) {
      return files.toList();
    }
  }
}
