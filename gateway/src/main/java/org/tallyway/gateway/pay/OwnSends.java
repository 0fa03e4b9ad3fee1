package org.tallyway.gateway.pay;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.tallyway.ledgerapi.Disowning;
import org.tallyway.ledgerapi.HeldAttempt;
import org.tallyway.ledgerapi.PerShard;
import org.tallyway.spend.OpenClaim;

/**
 * The attempts that this process may yet send to banks that cannot bar them. No ruling frees or
 * rejects such an attempt until it is disowned here, so a frozen process holds a ruling up, and
 * does not pay after it. An earlier process in the same place is dead, so its attempts are disowned
 * too. All of a process's cores share one.
 */
public final class OwnSends {
  private final String sender;
  private final Set<HeldAttempt> unfinished = ConcurrentHashMap.newKeySet();

  /**
   * @param place see {@link OpenClaim#sender(String, String)}
   */
  public OwnSends(String gateway, String place) {
    sender = OpenClaim.sender(gateway, place);
  }

  /** Call it before the claim leaves, which must name the sender that this gives. */
  String begin(HeldAttempt attempt) {
    unfinished.add(attempt);
    return sender;
  }

  /** Call it once the attempt will not be handed over, or its bank's adapter has answered. */
  void end(HeldAttempt attempt) {
    unfinished.remove(attempt);
  }

  /** From now on disowns, at every shard, what is overdue and no longer being sent. */
  public void startDisowning(World world, Duration period) {
    var started =
        new PerShard<>(
            shard -> {
              disown(world, period, shard, List.of());
              return shard;
            });
    world
        .loop()
        .every(
            period,
            () -> {
              if (world.banks().values().stream()
                  .anyMatch(bank -> bank.desk().cannotBarLateTransfers())) {
                started.growTo(world.ledger().shards());
              }
            });
  }

  private void disown(World world, Duration period, int shard, List<HeldAttempt> ended) {
    world
        .ledger()
        .disown(
            shard,
            new Disowning(sender, ended),
            reply -> {
              List<HeldAttempt> next =
                  reply.orElse(List.of()).stream()
                      .filter(held -> !unfinished.contains(held))
                      .toList();
              world
                  .loop()
                  .schedule(
                      next.isEmpty() ? period : Duration.ZERO,
                      () -> disown(world, period, shard, next));
            });
  }
}
