package org.tallyway.client.brakes;

import static org.tallyway.protocol.wire.InvalidException.require;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/**
 * The most that the log clears without a person, by currency. A currency that is not listed has the
 * limit of {@link #OTHERS}, or none if that is not listed either.
 */
public record Limits(List<Limit> each) {
  public static final Limits NONE = new Limits(List.of());

  /** In place of a currency: each one that is not listed. */
  public static final String OTHERS = "*";

  private static final Limit UNLIMITED =
      new Limit(OTHERS, OptionalLong.empty(), OptionalLong.empty());
  public static final String PER_PAYOUT = "per_payout_minor";
  public static final String PER_BANK_HOUR = "per_bank_hour_minor";

  private static final Pattern NAME =
      Pattern.compile("([A-Z]{3}|\\*)\\.(" + PER_PAYOUT + "|" + PER_BANK_HOUR + ")");

  /** An amount that is left out is not limited. */
  public record Limit(String currency, OptionalLong perPayoutMinor, OptionalLong perBankHourMinor) {
    public Limit {
      if (!currency.equals(OTHERS)) {
        var _ = Decision.decimalsOf(currency);
      }
      for (OptionalLong amount : List.of(perPayoutMinor, perBankHourMinor)) {
        require(
            amount.orElse(0) >= 0 && amount.orElse(0) <= Decoder.MAX_NUMBER,
            "a limit must be from 0 to 2^53 - 1");
      }
    }

    private static Limit read(JsonValue json) {
      var _ = json.sound().only(Set.of("currency", PER_PAYOUT, PER_BANK_HOUR));
      Function<String, OptionalLong> amount =
          field -> json.has(field) ? OptionalLong.of(json.number(field)) : OptionalLong.empty();
      return new Limit(
          json.text("currency"), amount.apply(PER_PAYOUT), amount.apply(PER_BANK_HOUR));
    }

    private static void write(JsonGenerator out, Limit limit) throws IOException {
      out.writeStartObject();
      out.writeStringField("currency", limit.currency);
      if (limit.perPayoutMinor.isPresent()) {
        out.writeNumberField(PER_PAYOUT, limit.perPayoutMinor.getAsLong());
      }
      if (limit.perBankHourMinor.isPresent()) {
        out.writeNumberField(PER_BANK_HOUR, limit.perBankHourMinor.getAsLong());
      }
      out.writeEndObject();
    }
  }

  public Limits {
    each = List.copyOf(each);
    require(
        each.stream().map(Limit::currency).distinct().count() == each.size(),
        "a currency is listed twice");
  }

  public static Limits read(JsonValue json) {
    return new Limits(json.list("limits", Limit::read));
  }

  public void writeFields(JsonGenerator out) throws IOException {
    Json.writeList(out, "limits", each, Limit::write);
  }

  /** Such as {@code EUR.per_payout_minor}. */
  public static String nameOf(String currency, String kind) {
    return currency + "." + kind;
  }

  static boolean isNameOfLimit(String name) {
    return NAME.matcher(name).matches();
  }

  /** Each amount under {@link #nameOf its name}, and a zero under each currency that is listed. */
  public SortedMap<String, Long> byName() {
    SortedMap<String, Long> all = new TreeMap<>();
    for (Limit limit : each) {
      all.put(limit.currency, 0L);
      limit.perPayoutMinor.ifPresent(most -> all.put(nameOf(limit.currency, PER_PAYOUT), most));
      limit.perBankHourMinor.ifPresent(
          most -> all.put(nameOf(limit.currency, PER_BANK_HOUR), most));
    }
    return all;
  }

  /** These, with each entry of {@link #byName} that is named set or removed. */
  public Limits with(Map<String, OptionalLong> changes) {
    Map<String, OptionalLong> all = new TreeMap<>();
    byName().forEach((name, amount) -> all.put(name, OptionalLong.of(amount)));
    all.putAll(changes);
    all.values().removeIf(OptionalLong::isEmpty);
    return new Limits(
        all.keySet().stream()
            .map(name -> name.replaceFirst("\\..*", ""))
            .distinct()
            .sorted(Comparator.comparing(OTHERS::equals))
            .map(
                currency ->
                    new Limit(
                        currency,
                        all.getOrDefault(nameOf(currency, PER_PAYOUT), OptionalLong.empty()),
                        all.getOrDefault(nameOf(currency, PER_BANK_HOUR), OptionalLong.empty())))
            .toList());
  }

  /** Whether any amount is limited. */
  public boolean limitsAny() {
    return each.stream()
        .anyMatch(line -> line.perPayoutMinor.isPresent() || line.perBankHourMinor.isPresent());
  }

  /** Those that hold for a currency, as if it were listed. */
  Limits asLineOf(String currency) {
    Limit its = of(currency);
    return new Limits(List.of(new Limit(currency, its.perPayoutMinor, its.perBankHourMinor)));
  }

  public Limit of(String currency) {
    Limit others = UNLIMITED;
    for (Limit limit : each) {
      if (limit.currency.equals(currency)) {
        return limit;
      } else if (limit.currency.equals(OTHERS)) {
        others = limit;
      }
    }
    return others;
  }
}
