package org.tallyway.cli.doubts;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.function.Function;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Network;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.cli.shell.Target;
import org.tallyway.gateway.doubt.DoubtPage;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.json.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tallyway doubts}. */
@Command(
    name = "doubts",
    description = {
      "List payments whose outcome at the bank is not known.",
      "Gateways settle these by themselves once the bank answers. One that stays listed needs a person: ask the bank, then use `doubts settle`. Exits 3 if any is listed.",
      "An attempt of all zeros stands for whatever a rolled-back ledger has forgotten, or for a transfer that its bank has accepted after it was rejected."
    },
    footer = "  tallyway doubts",
    subcommands = {SettleCommand.class, ResumeShardCommand.class})
@SuppressWarnings("NullAway.Init") // picocli fills the fields.
public final class DoubtsCommand extends Subcommand {
  private static final String ROW = "%-28s  %-12s  %-16s  %s%n";

  @Option(
      names = "--at-bank",
      description = "List instead what the banks have accepted and not settled, and exit 0.")
  boolean atBank;

  @Mixin Target target;

  private long listed;
  private boolean anyCameBack;

  @Override
  protected Exit run() {
    try (var network = new Network(target::trust)) {
      var gateways =
          new GatewayQueries(
              network.http(), target.urls(Role.GATEWAY), target.token(Token.GATEWAY));
      Function<SlotId, DoubtPage> listing = atBank ? gateways::atBank : gateways::doubts;
      DoubtPage page = listing.apply(SlotId.FIRST);
      out().print(json ? "{\"doubts\":[" : "");
      page.doubts().forEach(this::print);
      while (page.more()) {
        page = listing.apply(page.doubts().getLast().doubt().slot().next());
        page.doubts().forEach(this::print);
      }
    } catch (Problem problem) {
      throw Failure.of(problem);
    }
    if (json) {
      out().println("]}");
    } else if (atBank) {
      out().println(listed + " accepted and not settled.");
    } else if (listed == 0) {
      out().println("No payment is in doubt.");
    } else {
      out()
          .println(
              listed
                  + " in doubt. Do not issue them anew. If one stays, ask its bank and run `tallyway doubts settle`.");
      if (anyCameBack) {
        out()
            .println(
                "For one that is said to have come back, confirm that with `tallyway returned`, or take it back with --undo.");
      }
    }
    return listed == 0 || atBank ? Exit.DONE : Exit.UNKNOWN;
  }

  private void print(DoubtPage.Listed doubt) {
    if (json) {
      out().print((listed == 0 ? "" : ",") + new String(Json.object(doubt::writeFields), UTF_8));
    } else {
      if (listed == 0) {
        out().printf(ROW, "REFERENCE", "BANK", "ATTEMPT", "HELD FOR AT LEAST");
      }
      out()
          .printf(
              ROW,
              doubt.reference(),
              doubt.doubt().bank().isEmpty() ? "-" : doubt.doubt().bank(),
              doubt.attempt(),
              doubt.doubt().cameBack()
                  ? "said to have come back"
                  : Duration.ofMillis(doubt.doubt().ageMillis()).toSeconds() + " s");
    }
    anyCameBack |= doubt.doubt().cameBack();
    listed++;
  }
}
