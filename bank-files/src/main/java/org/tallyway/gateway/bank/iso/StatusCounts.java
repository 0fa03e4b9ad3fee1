package org.tallyway.gateway.bank.iso;

import java.util.HashMap;
import java.util.Map;
import java.util.function.ToIntFunction;

/** How many transfers a report says have each status, in its file or in its batch. */
final class StatusCounts {
  private final Map<String, Integer> byStatus = new HashMap<>();
  private int original = Integer.MAX_VALUE;
  private int number;
  private boolean unreadable;

  void takeOriginal(String text) {
    original = parse(text);
  }

  void takeNumber(String text) {
    number = parse(text);
  }

  /** It follows its number. */
  void takeStatus(String status) {
    byStatus.merge(
        status, number, (one, other) -> (int) Math.min(Integer.MAX_VALUE, (long) one + other));
  }

  int of(String status) {
    return byStatus.getOrDefault(status, 0);
  }

  /**
   * Whether they leave room for every transfer that is not named to have this status.
   *
   * @param transfers how many the file has, or zero if that is not known
   * @param named how many transfers the report names with a status
   */
  boolean allow(String status, int transfers, int namedOtherwise, ToIntFunction<String> named) {
    return !unreadable
        && original >= transfers
        && byStatus.entrySet().stream()
            .allMatch(
                count ->
                    count.getKey().equals(status)
                        ? count.getValue() >= transfers - namedOtherwise
                        : count.getValue() <= named.applyAsInt(count.getKey()));
  }

  private int parse(String text) {
    boolean isNumber = text.matches("0*[0-9]{1,9}");
    unreadable |= !isNumber;
    return isNumber ? Integer.parseInt(text) : 0;
  }
}
