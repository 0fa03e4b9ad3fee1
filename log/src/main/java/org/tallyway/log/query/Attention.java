package org.tallyway.log.query;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.tallyway.client.payout.WaitReason;
import org.tallyway.log.book.Group;
import org.tallyway.log.book.Stage;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.metrics.Metrics;

/** Tells people of the payouts that the book has as needing one: by a gauge, and in words. */
public final class Attention {
  private final int lane;
  private final Supplier<Map<Group, Long>> sizes;

  public Attention(int lane, Supplier<Map<Group, Long>> sizes, Metrics metrics) {
    this.lane = lane;
    this.sizes = sizes;
    for (WaitReason reason : WaitReason.values()) {
      metrics.gauge(
          "tallyway_log_payouts_needing_person",
          "Payouts of this lane that wait for a person. Only its leader counts them.",
          () -> (double) count(reason),
          "reason",
          Codes.of(reason));
    }
  }

  /** One for each bank and reason. Any thread. */
  public List<String> concerns() {
    List<String> concerns = new ArrayList<>();
    sizes
        .get()
        .forEach(
            (group, size) -> {
              if (group.reason().isPresent() || group.stage() == Stage.STOPPED) {
                concerns.add(words(group, size));
              }
            });
    return concerns;
  }

  private long count(WaitReason reason) {
    return sizes.get().entrySet().stream()
        .filter(group -> group.getKey().reason().equals(Optional.of(reason)))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  private String words(Group group, long count) {
    String which =
        String.format(
            Locale.ROOT,
            "%,d of %s payouts in lane %d",
            count,
            group.bank().isEmpty() ? "the" : group.bank() + "'s",
            lane);
    if (group.reason().isEmpty()) {
      return "The log has stopped sending "
          + which
          + ". It lists them for a person in about a minute, when no gateway can still have them.";
    }
    WaitReason reason = group.reason().get();
    String remedy =
        switch (reason) {
          case IN_DOUBT, LONG_AT_BANK -> "ask the bank, and settle each doubt";
          case UNKNOWN -> "and check the gateways and the ledger";
          case REF_RETURNED ->
              "give each worker back what was taken beyond what they kept, or drop that debt if it was only `recorded`, and run `tallyway payout --resume FILE` for those";
          case OVER_REF, PAID_AND_REPLACED ->
              "settle with each worker what is still paid or taken twice, and run `tallyway payout --resume FILE` for those";
          case RETURN_DISPUTED ->
              "ask the bank, and run `tallyway returned` for each that came back and `tallyway payout --resume FILE` for the others";
          case AWAITING_REF ->
              "and see to the decisions that they name. Then cancel them, or "
                  + resuming(group.bank());
          case OVER_LIMIT ->
              "cancel any that is wrong, and run `tallyway payout --resume FILE` for the others";
          case ENTRY_LOST ->
              "check each against the engine's records, and cancel it or run `tallyway payout --resume FILE`";
          case TOO_OLD -> "cancel any that was paid another way, and " + resuming(group.bank());
          default -> "and cancel them, or mend the cause and " + resuming(group.bank());
        };
    return "A person must see to %s (%s). List them with `tallyway payout --needs-person`, %s."
        .formatted(which, Codes.of(reason), remedy);
  }

  private static String resuming(String bank) {
    return "run `tallyway payout --resume --bank " + bank + "`";
  }
}
