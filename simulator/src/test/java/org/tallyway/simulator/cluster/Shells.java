package org.tallyway.simulator.cluster;

import static java.util.Objects.requireNonNull;

import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.tallyway.archive.Archive;
import org.tallyway.archive.Salvage;
import org.tallyway.archive.journal.PackedPieces;
import org.tallyway.archive.serve.ArchiveRoutes;
import org.tallyway.archive.serve.Forwarder;
import org.tallyway.archive.serve.HistoryRoutes;
import org.tallyway.archive.serve.HttpHistory;
import org.tallyway.archive.serve.Readers;
import org.tallyway.archive.serve.Shelf;
import org.tallyway.board.BoardCore;
import org.tallyway.board.assembly.Assembly;
import org.tallyway.board.assembly.chain.Storage;
import org.tallyway.board.http.BoardRoutes;
import org.tallyway.board.state.BoardStore;
import org.tallyway.client.archive.ArchiveApi;
import org.tallyway.client.archive.HttpArchive;
import org.tallyway.client.board.wire.BoardTransport;
import org.tallyway.client.watch.HttpWatch;
import org.tallyway.gateway.Gateway;
import org.tallyway.gateway.GatewayRoutes;
import org.tallyway.gateway.bank.Bank;
import org.tallyway.gateway.bank.BankDesk;
import org.tallyway.gateway.bank.BankNews;
import org.tallyway.gateway.bank.HttpBank;
import org.tallyway.gateway.bank.RecentRejections;
import org.tallyway.gateway.bank.keyed.HttpProvider;
import org.tallyway.gateway.bank.keyed.KeyedBank;
import org.tallyway.gateway.bank.keyed.Provider;
import org.tallyway.gateway.bank.keyed.Standing;
import org.tallyway.gateway.board.BoardFollower;
import org.tallyway.gateway.board.BoardView;
import org.tallyway.gateway.board.VouchFeed;
import org.tallyway.gateway.doubt.LogKeys;
import org.tallyway.gateway.pay.OwnSends;
import org.tallyway.gateway.pay.PaymentsUnderWay;
import org.tallyway.gateway.pay.ServedBank;
import org.tallyway.gateway.pay.World;
import org.tallyway.ledger.Ledger;
import org.tallyway.ledger.Pins;
import org.tallyway.ledger.ShardRoutes;
import org.tallyway.ledgerapi.ClaimAudit;
import org.tallyway.ledgerapi.LedgerClient;
import org.tallyway.ledgerapi.ShardWitnesses;
import org.tallyway.ledgerapi.Witness;
import org.tallyway.log.LogCore;
import org.tallyway.log.ids.IdWorld;
import org.tallyway.log.node.LockedKeyRoute;
import org.tallyway.log.node.LogRoutes;
import org.tallyway.log.node.LoggedOutcomeRoute;
import org.tallyway.log.node.ObjectStoreRoutes;
import org.tallyway.log.state.Operator;
import org.tallyway.log.store.Bookkeeper;
import org.tallyway.log.store.LaneStore;
import org.tallyway.objects.ObjectRoute;
import org.tallyway.objects.StoredObjects;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.replication.machine.StateDirectories;
import org.tallyway.replication.world.Disk;
import org.tallyway.replication.world.Tuning;
import org.tallyway.runtime.Halt;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.WatchTeam;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.store.Directory;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.sandbox.bank.BankRoutes;
import org.tallyway.sandbox.bank.Books;
import org.tallyway.testkit.MemoryDisk;
import org.tallyway.watch.Watch;
import org.tallyway.watch.audit.ArchiveStore;
import org.tallyway.watch.audit.LaneWatch;
import org.tallyway.watch.board.BoardAccount;
import org.tallyway.watch.node.AuditRoutes;
import org.tallyway.watch.node.Teammates;
import org.tallyway.watch.statement.Testimony;
import org.tallyway.watch.statement.TestimonyRoutes;

/**
 * Wires each role's production core and routes to a simulated process, as its node does to a real
 * one.
 */
final class Shells {
  private static final int DEMAND_LINE_BYTES = 1 << 20;
  private static final int KEYED_REQUESTS_PER_SECOND = 100;

  private Shells() {}

  static void board(Life life) {
    Map<Path, KeyValue> opened = new HashMap<>();
    var storage =
        new Storage() {
          @Override
          public KeyValue open(Path directory) {
            return opened.compute(directory, (_, _) -> life.disk.keyValue(directory));
          }

          @Override
          public void export(KeyValue store, Path directory) {
            store.checkpoint(directory);
          }

          @Override
          public Directory files(Path directory) {
            return life.disk.directory(directory);
          }

          @Override
          public Disk disk() {
            return life.host.machine;
          }
        };
    Genesis genesis = life.deployment.genesis();
    Path live = new StateDirectories(life.dataDir).live();
    Rpc rpc =
        life.cluster.taps.boardPeers(
            life.host.name(),
            life.rpc,
            life.loop,
            () -> new BoardStore(requireNonNull(opened.get(live)), genesis).head());
    var core =
        new BoardCore(
            new BoardCore.World(
                life.host::heard,
                life.deployment.keyOf(life.host.node()),
                life.loop,
                life.newLoop(),
                life.random,
                Assembly::open,
                rpc,
                life.dataDir,
                storage,
                name -> name.equals("journal") ? life.newLogWriter() : life.newWorker(),
                life.metrics,
                DEMAND_LINE_BYTES,
                Tuning.DEFAULT.electionTimeout()));
    life.follow(core.replica());
    new BoardRoutes(core.service(), genesis).addTo(life.listen(() -> core.health().ready()));
  }

  static void log(Life life) {
    Deployment deployment = life.deployment;
    int lane = life.host.node().group();
    var operator =
        new Operator(deployment.genesis(), Deployment.SIGNING_KEYS, deployment.bankKeys());
    var threads =
        new LogCore.Threads(
            life.loop,
            life.newLoop(),
            life.newLoop(),
            life.newWorker(),
            life.newWorker(),
            life.newWorker());
    StoredObjects objects = life.openObjects();
    var writers =
        new LaneStore.Writers(
            life.newWriter(),
            life.newWriter(),
            life.newWriter(),
            life.newWorker(),
            life.newWorker());
    BoardTransport peerPort =
        BoardTransport.overPeerPort(
            seat -> life.host.heard().nodes(Role.BOARD).get(seat).name(),
            life.rpc,
            threads.board());
    HttpClient http = life.http(threads.forwarding());
    var core =
        new LogCore(
            new LogCore.World(
                life.host.name(),
                lane,
                operator,
                threads,
                life.rpc,
                number ->
                    life.host.heard().group(Role.LOG, number).stream().map(Node::name).toList(),
                life.replication(),
                directory ->
                    new LaneStore(
                        undamaged(life, directory.resolve(LaneStore.IDS)),
                        new IdWorld(
                            lane,
                            life.sizes.ids(),
                            life.disk.directory(directory.resolve(LaneStore.FINGERPRINTS)),
                            objects,
                            writers.rebuilder()),
                        life.disk.directory(directory.resolve(LaneStore.JOURNAL)),
                        sealers ->
                            openArchive(
                                life, objects, lane, directory.resolve(LaneStore.ARCHIVE), sealers),
                        Bookkeeper::of,
                        writers),
                life.sizes.recentIds(),
                life.cluster.board(life.host.name(), threads.board(), peerPort),
                life.host::diskLow,
                Long.MAX_VALUE,
                List::of,
                () ->
                    HttpHistory.of(
                        http, deployment.genesis(), WatchTeam.holders(lane, life.host.heard())),
                life.random,
                life.host.rebootProof(),
                LogPayouts.of(life, operator, threads.readers()),
                life.metrics));
    Routes routes = core.controls().addTo(life.listen(() -> core.lane().machine().isPresent()));
    LogRoutes.addTo(routes, core, operator);
    ObjectStoreRoutes.start(core.lane(), life.loop, objects).addTo(routes, core.acts());
    ObjectRoute.addTo(routes, objects, threads.readers(), 1);
    new LockedKeyRoute(core.lane(), threads.readers()).addTo(routes);
    new LoggedOutcomeRoute(core.lane(), threads.readers()).addTo(routes);
    ArchiveRoutes archives =
        serveArchives(
            life,
            routes,
            core::boardNow,
            number -> core.lane().archive().filter(_ -> number == lane));
    HistoryRoutes.addJournal(routes, archives, core.recovery()::pieces);
  }

  static void ledger(Life life) {
    var ledger =
        new Ledger(
            Ledger.Shard.of(life.host.node().group(), life.host::heard, Hash.ZERO),
            new Ledger.World(
                life.host.name(),
                life.loop,
                life.newLoop(),
                life.rpc,
                life.replication(),
                life.disk::keyValue,
                life.newWriter(),
                life.disk.directory(life.dataDir.resolve(Ledger.EARLY_RECEIPTS)),
                () ->
                    Pins.of(
                        life.deployment.trust().nodes(Role.WATCH), Set.of(), _ -> true, _ -> false),
                () -> life.host.heard().nodes(Role.BOARD).stream().map(Node::name).toList(),
                life.random,
                life.metrics));
    new ShardRoutes(ledger, () -> life.host.heard().lanes())
        .addTo(life.listen(() -> true, () -> ledger.health().concerns()));
  }

  static void gateway(Life life) {
    Deployment deployment = life.deployment;
    HttpClient http = life.http(life.loop);
    var boardFollower =
        new BoardFollower(
            life.loop,
            deployment.genesis(),
            life.cluster.board(life.host.name(), life.loop),
            deployment.trust().nodes(Role.WATCH).stream()
                .map(
                    watch ->
                        new VouchFeed.Source(watch.publicKey(), new HttpWatch(http, watch.url())))
                .toList());
    BoardView outlook = life.cluster.taps.outlook(boardFollower);
    var rejections = new RecentRejections();
    Routes routes = life.listen(boardFollower::isReady);
    var parts = new GatewayParts(life, http, boardFollower, rejections, routes);
    var banks = new LinkedHashMap<String, ServedBank>();
    for (String bank : deployment.banks()) {
      var terms =
          new HttpBank.Terms(
              bank,
              "sandbox",
              deployment.bankUrl(),
              () -> "",
              Kind.ALL,
              !bank.equals(Deployment.UNFENCED_BANK));
      banks.put(
          bank,
          new ServedBank(
              bank,
              deployment.bankKey(bank),
              bank.equals(Deployment.PATIENT_BANK),
              new BankDesk(
                  life.loop,
                  life.cluster.taps.bank(
                      parts,
                      bank,
                      deployment.hasKeys(bank)
                          ? keyedBank(life, http, boardFollower)
                          : new HttpBank(http, terms)))));
    }
    var core =
        Gateway.of(
            new World(
                deployment.genesis(),
                life.loop,
                life.random,
                outlook,
                new HttpArchive(http, deployment.genesis(), deployment::archives),
                LedgerClient.forGateway(life.rpc, life.newLoop(), life.host::heard, outlook::status)
                    .apply(life.loop),
                banks,
                () -> life.host.heard().nodes(Role.GATEWAY).stream().map(Node::name).toList()),
            new PaymentsUnderWay(life.sizes.paymentsInHand()),
            rejections,
            new OwnSends(life.host.name(), "its only machine"));
    core.sweepDoubts(1);
    core.startRounds(1);
    var logKeys =
        new LogKeys(
            http,
            lane -> life.host.heard().group(Role.LOG, lane).stream().map(Node::url).toList(),
            () -> "");
    new GatewayRoutes(Map.of(life.loop, core), List.of(), logKeys, life.metrics).addTo(routes);
  }

  static void watch(Life life) {
    Deployment deployment = life.deployment;
    Node self = life.host.node();
    // Once only: opening it again would put a copy in its place, and lose the fork at a crash.
    Directory files = life.disk.directory(life.dataDir);
    StoredObjects objects = life.openObjects();
    objects.follow(life.cluster.taps.watchStores());
    var watch =
        new Watch(
            new Watch.World(
                deployment.genesis(),
                deployment.keyOf(self),
                Optional.of(new BoardAccount(Deployment.UNION, Deployment.UNION_KEY)),
                life.loop,
                life.random,
                life.newWorker(),
                life.cluster.board(self.name(), life.loop),
                Optional.of(
                    new ClaimAudit(
                        life.loop,
                        LedgerClient.connect(
                            life.rpc, life.loop, life.host::heard, Optional::empty))),
                files.open("fork"),
                () -> life.host.heard().lanes(),
                _ -> true,
                lane -> watchedLane(life, objects, lane),
                life.metrics));
    var _ =
        new ShardWitnesses(
            new Witness.World(life.loop, life.rpc, files::open, life.newWriter()),
            life.host::heard);
    life.cluster.taps.started(self.name(), watch);
    watch.onReport(
        () ->
            watch
                .lanes()
                .forEach(
                    lane ->
                        lane.report()
                            .vouch()
                            .ifPresent(
                                vouch ->
                                    life.cluster.onlooker.vouched(
                                        vouch.message(), lane.archive()))));
    Routes routes = life.listen(() -> true);
    ObjectRoute.addTo(routes, objects, life.newWorker(), 1);
    new AuditRoutes(
            watch,
            objects,
            new Teammates(watch, life.http(life.loop), List::of),
            deployment.genesis(),
            self.publicKey(),
            life.loop)
        .addTo(routes);
    var testimony =
        new Testimony(
            deployment.genesis(),
            deployment.keyOf(self),
            watch,
            life.loop,
            Optional.of(
                LedgerClient.connect(life.rpc, life.loop, life.host::heard, watch::boardStatus)),
            Optional::empty);
    ArchiveRoutes archives =
        serveArchives(
            life, routes, watch::boardNow, lane -> watch.lane(lane).map(LaneWatch::archive));
    new TestimonyRoutes(testimony).addTo(routes, archives);
    HistoryRoutes.addJournal(routes, archives, watch::pieces);
  }

  private static Bank keyedBank(Life life, HttpClient http, BoardFollower board) {
    String name = Deployment.USUAL_BANK;
    var terms = new Provider.Terms("sandbox keys", Kind.ALL, Duration.ofDays(1));
    return new KeyedBank(
        life.loop,
        new HttpProvider(http, life.deployment.bankUrl(), name, () -> "", terms, true),
        new Standing(
            name,
            BankNews.UNHEARD,
            () -> KEYED_REQUESTS_PER_SECOND,
            board::utcMillis,
            life.loop.nanoTime()),
        KEYED_REQUESTS_PER_SECOND);
  }

  static void bank(Life life) {

    var clerk = new Clerk(life.newWriter(), life.cluster.onlooker);
    // Once only: opening it again would put a copy in its place, and lose the journal at a crash.
    Directory files = life.disk.directory(life.dataDir);
    var books = new Books(files.open("journal"), life.disk.keyValue(life.dataDir), clerk);
    clerk.follow(books);
    new BankRoutes(Deployment.BANKS, books, files.open("returns"), life.newWorker())
        .addTo(life.listen(() -> true));
  }

  private static Watch.Lane watchedLane(Life life, StoredObjects objects, int lane) {
    Executor sealers = life.newWriter();
    var store =
        new ArchiveStore() {
          @Override
          public Archive open() {
            return openArchive(life, objects, lane, life.dataDir.resolve("lane-" + lane), sealers);
          }

          @Override
          public void discard() {
            throw Halt.because("a mirror was found damaged, though nothing damaged it");
          }
        };
    HttpClient http = life.http(life.newLoop());
    List<ArchiveApi> sources =
        life.deployment.archives(lane).reversed().stream()
            .filter(url -> !url.equals(life.host.node().url()))
            .<ArchiveApi>map(
                url -> new HttpArchive(http, life.deployment.genesis(), _ -> List.of(url)))
            .toList();
    return new Watch.Lane(
        life.newLoop(),
        store,
        new ForwardDisk(life, lane),
        () -> sources,
        () ->
            HttpHistory.of(
                http, life.deployment.genesis(), life.host.heard().group(Role.LOG, lane)),
        life.disk.directory(life.dataDir.resolve("journal-" + lane)),
        new PackedPieces.Home(objects, 16 << 10),
        life.newWriter());
  }

  private static Salvage.IndexPlace undamaged(Life life, Path path) {
    return new Salvage.IndexPlace() {
      @Override
      public KeyValue open() {
        return life.disk.keyValue(path);
      }

      @Override
      public void clear() {
        throw Halt.because("an id index was found damaged, though nothing damaged it");
      }
    };
  }

  private static Archive openArchive(
      Life life, StoredObjects objects, int lane, Path path, Executor sealers) {
    MemoryDisk disk = life.disk;
    return Archive.open(lane, disk.directory(path), disk.keyValue(path.resolve("index")), sealers)
        .keepHistoryIn(objects, life.newWriter(), life.sizes.tileBytes());
  }

  private static ArchiveRoutes serveArchives(
      Life life,
      Routes routes,
      Supplier<Optional<Status>> boardNow,
      IntFunction<Optional<Archive>> archives) {
    var shelf =
        new Shelf(
            () -> life.host.heard().lanes(),
            archives,
            (_, damage) -> {
              throw Halt.because("an archive was found damaged, though nothing damaged it", damage);
            });
    var readers = new Readers(life.newWorker());
    var served =
        new ArchiveRoutes(
            shelf, boardNow, new Forwarder(life.http(life.loop), _ -> List.of()), readers, readers);
    served.addTo(routes);
    served.addLackingTo(routes);
    return served;
  }
}
