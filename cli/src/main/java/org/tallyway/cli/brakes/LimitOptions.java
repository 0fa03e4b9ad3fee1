package org.tallyway.cli.brakes;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeSet;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.client.brakes.Limits;
import picocli.CommandLine.Option;

/** The options with which an operator states all of its limits. */
public final class LimitOptions {
  @Option(
      names = "--per-payout",
      paramLabel = CurrencyAmounts.LABEL,
      description = "The most that one decision may be, in major units. Once for each currency.")
  private List<String> perPayout = new ArrayList<>();

  @Option(
      names = "--per-bank-hour",
      paramLabel = CurrencyAmounts.LABEL,
      description = "The most that one bank's decisions may come to in any hour.")
  private List<String> perBankHour = new ArrayList<>();

  /**
   * It spares a platform that pays in many currencies from naming each. It is off because an engine
   * that gets the currency wrong would pass every limit. Turn it on only if the banks refuse other
   * currencies (journal/limits-and-batches.md).
   */
  @Option(
      names = "--other-currencies",
      description =
          "Pay currencies that are not named without limit. Otherwise they wait for a person.")
  private boolean otherCurrencies;

  @Option(names = "--no-limits", description = "Pay any amount.")
  private boolean none;

  /** Empty if none of the options was given. */
  public Optional<Limits> stated() {
    Map<String, Long> each = CurrencyAmounts.read("--per-payout", perPayout);
    Map<String, Long> hourly = CurrencyAmounts.read("--per-bank-hour", perBankHour);
    var currencies = new TreeSet<>(each.keySet());
    currencies.addAll(hourly.keySet());
    if (currencies.isEmpty() ? otherCurrencies : none) {
      throw new Failure(
          Exit.USAGE,
          "these options do not go together",
          "Give --per-payout or --per-bank-hour for each currency, or only --no-limits.");
    } else if (currencies.isEmpty()) {
      return Optional.of(Limits.NONE).filter(_ -> none);
    }
    List<Limits.Limit> all = new ArrayList<>();
    currencies.forEach(
        currency -> all.add(new Limits.Limit(currency, of(each, currency), of(hourly, currency))));
    if (!otherCurrencies) {
      all.add(new Limits.Limit(Limits.OTHERS, OptionalLong.of(0), OptionalLong.empty()));
    }
    return Optional.of(new Limits(all));
  }

  private static OptionalLong of(Map<String, Long> amounts, String currency) {
    Long amount = amounts.get(currency);
    return amount == null ? OptionalLong.empty() : OptionalLong.of(amount);
  }
}
