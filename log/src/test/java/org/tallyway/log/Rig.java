package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.log.DecisionResult.Issued;
import org.tallyway.client.log.LogState;
import org.tallyway.log.ids.IdSizes;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Operator;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.decision.AccountForm;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.genesis.IdLanes;
import org.tallyway.protocol.merkle.MemoryTree;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.window.Seal;
import org.tallyway.protocol.window.Windows;
import org.tallyway.runtime.store.Batch;
import org.tallyway.testkit.SimulatedClock;
import org.tallyway.testkit.SimulatedNetwork;
import org.tallyway.testkit.replication.MemoryGroup;

/** Real log cores in simulated time. It checks every receipt that passes through it. */
final class Rig {
  static final int REPLICAS = 3;
  static final String BANK = "bank-0";

  final SimulatedClock clock = new SimulatedClock();
  final LongAdder replicaLoopBytes = new LongAdder();
  final SplittableRandom random;
  final SimulatedNetwork network;
  final StandInGateway gateway = new StandInGateway();
  final StandInBoard board;
  final StandInWatch watch = new StandInWatch(this);

  /** What the trust file lists for a lane. */
  IntFunction<List<String>> listed = Rig::names;

  /** For the nodes that start from now on. */
  IdSizes idSizes = IdSizes.TINY.withJournalBytes(IdSizes.USUAL.journalBytes());

  int recentIds = RigNode.RECENT_IDS;
  final List<RigNode> nodes = new ArrayList<>();
  UnaryOperator<byte[]> commands = UnaryOperator.identity();
  UnaryOperator<Batch> indexWrites = UnaryOperator.identity();
  final List<SigningKey> signingKeys = new ArrayList<>();
  final BankKey bankKey;
  private final Map<String, BankKey> banks;
  private final Map<String, Issued> receipts = new HashMap<>();

  /** Starts the lanes, and waits for their first windows. */
  Rig(long seed, int lanes) {
    this(seed, lanes, 2);
  }

  Rig(long seed, int lanes, double runSeconds) {
    random = new SplittableRandom(seed);
    network = new SimulatedNetwork(clock, random);
    signingKeys.add(SigningKey.generate(random));
    bankKey = new BankKey(Hash.random(random), AccountForm.ALPHANUMERIC);
    banks = Map.of(BANK, bankKey);
    board = new StandInBoard(clock.newLoop(), random, signingKeys.getFirst().publicKey(), lanes);
    found();
    run(runSeconds);
  }

  /** Kills every node, and begins each lane again with empty disks. The board stays. */
  void reinstall() {
    nodes.forEach(RigNode::crash);
    nodes.clear();
    found();
  }

  private void found() {
    startLanes(board.lanes.size());
  }

  /** Starts the nodes of further lanes, which the board need not have yet. */
  void startLanes(int total) {
    for (int lane = nodes.size() / REPLICAS; lane < total; lane++) {
      watch.follow(lane);
      var group = new MemoryGroup(new WeighedLoop(clock.newLoop(), replicaLoopBytes));
      for (String name : names(lane)) {
        nodes.add(
            new RigNode(this, group, name, lane, new Operator(board.genesis, signingKeys, banks)));
      }
    }
  }

  static List<String> names(int lane) {
    return IntStream.range(0, REPLICAS).mapToObj(i -> "log-" + lane + "-" + i).toList();
  }

  static Decision decision(String id, int account, long amount) {
    return new Decision(id, "w", Kind.PAY, amount, "EUR", BANK, "A" + account, null, null, null);
  }

  static Decision decision(String id) {
    return decision(id, 1, 100);
  }

  RigNode node(int index) {
    return nodes.get(index);
  }

  void run(double seconds) {
    clock.runFor(Duration.ofMillis((long) (seconds * 1000)));
  }

  /** As in a lane that was upgraded, so that a rebuild needs more than the journal. */
  void beginJournalLate() {
    assertThat(decide(decision("before the journal"))).isInstanceOf(Issued.class);
    var _ =
        clock.await(
            node(0).core.lane().replica().submit(new Command.BeginJournal(Hash.ZERO).toBytes()));
  }

  void replaceLeader(int lane) {
    List<RigNode> replicas = nodes.subList(lane * REPLICAS, (lane + 1) * REPLICAS);
    for (int i = 0; i < REPLICAS; i++) {
      if (replicas.get(i).core.lane().replica().leading()) {
        replicas.get(i).crash();
        run(0.2);
        replicas.get((i + 1) % REPLICAS).lead();
        replicas.get(i).restart();
        return;
      }
    }
  }

  void rotateKey() {
    signingKeys.add(SigningKey.generate(random));
    nodes.forEach(node -> node.operator.update(signingKeys, banks));
    board.rotate(signingKeys.getLast().publicKey());
  }

  CompletableFuture<List<DecisionResult>> send(RigNode node, List<Decision> decisions) {
    var answered = new CompletableFuture<List<DecisionResult>>();
    node.decide(
        decisions,
        results -> {
          IntStream.range(0, decisions.size())
              .forEach(i -> check(decisions.get(i), results.get(i)));
          answered.complete(results);
        });
    return answered;
  }

  /** Sends one decision to the first node. */
  DecisionResult decide(Decision decision) {
    return decide(node(0), decision);
  }

  DecisionResult decide(RigNode node, Decision decision) {
    return clock.await(send(node, List.of(decision))).getFirst();
  }

  LogState order(RigNode node, Control.Order order) {
    return clock.await(node.core.control().give(order)).orElseThrow();
  }

  /** Returns once everything is sealed. */
  void pause() {
    for (int tries = 0; !order(node(0), Control.Order.PAUSE).sealed(); tries++) {
      assertThat(tries).as("tries to pause").isLessThan(100);
      run(0.1);
    }
  }

  /**
   * Pauses, and checks that the board's seals hold the receipts seen and nothing else, with each
   * account's ordinals counting up from 1.
   */
  void assertSealsMatchReceipts() {
    pause();
    for (int lane = 0; lane < board.lanes.size(); lane++) {
      NavigableMap<Long, Leaf> leaves = leavesOf(lane);
      Map<Hash, Long> counts = new HashMap<>();
      leaves
          .values()
          .forEach(
              leaf ->
                  assertThat(leaf.ordinal()).isEqualTo(counts.merge(leaf.tag(), 1L, Long::sum)));
      for (Seal seal : board.lanes.get(lane).sealed) {
        var tree = new MemoryTree();
        var inWindow = leaves.headMap(Windows.firstSlot(seal.window() + 1));
        inWindow.values().forEach(leaf -> tree.add(leaf.hash()));
        inWindow.clear();
        assertThat(seal.root())
            .isEqualTo(Merkle.root(Windows.SIZE, Windows.withVoids(tree.size(), tree)));
      }
      assertThat(leaves).as("receipts in no sealed window").isEmpty();
    }
  }

  private NavigableMap<Long, Leaf> leavesOf(int lane) {
    var leaves = new TreeMap<Long, Leaf>();
    for (Issued issued : receipts.values()) {
      if (issued.lane() == lane) {
        assertThat(leaves.put(issued.slot(), Receipt.publicPartOf(issued.receipt()).leaf()))
            .as("another receipt for the slot")
            .isNull();
      }
    }
    return leaves;
  }

  private void check(Decision decision, DecisionResult result) {
    assertThat(result.id()).isEqualTo(decision.id());
    if (result instanceof Issued issued) {
      Receipt receipt = Receipt.parse(issued.receipt());
      assertThat(receipt.open()).isEqualTo(decision);
      Issued earlier = receipts.putIfAbsent(decision.id(), issued);
      if (earlier != null) {
        assertThat(issued).as("the id's one slot").isEqualTo(earlier);
        return;
      }
      PublicPart part = receipt.publicPart();
      ReservedWindow window = board.lanes.get(issued.lane()).reserved.get((int) issued.window());
      part.checkSignature(window.signingKey(), board.genesis);
      assertThat(part.header().isWithin(window)).isTrue();
      assertThat(part.slot()).isEqualTo(issued.slot());
      assertThat(IdLanes.canHold(board.genesis, part.lane(), Decision.hashOfId(decision.id())))
          .isTrue();
      receipt.checkReadableBy(bankKey.passbook(decision.account()));
    }
  }
}
