package org.tallyway.cli.control;

import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.ReasonOption;
import org.tallyway.client.control.Freeze;
import org.tallyway.client.control.LogControls;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "freeze",
    description = {
      "Stop the money, at one bank or at all.",
      "It succeeds once the ledger grants nothing more there. Payouts are still logged, and wait without ageing until `unfreeze`."
    },
    footer = {"  tallyway freeze --reason INC-2041", "  tallyway freeze --list"})
public final class FreezeCommand extends ControlCommand {
  @Option(names = "--bank", paramLabel = "BANK", description = "Only this bank. Default: all")
  @Nullable String bank;

  @Option(names = "--list", description = "Freeze nothing: list the freezes that stand.")
  boolean list;

  @Mixin ReasonOption reason = new ReasonOption();

  @Override
  Exit run(LogControls log) {
    if (list) {
      Freeze.Listing listing = log.listFreezes();
      for (Freeze freeze : listing.standing()) {
        if (bank == null || freeze.covers(bank)) {
          print(
              freeze,
              Freeze::write,
              "%s  %s, by %s at %s: %s"
                  .formatted(
                      freeze.id(),
                      freeze.bank().isEmpty() ? "every bank" : freeze.bank(),
                      freeze.caller(),
                      Instant.ofEpochMilli(freeze.atMs()),
                      freeze.reason()));
        }
      }
      if (!listing.complete()) {
        err()
            .println(
                "A ledger shard gave no answer, or none is sure of its freezes, so more may be frozen.");
      }
      return listing.complete() ? Exit.DONE : Exit.UNKNOWN;
    }
    // Someone in a hurry must not be sent back for a reason.
    Freeze.InForce frozen =
        log.freeze(
            Optional.ofNullable(bank), reason.text().isBlank() ? "none given" : reason.text());
    report(
        frozen,
        "Frozen: %s. Payments granted earlier that have no outcome yet, and may still arrive: %d. To lift it: tallyway unfreeze %s"
            .formatted(bank == null ? "every bank" : bank, frozen.alreadyGranted(), frozen.id()));
    return Exit.DONE;
  }
}
