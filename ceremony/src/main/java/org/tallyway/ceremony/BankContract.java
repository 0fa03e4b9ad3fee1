package org.tallyway.ceremony;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.tallyway.runtime.config.BankSettings;
import org.tallyway.runtime.config.JsonFiles;
import org.tallyway.runtime.config.NodeSettings;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.PrivateFiles;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;

/** How the gateways of a sandbox deployment reach its banks. */
public enum BankContract {
  FENCES("sandbox"),
  KEYS("sandbox_keys");

  /** A day, as at Stripe. */
  private static final String KEY_LIFE_SECONDS = "86400";

  private final String adapter;

  BankContract(String adapter) {
    this.adapter = adapter;
  }

  /** For a deployment that has never run, since no contract can end another's attempts. */
  public void setIn(Path directory, Trust trust) {
    for (Path file : gatewaySettings(directory, trust)) {
      NodeSettings old = read(file);
      PrivateFiles.write(
          file, JsonFiles.text(old.withBanks(old.banks().stream().map(this::applyTo).toList())));
    }
  }

  /** Whether every gateway reaches every bank in this way. */
  public boolean holdsIn(Path directory, Trust trust) {
    return gatewaySettings(directory, trust).stream().allMatch(file -> holdsFor(read(file)));
  }

  boolean holdsFor(NodeSettings gateway) {
    return gateway.banks().stream().allMatch(bank -> bank.adapter().equals(adapter));
  }

  BankSettings applyTo(BankSettings bank) {
    Map<String, String> options = new TreeMap<>(bank.options());
    if (this == KEYS) {
      options.put("key_life_seconds", KEY_LIFE_SECONDS);
    }
    return new BankSettings(bank.name(), adapter, bank.waitForSeal(), options);
  }

  private static List<Path> gatewaySettings(Path directory, Trust trust) {
    PartyDirectory payments = PartyDirectory.within(directory, Rehearsal.PAYMENTS);
    return trust.nodes(Role.GATEWAY).stream().map(node -> payments.settings(node.name())).toList();
  }

  private static NodeSettings read(Path file) {
    return JsonFiles.read(file, NodeSettings.class, "Restore it.");
  }
}
