package org.tallyway.watch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.archive.Archive;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.Certified;
import org.tallyway.client.board.DemandAnswer;
import org.tallyway.client.board.Funds;
import org.tallyway.client.board.OpenDemands;
import org.tallyway.client.board.Progress;
import org.tallyway.client.board.Report;
import org.tallyway.client.board.WindowWrite;
import org.tallyway.client.board.wire.BoardCall;
import org.tallyway.protocol.board.AccountOrder;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.KeySchedule;
import org.tallyway.protocol.board.LaneStatus;
import org.tallyway.protocol.board.PartySignature;
import org.tallyway.protocol.board.Standing;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.complaint.Complaint;
import org.tallyway.protocol.complaint.ComplaintItem;
import org.tallyway.protocol.complaint.Complaints;
import org.tallyway.protocol.complaint.Parcel;
import org.tallyway.protocol.complaint.Reach;
import org.tallyway.protocol.complaint.ReachReport;
import org.tallyway.protocol.counts.CountsPage;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.demand.Answer;
import org.tallyway.protocol.demand.BoardFacts;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.demand.DemandEligibility;
import org.tallyway.protocol.demand.Filing;
import org.tallyway.protocol.demand.Notice;
import org.tallyway.protocol.demand.OpenDemand;
import org.tallyway.protocol.evidence.Conviction;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.evidence.Offence;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.merkle.MemoryTree;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.merkle.Proven;
import org.tallyway.protocol.merkle.TreeHead;
import org.tallyway.protocol.receipt.Reference;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.window.Seal;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.WindowState;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.testkit.SimulatedLoop;
import org.tallyway.watch.board.BoardAccount;

/** A board with the real rules and real certificates, and no nodes, shares or queues. */
final class PaperBoard implements BoardApi, BoardFacts {
  static final Duration BLOCK = Duration.ofMillis(100);

  final SigningKey operatorKey;
  final BoardAccount union;
  final Genesis genesis;
  final List<SigningKey> parties;
  final List<Conviction> convictions = new ArrayList<>();

  /** Every demand that was ever opened, in order. */
  final List<Demand> demanded = new ArrayList<>();

  final List<Evidence> groundless = new ArrayList<>();

  /** A longer page of convictions times out. */
  int longestPage = MAX_ITEMS;

  boolean takesNamedSeals = true;

  /** Those of the first lane, which has pledged to deliver unless this is empty. */
  Optional<Complaints> complaints = Optional.of(new Complaints(0, List.of()));

  /** Where the parties' copies come from, and of which windows. Only the last three have them. */
  private final Map<Complaint, Archive> delivered = new LinkedHashMap<>();

  /** Where their pages of counts come from. */
  Function<CountsPage.Name, Optional<CountsPage>> counts = _ -> Optional.empty();

  private final SimulatedLoop loop;
  private final List<Lane> lanes;
  private final MemoryTree convictionTree = new MemoryTree();
  private final Map<Hash, OpenDemand> open = new LinkedHashMap<>();
  final Map<Hash, Answer> answers = new HashMap<>();
  private final List<Runnable> atNextBlock = new ArrayList<>();

  /** The first bond backs every demand, until a lower count under a later one follows its miss. */
  private final List<Hash> postdated = new ArrayList<>();

  private long height = 1;
  private long bondNumber = 1;
  private @Nullable Certificate certificate;

  private static final class Lane {
    final List<WindowRecord> records = new ArrayList<>();
    final MemoryTree recordTree = new MemoryTree();
    final MemoryTree rootTree = new MemoryTree();
    @Nullable ReservedWindow reserved;
  }

  PaperBoard(SimulatedLoop loop, int laneCount, RandomGenerator random) {
    this(loop, laneCount, laneCount, random);
  }

  /** With more lanes than its genesis has, for a test that plays their addition. */
  PaperBoard(SimulatedLoop loop, int foundingLanes, int laneCount, RandomGenerator random) {
    this.loop = loop;
    parties = Stream.generate(() -> SigningKey.generate(random)).limit(Genesis.PARTIES).toList();
    operatorKey = SigningKey.generate(random);
    union = new BoardAccount("union", SigningKey.generate(random));
    genesis =
        new Genesis(
            IntStream.range(0, Genesis.PARTIES)
                .mapToObj(i -> new Genesis.Party("party-" + i, parties.get(i).publicKey()))
                .toList(),
            List.of(
                new Genesis.Account("operator", operatorKey.publicKey(), 100),
                new Genesis.Account("union", union.key().publicKey(), 0)),
            new Genesis.Operator("operator", operatorKey.publicKey(), 100),
            foundingLanes,
            1,
            Timing.scaled(10_000, 20_000),
            Hash.random(random));
    lanes = Stream.generate(Lane::new).limit(laneCount).toList();
    loop.every(BLOCK, this::block);
  }

  List<Offence> offences() {
    return convictions.stream()
        .map(conviction -> conviction.evidence().offence())
        .distinct()
        .toList();
  }

  boolean bondStands() {
    return convictions.stream().noneMatch(each -> each.charge().bond() == bondNumber);
  }

  void postBond() {
    bondNumber++;
    block();
  }

  Reach reachOf(int lane) {
    return new Reach(
        this,
        genesis.timing(),
        lane,
        sealedWindows(lane),
        bondStands() ? bondNumber : 0,
        complaints.filter(_ -> lane == 0));
  }

  /** Closes the complaints that have been open for this long, as if four parties had signed. */
  void deliver(Archive from, long afterMs) {
    for (Complaint each : reachOf(0).report().open()) {
      if (timeMs() - each.filedAtMs() >= afterMs) {
        complaints = Optional.of(reachOf(0).closing(each));
        delivered.put(each, from);
      }
    }
  }

  @Override
  public boolean canName(WindowRecord sealed, Timing timing) {
    return reachOf(sealed.lane()).canName(sealed.window());
  }

  /** The first party lies. */
  @Override
  @SuppressWarnings("unchecked") // Each call has a type of request of its own.
  public <Q, R> CompletableFuture<Optional<R>> askParty(int seat, BoardCall<Q, R> call, Q request) {
    Optional<?> reply =
        switch (request) {
          case Integer lane when seat == 0 ->
              Optional.of(
                  new ReachReport(false, sealedWindows(lane), sealedWindows(lane), List.of()));
          case Integer lane -> Optional.of(reachOf(lane).report());
          case Reference asked ->
              Optional.of(
                  parcelWith(seat == 0 ? asked.slot() ^ Parcel.ENTRIES : asked.slot())
                      .filter(_ -> seat == 0 || seat > 3));
          case CountsPage.Name name when seat == 0 ->
              Optional.of(page(new CountsPage.Name(0, name.window(), name.index() ^ 1)));
          case CountsPage.Name name -> Optional.of(seat > 3 ? page(name) : Optional.empty());
          case ComplaintItem.Lodge(var signed) -> Optional.of(lodge(signed.message()));
          default -> Optional.empty();
        };
    return completedFuture((Optional<R>) reply);
  }

  private Progress lodge(ComplaintItem.Lack lack) {
    try {
      complaints =
          Optional.of(reachOf(lack.lane()).lodging(lack.account(), lack.from(), lack.withCounts()));
      return new Progress.Queued();
    } catch (InvalidException refusal) {
      return new Progress.Refused(refusal.getMessage());
    }
  }

  private Optional<CountsPage> page(CountsPage.Name name) {
    return reachOf(0).live().stream()
        .map(Complaints.Filed::complaint)
        .filter(
            its -> its.withCounts() && its.from() == name.window() && delivered.containsKey(its))
        .findFirst()
        .flatMap(_ -> counts.apply(name));
  }

  private Optional<Parcel> parcelWith(long slot) {
    long first = Parcel.startOf(slot);
    return delivered.entrySet().stream()
        .filter(each -> each.getKey().covers(Windows.windowOf(slot)))
        .findFirst()
        .flatMap(each -> each.getValue().prove(prover -> prover.entries(first, Parcel.ENTRIES)))
        .map(page -> new Parcel(first, page));
  }

  long sealedWindows(int lane) {
    return lanes.get(lane).records.size();
  }

  /** The lane's open window, which is reserved now if there is none. */
  ReservedWindow reserve(int number) {
    Lane lane = lanes.get(number);
    if (lane.reserved == null) {
      lane.reserved =
          new ReservedWindow(
              number,
              lane.records.size(),
              genesis.cardsHash(),
              operatorKey.publicKey(),
              bondNumber,
              timeMs(),
              timeMs() + genesis.timing().sealMs());
      certificate = null;
    }
    return lane.reserved;
  }

  void seal(Seal seal) {
    Lane lane = lanes.get(seal.lane());
    var record =
        new WindowRecord(
            reserve(seal.lane()),
            seal.used(),
            seal.root(),
            seal.countsRoot(),
            timeMs(),
            loop.utcMillis());
    lane.reserved = null;
    lane.records.add(record);
    lane.recordTree.add(Merkle.leaf(record.toBytes()));
    lane.rootTree.add(record.root());
    block();
  }

  Certificate certificate() {
    if (certificate == null) {
      certificate = signedBy(List.of(0, 1, 2, 3), status(loop.utcMillis()));
    }
    return certificate;
  }

  Status status(long utcMs) {
    List<LaneStatus> laneStatuses =
        lanes.stream()
            .map(
                lane ->
                    new LaneStatus(
                        Stream.ofNullable(lane.reserved).toList(),
                        lane.recordTree.head(),
                        lane.rootTree.head().root(),
                        lane.records.isEmpty()
                            ? CountsTree.EMPTY_ROOT
                            : lane.records.getLast().countsRoot(),
                        0))
            .toList();
    return new Status(
        height,
        Hash.ZERO,
        timeMs(),
        utcMs,
        bondStands() ? Standing.ACTIVE : Standing.SUSPENDED,
        bondNumber,
        bondStands() ? 100 : 0,
        Hash.ZERO,
        KeySchedule.initial(genesis),
        laneStatuses,
        convictionTree.head(),
        TreeHead.EMPTY,
        open.size());
  }

  Certificate signedBy(List<Integer> signers, Status status) {
    byte[] message = status.signedBytes(genesis);
    return new Certificate(
        status,
        signers.stream().map(i -> new PartySignature(i, parties.get(i).sign(message))).toList());
  }

  private void block() {
    height++;
    certificate = null;
    List<Runnable> due = List.copyOf(atNextBlock);
    atNextBlock.clear();
    due.forEach(Runnable::run);
  }

  /** What is read or written takes effect in the next block, so each height has one status. */
  private <T> CompletableFuture<Certified<T>> inNextBlock(Supplier<T> work) {
    var reply = new CompletableFuture<T>();
    var certified = reply.thenApply(value -> new Certified<>(certificate(), value));
    atNextBlock.add(() -> reply.complete(work.get()));
    return certified;
  }

  private <T> CompletableFuture<Certified<T>> now(T value) {
    return completedFuture(new Certified<>(certificate(), value));
  }

  @Override
  public CompletableFuture<Certified<List<String>>> status(long leastHeight, boolean checkpoints) {
    return inNextBlock(() -> Collections.nCopies(lanes.size(), "checkpoint"));
  }

  @Override
  public CompletableFuture<Certified<List<Proven<WindowRecord>>>> windows(
      int lane, long from, int max) {
    return now(
        LongStream.range(from, Math.min(from + max, sealedWindows(lane)))
            .mapToObj(window -> proven(lane, window))
            .toList());
  }

  private Proven<WindowRecord> proven(int lane, long window) {
    return new Proven<>(
        lanes.get(lane).records.get((int) window), window, lanes.get(lane).recordTree.path(window));
  }

  @Override
  public CompletableFuture<Certified<OpenDemands>> openDemands(long cursor, int max) {
    return now(new OpenDemands(open.values().stream().limit(max).toList(), 0));
  }

  List<OpenDemand> open() {
    return List.copyOf(open.values());
  }

  @Override
  public CompletableFuture<Certified<List<Progress>>> demand(List<Filing> filings) {
    return inNextBlock(() -> filings.stream().map(this::file).toList());
  }

  /** Convicts of a demand that ran out before anybody could answer it. */
  void miss(Demand demand) {
    open.put(demand.id(), new OpenDemand(demand, 1, sealedWindows(demand.lane()), 0, 0));
    judge(new Evidence.MissedDemand(demand.id()));
    open.remove(demand.id());
  }

  boolean hasNamedDemandOpen() {
    return open.values().stream()
        .anyMatch(its -> its.demand().namedSeal().isPresent() && !its.isOverdue(timeMs(), height));
  }

  Progress file(Filing filing) {
    Demand demand = filing.demand();
    try {
      DemandEligibility.check(filing, this, genesis);
    } catch (InvalidException refusal) {
      // Only a seal that has grown too old is no fault of the watch.
      return demand
          .namedSeal()
          .map(_ -> new Progress.Refused(refusal.getMessage()))
          .orElseThrow(() -> refusal);
    }
    if (demand.namedSeal().isPresent() && !takesNamedSeals) {
      return new Progress.Refused("the lane has not pledged");
    }
    Answer answer = answers.get(demand.id());
    if (answer != null) {
      return new Progress.Answered(answer, proven(answer.lane(), answer.window()));
    }
    OpenDemand filed = open.get(demand.id());
    if (filed == null) {
      if (demand.namedSeal().isPresent() && hasNamedDemandOpen()) {
        return new Progress.Refused("the account has another demand open that names a seal");
      }
      filed =
          OpenDemand.confirmed(
              demand,
              postdated.contains(demand.id()) || asksOnlyForANamedCount(demand) ? bondNumber : 1,
              sealedWindows(demand.lane()),
              timeMs(),
              height,
              genesis.timing());
      open.put(demand.id(), filed);
      demanded.add(demand);
    }
    return filed.isOverdue(timeMs(), height)
        ? judge(new Evidence.MissedDemand(demand.id()))
        : new Progress.Open(
            new Proven<>(
                new Notice(Notice.Event.FILED, demand.id(), 0, filed.deadlineMs()), 0, List.of()));
  }

  private static boolean asksOnlyForANamedCount(Demand demand) {
    return demand instanceof Demand.NthEntry asked
        && asked.namesSeal()
        && asked.ordinal() == Decoder.MAX_NUMBER;
  }

  @Override
  public CompletableFuture<Certified<List<Progress>>> answer(List<DemandAnswer> given) {
    return inNextBlock(
        () -> given.stream().map(each -> take(each.demandId(), each.answer())).toList());
  }

  Progress take(Hash demandId, Answer answer) {
    answer.check(sealed(answer.lane(), answer.window()));
    if (openDemand(demandId)
        .filter(answer::answers)
        .filter(its -> answer.hasFormAskedBy(its.demand()))
        .isPresent()) {
      open.remove(demandId);
      answers.put(demandId, answer);
    } else if (answer instanceof Answer.Count count
        && sealed(count.lane(), count.window()).reserved().bond() > 1
        && openDemand(demandId)
            .filter(its -> its.bond() == 1 && its.isOverdue(timeMs(), height))
            .filter(
                its ->
                    its.demand() instanceof Demand.NthEntry asked
                        && count.proof().count() < asked.ordinal())
            .isPresent()) {
      open.remove(demandId);
      postdated.add(demandId);
    }
    return new Progress.Queued();
  }

  @Override
  public CompletableFuture<Certified<List<Progress>>> report(List<Report> reports) {
    return inNextBlock(() -> reports.stream().map(report -> judge(report.evidence())).toList());
  }

  Progress judge(Evidence evidence) {
    int index =
        convictions.stream()
            .map(each -> each.evidence().caseId())
            .toList()
            .lastIndexOf(evidence.caseId());
    if (index < 0
        || (evidence instanceof Evidence.MissedDemand(Hash id)
            && postdated.contains(id)
            && bondStands())) {
      try {
        convictions.add(Conviction.of(evidence, this, loop.utcMillis(), genesis));
      } catch (InvalidException refusal) {
        groundless.add(evidence);
        return new Progress.Refused(refusal.getMessage());
      }
      index = convictionTree.size();
      convictionTree.add(Merkle.leaf(convictions.getLast().toBytes()));
      height++;
      certificate = null;
    }
    return new Progress.Convicted(
        new Proven<>(convictions.get(index), index, convictionTree.path(index)));
  }

  @Override
  public long timeMs() {
    return height * BLOCK.toMillis();
  }

  @Override
  public long height() {
    return height;
  }

  @Override
  public long bondNumber() {
    return bondNumber;
  }

  @Override
  public WindowState window(int lane, long window) {
    if (window < sealedWindows(lane)) {
      return lanes.get(lane).records.get((int) window);
    }
    ReservedWindow reserved = lanes.get(lane).reserved;
    return reserved != null && reserved.window() == window
        ? reserved
        : new WindowState.Unreserved(lane, window, operatorKey.publicKey());
  }

  @Override
  public Optional<OpenDemand> openDemand(Hash id) {
    return Optional.ofNullable(open.get(id));
  }

  @Override
  public CompletableFuture<Certified<Funds>> funds() {
    throw new UnsupportedOperationException("a watch does not read funds");
  }

  @Override
  public CompletableFuture<Certified<List<Proven<Conviction>>>> convictions(long from, int max) {
    if (Math.min(max, convictions.size() - from) > longestPage) {
      return CompletableFuture.failedFuture(new TimeoutException());
    }
    return completedFuture(
        new Certified<>(
            certificate(),
            IntStream.range((int) from, convictions.size())
                .limit(max)
                .mapToObj(i -> new Proven<>(convictions.get(i), i, convictionTree.path(i)))
                .toList()));
  }

  @Override
  public CompletableFuture<Certified<List<Progress>>> write(WindowWrite write) {
    throw new UnsupportedOperationException("only the log seals");
  }

  @Override
  public CompletableFuture<Certified<Progress>> order(Signed<AccountOrder> order) {
    throw new UnsupportedOperationException("only the operator gives orders");
  }
}
