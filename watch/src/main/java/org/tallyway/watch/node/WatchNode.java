package org.tallyway.watch.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.tallyway.archive.Archive;
import org.tallyway.archive.counts.CountsMap;
import org.tallyway.archive.journal.PackedPieces;
import org.tallyway.archive.serve.ArchiveRoutes;
import org.tallyway.archive.serve.HistoryRoutes;
import org.tallyway.archive.serve.HttpHistory;
import org.tallyway.client.archive.ArchiveApi;
import org.tallyway.client.archive.HttpArchive;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.BoardClient;
import org.tallyway.client.board.wire.BoardTransport;
import org.tallyway.ledgerapi.ClaimAudit;
import org.tallyway.ledgerapi.LedgerClient;
import org.tallyway.ledgerapi.OutcomeReader;
import org.tallyway.ledgerapi.ShardWitnesses;
import org.tallyway.ledgerapi.Witness;
import org.tallyway.objects.NodeObjects;
import org.tallyway.objects.StoredObjects;
import org.tallyway.protocol.board.Status;
import org.tallyway.runtime.Health;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.NodeContext;
import org.tallyway.runtime.RunningNode;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.PrivateFiles;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.config.WatchTeam;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.store.AppendFile;
import org.tallyway.runtime.store.BackupSnapshot;
import org.tallyway.runtime.store.DiskAppendFile;
import org.tallyway.runtime.store.DiskDirectory;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.runtime.store.FileWork;
import org.tallyway.runtime.store.RocksKeyValue;
import org.tallyway.watch.Watch;
import org.tallyway.watch.audit.LaneWatch;
import org.tallyway.watch.board.BoardAccount;
import org.tallyway.watch.mirror.LeaderLast;
import org.tallyway.watch.statement.ConvictionIndex;
import org.tallyway.watch.statement.ConvictionRoute;
import org.tallyway.watch.statement.PinningFeed;
import org.tallyway.watch.statement.RangeOwners;
import org.tallyway.watch.statement.Testimony;
import org.tallyway.watch.statement.TestimonyRoutes;
import org.tallyway.watch.web.WebRoutes;

/** Gives a {@link Watch} its real disk, threads and sockets. */
public final class WatchNode {
  /** A watch further behind than this is not ready. */
  private static final Duration READY_LAG = Duration.ofSeconds(30);

  /** One for seals and one for syncs, so that neither delays the other, and some to read ahead. */
  private static final int ARCHIVE_THREADS =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 3, 8);

  private static final int DOWNLOAD_LOOPS =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 8, 1, 4);

  private static final int READER_THREADS = 2;

  private WatchNode() {}

  public static RunningNode start(NodeContext node) {
    NodeConfig config = node.config();
    Trust trust = config.trust();
    Loop loop = node.loop();
    HttpClient http = node.httpClient(loop);
    PrivateFiles.createDirectory(config.dataDir());
    StoredObjects objects = NodeObjects.open(node);
    List<DiskStore> stores = new CopyOnWriteArrayList<>();
    IntFunction<Watch.Lane> lanes =
        lane -> {
          Executor packer = node.newWorker("pack-" + lane);
          stores.add(
              new DiskStore(
                  lane,
                  config.dataDir(),
                  node.newWorkers("seal-" + lane, ARCHIVE_THREADS),
                  archive -> archive.keepHistoryIn(objects, packer)));
          List<HttpClient> downloads =
              Stream.generate(() -> node.httpClient(node.newLoop("download-" + lane)))
                  .limit(DOWNLOAD_LOOPS)
                  .toList();
          return new Watch.Lane(
              node.newLoop("audit-" + lane),
              stores.getLast(),
              stores.getLast().forward,
              sources(node, downloads, lane),
              () ->
                  HttpHistory.of(
                      downloads.getFirst(),
                      trust.genesis(),
                      node.trust().group(Role.LOG, lane).reversed()),
              DiskDirectory.mendingHeaders(journalIn(config.dataDir(), lane)),
              new PackedPieces.Home(objects),
              node.newWorker("journal-" + lane));
        };
    BoardApi board = BoardClient.overHttp(node::trust, loop, http);
    AppendFile alarmFile = DiskAppendFile.openMendingHeader(config.dataDir().resolve("fork"));
    var watch =
        new Watch(
            new Watch.World(
                trust.genesis(),
                config.nodeKey(),
                account(config),
                loop,
                new SecureRandom(),
                node.newWorkers("readers", READER_THREADS),
                board,
                ledger(node, loop, Optional::empty).map(ledger -> new ClaimAudit(loop, ledger)),
                alarmFile,
                () -> node.trust().lanes(),
                lane -> WatchTeam.holds(config.self(), lane, node.trust()),
                lanes,
                node.metrics()));
    BoardSurvey.start(BoardTransport.overHttp(node::trust, http), loop, watch::observe);
    Optional<ShardWitnesses> witnesses = witnesses(node);
    node.reportConcerns(() -> concerns(watch));
    node.reportCanServe(() -> lanesWithRoom(node, watch));
    ConvictionIndex convictions = convictions(node, watch);
    serve(node, watch, objects, convictions);
    BackupSnapshot.serve(
        config.dataDir(),
        loop,
        node.newWorker("backup"),
        target ->
            watch.exportJournals(lane -> journalIn(target, lane))
                ? DiskStore.export(watch.lanes(), target)
                : completedFuture(false));
    return () -> {
      watch.stop().exceptionally(damaged -> null).join();
      stores.forEach(DiskStore::close);
      convictions.close();
      alarmFile.close();
      witnesses.ifPresent(all -> all.stop().join());
    };
  }

  private static Path journalIn(Path dataDir, int lane) {
    return dataDir.resolve("journal-" + lane);
  }

  /** It has threads of its own, so that a flood of convictions never delays the audit. */
  private static ConvictionIndex convictions(NodeContext node, Watch watch) {
    Path directory = node.config().dataDir().resolve("convictions");
    FileWork.orHalt("delete the index of convictions", () -> FileTrees.delete(directory));
    Loop loop = node.newLoop("convictions");
    HttpClient http = node.httpClient(loop);
    BoardApi board = BoardClient.overHttp(node::trust, loop, http);
    Executor worker = node.newWorker("conviction-index");
    RangeOwners own = RangeOwners.inMirrorsOf(watch, worker);
    RangeOwners ofTeammates =
        RangeOwners.askedOf(
            new HttpArchive(
                http,
                node.trust().genesis(),
                lane -> List.of(WatchTeam.holder(node.config().self(), lane, node.trust()).url())),
            board);
    return new ConvictionIndex(
        node.trust().genesis(),
        board,
        watch::boardStatus,
        range -> (watch.lane(range.lane()).isPresent() ? own : ofTeammates).of(range),
        loop,
        worker,
        () -> RocksKeyValue.open(directory));
  }

  private static void serve(
      NodeContext node, Watch watch, StoredObjects objects, ConvictionIndex convictions) {
    Trust trust = node.config().trust();
    Loop front = node.newLoop("public");
    var audit =
        new AuditRoutes(
            watch,
            objects,
            teammates(node, watch),
            trust.genesis(),
            node.config().self().publicKey(),
            node.loop());
    var relay =
        new BoardRelay(
            node.relayClient(front),
            front,
            () -> node.trust().nodes(Role.BOARD).stream().map(Node::url).toList());
    var archives =
        ArchiveRoutes.forNode(
            node,
            watch::boardNow,
            lane -> watch.lane(lane).map(LaneWatch::archive),
            (archive, damage) -> watch.lane(archive.lane()).orElseThrow().damaged(archive, damage));
    // The public's questions get a client of their own, so that they never delay the audit.
    var testimony =
        new Testimony(
            trust.genesis(),
            node.config().nodeKey(),
            watch,
            front,
            ledger(node, front, watch::boardStatus).map(OutcomeReader.class::cast),
            mayCallLedger(node.config())
                ? new PinningFeed(
                        front,
                        node.rpc(),
                        () -> node.trust().nodes(Role.LEDGER).stream().map(Node::name).toList(),
                        () -> watch.boardStatus().map(Status::utcMs).orElse(0L))
                    ::newest
                : Optional::empty);
    node.serveHttp(
        Token.ADMIN,
        () -> health(watch),
        routes -> {
          audit.addTo(routes);
          new DemandRoute(watch.desk(), node.loop(), node.newWorker("demands")).addTo(routes);
          relay.addTo(routes);
          new WebRoutes(node::trust, watch::boardCertificate, front, node.httpClient(front))
              .addTo(routes);
          archives.addTo(routes);
          HistoryRoutes.addJournal(routes, archives, watch::pieces);
          HistoryRoutes.addRecords(routes, archives);
          new ConvictionRoute(convictions, node.config().nodeKey()).addTo(routes, archives);
          new TestimonyRoutes(testimony).addTo(routes, archives);
        },
        List.of(front));
  }

  private static Teammates teammates(NodeContext node, Watch watch) {
    Node self = node.config().self();
    var teammates =
        new Teammates(
            watch,
            node.httpClient(node.loop()),
            () ->
                WatchTeam.of(self, node.trust()).processes().stream()
                    .filter(other -> !other.name().equals(self.name()))
                    .toList());
    node.loop().execute(teammates::review);
    node.onTrustChange(_ -> teammates.review());
    return teammates;
  }

  /** Lanes are added, and accounts come, long after the heap's size was chosen. */
  private static List<String> concerns(Watch watch) {
    return watch.lanes().stream().mapToLong(lane -> heapBytes(lane.archive())).sum()
            > Runtime.getRuntime().maxMemory()
        ? List.of(
            "A watch's lanes have nearly filled its heap. Raise -Xmx in its jvm.options, or give it another process: see docs/watch.md.")
        : List.of();
  }

  /** In time, every lane has a count for each account. */
  private static int lanesWithRoom(NodeContext node, Watch watch) {
    long most = watch.lanes().stream().mapToLong(lane -> heapBytes(lane.archive())).max().orElse(0);
    long fitting = Runtime.getRuntime().maxMemory() / Math.max(1, most);
    return WatchTeam.of(node.config().self(), node.trust())
        .lanesUntil(node.config().self(), fitting);
  }

  /** Twice what the lane's counts keep, for work in hand and the collector. */
  private static long heapBytes(Archive archive) {
    return 2
        * Math.min(
            CountsMap.MOST_HEAP_BYTES, archive.subjects() * CountsMap.MOST_HEAP_BYTES_FOR_ACCOUNT);
  }

  private static Health health(Watch watch) {
    Optional<Status> board = watch.boardStatus();
    String fault;
    if (watch.alarm().isRaised()) {
      fault = "The board has signed two conflicting certificates. See GET /v1/audit.";
    } else if (board.isEmpty()) {
      fault = "No board node has answered yet.";
    } else if (watch.lanes().stream().anyMatch(lane -> lane.report().stoppedAt().isPresent())) {
      // Ready all the same: it still mirrors, answers demands and serves proofs.
      return new Health(
          true, false, "A wrong root stopped the vouching. See `tallyway watch clear`.");
    } else if (watch.lanes().stream()
        .anyMatch(lane -> lane.report().lagMs(board.get()) > READY_LAG.toMillis())) {
      fault = "The mirror is behind the board.";
    } else {
      fault = "";
    }
    return new Health(fault.isEmpty(), false, fault);
  }

  /** The lane's log nodes, then the other watches. Pages are checked on the clients' loops. */
  private static Supplier<List<ArchiveApi>> sources(
      NodeContext node, List<HttpClient> clients, int lane) {
    var leaderLast = new LeaderLast(node.loop()::nanoTime);
    return () -> {
      HttpClient http = clients.get(ThreadLocalRandom.current().nextInt(clients.size()));
      Trust trust = node.trust();
      return Stream.concat(
              trust.group(Role.LOG, lane).reversed().stream(),
              trust.nodes(Role.WATCH).stream()
                  .filter(
                      other ->
                          WatchTeam.holds(other, lane, trust)
                              || other.party().equals(node.config().self().party())))
          .filter(other -> !other.name().equals(node.config().name()))
          .<ArchiveApi>map(
              other -> {
                var archive = new HttpArchive(http, trust.genesis(), _ -> List.of(other.url()));
                return other.role() == Role.LOG
                    ? leaderLast.source(other.name(), archive, () -> leads(other, http))
                    : archive;
              })
          .toList();
    };
  }

  private static CompletableFuture<Boolean> leads(Node log, HttpClient http) {
    return http.send(Request.get(log.url(), "/health", Duration.ofSeconds(5)))
        .thenApply(
            result ->
                result instanceof HttpResult.Answered(Response health)
                    && Json.parse(health.body()).bool("leader"))
        .exceptionally(_ -> false);
  }

  private static Optional<BoardAccount> account(NodeConfig config) {
    return config
        .trust()
        .genesis()
        .account(config.self().party())
        .map(account -> new BoardAccount(account.name(), config.accountKey()));
  }

  /** They have threads of their own, since cancellations wait for them. */
  private static Optional<ShardWitnesses> witnesses(NodeContext node) {
    if (!mayCallLedger(node.config())) {
      return Optional.empty();
    }
    return Optional.of(
        new ShardWitnesses(
            new Witness.World(
                node.newLoop("witness"),
                node.rpc(),
                name -> DiskAppendFile.openMendingHeader(node.config().dataDir().resolve(name)),
                node.newWorker("witness-sync")),
            node::trust));
  }

  /** Only a watch with a certificate from one of the deployment's parties can call the ledger. */
  private static boolean mayCallLedger(NodeConfig config) {
    return Files.exists(config.files().credentials(config.name()));
  }

  private static Optional<LedgerClient> ledger(
      NodeContext node, Loop loop, Supplier<Optional<Status>> board) {
    if (!mayCallLedger(node.config())) {
      return Optional.empty();
    }
    return Optional.of(LedgerClient.connect(node.rpc(), loop, node::trust, board));
  }
}
