package org.tallyway.cli.doubts;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Network;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.cli.shell.Target;
import org.tallyway.client.gateway.GatewayQueries;
import org.tallyway.client.gateway.PaymentState;
import org.tallyway.client.gateway.Ruling;
import org.tallyway.client.ledger.SlotId;
import org.tallyway.protocol.receipt.Reference;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.json.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tallyway doubts settle}. */
@Command(
    name = "settle",
    description = {
      "Record what the bank has told you about a payment in doubt.",
      "Say not_executed only if the bank confirms that it has not executed the transfer and never will: the receipt can then be paid again. Needs the payment side's admin token."
    },
    footer =
        "  tallyway doubts settle TW3FA91C-0-1048593 --attempt 9f2c01d47be35a68 --outcome executed")
@SuppressWarnings("NullAway.Init") // picocli fills the fields.
public final class SettleCommand extends Subcommand {
  @Parameters(
      paramLabel = "REFERENCE",
      description = "The payment's reference, as `doubts` lists it.")
  String reference;

  @Option(
      names = "--attempt",
      paramLabel = "HEX",
      required = true,
      order = 1,
      description = "The attempt that you asked the bank about, as listed.")
  String attempt;

  @Option(
      names = "--outcome",
      paramLabel = "OUTCOME",
      required = true,
      order = 2,
      description = "executed, rejected or not_executed.")
  String outcome;

  @Mixin Target target;

  @Override
  protected Exit run() {
    Ruling ruling =
        Arrays.stream(Ruling.values())
            .filter(each -> Codes.of(each).equals(outcome))
            .findFirst()
            .orElseThrow(
                () ->
                    new Failure(
                        Exit.USAGE,
                        "there is no such outcome",
                        "Give executed, rejected or not_executed."));
    Reference payment =
        Reference.findIn(reference, target.trust().genesis())
            .orElseThrow(
                () ->
                    new Failure(
                        Exit.USAGE,
                        "that is no reference of this deployment",
                        "Copy it from `tallyway doubts`."));
    String token = target.adminToken(target.trust().nodes(Role.GATEWAY).getFirst());
    PaymentState state;
    try (var network = new Network(target::trust)) {
      state =
          new GatewayQueries(network.http(), target.urls(Role.GATEWAY), token)
              .rule(new SlotId(payment.lane(), payment.slot()), attempt, ruling);
    } catch (Problem problem) {
      throw Failure.of(problem);
    }
    out()
        .println(
            json
                ? new String(Json.object(state::writeFields), UTF_8)
                : state.reference() + ": " + inWords(state.status()));
    return state.status() == expected(ruling) ? Exit.DONE : Exit.REFUSED;
  }

  private static PaymentState.Status expected(Ruling ruling) {
    return switch (ruling) {
      case EXECUTED -> PaymentState.Status.EXECUTED;
      case REJECTED -> PaymentState.Status.BANK_REJECTED;
      case NOT_EXECUTED -> PaymentState.Status.UNCLAIMED;
    };
  }

  private static String inWords(PaymentState.Status status) {
    return switch (status) {
      case EXECUTED -> "executed.";
      case BANK_REJECTED -> "rejected by the bank. The payment may be issued anew.";
      case CANCELLED -> "cancelled. The payment may be issued anew.";
      case UNCLAIMED -> "not executed. Pay the same receipt again, or cancel it.";
      case IN_DOUBT ->
          "still in doubt, because another attempt holds it or this one is under 10 s old. Run `tallyway doubts` again.";
    };
  }
}
