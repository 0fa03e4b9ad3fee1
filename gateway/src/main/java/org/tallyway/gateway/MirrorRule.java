package org.tallyway.gateway;

import java.util.Optional;
import org.tallyway.runtime.config.BankSettings;
import org.tallyway.runtime.config.KnownBank;

/**
 * A mirror bank takes only the adapter that moves no money, and a real bank never takes that one. A
 * gateway whose settings say otherwise does not use the bank's key, and so can pay it nothing.
 */
final class MirrorRule {
  static final String ADAPTER = "mirror";

  private MirrorRule() {}

  /**
   * @param listed empty while no amendment has added the bank
   */
  static void check(BankSettings settings, Optional<KnownBank> listed) {
    boolean mirrors = settings.adapter().equals(ADAPTER);
    if (listed.filter(KnownBank::isMirror).isPresent() && !mirrors) {
      throw BankAdapters.wrong(
          settings,
          "adapter",
          "this is a mirror bank, whose payouts must never move money",
          "Give it the adapter mirror, and add the live bank under a name of its own.");
    }
    boolean mayBeMirror =
        listed.map(KnownBank::isMirror).orElse(KnownBank.hasMirrorsName(settings.name()));
    if (mirrors && !mayBeMirror) {
      throw BankAdapters.wrong(
          settings,
          "adapter",
          "this is a real bank, and the mirror adapter would call its payouts paid without paying them",
          "Add a new bank whose name begins with mirror-.");
    }
  }
}
