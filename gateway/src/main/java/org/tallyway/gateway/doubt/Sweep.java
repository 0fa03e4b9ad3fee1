package org.tallyway.gateway.doubt;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.tallyway.client.ledger.Doubt;
import org.tallyway.client.ledger.DoubtQuery;
import org.tallyway.client.ledger.Settlement;
import org.tallyway.client.ledger.SlotId;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.BankDesk;
import org.tallyway.gateway.pay.ServedBank;
import org.tallyway.gateway.pay.Settler;
import org.tallyway.gateway.pay.World;

/**
 * Settles overdue claims, whichever gateway made them, by asking their banks and fencing the
 * attempts. It pays nothing: a released receipt is paid when its holder presents it again.
 */
public final class Sweep {
  /** With the ledger's grace, a dead gateway's claims settle in about 3 s. */
  private static final Duration SHORTEST_PERIOD = Duration.ofSeconds(1);

  /**
   * Every sweep asks about the same claims, and they are overdue just when a bank is slow. So more
   * gateways than this sweep less often, or between them they would bury that bank in enquiries.
   */
  private static final int SWEEPS_PER_SHORTEST_PERIOD = 10;

  private static final Duration PAUSE_BETWEEN_PAGES = Duration.ofMillis(100);
  private static final int PAGE_LIMIT = 2000;

  private final World world;
  private final Settler settler;
  private final int shard;
  private final Duration period;
  private final List<ServedBank> banks;

  /** By bank, the enquiries that are still out. The sweep goes on without a bank that has any. */
  private final Map<String, Integer> awaited = new HashMap<>();

  private Sweep(World world, Settler settler, int shard, Duration period, List<ServedBank> banks) {
    this.period = period;
    this.world = world;
    this.settler = settler;
    this.shard = shard;
    this.banks = banks;
  }

  /**
   * Sweeps every shard from now on. A bank whose claims may rightly stay held for hours, by the
   * million, gets a sweep of its own: a shared one would go on without it after its first page.
   */
  public static void start(World world, Settler settler, int gateways) {
    Duration period =
        SHORTEST_PERIOD.multipliedBy(Math.ceilDiv(gateways, SWEEPS_PER_SHORTEST_PERIOD));
    Map<Optional<String>, List<ServedBank>> sweeps =
        world.banks().values().stream()
            .collect(
                Collectors.groupingBy(
                    bank -> Optional.of(bank.name()).filter(_ -> bank.desk().holdsClaimsLong()),
                    LinkedHashMap::new,
                    Collectors.toList()));
    for (List<ServedBank> banks : sweeps.values()) {
      for (int shard = 0; shard < world.ledger().shards(); shard++) {
        Duration stagger = Duration.ofMillis(world.random().nextLong(period.toMillis()));
        new Sweep(world, settler, shard, period, banks).pageAfter(stagger, SlotId.FIRST);
      }
    }
  }

  private void pageAfter(Duration pause, SlotId from) {
    world.loop().schedule(pause, () -> page(from));
  }

  private void page(SlotId from) {
    List<String> free =
        banks.stream()
            .filter(
                bank ->
                    bank.desk().condition() != BankDesk.Condition.DOWN
                        && !awaited.containsKey(bank.name()))
            .map(ServedBank::name)
            .toList();
    if (free.isEmpty()) {
      pageAfter(period, from);
      return;
    }
    world
        .ledger()
        .doubts(
            shard,
            new DoubtQuery(free, from, PAGE_LIMIT),
            reply -> {
              List<Doubt> doubts = reply.orElse(List.of());
              doubts.forEach(this::askBank);
              if (doubts.size() == PAGE_LIMIT) {
                pageAfter(PAUSE_BETWEEN_PAGES, doubts.getLast().slot().next());
              } else {
                pageAfter(period, SlotId.FIRST);
              }
            });
  }

  private void askBank(Doubt doubt) {
    awaited.merge(doubt.bank(), 1, Integer::sum);
    Objects.requireNonNull(world.banks().get(doubt.bank()))
        .desk()
        .enquire(
            new Attempt(doubt.slot().reference(world.genesis()), doubt.attempt()),
            doubt.isOverdue(),
            answer -> {
              awaited.computeIfPresent(doubt.bank(), (_, count) -> count == 1 ? null : count - 1);
              Settler.endingOf(answer)
                  .ifPresent(
                      ending ->
                          settler.soon(new Settlement(doubt.slot(), doubt.attempt(), ending)));
            });
  }
}
