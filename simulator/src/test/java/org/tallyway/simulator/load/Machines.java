package org.tallyway.simulator.load;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.tallyway.gateway.bank.Bank;
import org.tallyway.gateway.bank.BankNews;
import org.tallyway.gateway.bank.Capacity;
import org.tallyway.gateway.bank.HttpBank;
import org.tallyway.gateway.bank.Refusals;
import org.tallyway.gateway.bank.RequestPacer;
import org.tallyway.gateway.bank.keyed.HttpProvider;
import org.tallyway.gateway.bank.keyed.KeyedBank;
import org.tallyway.gateway.bank.keyed.Provider;
import org.tallyway.gateway.bank.keyed.Standing;
import org.tallyway.protocol.crypto.KnownSignatures;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.simulator.cluster.Cluster;
import org.tallyway.simulator.cluster.GatewayParts;
import org.tallyway.simulator.cluster.Host;
import org.tallyway.simulator.cluster.Platform;
import org.tallyway.simulator.cluster.Sizes;
import org.tallyway.simulator.cluster.Taps;

/**
 * Gives each log node, ledger replica and gateway one core, so that the lane's leader is the limit.
 * The board, the watches, the bank and the engines work in no time.
 */
final class Machines implements Taps {
  private static final Set<Role> PAYING = Set.of(Role.LOG, Role.LEDGER, Role.GATEWAY);
  private static final Capacity AT_BANK = new Capacity(4096, Capacity.LONGEST_LIST);

  private final BankKind bankKind;
  private double ledgerSlowness = 1;
  private final Meter meter = new Meter();
  private final List<Computer> computers = new ArrayList<>();
  private final Map<String, Computer> newest = new HashMap<>();
  private final Map<String, Processors> processors = new HashMap<>();
  private final Map<String, Bill> bills = new HashMap<>();

  @SuppressWarnings("NullAway.Init") // A cluster needs its taps first.
  private Cluster cluster;

  @SuppressWarnings("NullAway.Init")
  private Sockets sockets;

  @SuppressWarnings("NullAway.Init")
  private Sites sites;

  Machines(BankKind bankKind) {
    this.bankKind = bankKind;
  }

  /** Call it before any node starts. */
  void serve(Cluster served, Sites placed) {
    cluster = served;
    sites = placed;
    served.network().setLinkDelay(placed::delay);
    sockets = new Sockets(served.newLoop(), served.links(), placed);
    KnownSignatures.onSigning(() -> meter.charge(Work.SIGNATURE));
  }

  Sites sites() {
    return sites;
  }

  void endWarmUp() {
    meter.endWarmUp();
    computers.forEach(Computer::endWarmUp);
  }

  /** All that a host's processes have done so far. */
  Bill billOf(Host host) {
    return new Bill().plus(bills.getOrDefault(host.name(), new Bill()));
  }

  /** Makes the ledger's work take so many times as long, and gives what undoes that. */
  Runnable slowLedger(double times) {
    ledgerSlowness = times;
    return () -> ledgerSlowness = 1;
  }

  /** Has a machine's host keep a share of its processors, and gives what undoes that. */
  Runnable starve(Host host, double share) {
    Processors its = Objects.requireNonNull(processors.get(host.name()));
    its.withhold(share);
    return () -> its.withhold(0);
  }

  Runnable slowDown(Host host, double share) {
    Objects.requireNonNull(processors.get(host.name())).hideWhatIsWithheld();
    return starve(host, share);
  }

  void makeSuccessorsAsColdAsMeasured(Host leader) {
    newest.forEach((host, computer) -> computer.beAsColdAsMeasured(host.equals(leader.name())));
  }

  void cutPower(Host host) {
    sockets.cutPower(host.name());
    host.crash(true);
  }

  /** An engine's process: its loop, and its real clients. */
  record Engine(Loop loop, HttpClient multiplexed, HttpClient serial) {}

  Engine engine(String host) {
    Sockets.OfProcess own = sockets.open(host);
    Loop loop = ChargedLoop.free(own, cluster.newLoop());
    return new Engine(loop, new EngineClient(own.client(loop, true)), own.client(loop, false));
  }

  @Override
  public Platform platform(Host host) {
    Role role = host.node().role();
    if (!PAYING.contains(role)) {
      return Platform.FREE;
    }
    var own = new Processors(cluster.newLoop(), 1, () -> role == Role.LEDGER ? ledgerSlowness : 1);
    processors.put(host.name(), own);
    computers.add(
        new Computer(
            meter,
            role,
            own,
            sockets.open(host.name()),
            bills.computeIfAbsent(host.name(), _ -> new Bill())));
    newest.put(host.name(), computers.getLast());
    return computers.getLast();
  }

  @Override
  public Sizes sizes() {
    return Sizes.REAL;
  }

  @Override
  public Rpc rpc(String host, Rpc rpc) {
    return new ChargedRpc(meter, rpc, cluster.deployment().names(Role.BOARD, 0));
  }

  @Override
  public HttpClient http(String host, HttpClient client) {
    return new ChargedClient(meter, client);
  }

  @Override
  public Bank bank(GatewayParts gateway, String name, Bank usual) {
    if (bankKind == BankKind.REAL_DAY) {
      var terms = new Provider.Terms("sandbox keys", Kind.ALL, Duration.ofDays(1));
      return new KeyedBank(
          gateway.loop(),
          new HttpProvider(
              gateway.http(), cluster.deployment().bankUrl(), name, () -> "", terms, true),
          new Standing(
              name,
              BankNews.UNHEARD,
              () -> Double.POSITIVE_INFINITY,
              gateway.board()::utcMillis,
              gateway.loop().nanoTime()),
          AT_BANK.requests());
    }
    return new HttpBank(
        gateway.http(),
        new HttpBank.Terms(
            name, "sandbox", cluster.deployment().bankUrl(), () -> "", Kind.ALL, true),
        AT_BANK,
        new RequestPacer(() -> Double.POSITIVE_INFINITY, gateway.loop().nanoTime()),
        BankNews.UNHEARD,
        new Refusals(name));
  }
}
