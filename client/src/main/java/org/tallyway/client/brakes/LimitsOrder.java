package org.tallyway.client.brakes;

import static org.tallyway.protocol.wire.InvalidException.require;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/**
 * A change of the limits, which removes none that it does not name
 * (journal/an-order-names-what-it-removes.md).
 *
 * @param lift the {@linkplain Limits#byName names} of the limits that it removes, or {@link #ALL}
 * @param keepOthers whether the limits that it does not mention stay. If not, it must mention each.
 */
public record LimitsOrder(Limits limits, List<String> lift, boolean keepOthers) {
  /** In {@code lift}: every limit that the order does not give. */
  public static final String ALL = "all";

  public static final String LIFT = "lift";
  public static final String KEEP_OTHERS = "keep_others";

  public LimitsOrder {
    lift = List.copyOf(lift);
    for (String name : lift) {
      require(
          name.equals(ALL) || Limits.isNameOfLimit(name),
          "'lift' takes names such as EUR.per_payout_minor and *.per_bank_hour_minor, or all");
      require(!limits.byName().containsKey(name), name + " is both given and lifted");
    }
    require(!keepOthers || !lift.contains(ALL), "it cannot lift all limits and keep the others");
  }

  /** Leaves these limits and no others. */
  public static LimitsOrder replacingAll(Limits limits) {
    return new LimitsOrder(limits, List.of(ALL), false);
  }

  public static LimitsOrder read(JsonValue json) {
    return new LimitsOrder(
        Limits.read(json),
        json.has(LIFT) ? json.list(LIFT, JsonValue::text) : List.of(),
        json.has(KEEP_OTHERS) && json.bool(KEEP_OTHERS));
  }

  public void writeFields(JsonGenerator out) throws IOException {
    limits.writeFields(out);
    if (!lift.isEmpty()) {
      Json.writeList(out, LIFT, lift, JsonGenerator::writeString);
    }
    if (keepOthers) {
      out.writeBooleanField(KEEP_OTHERS, true);
    }
  }

  /** What it sets or removes, by name, if these limits are in force. */
  public SortedMap<String, OptionalLong> changesTo(Limits now) {
    SortedMap<String, OptionalLong> changes = new TreeMap<>();
    if (!keepOthers) {
      now.byName().keySet().forEach(name -> changes.put(name, OptionalLong.empty()));
    }
    lift.stream()
        .filter(name -> !name.equals(ALL))
        .forEach(name -> changes.put(name, OptionalLong.empty()));
    limits.byName().forEach((name, amount) -> changes.put(name, OptionalLong.of(amount)));
    return changes;
  }

  /**
   * The names of those limits that it would remove without saying so. A currency that it lists for
   * the first time counts as having had the limits of {@link Limits#OTHERS}.
   */
  public List<String> unnamedLosses(Limits now) {
    Map<String, Long> before = new TreeMap<>(now.byName());
    limits.each().forEach(line -> before.putAll(now.asLineOf(line.currency()).byName()));
    Map<String, Long> after = now.with(changesTo(now)).byName();
    return before.keySet().stream()
        .filter(name -> Limits.isNameOfLimit(name) && !after.containsKey(name))
        .filter(name -> !lift.contains(name) && !lift.contains(ALL))
        .toList();
  }
}
