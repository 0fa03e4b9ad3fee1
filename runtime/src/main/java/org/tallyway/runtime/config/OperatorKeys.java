package org.tallyway.runtime.config;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.decision.BankKey;

/**
 * The keys of a running log node. Each file is read by itself, and one that cannot be read leaves
 * what it last gave in use, so it holds up no other. One thread uses it at a time.
 */
public final class OperatorKeys {
  private final Map<String, BankKey> banks = new LinkedHashMap<>();
  private final Map<Path, SigningKey> signing = new LinkedHashMap<>();

  /** Reads every file again, and returns a sentence for each that a person must mend. */
  public List<String> read(NodeConfig config) {
    List<String> problems = new ArrayList<>();
    attempt(() -> readBanks(config, problems), problems::add);
    attempt(() -> readSigning(config.files(), problems), problems::add);
    return problems;
  }

  public Map<String, BankKey> banks() {
    return Map.copyOf(banks);
  }

  public List<SigningKey> signing() {
    return List.copyOf(signing.values());
  }

  private void readBanks(NodeConfig config, Collection<String> problems) {
    Trust trust = config.trust();
    List<String> names =
        Stream.concat(trust.bankNames().stream(), KeyFiles.banksWithKeys(config.files()).stream())
            .distinct()
            .toList();
    banks.keySet().retainAll(names);
    for (String bank : names) {
      // A key that came ahead of its amendment may not be the one that the amendment names.
      banks.computeIfPresent(
          bank,
          (_, old) ->
              trust.bank(bank).stream()
                      .allMatch(it -> it.checkOfKey().equals(KeyFiles.checkOf(old)))
                  ? old
                  : null);
      Path file = config.files().bankKey(bank);
      attempt(
          () -> banks.put(bank, config.bankKey(bank)),
          why ->
              problems.add(
                  Files.exists(file)
                      ? why
                      : "It lacks the key of " + bank + ". Copy it to " + file + "."));
    }
  }

  private void readSigning(PartyDirectory files, Collection<String> problems) {
    List<Path> present = KeyFiles.signingKeyFiles(files);
    signing.keySet().retainAll(present);
    for (Path file : present) {
      attempt(() -> signing.put(file, KeyFiles.signingKey(file)), problems::add);
    }
  }

  private static void attempt(Runnable reading, Consumer<String> failed) {
    try {
      reading.run();
    } catch (ConfigException unreadable) {
      failed.accept("Keeping what was loaded before. " + unreadable.getMessage());
    }
  }
}
