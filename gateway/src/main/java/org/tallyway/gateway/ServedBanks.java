package org.tallyway.gateway;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.tallyway.gateway.bank.BankDesk;
import org.tallyway.gateway.bank.BankMeter;
import org.tallyway.gateway.pay.ServedBank;
import org.tallyway.gateway.pay.World;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.NodeContext;
import org.tallyway.runtime.config.BankSettings;
import org.tallyway.runtime.config.ConfigException;
import org.tallyway.runtime.config.JsonFiles;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.NodeSettings;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;

/**
 * The banks that one gateway process pays into. It takes up each bank that is added to its settings
 * while it runs. Any other change to them needs a restart.
 */
final class ServedBanks {
  private static final System.Logger LOG = System.getLogger(ServedBanks.class.getName());
  private static final Duration REVIEW = Duration.ofMillis(500);

  private record Prepared(
      BankSettings settings, BankAdapters.Factory adapter, Optional<String> lacking) {}

  private final NodeContext context;
  private final BankAdapters adapters;
  private final BankKeys keys;
  private final Map<String, BankSettings> settingsInUse = new HashMap<>();
  private final Map<String, Prepared> prepared = new LinkedHashMap<>();

  /** Each bank once for each loop. */
  private final List<ServedBank> onAllLoops = new CopyOnWriteArrayList<>();

  private volatile List<String> complaints = List.of();

  /** Throws the {@link ConfigException} that says what is wrong with a bank's settings. */
  ServedBanks(NodeContext context, BankAdapters adapters) {
    this.context = context;
    this.adapters = adapters;
    keys = new BankKeys(this::keyOf, bank -> context.trust().bank(bank).isPresent());
    context.config().banks().forEach(this::prepare);
    reportKeys();
  }

  /** The settings are those that its adapter was made from, whatever the file says now. */
  private BankKey keyOf(String bank) {
    Trust trust = context.trust();
    MirrorRule.check(Objects.requireNonNull(settingsInUse.get(bank)), trust.bank(bank));
    return context.config().with(trust).bankKey(bank);
  }

  /** The banks so far, for a new core. Only that loop may use the map. */
  Map<String, ServedBank> on(Loop loop) {
    Map<String, ServedBank> banks = new LinkedHashMap<>();
    prepared.forEach((name, bank) -> banks.put(name, open(bank, loop)));
    return banks;
  }

  /** From now on, gives each core the banks that are added. The first core sweeps their doubts. */
  void follow(List<Gateway> cores) {
    cores.getFirst().world().banks().values().forEach(this::addGauge);
    context.reportConcerns(this::concerns);
    context.reportConcerns(cores.getFirst().world().enrolments()::concerns);
    NodeConfig config = context.config();
    Path file = config.files().settings(config.name());
    Supplier<NodeSettings> settings =
        context.reloaded(file, () -> JsonFiles.read(file, NodeSettings.class, "Restore it."));
    Executor worker = context.newWorker("new-banks");
    context.loop().every(REVIEW, () -> worker.execute(() -> review(settings.get(), cores)));
  }

  private void review(NodeSettings settings, List<Gateway> cores) {
    List<String> found = new ArrayList<>();
    for (BankSettings bank : settings.banks()) {
      try {
        if (!prepared.containsKey(bank.name())) {
          serve(prepare(bank), cores);
        } else if (keys.confirmed(bank.name()).isEmpty()) {
          keys.read(bank.name()).ifPresent(key -> giveKey(bank.name(), key, cores));
        }
      } catch (RuntimeException unusable) {
        // An adapter may fail in any way on bad settings, and the other banks must still be paid.
        found.add("It does not serve " + bank.name() + " yet. " + unusable.getMessage());
      }
    }
    found.stream()
        .filter(each -> !complaints.contains(each))
        .forEach(each -> LOG.log(System.Logger.Level.WARNING, each));
    complaints = List.copyOf(found);
    reportKeys();
  }

  private Prepared prepare(BankSettings settings) {
    settingsInUse.put(settings.name(), settings);
    var _ = keys.read(settings.name());
    var bank = new Prepared(settings, adapters.of(settings), adapters.lackingIn(settings));
    bank.lacking().ifPresent(what -> LOG.log(System.Logger.Level.WARNING, what));
    prepared.put(settings.name(), bank);
    return bank;
  }

  private void serve(Prepared bank, List<Gateway> cores) {
    for (Gateway core : cores) {
      ServedBank served = open(bank, core.world().loop());
      boolean first = core.equals(cores.getFirst());
      CompletableFuture.runAsync(
              () -> {
                core.world().banks().put(served.name(), served);
                if (core.equals(cores.getLast())) {
                  core.sweepDoubtsOf(served, context.trust().nodes(Role.GATEWAY).size());
                }
                if (first) {
                  addGauge(served);
                }
              },
              core.world().loop())
          .join();
    }
    LOG.log(System.Logger.Level.INFO, "Now serving " + bank.settings().name());
  }

  private static void giveKey(String bank, BankKey key, List<Gateway> cores) {
    for (Gateway core : cores) {
      World world = core.world();
      world
          .loop()
          .execute(() -> world.banks().computeIfPresent(bank, (_, served) -> served.withKey(key)));
    }
  }

  private ServedBank open(Prepared bank, Loop loop) {
    var served =
        new ServedBank(
            bank.settings().name(),
            keys.confirmed(bank.settings().name()).orElse(null),
            bank.settings().waitForSeal(),
            new BankDesk(
                loop,
                bank.adapter().on(loop),
                bank.lacking(),
                new BankMeter(context.metrics(), bank.settings().name())));
    onAllLoops.add(served);
    return served;
  }

  private void reportKeys() {
    context.reportBankKeys(keys.of(prepared.keySet()));
  }

  private void addGauge(ServedBank bank) {
    context
        .metrics()
        .gauge(
            "tallyway_gateway_bank_up",
            "1 unless the bank is known to be down.",
            () -> bank.desk().condition() == BankDesk.Condition.DOWN ? 0 : 1,
            "bank",
            bank.name());
    context
        .metrics()
        .gauge(
            "tallyway_gateway_bank_payer_faults",
            "Faults that the payer must mend at the bank, such as a wrong key or an empty account.",
            () -> bank.desk().payerFaults().size(),
            "bank",
            bank.name());
  }

  private List<String> concerns() {
    Stream<String> down =
        onAllLoops.stream()
            .filter(bank -> bank.desk().isDown())
            .map(
                bank ->
                    bank.name()
                        + " is not taking transfers, so its payments wait. Read the gateways' logs, and call the bank.")
            .distinct();
    Stream<String> faults =
        onAllLoops.stream().flatMap(bank -> bank.desk().payerFaults().stream()).distinct();
    return Stream.of(down, faults, complaints.stream()).flatMap(each -> each).toList();
  }
}
