package org.tallyway.runtime.config;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;

/** What a node does. Its certificate names the role, and the role decides what it may call. */
public enum Role {
  BOARD,
  LOG,
  LEDGER,
  GATEWAY,
  WATCH,
  BANK;

  /** The name used in files, certificates and messages. */
  @JsonValue
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Whether nodes of this role form Raft groups, and so have a peer port. */
  public boolean replicated() {
    return this == BOARD || this == LOG || this == LEDGER;
  }

  /**
   * Whether it is one of the roles whose nodes must all run one release, or be on their way to the
   * next.
   */
  public boolean isUpgradedTogether() {
    return this == LOG || this == LEDGER || this == GATEWAY;
  }

  public static Optional<Role> labelled(String label) {
    return Arrays.stream(values()).filter(role -> role.label().equals(label)).findFirst();
  }
}
