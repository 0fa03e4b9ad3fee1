package org.tallyway.cli.brakes;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.client.brakes.Limits;
import org.tallyway.client.brakes.LimitsOrder;
import picocli.CommandLine.Option;

/** The options with which an operator states its limits, or changes some. */
public final class LimitOptions {

  @Option(
      names = "--per-payout",
      paramLabel = CurrencyAmounts.LABEL,
      description =
          "The most that one decision may be, in major units, or none. Once for each currency.")
  private List<String> perPayout = new ArrayList<>();

  @Option(
      names = "--per-bank-hour",
      paramLabel = CurrencyAmounts.LABEL,
      description = "The most that one bank's decisions may come to in any hour, or none.")
  private List<String> perBankHour = new ArrayList<>();

  /**
   * It spares a platform that pays in many currencies from naming each. It is off because an engine
   * that gets the currency wrong would pass every limit. Turn it on only if the banks refuse other
   * currencies (journal/limits-and-batches.md).
   */
  @Option(
      names = "--other-currencies",
      negatable = true,
      description =
          "Pay currencies that are not named without limit. Otherwise they wait for a person.")
  private @Nullable Boolean otherCurrencies;

  @Option(names = "--no-limits", description = "Remove every limit, and pay any amount.")
  private boolean none;

  /** A deployment's first limits. Empty if none of the options was given. */
  public Optional<Limits> stated() {
    return order(() -> Limits.NONE).map(order -> Limits.NONE.with(order.changesTo(Limits.NONE)));
  }

  /**
   * The order that changes just what was given, or empty if nothing was. The first limits also hold
   * back all other currencies.
   */
  Optional<LimitsOrder> order(Supplier<Limits> inForce) {
    Map<String, OptionalLong> changes = new TreeMap<>();
    read("--per-payout", perPayout, Limits.PER_PAYOUT, changes);
    read("--per-bank-hour", perBankHour, Limits.PER_BANK_HOUR, changes);
    if (changes.isEmpty() && otherCurrencies == null) {
      return Optional.of(LimitsOrder.replacingAll(Limits.NONE)).filter(_ -> none);
    } else if (none) {
      throw new Failure(
          Exit.USAGE,
          "these options do not go together",
          "Give --per-payout or --per-bank-hour for each currency, or only --no-limits.");
    }
    String others = Limits.nameOf(Limits.OTHERS, Limits.PER_PAYOUT);
    if (Boolean.TRUE.equals(otherCurrencies)) {
      changes.put(others, OptionalLong.empty());
      changes.put(Limits.nameOf(Limits.OTHERS, Limits.PER_BANK_HOUR), OptionalLong.empty());
    } else if (otherCurrencies != null
        || (Limits.NONE.with(changes).limitsAny() && !inForce.get().limitsAny())) {
      changes.put(others, OptionalLong.of(0));
    }
    List<String> lifted =
        changes.entrySet().stream()
            .filter(each -> each.getValue().isEmpty())
            .map(Map.Entry::getKey)
            .toList();
    return Optional.of(new LimitsOrder(Limits.NONE.with(changes), lifted, true));
  }

  private static void read(
      String option, List<String> given, String kind, Map<String, OptionalLong> changes) {
    List<String> amounts = given.stream().map(text -> text.replaceFirst("=none$", "=0")).toList();
    CurrencyAmounts.read(option, amounts)
        .forEach(
            (currency, most) -> {
              boolean lifted = given.contains(currency + "=none");
              changes.put(currency, OptionalLong.of(0));
              changes.put(
                  Limits.nameOf(currency, kind),
                  lifted ? OptionalLong.empty() : OptionalLong.of(most));
            });
  }
}
