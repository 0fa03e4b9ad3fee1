package org.tallyway.cli.worker;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.Optional;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.wire.InvalidException;
import picocli.CommandLine.Option;

/**
 * What a worker says that their bank booked. Only this is compared, and never a line's own text.
 */
@SuppressWarnings("NullAway.Init")
final class Booking {
  @Option(
      names = "--amount",
      required = true,
      paramLabel = "A",
      description = "With --reference: the amount that the bank booked, written like 1234.50.")
  String amount;

  @Option(
      names = "--currency",
      required = true,
      paramLabel = "C",
      description = "Its currency, such as EUR.")
  String currency;

  @Option(
      names = "--direction",
      required = true,
      paramLabel = "D",
      description = "in or out: which way the money went on your account.")
  String direction;

  void requireWellFormed() {
    if (!amount.matches("[0-9]{1,16}(\\.[0-9]{1,4})?")) {
      throw new Failure(
          Exit.USAGE,
          "--amount is not a plain number",
          "Write it like 1234.50, with no sign or thousands marks.");
    } else if (!direction.matches("in|out")) {
      throw new Failure(
          Exit.USAGE, "--direction must be in or out", "Give in for money that you received.");
    }
    try {
      var _ = Decision.decimalsOf(currency.toUpperCase(Locale.ROOT));
    } catch (InvalidException unknown) {
      throw new Failure(
          Exit.USAGE,
          "--currency is no currency's code",
          "Give its three letters, such as EUR or JPY.");
    }
  }

  /** How it differs from the decision, if it does. */
  Optional<String> differenceFrom(Decision decision) {
    BigDecimal decided =
        BigDecimal.valueOf(decision.amountMinor(), Decision.decimalsOf(decision.currency()));
    if (!currency.toUpperCase(Locale.ROOT).equals(decision.currency())) {
      return Optional.of("has ANOTHER CURRENCY in the statement");
    } else if (new BigDecimal(amount).compareTo(decided) != 0) {
      return Optional.of("has ANOTHER AMOUNT in the statement");
    }
    return Optional.of("goes THE OTHER WAY in the statement")
        .filter(_ -> direction.equals("in") != decision.kind().paysWorker());
  }
}
