package org.tallyway.gateway.pay;

import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.archive.ArchiveApi;
import org.tallyway.gateway.board.BoardView;
import org.tallyway.ledgerapi.LedgerApi;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.metrics.Metrics;
import org.tallyway.runtime.metrics.SlowSteps;

/**
 * All that a gateway's core is handed. Everything in it is used on {@code loop}.
 *
 * @param random draws attempt numbers, so no two gateways, or starts of one, may share a seed
 * @param banks by name, in a fixed order
 */
public record World(
    Genesis genesis,
    Loop loop,
    RandomGenerator random,
    BoardView outlook,
    ArchiveApi archive,
    LedgerApi ledger,
    Map<String, ServedBank> banks,
    Enrolments enrolments,
    SlowSteps slow) {
  /**
   * @param gateways the names of all that the trust file lists
   */
  public World(
      Genesis genesis,
      Loop loop,
      RandomGenerator random,
      BoardView outlook,
      ArchiveApi archive,
      LedgerApi ledger,
      Map<String, ServedBank> banks,
      Supplier<List<String>> gateways) {
    this(
        genesis,
        loop,
        random,
        outlook,
        archive,
        ledger,
        banks,
        new Enrolments(loop, ledger, banks, gateways),
        new Metrics().slowSteps());
  }

  public World withBanks(Map<String, ServedBank> others) {
    return new World(genesis, loop, random, outlook, archive, ledger, others, enrolments, slow);
  }

  public World tracedBy(SlowSteps record) {
    return new World(genesis, loop, random, outlook, archive, ledger, banks, enrolments, record);
  }

  void stepEnded(SlowSteps.Stage stage, String bank, long beganNanos) {
    slow.ended(stage, bank, loop, beganNanos);
  }

  /** The bank, if this gateway serves it by a rail that the slot's shard has accepted. */
  public @Nullable ServedBank bankFor(String name, SlotId slot) {
    ServedBank bank = banks.get(name);
    return bank != null && enrolments.mayUse(bank, ledger.shardOf(slot)) ? bank : null;
  }
}
