package org.tallyway.gateway.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.client.gateway.PaymentJson;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.gateway.PaymentState;
import org.tallyway.client.gateway.Presented;
import org.tallyway.client.payout.Priority;
import org.tallyway.gateway.Gateway;
import org.tallyway.gateway.bank.BankDesk;
import org.tallyway.gateway.bank.BankMeter;
import org.tallyway.gateway.bank.RecentRejections;
import org.tallyway.gateway.board.BoardFollower;
import org.tallyway.gateway.board.VouchFeed;
import org.tallyway.gateway.pay.OwnSends;
import org.tallyway.gateway.pay.PaymentsUnderWay;
import org.tallyway.gateway.pay.ServedBank;
import org.tallyway.gateway.pay.World;
import org.tallyway.ledger.Ledger;
import org.tallyway.ledger.MemoryShard;
import org.tallyway.ledgerapi.ClaimAudit;
import org.tallyway.ledgerapi.DoubtQuery;
import org.tallyway.ledgerapi.FoundingCall;
import org.tallyway.ledgerapi.LedgerApi;
import org.tallyway.ledgerapi.LedgerClient;
import org.tallyway.ledgerapi.Witness;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.flow.Urgency;
import org.tallyway.runtime.http.ResultSink;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.metrics.Metrics;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.sandbox.bank.Books;
import org.tallyway.spend.OpenClaim;
import org.tallyway.testkit.MemoryAppendFile;
import org.tallyway.testkit.MemoryDirectory;
import org.tallyway.testkit.MemoryKeyValue;
import org.tallyway.testkit.SimulatedClock;
import org.tallyway.testkit.SimulatedLoop;
import org.tallyway.testkit.SimulatedNetwork;
import org.tallyway.testkit.replication.MemoryGroup;

/** The production cores of the gateways, the ledger and the sandbox bank, in simulated time. */
final class PaymentSide {
  static final int GATEWAYS = 3;
  static final int REPLICAS = 3;
  static final int SHARDS = 2;
  static final int IN_HAND_LIMIT = 1000;

  /** The one bank that takes a payment only once it is sealed. */
  static final String PATIENT_BANK = "bank-2";

  private static final List<String> BOARD =
      IntStream.range(0, Genesis.PARTIES).mapToObj(number -> "board-" + number).toList();

  final SimulatedClock clock = new SimulatedClock();
  final SimulatedLoop outside = clock.newLoop();
  final RandomGenerator random;
  final SimulatedNetwork network;
  final Rpc watch;
  final Stage stage;
  final RecentRejections rejections = new RecentRejections();
  final Map<String, BankLine> lines = new TreeMap<>();
  final List<MemoryGroup> groups = new ArrayList<>();
  final Map<String, Ledger> ledgers = new HashMap<>();
  final Set<String> cutOff = new HashSet<>();
  final List<String> listedGateways =
      new ArrayList<>(
          IntStream.range(0, GATEWAYS).mapToObj(number -> "gateway-" + number).toList());

  /** For the gateways that start from now on. */
  final Set<String> patientBanks = new HashSet<>(Set.of(PATIENT_BANK));

  /** What a bank's settings lack, for the gateways that start from now on. */
  final Map<String, String> lacking = new HashMap<>();

  /** What the watch's checks found in the ledger and not in the seal. */
  final List<PublicPart> contradicted = new ArrayList<>();

  /** How many calls have presented receipts to the ledger. */
  int claimCalls;

  private final Books books = new Books(new MemoryAppendFile(), new MemoryKeyValue(), outside);
  final List<List<String>> replicaNames = new ArrayList<>();
  private final Map<Integer, Gateway> gateways = new HashMap<>();
  private final ClaimAudit audit;
  private final int inHandLimit;

  PaymentSide(long seed) {
    this(seed, IN_HAND_LIMIT);
  }

  PaymentSide(long seed, int inHandLimit) {
    this.inHandLimit = inHandLimit;
    random = new SplittableRandom(seed);
    network = new SimulatedNetwork(clock, random);
    network.setReachable((from, to) -> !cutOff.contains(from) && !cutOff.contains(to));
    stage = new Stage(outside, random, SHARDS);
    for (String bank : List.of("bank-0", "bank-1", PATIENT_BANK)) {
      lines.put(bank, new BankLine("first", outside, books, random));
    }
    BOARD.forEach(this::confirmEveryFounding);
    IntStream.range(0, SHARDS).forEach(this::startShard);
    IntStream.range(0, GATEWAYS).forEach(this::startGateway);
    watch = network.attach("watch", Role.WATCH);
    audit = new ClaimAudit(outside, new LedgerClient(watch, outside, replicaNames));
    var witnesses = new Witness.World(outside, watch, new MemoryDirectory()::open, outside);
    for (int shard = 0; shard < SHARDS; shard++) {
      List<String> replicas = replicaNames.get(shard);
      var _ = new Witness(witnesses, shard, () -> replicas);
    }
    runFor(Duration.ofSeconds(1));
  }

  static String replica(int shard, int number) {
    return "ledger-" + shard + "-" + number;
  }

  LedgerApi ledgerAs(String name, Role role) {
    return new LedgerClient(network.attach(name, role), outside, replicaNames);
  }

  /** Starts a gateway, killing its earlier life if it had one. */
  void startGateway(int number) {
    if (gateways.containsKey(number)) {
      loopOf(number).crash();
    }
    startGatewayOn("its first machine", number);
  }

  /** Starts a gateway, and leaves any earlier life as it is. */
  void startGatewayOn(String machine, int number) {
    SimulatedLoop loop = clock.newLoop();
    var banks = new LinkedHashMap<String, ServedBank>();
    lines.forEach(
        (name, line) ->
            banks.put(
                name,
                new ServedBank(
                    name,
                    stage.bankKey,
                    patientBanks.contains(name),
                    new BankDesk(
                        loop,
                        line.adapterOn(loop),
                        Optional.ofNullable(lacking.get(name)),
                        new BankMeter(new Metrics(), name)))));
    var boardFollower =
        new BoardFollower(
            loop,
            stage.genesis,
            stage,
            List.of(new VouchFeed.Source(stage.watch.publicKey(), stage)));
    boardFollower.doze().start(loop, listedGateways::size);
    var ledger =
        counting(
            new LedgerClient(
                network.attach("gateway-" + number, Role.GATEWAY), loop, replicaNames));
    var gateway =
        Gateway.of(
            new World(
                stage.genesis,
                loop,
                new SplittableRandom(random.nextLong()),
                boardFollower,
                stage,
                ledger,
                banks,
                () -> listedGateways),
            new PaymentsUnderWay(inHandLimit),
            rejections,
            new OwnSends("gateway-" + number, machine));
    loop.execute(
        () -> {
          gateway.sweepDoubts(1);
          gateway.startRounds(1);
        });
    gateways.put(number, gateway);
  }

  private LedgerApi counting(LedgerApi ledger) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          claimCalls += method.getName().equals("present") ? 1 : 0;
          return method.invoke(ledger, arguments);
        };
    return (LedgerApi)
        Proxy.newProxyInstance(
            LedgerApi.class.getClassLoader(), new Class<?>[] {LedgerApi.class}, handler);
  }

  Gateway gateway(int number) {
    return Objects.requireNonNull(gateways.get(number));
  }

  SimulatedLoop loopOf(int gateway) {
    return (SimulatedLoop) gateway(gateway).world().loop();
  }

  BankLine line(String bank) {
    return Objects.requireNonNull(lines.get(bank));
  }

  /** Gateways that start from now on reach the bank by a rail with records of its own. */
  Books moveToNewRail(String bank) {
    return moveToNewRail(bank, "second");
  }

  Books moveToNewRail(String bank, String rail) {
    var own = new Books(new MemoryAppendFile(), new MemoryKeyValue(), outside);
    lines.put(bank, new BankLine(rail, outside, own, random));
    return own;
  }

  Receipt issue(Kind kind, String bank) {
    return stage.issue(List.of(stage.decision(kind, bank, "ACCOUNT1"))).getFirst();
  }

  CompletableFuture<List<PaymentResult>> send(int gateway, List<Receipt> receipts) {
    return sendTexts(gateway, receipts.stream().map(Receipt::format).toList());
  }

  CompletableFuture<List<PaymentResult>> send(
      int gateway, Priority priority, List<Receipt> receipts) {
    return send(gateway, priority.urgency(), receipts);
  }

  CompletableFuture<List<PaymentResult>> send(
      int gateway, Urgency urgency, List<Receipt> receipts) {
    List<Presented> items = receipts.stream().map(Receipt::format).map(Presented::new).toList();
    return this.<List<PaymentReply>>on(
            gateway,
            (core, done) ->
                core.payments().pay(items, urgency, ResultSink.whole(items.size(), done)))
        .thenApply(PaymentSide::resultsOf);
  }

  /** Payments to one bank, signed in batches. */
  List<Receipt> issue(int count, String bank) {
    var receipts = new ArrayList<Receipt>();
    while (receipts.size() < count) {
      receipts.addAll(
          stage.issue(
              Stream.generate(() -> stage.decision(Kind.PAY, bank, "A1"))
                  .limit(Math.min(250, count - receipts.size()))
                  .toList()));
    }
    return receipts;
  }

  CompletableFuture<List<PaymentResult>> sendTexts(int gateway, List<String> receipts) {
    return present(gateway, receipts.stream().map(Presented::new).toList())
        .thenApply(PaymentSide::resultsOf);
  }

  CompletableFuture<List<PaymentReply>> present(int gateway, List<Presented> receipts) {
    return on(gateway, (core, done) -> core.payments().pay(receipts, done));
  }

  CompletableFuture<List<PaymentResult>> sendCancellation(int gateway, List<Receipt> receipts) {
    return cancelTexts(gateway, receipts.stream().map(Receipt::format).toList());
  }

  CompletableFuture<List<PaymentResult>> cancelTexts(int gateway, List<String> receipts) {
    List<Presented> items = receipts.stream().map(Presented::new).toList();
    return this.<List<PaymentReply>>on(gateway, (core, done) -> core.payments().cancel(items, done))
        .thenApply(PaymentSide::resultsOf);
  }

  private static List<PaymentResult> resultsOf(List<PaymentReply> replies) {
    return replies.stream().map(PaymentReply::result).toList();
  }

  <T> CompletableFuture<T> on(int gateway, BiConsumer<Gateway, Consumer<T>> call) {
    var result = new CompletableFuture<T>();
    Gateway core = gateway(gateway);
    loopOf(gateway).execute(() -> call.accept(core, result::complete));
    return result;
  }

  /** Pays a receipt, and gives the result's status, reason and spendability in a few words. */
  String pay(int gateway, Receipt receipt) {
    return describe(clock.await(send(gateway, List.of(receipt))).getFirst());
  }

  long retryAfterMillis(int gateway, Receipt receipt) {
    return ((PaymentResult.Retry) clock.await(send(gateway, List.of(receipt))).getFirst())
        .afterMillis();
  }

  String cancel(int gateway, Receipt receipt) {
    return describe(clock.await(sendCancellation(gateway, List.of(receipt))).getFirst());
  }

  static String describe(PaymentResult result) {
    JsonValue json = Json.parse(Json.write(result, PaymentJson::write));
    assertThat(PaymentJson.read(json)).isEqualTo(result);
    return json.text("status")
        + (json.has("reason") ? " " + json.text("reason") : "")
        + (result instanceof PaymentResult.Refused refusal && !refusal.spendable()
            ? ", never spendable"
            : "");
  }

  PaymentState.Status state(Receipt receipt) {
    CompletableFuture<Optional<PaymentState>> state =
        on(2, (core, done) -> core.inquiries().state(SlotId.of(receipt.publicPart()), done));
    return clock.await(state).orElseThrow().status();
  }

  List<OpenClaim> doubts() {
    CompletableFuture<Optional<List<OpenClaim>>> doubts =
        on(
            2,
            (core, done) ->
                core.inquiries().list(new DoubtQuery(List.of(), SlotId.FIRST, 100), done));
    return clock.await(doubts).orElseThrow();
  }

  /** Has the watch check the claims of every sealed window. */
  CompletableFuture<Void> check() {
    ClaimAudit.SealedLeaves sealed =
        slots ->
            CompletableFuture.completedFuture(
                Arrays.stream(slots)
                    .mapToObj(slot -> Merkle.leaf(stage.sealedLeaf(slot).array()))
                    .toList());
    ClaimAudit.Contradictions evidence =
        receipts -> CompletableFuture.completedFuture(contradicted.addAll(receipts));
    outside.execute(() -> audit.checkStrays(0, stage.sealedWindows(), sealed, evidence));
    return audit.check(0, stage.sealedWindows(), sealed, evidence);
  }

  /**
   * Says that one receipt's slot holds its leaf, whatever was sealed. It stands for another pinned
   * watch, since the ledger does not tell them apart.
   */
  CompletableFuture<Void> checkFalsely(Receipt receipt) {
    Hash leaf = Merkle.leaf(receipt.publicPart().leafBytes().array());
    return audit.check(
        0,
        stage.sealedWindows(),
        slots -> CompletableFuture.completedFuture(Collections.nCopies(slots.length, leaf)),
        _ -> CompletableFuture.completedFuture(true));
  }

  /** Seals the open window, audits it, and lets the gateways hear of it. */
  void sealAndAudit() {
    runFor(Duration.ofMillis(200));
    stage.seal();
    clock.await(check());
    stage.vouch();
    runFor(Duration.ofSeconds(1));
  }

  void runFor(Duration time) {
    clock.runFor(time);
  }

  /** The id of every decision that a bank executed, repeats included. */
  List<String> executed() {
    return books.executions(0, Integer.MAX_VALUE).stream()
        .map(line -> line.instruction().orElseThrow().id())
        .toList();
  }

  private void confirmEveryFounding(String boardNode) {
    network
        .attach(boardNode, Role.BOARD)
        .serve(
            FoundingCall.METHOD,
            outside,
            request -> {
              FoundingCall call = Decoder.parse(request.body(), FoundingCall::decode);
              request.reply(FoundingCall.REPLY.toBytes(Optional.of(call.founding().id())));
            });
  }

  private void startShard(int shard) {
    SimulatedLoop loop = clock.newLoop();
    var group = new MemoryGroup(loop);
    List<String> names =
        IntStream.range(0, REPLICAS).mapToObj(number -> replica(shard, number)).toList();
    for (String name : names) {
      ledgers.put(
          name,
          new Ledger(
              new Ledger.Shard(shard, SHARDS),
              new MemoryShard(loop, network, group, () -> List.of("watch"), BOARD, random)
                  .worldOf(name, new Metrics())));
    }
    groups.add(group);
    replicaNames.add(names);
  }
}
