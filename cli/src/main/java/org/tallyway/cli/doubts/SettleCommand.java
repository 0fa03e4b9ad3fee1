package org.tallyway.cli.doubts;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Gatherer;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.tallyway.cli.pay.Lines;
import org.tallyway.cli.reconcile.PaidOnStatement;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.InputFile;
import org.tallyway.cli.shell.Network;
import org.tallyway.cli.shell.ReasonOption;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.cli.shell.Target;
import org.tallyway.client.gateway.PaymentState;
import org.tallyway.gateway.doubt.Ruling;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.Reference;
import org.tallyway.reconcile.BookedSlots;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.text.Terminal;
import org.tallyway.spend.AttemptNumber;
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
  private static final Pattern ATTEMPT = Pattern.compile("(?i)(?<![\\w-])[0-9a-f]{16}\\b");
  private static final int AT_ONCE = 32;

  @Parameters(
      paramLabel = "REFERENCE",
      arity = "0..1",
      description = "The payment's reference, as `doubts` lists it.")
  @Nullable String reference;

  @Option(
      names = "--attempt",
      paramLabel = "HEX",
      order = 1,
      description = "The attempt that you asked the bank about, as listed.")
  @Nullable String attempt;

  @Option(
      names = "--list",
      paramLabel = "FILE",
      order = 1,
      description = "In place of both: the rows of `doubts` that the bank gave this outcome for.")
  @Nullable Path list;

  @Option(
      names = "--statement",
      paramLabel = "FILE",
      order = 3,
      description =
          "After a rollback, in place of all the above: a bank's statement, as `reconcile` takes it. Each forgotten payment whose sole line is a clear debit of what was decided is recorded as executed. Needs the bank's key.")
  @Nullable String statement;

  @Option(
      names = "--bank",
      paramLabel = "B",
      order = 3,
      description = "With --statement: the bank whose profile reads it, if it needs one.")
  @Nullable String bank;

  @Option(
      names = "--statements",
      paramLabel = "DIR",
      order = 3,
      description = "With --bank: where the profiles are, as for `reconcile`.")
  @Nullable Path statements;

  @Option(
      names = "--outcome",
      paramLabel = "OUTCOME",
      order = 2,
      description = "executed, rejected or not_executed.")
  @Nullable String outcome;

  // Off by default, since a bank that is silent or has the transfer may still pay it. It ends a
  // doubt
  // that nothing else can: a file that the bank confirms it has lost, or a rail that is gone. See
  // journal/at-most-once.md.
  @Option(
      names = "--overrule-bank",
      order = 2,
      description =
          "With rejected: record it even though the bank does not answer the gateway, or shows the transfer as pending. Only if the bank has confirmed that the transfer is lost for good. After a rollback, also to rule without the directory of a bank that took files.")
  boolean overruleBank;

  // Off by default, since a gateway that is only frozen or cut off may still send its transfer. It
  // ends a doubt whose gateway can never speak again. See journal/sending-through-the-ledger.md.
  @Option(
      names = "--gone-gateway",
      paramLabel = "NAME",
      order = 2,
      description =
          "At a bank with neither fences nor lasting keys: the gateway that claimed the payment can never send it, since its machine has restarted or is switched off for good. Make sure of that first, and only then ask the bank.")
  @Nullable String goneGateway;

  @Mixin ReasonOption reason;
  @Mixin Target target;

  /** The payments on a statement that it does not settle, and why. */
  private Map<SlotId, String> unclear = Map.of();

  private record Held(SlotId slot, String attempt) {}

  @Override
  protected Exit run() throws IOException {
    Ruling ruling =
        Arrays.stream(Ruling.values())
            .filter(
                each ->
                    outcome == null
                        ? statement != null && each == Ruling.EXECUTED
                        : Codes.of(each).equals(outcome))
            .findFirst()
            .orElseThrow(
                () ->
                    new Failure(
                        Exit.USAGE,
                        outcome == null ? "the outcome is missing" : "there is no such outcome",
                        "Give --outcome executed, rejected or not_executed."));
    List<Held> asked = asked();
    String token = target.adminToken(target.trust().nodes(Role.GATEWAY).getFirst());
    Exit exit = Exit.DONE;
    try (var network = new Network(target::trust)) {
      var gateways =
          new GatewayQueries(network.http(), target.urls(Role.GATEWAY), token, reason.text());
      Gatherer<Held, ?, PaymentState> rulings =
          Gatherers.mapConcurrent(
              AT_ONCE,
              held ->
                  gateways.rule(held.slot(), held.attempt(), ruling, overruleBank, goneGateway));
      for (var states = asked.stream().gather(rulings).iterator(); states.hasNext(); ) {
        PaymentState state = states.next();
        out()
            .println(
                json
                    ? new String(Json.object(state::writeFields), UTF_8)
                    : state.reference() + ": " + inWords(state.status()));
        exit = exit.and(state.status() == expected(ruling) ? Exit.DONE : Exit.REFUSED);
      }
    } catch (Problem problem) {
      throw Failure.of(problem);
    }
    return exit.and(nameUnclear());
  }

  private Exit nameUnclear() {
    if (unclear.isEmpty()) {
      return Exit.DONE;
    }
    unclear.forEach(
        (slot, why) ->
            err()
                .println(
                    slot.reference(target.trust().genesis())
                        + ": not settled; "
                        + Terminal.printable(why)
                        + "."));
    err()
        .println(
            "Ask the bank about each, and rule on it with --attempt 0000000000000000. If one was executed and came back, rule executed, and then run `tallyway returned`.");
    return Exit.REFUSED;
  }

  /** A list is read whole first, so that a damaged one settles nothing. */
  private List<Held> asked() throws IOException {
    boolean named = reference != null || attempt != null;
    if (statement != null && list == null && !named && outcome == null) {
      return booked(statement);
    }
    if (statement == null && list == null && reference != null && attempt != null) {
      return List.of(held(reference + " " + attempt, "that"));
    }
    if (list == null || named || statement != null) {
      throw new Failure(
          Exit.USAGE,
          "it is not clear what to settle",
          "Give a reference and --attempt, or --list, or --statement alone.");
    }
    var asked = new ArrayList<Held>();
    try (InputStream in = Files.newInputStream(list)) {
      for (var lines = new Lines(in); lines.advance(); ) {
        asked.add(held(new String(lines.bytes(), UTF_8), "line " + lines.number()));
      }
    }
    return asked;
  }

  private List<Held> booked(String file) throws IOException {
    String forgotten = HexFormat.of().toHexDigits(AttemptNumber.FORGOTTEN.bits());
    try (var input = new InputFile(file)) {
      BookedSlots slots = PaidOnStatement.read(input.path(), target, bank, statements);
      unclear = slots.unclear();
      if (slots.paid().isEmpty() && unclear.isEmpty()) {
        throw new Failure(
            Exit.USAGE,
            input.name() + " books no payment of this deployment",
            "Check the file and --dir.");
      }
      return slots.paid().stream().map(slot -> new Held(slot, forgotten)).toList();
    }
  }

  private Held held(String row, String name) {
    Optional<Reference> payment = Reference.findIn(row, target.trust().genesis());
    List<String> attempts = ATTEMPT.matcher(row).results().map(MatchResult::group).toList();
    if (payment.isEmpty() || attempts.size() != 1) {
      throw new Failure(
          Exit.USAGE,
          name + " is not one reference of this deployment with its attempt",
          "Copy them from `tallyway doubts`, without the heading and the count.");
    }
    return new Held(new SlotId(payment.get().lane(), payment.get().slot()), attempts.getFirst());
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
      case CANCELLED -> "cancelled. The payment may be issued anew, if it has not been already.";
      case UNCLAIMED -> "not executed. Pay the same receipt again, or cancel it.";
      case IN_DOUBT ->
          "still in doubt: another attempt holds it, this one is under 10 s old, or the bank has it or does not answer (see --overrule-bank). Run `tallyway doubts` again. If that says that it came back, confirm that with `tallyway returned`, or take it back with --undo.";
    };
  }
}
