package org.tallyway.simulator.files;

import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.tallyway.gateway.FileRoutesForSimulator;
import org.tallyway.gateway.bank.Bank;
import org.tallyway.gateway.bank.NewsToLedger;
import org.tallyway.gateway.bank.iso.Debtor;
import org.tallyway.gateway.bank.iso.FileBank;
import org.tallyway.gateway.bank.iso.FileExchange;
import org.tallyway.gateway.bank.iso.LedgerRegister;
import org.tallyway.gateway.bank.iso.Share;
import org.tallyway.gateway.bank.iso.ShareClock;
import org.tallyway.ledgerapi.LedgerApi;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.simulator.Dice;
import org.tallyway.simulator.Journal;
import org.tallyway.simulator.Simulation;
import org.tallyway.simulator.checks.Referee;
import org.tallyway.simulator.cluster.Cluster;
import org.tallyway.simulator.cluster.GatewayParts;

/**
 * Adds a bank that takes files to a run: the real adapter at each gateway, on a shared folder, with
 * a transport, an engine and a person of its own.
 */
@SuppressWarnings("NullAway.Init") // A run's parts exist only once it has this.
public final class FileRail implements Simulation.Defect, AutoCloseable {
  public static final List<String> HOSTS = List.of(Paymaster.HOST, Transport.HOST);

  private static final Debtor DEBTOR =
      new Debtor("Acme", null, "DE75512108001245126199", "DEUTDEFF", ZoneOffset.UTC, true, true);

  private final Dice dice;
  private final boolean outbox;
  private final Duration gatherPeriod;
  private final List<Worker> workers = new ArrayList<>();
  private final Map<String, FileExchange> exchanges = new TreeMap<>();
  private Cluster cluster;
  private Folder folder;
  private ReportingBank bank;
  private Transport transport;
  private Teller teller;
  private Loop loop;
  private boolean calm;

  /** A third of the banks refuse repeated files, and so have an outbox. */
  public FileRail(Dice dice) {
    this.dice = dice;
    outbox = dice.oneIn(3);
    gatherPeriod = Duration.ofSeconds(dice.oneOf(List.of(0, 1, 1, 2)));
  }

  @Override
  public void plant(Cluster planted) {
    cluster = planted;
    loop = planted.newLoop();
    planted.deployment().addBank(ReportingBank.NAME, dice);
    folder = new Folder(loop, dice.split());
  }

  @Override
  public Bank bank(GatewayParts gateway, String name, Bank usual) {
    if (!name.equals(ReportingBank.NAME)) {
      return usual;
    }
    Genesis genesis = cluster.deployment().genesis();
    LedgerApi ledger = gateway.newLedgerClient();
    var worker = new Worker(gateway.newLoop());
    var exchange =
        new FileExchange(
            new Share(folder.mounted(), name, new ShareClock(folder.mounted()), outbox),
            DEBTOR,
            gatherPeriod,
            new LedgerRegister(gateway.loop(), ledger, genesis, name, worker::await),
            gateway.newRandom());
    var news = new NewsToLedger(name, gateway.loop(), ledger, genesis, gateway.rejections());
    var keeper = new FileBank(name, gateway.loop(), worker, exchange, gateway.board()::utcMillis);
    keeper.startRounds();
    exchange.tellRejectionsTo(news);
    keeper.startTellingOfReturns(news);
    FileRoutesForSimulator.addTo(gateway.routes(), gateway.loop(), name, keeper);
    workers.add(worker);
    exchanges.put(gateway.host().name(), exchange);
    return new FileBank(name, gateway.loop(), worker, exchange, gateway.board()::utcMillis);
  }

  @Override
  public boolean hasFiled(String messageId, String reference) {
    return folder.hasEverHeld(messageId, reference);
  }

  /** Wages fall due, and the folder and the bank have faults of their own, until {@link #calm}. */
  public void start(Journal journal, Referee referee) {
    List<Node> gateways = cluster.deployment().trust().nodes(Role.GATEWAY);
    HttpClient http = cluster.http(Transport.HOST, loop);
    bank =
        new ReportingBank(
            loop,
            dice.split(),
            journal,
            referee,
            folder,
            outbox,
            reference -> receiptOf(reference, referee));
    transport = new Transport(http, gateways, dice.split(), folder, bank);
    teller = new Teller(http, gateways, dice.split(), journal, folder, bank, this::concerns);
    journal.note(outbox ? "files leave by an outbox" : "files are fetched", gatherPeriod);
    bank.setFaulty(true);
    folder.startFaults(journal);
    oweWages(new Paymaster(cluster, dice.split(), journal, referee, bank));
    goRound();
  }

  public void calm() {
    calm = true;
    bank.setFaulty(false);
    folder.stopFaults();
    bank.sendReportsAgain();
  }

  private void oweWages(Paymaster paymaster) {
    if (!calm) {
      for (int left = dice.between(1, 3); left > 0; left--) {
        paymaster.oweWage();
      }
      loop.schedule(dice.millis(0, 1200), () -> oweWages(paymaster));
    }
  }

  private void goRound() {
    Runnable again = () -> loop.schedule(dice.millis(0, calm ? 200 : 800), this::goRound);
    if (calm && dice.oneIn(4)) {
      teller.goOnce(again);
    } else {
      transport.goOnce(outbox, again);
    }
  }

  private List<String> concerns() {
    return exchanges.values().stream()
        .flatMap(exchange -> exchange.concerns(ReportingBank.NAME).stream())
        .toList();
  }

  /** A file names no decision, so only a receipt can say whose a transfer is. */
  private Optional<Receipt> receiptOf(String reference, Referee referee) {
    Genesis genesis = cluster.deployment().genesis();
    return referee.receipts.honest().stream()
        .filter(receipt -> SlotId.of(receipt.publicPart()).reference(genesis).equals(reference))
        .findFirst();
  }

  @Override
  public void close() {
    workers.forEach(Worker::end);
    folder.close();
  }
}
