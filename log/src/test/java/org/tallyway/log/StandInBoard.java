package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.BoardUnreachableException;
import org.tallyway.client.board.Certified;
import org.tallyway.client.board.DemandAnswer;
import org.tallyway.client.board.OpenDemands;
import org.tallyway.client.board.Progress;
import org.tallyway.client.board.WindowWrite;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.KeySchedule;
import org.tallyway.protocol.board.LaneStatus;
import org.tallyway.protocol.board.PartySignature;
import org.tallyway.protocol.board.Standing;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.demand.Answer;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.demand.OpenDemand;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.merkle.MemoryTree;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.merkle.Proven;
import org.tallyway.protocol.merkle.TreeHead;
import org.tallyway.protocol.window.Reservation;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.window.Seal;
import org.tallyway.protocol.window.Tenure;
import org.tallyway.protocol.window.TenureBid;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.runtime.Loop;

/** The board's rules for windows and answers. It fails the test when a seal is late or changes. */
final class StandInBoard {
  private static final Duration BLOCK = Duration.ofMillis(200);

  /** What one lane has reserved and sealed, by window number. */
  static final class LaneBook {
    final List<ReservedWindow> reserved = new ArrayList<>();
    final List<Seal> sealed = new ArrayList<>();
    Tenure tenure = Tenure.NONE;
    final List<WindowRecord> records = new ArrayList<>();
    private final MemoryTree recordTree = new MemoryTree();
    private final MemoryTree roots = new MemoryTree();

    List<ReservedWindow> open() {
      return List.copyOf(reserved.subList(sealed.size(), reserved.size()));
    }

    private void seal(Seal seal, long timeMs) {
      var record =
          new WindowRecord(
              reserved.get(sealed.size()), seal.used(), seal.root(), seal.countsRoot(), timeMs, 0);
      sealed.add(seal);
      records.add(record);
      recordTree.add(Merkle.leaf(record.toBytes()));
      roots.add(record.root());
    }

    private List<Proven<WindowRecord>> recordsFrom(long from) {
      return records.stream()
          .skip(from)
          .map(record -> new Proven<>(record, record.window(), recordTree.path(record.window())))
          .toList();
    }

    private LaneStatus status() {
      return new LaneStatus(open(), recordTree.head(), roots.head().root(), Hash.ZERO, 0);
    }
  }

  final Genesis genesis;
  final List<LaneBook> lanes;
  final List<WindowWrite> confirmedWrites = new ArrayList<>();
  final List<OpenDemand> demands = new ArrayList<>();
  final List<String> answeredBy = new ArrayList<>();
  final List<String> pledgedBy = new ArrayList<>();
  final List<String> saidReady = new ArrayList<>();
  boolean running = true;
  boolean takesWrites = true;
  private final RandomGenerator random;
  private final List<SigningKey> parties;
  private final List<WindowWrite> waiting = new ArrayList<>();
  private CompletableFuture<Certificate> nextBlock = new CompletableFuture<>();
  private KeySchedule keys;
  private Standing standing = Standing.ACTIVE;
  private long bondNumber = 1;
  private long height;
  private boolean restored;

  private final Loop loop;

  StandInBoard(Loop loop, RandomGenerator random, PublicKey signingKey, int laneCount) {
    this.loop = loop;
    this.random = random;
    parties = Stream.generate(() -> SigningKey.generate(random)).limit(Genesis.PARTIES).toList();
    genesis =
        new Genesis(
            IntStream.range(0, Genesis.PARTIES)
                .mapToObj(i -> new Genesis.Party("party-" + i, parties.get(i).publicKey()))
                .toList(),
            List.of(new Genesis.Account("operator", signingKey, 100)),
            new Genesis.Operator("operator", signingKey, 100),
            laneCount,
            1,
            Timing.DEFAULT,
            Hash.ZERO);
    keys = KeySchedule.initial(genesis);
    lanes = new ArrayList<>(Stream.generate(LaneBook::new).limit(laneCount).toList());
    loop.every(BLOCK, this::makeBlock);
  }

  /** A client for the calls that a log makes, while it is in reach. */
  BoardApi client(String node, Loop loop, BooleanSupplier inReach) {
    return (BoardApi)
        Proxy.newProxyInstance(
            BoardApi.class.getClassLoader(),
            new Class<?>[] {BoardApi.class},
            (self, method, arguments) -> {
              if (List.of("reach", "askAll", "askParty").contains(method.getName())) {
                return InvocationHandler.invokeDefault(self, method, arguments);
              }
              if (method.getName().equals("ready")) {
                return saidReady.add(node);
              }
              if (method.getName().equals("tenureOf")) {
                return CompletableFuture.completedFuture(
                    Optional.of(lanes.get((int) arguments[0]).tenure)
                        .filter(_ -> running && inReach.getAsBoolean()));
              }
              if (!running || !inReach.getAsBoolean()) {
                return CompletableFuture.failedFuture(new BoardUnreachableException("it is away"));
              }
              if (method.getName().equals("pledge")) {
                pledgedBy.add(node);
                return CompletableFuture.completedFuture(new Progress.Confirmed());
              }
              if (arguments[0] instanceof Signed<?> signed
                  && signed.message() instanceof TenureBid bid) {
                return nextBlock.thenApplyAsync(_ -> take(bid), loop);
              }
              Object value = serve(node, method.getName(), arguments);
              return nextBlock.thenApplyAsync(block -> new Certified<>(block, value), loop);
            });
  }

  void file(Demand demand) {
    long sealed = lanes.get(demand.lane()).sealed.size();
    demands.add(
        OpenDemand.confirmed(demand, bondNumber, sealed, timeMs(), height, genesis.timing()));
  }

  private Object serve(String node, String call, Object[] arguments) {
    return switch (call) {
      case "status" -> Collections.nCopies(Genesis.MAX_LANES, "");
      case "write" -> waiting.add((WindowWrite) arguments[0]);
      case "windows" -> lanes.get((int) arguments[0]).recordsFrom((long) arguments[1]);
      case "openDemands" -> new OpenDemands(List.copyOf(demands), 0);
      case "answer" -> {
        ((List<?>) arguments[0]).forEach(given -> take(node, ((DemandAnswer) given).answer()));
        yield List.of();
      }
      default -> throw new AssertionError("a log has no use for " + call);
    };
  }

  private void take(String node, Answer answer) {
    answer.check(lanes.get(answer.lane()).records.get((int) answer.window()));
    demands.removeIf(answer::answers);
    answeredBy.add(node);
  }

  private Progress take(TenureBid bid) {
    LaneBook lane = lanes.get(bid.lane());
    if (bid.tenure().number() > lane.tenure.number() && !bid.isBehind(lane.status())) {
      lane.tenure = bid.tenure();
    }
    return lane.tenure.equals(bid.tenure())
        ? new Progress.Confirmed()
        : new Progress.Refused("a copy has gone ahead");
  }

  void addLanes(int total) {
    while (lanes.size() < total) {
      lanes.add(new LaneBook());
    }
    keys = keys.withLanes(total);
  }

  /** As if it came back from a backup that was taken when the first lane had so many windows. */
  void forgetFrom(int window) {
    LaneBook known = lanes.getFirst();
    var older = new LaneBook();
    older.tenure = known.tenure;
    older.reserved.addAll(known.reserved.subList(0, window));
    for (int kept = 0; kept < window; kept++) {
      older.seal(known.sealed.get(kept), known.records.get(kept).sealedAtMs());
    }
    lanes.set(0, older);
    restored = true;
    waiting.clear();
  }

  void suspend() {
    standing = Standing.SUSPENDED;
  }

  void postNewBond() {
    lanes.forEach(lane -> assertThat(lane.open()).isEmpty());
    standing = Standing.ACTIVE;
    bondNumber++;
  }

  void rotate(PublicKey key) {
    keys = keys.rotated(key, lanes.stream().map(lane -> (long) lane.reserved.size()).toList());
  }

  private void makeBlock() {
    if (!running) {
      return;
    }
    height++;
    Hash blockHash = Hash.random(random);
    if (takesWrites) {
      waiting.forEach(write -> execute(write, blockHash));
      waiting.clear();
    }
    for (LaneBook lane : lanes) {
      lane.open()
          .forEach(open -> assertThat(timeMs()).as("board time").isLessThan(open.deadlineMs()));
    }
    CompletableFuture<Certificate> block = nextBlock;
    nextBlock = new CompletableFuture<>();
    block.complete(certify(blockHash));
  }

  private void execute(WindowWrite write, Hash blockHash) {
    var seals = write.seals().stream().filter(this::seal).toList();
    var reservations =
        write.reservations().stream().filter(one -> reserve(one, blockHash)).toList();
    if (!seals.isEmpty() || !reservations.isEmpty()) {
      confirmedWrites.add(new WindowWrite(seals, reservations));
    }
  }

  private boolean seal(Signed<Seal> signed) {
    Seal seal = signed.message();
    LaneBook lane = lanes.get(seal.lane());
    if (restored && seal.window() >= lane.reserved.size()) {
      return false;
    }
    assertThat(signed.isSignedBy(lane.reserved.get((int) seal.window()).signingKey(), genesis))
        .isTrue();
    if (seal.window() < lane.sealed.size()) {
      assertThat(seal).isEqualTo(lane.sealed.get((int) seal.window()));
    }
    boolean next = seal.window() == lane.sealed.size();
    if (next) {
      lane.seal(seal, timeMs());
    }
    return next;
  }

  private boolean reserve(Signed<Reservation> signed, Hash blockHash) {
    Reservation asked = signed.message();
    List<ReservedWindow> reserved = lanes.get(asked.lane()).reserved;
    PublicKey key = keys.keyFor(asked.lane(), asked.window());
    long deadline = timeMs() + genesis.timing().sealMs();
    return standing == Standing.ACTIVE
        && asked.window() == reserved.size()
        && timeMs() <= asked.expiresAtMs()
        && signed.isSignedBy(key, genesis)
        && reserved.add(
            new ReservedWindow(
                asked.lane(), asked.window(), blockHash, key, bondNumber, timeMs(), deadline));
  }

  private Certificate certify(Hash blockHash) {
    List<LaneStatus> states = lanes.stream().map(LaneBook::status).toList();
    var status =
        new Status(
            height,
            blockHash,
            timeMs(),
            RigNode.FOUNDED.plusNanos(loop.nanoTime()).toEpochMilli(),
            standing,
            bondNumber,
            standing == Standing.SUSPENDED ? 0 : 1,
            Hash.ZERO,
            keys,
            states,
            TreeHead.EMPTY,
            TreeHead.EMPTY,
            demands.size());
    byte[] message = status.signedBytes(genesis);
    return new Certificate(
        status,
        IntStream.range(0, Genesis.QUORUM)
            .mapToObj(party -> new PartySignature(party, parties.get(party).sign(message)))
            .toList());
  }

  long timeMs() {
    return height * BLOCK.toMillis();
  }
}
