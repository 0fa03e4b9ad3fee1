package org.tallyway.cli.brakes;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.ReasonOption;
import org.tallyway.client.brakes.Brakes;
import org.tallyway.client.brakes.HourUsed;
import org.tallyway.client.brakes.Limits;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.text.Money;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "limits",
    description = {
      "Show the limits on what the log pays, or change those that are given.",
      "What is over a limit is logged, and waits for a person: see `payout --needs-person`."
    },
    footer = {
      "  tallyway limits",
      "  tallyway limits --per-payout EUR=5000 --per-bank-hour EUR=2000000",
      "  tallyway limits --per-bank-hour EUR=none"
    })
public final class LimitsCommand extends BrakesCommand {
  @Mixin private LimitOptions options = new LimitOptions();

  @Mixin private ReasonOption reason = new ReasonOption();

  @Override
  Exit run(Brakes log) {
    Limits limits =
        options
            .order(log::limits)
            .map(order -> log.setLimits(order, reason.text()))
            .orElseGet(log::limits);
    Stream<String> currencies =
        Stream.concat(limits.each().stream().map(Limits.Limit::currency), Stream.of(Limits.OTHERS))
            .distinct();
    Optional<List<HourUsed>> used =
        limits.each().stream().anyMatch(limit -> limit.perBankHourMinor().isPresent())
            ? log.used()
            : Optional.of(List.of());
    print(
        out -> {
          limits.writeFields(out);
          if (used.isPresent()) {
            Json.writeList(out, HourUsed.FIELD, used.get(), HourUsed::write);
          }
        },
        !limits.limitsAny()
            ? "There are no limits."
            : currencies
                .map(limits::of)
                .map(LimitsCommand::text)
                .collect(
                    Collectors.joining(
                        "\n",
                        "",
                        used.map(LimitsCommand::text)
                            .orElse("\nThe log cannot say now how much of the hour is used."))));
    return Exit.DONE;
  }

  private static String text(List<HourUsed> used) {
    return used.stream()
        .map(
            each ->
                "\n%s has used %s of its hour"
                    .formatted(each.bank(), Money.words(each.minor(), each.currency())))
        .collect(Collectors.joining());
  }

  private static String text(Limits.Limit limit) {
    boolean others = limit.currency().equals(Limits.OTHERS);
    Function<OptionalLong, String> words =
        amount ->
            amount.stream()
                .mapToObj(
                    minor -> others ? minor + " minor units" : Money.words(minor, limit.currency()))
                .findAny()
                .orElse("no limit");
    return (others ? "Other currencies" : limit.currency())
        + ": "
        + (limit.perPayoutMinor().equals(OptionalLong.of(0))
            ? "every payout waits for a person"
            : words.apply(limit.perPayoutMinor())
                + " for a payout, "
                + words.apply(limit.perBankHourMinor())
                + " for a bank's hour");
  }
}
