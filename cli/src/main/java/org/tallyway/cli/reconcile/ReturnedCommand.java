package org.tallyway.cli.reconcile;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallyway.cli.doubts.GatewayQueries;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Network;
import org.tallyway.cli.shell.ReasonOption;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.cli.shell.Target;
import org.tallyway.client.gateway.ReturnState;
import org.tallyway.ledgerapi.Return;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.Reference;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.text.Terminal;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tallyway returned}. */
@Command(
    name = "returned",
    description = {
      "Record that executed payments came back, so that statements say so.",
      "The receipt stays spent: to pay the worker, issue a new decision. Needs the payment side's admin token. Exits 1 if a payment was never executed."
    },
    footer = "  tallyway returned TW3FA91C-0-1048593")
@SuppressWarnings("NullAway.Init") // picocli fills the fields.
public final class ReturnedCommand extends Subcommand {
  @Parameters(
      paramLabel = "REFERENCE",
      arity = "1..*",
      description = "Each payment's bank reference.")
  List<String> references;

  @Option(names = "--undo", description = "Take back a return that was recorded by mistake.")
  boolean undo;

  @ArgGroup(exclusive = false)
  @Nullable Part part;

  static final class Part {
    @Option(
        names = "--part",
        required = true,
        paramLabel = "MINOR",
        description = "All that has come back of one payment so far, in minor units.")
    long backMinor;

    @Option(
        names = "--of",
        required = true,
        paramLabel = "MINOR",
        description = "That payment's amount, in minor units. It is checked against the log.")
    long paidMinor;
  }

  @Mixin ReasonOption reason;
  @Mixin Target target;

  @Override
  protected Exit run() {
    List<SlotId> slots = references.stream().map(this::slot).toList();
    Return.Extent extent = extent();
    String token = target.adminToken(target.trust().nodes(Role.GATEWAY).getFirst());
    Exit exit = Exit.DONE;
    try (var network = new Network(target::trust)) {
      var gateways =
          new GatewayQueries(network.http(), target.urls(Role.GATEWAY), token, reason.text());
      for (SlotId slot : slots) {
        ReturnState state = gateways.returned(new Return(slot, extent, ""));
        boolean recorded =
            state.outcome() == PaymentOutcome.PAID || state.outcome() == PaymentOutcome.RETURNED;
        String words = describe(state) + (recorded ? "." : ", so nothing was recorded.");
        out().println(json ? new String(Json.object(state::writeFields), UTF_8) : words);
        exit = exit.and(recorded ? Exit.DONE : Exit.REFUSED);
      }
    } catch (Problem problem) {
      throw Failure.of(problem);
    }
    return exit;
  }

  static String describe(ReturnState state) {
    long back = state.report().returnedMinor();
    return state.reference()
        + ": "
        + state.outcome().code()
        + (back == 0 ? "" : ", of which " + back + " in minor units came back");
  }

  private Return.Extent extent() {
    if (part == null) {
      return undo ? Return.UNDO : Return.WHOLE;
    }
    try {
      require(!undo && references.size() == 1, "--part takes one reference, and no --undo");
      return new Return.Part(Return.Source.PERSON, "total", part.backMinor, part.paidMinor);
    } catch (InvalidException wrong) {
      throw new Failure(
          Exit.USAGE,
          String.valueOf(wrong.getMessage()),
          "For 5.00 of 125.50, give --part 500 --of 12550.");
    }
  }

  private SlotId slot(String text) {
    Genesis genesis = target.trust().genesis();
    return Reference.findIn(text, genesis)
        .filter(its -> its.format(genesis).equalsIgnoreCase(text.strip()))
        .filter(its -> its.lane() < Genesis.MAX_LANES && its.slot() <= Decoder.MAX_NUMBER)
        .map(its -> new SlotId(its.lane(), its.slot()))
        .orElseThrow(
            () ->
                new Failure(
                    Exit.USAGE,
                    "'" + Terminal.printable(text) + "' is not a reference of this deployment",
                    "A reference looks like " + new Reference(0, 5).format(genesis) + "."));
  }
}
