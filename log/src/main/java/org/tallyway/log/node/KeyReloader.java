package org.tallyway.log.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.tallyway.client.brakes.Limits;
import org.tallyway.log.clearing.LimitSettings;
import org.tallyway.log.state.BankStanding;
import org.tallyway.log.state.Banks;
import org.tallyway.log.state.Operator;
import org.tallyway.protocol.amendment.Change;
import org.tallyway.protocol.amendment.Enacted;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.NodeContext;
import org.tallyway.runtime.config.ConfigException;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.OperatorKeys;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonException;

/** Keeps the operator's keys, and each bank's standing, in step with its files and amendments. */
final class KeyReloader {
  private static final System.Logger LOG = System.getLogger(KeyReloader.class.getName());
  private static final Duration PERIOD = Duration.ofMillis(500);

  private final NodeContext context;
  private final Operator operator;
  private final OperatorKeys keys = new OperatorKeys();
  private volatile List<String> concerns = List.of();

  private KeyReloader(NodeContext context, Operator operator) {
    this.context = context;
    this.operator = operator;
  }

  static void start(NodeContext context, Operator operator) {
    readFirstLimits(context.config(), operator);
    var reloader = new KeyReloader(context, operator);
    reloader.reload();
    Executor worker = context.newWorker("log-house");
    context.loop().every(PERIOD, () -> worker.execute(reloader::reload));
    context.onTrustChange(_ -> worker.execute(reloader::reload));
    context.reportConcerns(() -> reloader.concerns);
  }

  private static void readFirstLimits(NodeConfig config, Operator operator) {
    Path file = config.files().firstLimits(config.name());
    if (Files.exists(file)) {
      try {
        Limits limits = Limits.read(Json.parse(Files.readAllBytes(file)));
        operator.foundWith(LimitSettings.first(limits));
      } catch (IOException | JsonException | InvalidException unreadable) {
        throw new ConfigException(file, "it cannot be read", "Copy another log node's.");
      }
    }
  }

  private void reload() {
    NodeConfig config = context.config().with(context.trust());
    List<String> problems = keys.read(config);
    Map<String, BankKey> bankKeys = keys.banks();
    operator.updateMirrors(config.trust().mirrorBankNames());
    operator.updateBanks(banks(config.trust(), bankKeys));
    operator.updateSigningKeys(keys.signing());
    context.reportBankKeys(bankKeys.values());
    problems.stream()
        .filter(problem -> !concerns.contains(problem))
        .forEach(problem -> LOG.log(System.Logger.Level.WARNING, problem));
    concerns = problems;
  }

  private static Banks banks(Trust trust, Map<String, BankKey> keys) {
    Map<String, BankStanding> unopen = new HashMap<>();
    for (String bank : Stream.concat(trust.bankNames().stream(), keys.keySet().stream()).toList()) {
      if (trust.charter().isRetired(bank)) {
        unopen.put(bank, BankStanding.RETIRED);
      } else if (trust.bank(bank).isEmpty() || !keys.containsKey(bank)) {
        unopen.put(bank, BankStanding.AWAITED);
      }
    }
    Set<String> retired = new HashSet<>();
    Map<String, Integer> reopenings = new HashMap<>();
    for (Enacted each : trust.charter().amendments()) {
      if (each.change() instanceof Change.RetireBank(String bank)) {
        retired.add(bank);
      } else if (each.change() instanceof Change.AddBank(String bank, _) && retired.remove(bank)) {
        reopenings.merge(bank, 1, Integer::sum);
      }
    }
    return new Banks(keys, unopen, reopenings, !trust.nodes(Role.BANK).isEmpty());
  }
}
