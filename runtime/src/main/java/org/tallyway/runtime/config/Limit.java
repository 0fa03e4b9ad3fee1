package org.tallyway.runtime.config;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** A key under {@code limits} in node.json, with its range and the roles that heed it. */
public enum Limit {
  PUBLIC_REQUESTS_PER_S(1, 1_000_000_000, Role.values()),
  LOOPS(1, 256, Role.LOG, Role.GATEWAY, Role.BANK),
  /** The sandbox bank no longer warms up, but its node.json may have this. */
  WARM_UP_REQUESTS(0, Integer.MAX_VALUE, Role.LOG, Role.LEDGER, Role.GATEWAY, Role.BANK),
  PAYMENTS_IN_HAND(1, Integer.MAX_VALUE, Role.LOG, Role.GATEWAY),
  PAYOUT_MAX_AGE_S(1, Integer.MAX_VALUE, Role.LOG),
  DISK_RESERVE_BYTES(0, Long.MAX_VALUE, Role.LOG),
  STORE_CHECK_KIB_PER_S(1, Integer.MAX_VALUE, Role.LOG, Role.WATCH),
  WAITING_DEMAND_BYTES(1, Long.MAX_VALUE, Role.BOARD),
  ELECTION_TIMEOUT_MS(60, Integer.MAX_VALUE, Role.BOARD, Role.LOG, Role.LEDGER),
  RAFT_RETAINED_MIB(0, Integer.MAX_VALUE, Role.BOARD, Role.LOG, Role.LEDGER),
  RAFT_COPY_MIB_PER_S(1, Integer.MAX_VALUE, Role.BOARD, Role.LOG, Role.LEDGER);

  /**
   * These do nothing, but a node.json from an earlier release may have them, and must still open.
   */
  private static final Set<String> RETIRED =
      Set.of("poll_us", "background_processors", "give_up_before_window");

  private final long least;
  private final long most;

  @SuppressWarnings("ImmutableEnumChecker") // Set.of is immutable.
  private final Set<Role> roles;

  Limit(long least, long most, Role... roles) {
    this.least = least;
    this.most = most;
    this.roles = Set.of(roles);
  }

  String key() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Refuses a key that this role would ignore, and a value out of its range. */
  static void check(Path file, Role role, Map<String, Long> given) {
    List<Limit> heeded = Arrays.stream(values()).filter(each -> each.roles.contains(role)).toList();
    given.forEach(
        (key, value) -> {
          if (RETIRED.contains(key)) {
            return;
          }
          String where = file + ": limits." + key;
          Limit limit =
              heeded.stream()
                  .filter(each -> each.key().equals(key))
                  .findFirst()
                  .orElseThrow(
                      () ->
                          new ConfigException(
                              where,
                              "a " + role.label() + " node has no such limit",
                              "Use one of " + heeded.stream().map(Limit::key).toList() + "."));
          if (value < limit.least || value > limit.most) {
            throw new ConfigException(
                where,
                "it must be from " + limit.least + " to " + limit.most,
                "Correct it, or remove it to get the default.");
          }
        });
  }
}
