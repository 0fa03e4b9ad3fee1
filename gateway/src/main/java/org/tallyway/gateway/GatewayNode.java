package org.tallyway.gateway;

import java.net.URI;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.tallyway.client.archive.HttpArchive;
import org.tallyway.client.board.BoardClient;
import org.tallyway.client.watch.HttpWatch;
import org.tallyway.client.watch.WatchApi;
import org.tallyway.gateway.bank.RecentRejections;
import org.tallyway.gateway.board.BoardFollower;
import org.tallyway.gateway.board.VouchFeed;
import org.tallyway.gateway.doubt.AmountCheck;
import org.tallyway.gateway.doubt.LogKeys;
import org.tallyway.gateway.pay.OwnSends;
import org.tallyway.gateway.pay.PaymentsUnderWay;
import org.tallyway.gateway.pay.WarmUp;
import org.tallyway.gateway.pay.World;
import org.tallyway.ledgerapi.AgreedPins;
import org.tallyway.ledgerapi.LedgerClient;
import org.tallyway.ledgerapi.ShardReach;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.runtime.Health;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.NodeContext;
import org.tallyway.runtime.RunningNode;
import org.tallyway.runtime.Standby;
import org.tallyway.runtime.config.Limit;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.NodeLock;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.config.Tokens;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.config.WatchTeam;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.ListRequest;
import org.tallyway.runtime.metrics.Metrics;
import org.tallyway.spend.Deadlines;

/** Runs a gateway as a process: a core on each of a few loops, behind one HTTP port. */
public final class GatewayNode implements RunningNode {

  /** Loops of their own take the long lists, at about 30,000 payments a second each. */
  private static final int PROCESSORS_FOR_BULK = 8;

  private static final int LEAST_BULK_LOOPS = 4;

  /**
   * A receipt's text, its parsed form and its share of the buffers take half of this. With more in
   * hand, the collector spends the processors on copying them, and claims grow old enough to fence.
   */
  private static final int HEAP_BYTES_FOR_PAYMENT = 12 << 10;

  /** A gateway with so many payments in hand is warmed up by them. */
  private static final int BUSY_IN_HAND = 100;

  /** Hundreds of gateways call the same watch. At the usual limit they would use up its sockets. */
  private static final int CONNECTIONS_TO_NODE_BY_ALL = 9600;

  private static final int LEAST_CONNECTIONS_TO_NODE = 16;

  private static final Duration SETTLING_PATIENCE = Duration.ofSeconds(2);
  private static final Duration SETTLING_REVIEW = Duration.ofMillis(20);

  private final NodeContext context;
  private final AgreedPins pins;
  private final Map<Loop, Gateway> cores = new LinkedHashMap<>();
  private final List<Node> watches;
  private final BoardFollower board;
  private final Function<Loop, LedgerClient> ledger;

  private GatewayNode(NodeContext context) {
    this.context = context;
    pins = AgreedPins.of(context);
    Trust trust = context.config().trust();
    Set<PublicKey> pinned = context.config().pinnedWatches();
    watches =
        trust.nodes(Role.WATCH).stream()
            .filter(watch -> pinned.contains(watch.publicKey()))
            .toList();
    HttpClient inside = nodesClient(context.loop());
    board =
        new BoardFollower(
            context.loop(),
            trust.genesis(),
            BoardClient.overHttp(context::trust, context.loop(), inside),
            watches.stream()
                .map(
                    watch ->
                        new VouchFeed.Source(
                            watch.publicKey(),
                            atItsAddress(watch, inside),
                            counts(watch.publicKey())))
                .toList());
    board.doze().start(context.loop(), () -> context.trust().nodes(Role.GATEWAY).size());
    context.reportDozing(board.doze()::isOn);
    ledger =
        LedgerClient.forGateway(
            context.rpc(), context.newLoop("gateway-ledger"), context::trust, board::status);
  }

  public static RunningNode start(NodeContext context) {
    // Making them checks their sums, which must not wait for the first payment.
    var _ = Deadlines.STANDARD;
    var node = new GatewayNode(context);
    node.open();
    return node;
  }

  private void open() {
    NodeConfig config = context.config();
    Runtime machine = Runtime.getRuntime();
    int fronts = context.frontLoops();
    int loops = fronts + bulkLoops(machine.availableProcessors());
    long inHand =
        config.limit(Limit.PAYMENTS_IN_HAND, machine.maxMemory() / HEAP_BYTES_FOR_PAYMENT);
    var paymentsUnderWay =
        new PaymentsUnderWay(Math.clamp(inHand, ListRequest.MAX_ITEMS, Integer.MAX_VALUE));
    context
        .metrics()
        .gauge("tallyway_gateway_payments_in_hand", "Payments under way.", paymentsUnderWay::size);
    context.reportCanServe(ShardReach.start(context.rpc(), context.loop(), context::trust)::count);
    var rejections = new RecentRejections();
    var adapters =
        new BankAdapters(
            context, loops, ledger.apply(context.loop()), board::utcMillis, rejections);
    var sends = new OwnSends(config.name(), NodeLock.place(config.files(), config.name()));
    var banks = new ServedBanks(context, adapters);
    for (int i = 0; i < loops; i++) {
      Loop loop = i == 0 ? context.loop() : context.newLoop("gateway-" + i);
      cores.put(loop, Gateway.of(world(loop, banks), paymentsUnderWay, rejections, sends));
    }
    Gateway first = cores.values().iterator().next();
    LogKeys logKeys = logKeys();
    adapters.checkAmountsBy(new AmountCheck(first.world(), logKeys));
    int gateways = config.trust().nodes(Role.GATEWAY).size();
    context.loop().execute(() -> first.startRounds(gateways));
    // That is a loop for bulk work if there is any, so no cash-out waits behind a crowd of doubts.
    Gateway last = List.copyOf(cores.values()).getLast();
    last.world().loop().execute(() -> last.sweepDoubts(gateways));
    addGauges();
    banks.follow(List.copyOf(cores.values()));
    Standby.warmUp(
        context,
        () -> paymentsUnderWay.size() < BUSY_IN_HAND,
        standby -> standby.practise(BatchRoute.practice(new WarmUp(config.trust().genesis()))));
    List<Loop> all = List.copyOf(cores.keySet());
    var paying = new GatewayRoutes(cores, all.subList(fronts, loops), logKeys, context.metrics());
    context.serveHttp(
        Token.GATEWAY,
        this::health,
        routes -> {
          paying.addTo(routes);
          new FileRoutes(context.loop(), adapters::fileBank).addTo(routes);
        },
        all.subList(0, fronts));
  }

  private LogKeys logKeys() {
    Path token = context.config().files().token(Token.GATEWAY);
    return new LogKeys(
        context.httpClient(context.loop(), HttpClient.Settings.forNodes(context::trust)),
        lane -> context.trust().group(Role.LOG, lane).stream().map(Node::url).toList(),
        context.reloaded(token, () -> Tokens.read(token).newest()));
  }

  /** Even a small machine keeps bulk work off the loops that cash-outs use. */
  private static int bulkLoops(int processors) {
    if (processors < PROCESSORS_FOR_BULK) {
      return processors < PROCESSORS_FOR_BULK / 2 ? 0 : processors / 2;
    }
    return Math.max(processors / PROCESSORS_FOR_BULK, LEAST_BULK_LOOPS);
  }

  private HttpClient nodesClient(Loop loop) {
    Trust trust = context.config().trust();
    int connections =
        Math.clamp(
            CONNECTIONS_TO_NODE_BY_ALL / trust.nodes(Role.GATEWAY).size(),
            LEAST_CONNECTIONS_TO_NODE,
            HttpClient.Settings.DEFAULT.connectionsPerServer());
    return context.httpClient(
        loop, HttpClient.Settings.forNodes(context::trust).withConnections(connections));
  }

  private World world(Loop loop, ServedBanks banks) {

    var random = new SplittableRandom(new SecureRandom().nextLong());
    var archive =
        new HttpArchive(
            nodesClient(loop),
            () -> context.trust().charter(),
            lane -> proofServers(watches, lane, context.trust()));
    return new World(
            context.trust().genesis(),
            loop,
            random,
            board.seenFrom(loop),
            archive,
            ledger.apply(loop),
            banks.on(loop),
            () -> context.trust().nodes(Role.GATEWAY).stream().map(Node::name).toList())
        .tracedBy(context.metrics().slowSteps());
  }

  /** Follows the watch if its party moves it. */
  private WatchApi atItsAddress(Node watch, HttpClient http) {
    int processes = WatchTeam.of(watch, context.config().trust()).processes().size();
    return knownWindows ->
        new HttpWatch(http, asListed(watch, context.trust()).url(), processes)
            .vouches(knownWindows);
  }

  private static Node asListed(Node watch, Trust trust) {
    return trust.node(watch.name()).orElse(watch);
  }

  private BooleanSupplier counts(PublicKey watch) {
    return () -> pins.counts(watch);
  }

  /** Watches come first, so that serving proofs does not slow the log's receipts. */
  private static List<URI> proofServers(List<Node> watches, int lane, Trust trust) {
    return Stream.concat(
            watches.stream()
                .map(watch -> WatchTeam.holder(asListed(watch, trust), lane, trust))
                .distinct(),
            trust.group(Role.LOG, lane).stream())
        .map(Node::url)
        .toList();
  }

  private Health health() {
    if (!board.isFresh()) {
      return new Health(false, false, "It has no status from the board under 15 s old.");
    }
    boolean ready = board.isReady();
    return new Health(
        ready,
        false,
        ready
            ? ""
            : "The audit is over 10 minutes behind, or no watch answers that both this gateway and the ledger pin.");
  }

  private void addGauges() {
    Metrics metrics = context.metrics();
    metrics.gauge(
        "tallyway_gateway_status_age_seconds",
        "Time since the board's height was last seen to rise.",
        () -> board.statusAge().toMillis() / 1e3);
  }

  /** Waits a moment for outcomes to reach the ledger, so that a planned stop leaves no doubts. */
  @Override
  public void close() {
    cores.values().stream().map(GatewayNode::whenSettled).toList().forEach(CompletableFuture::join);
    board.close();
  }

  private static CompletableFuture<Void> whenSettled(Gateway core) {
    var settled = new CompletableFuture<Void>();
    Loop loop = core.world().loop();
    loop.schedule(SETTLING_PATIENCE, () -> settled.complete(null));
    loop.every(
        SETTLING_REVIEW,
        () -> {
          if (core.payments().isIdle() && core.settler().unrecorded() == 0) {
            settled.complete(null);
          }
        });
    return settled;
  }
}
