package org.tallyway.board.state;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.tallyway.client.board.Funds;
import org.tallyway.client.board.marks.GroupMark;
import org.tallyway.client.board.marks.MarkSubject;
import org.tallyway.protocol.amendment.Amendment;
import org.tallyway.protocol.amendment.Amendments;
import org.tallyway.protocol.amendment.Change;
import org.tallyway.protocol.amendment.Enacted;
import org.tallyway.protocol.amendment.SignedAmendment;
import org.tallyway.protocol.board.KeySchedule;
import org.tallyway.protocol.board.LaneStatus;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.complaint.Complaint;
import org.tallyway.protocol.complaint.Complaints;
import org.tallyway.protocol.complaint.Reach;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.demand.BoardFacts;
import org.tallyway.protocol.demand.Notice;
import org.tallyway.protocol.demand.OpenDemand;
import org.tallyway.protocol.evidence.Conviction;
import org.tallyway.protocol.evidence.Judge;
import org.tallyway.protocol.evidence.Misdeeds;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.merkle.Frontier;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.Tenure;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.WindowState;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Level;
import org.tallyway.protocol.wire.Wire;

/**
 * A working copy of the state at one head, for one thread. Changes stay in it until {@link
 * BoardStore#commit}, so a trial run or a read simply drops it.
 */
public final class BoardState implements BoardFacts {
  private static final int CONVICTIONS_LIST = Genesis.MAX_LANES;
  private static final int NOTICES_LIST = Genesis.MAX_LANES + 1;
  private static final int AMENDMENTS_LIST = Genesis.MAX_LANES + 2;

  /** Where in the chain the state stands. */
  public record Moment(long height, Hash blockHash, long timeMs, long utcMs) {
    public static Moment of(Status status) {
      return new Moment(status.height(), status.blockHash(), status.timeMs(), status.utcMs());
    }
  }

  final Draft draft;
  private final Moment now;
  private final Treasury treasury;
  private final List<Lane> lanes = new ArrayList<>();
  private final StoredList<Conviction> convictions;
  private final Dockets dockets;
  private final StoredList<Enacted> enacted;
  private Amendments amendments;
  private KeySchedule keys;
  private int level;

  BoardState(Draft draft, Head head, Moment now) {
    Status status = head.status();
    this.draft = draft;
    this.now = now;
    treasury = new Treasury(head.funds());
    keys = status.keys();
    level = head.level();
    for (int lane = 0; lane < status.lanes().size(); lane++) {
      addLane(status.lane(lane), head.logs().get(lane));
    }
    amendments = status.amendments();
    enacted = new StoredList<>(draft, AMENDMENTS_LIST, amendments.list(), Enacted::decode);
    convictions =
        new StoredList<>(draft, CONVICTIONS_LIST, status.convictions(), Conviction::decode);
    dockets =
        new Dockets(
            draft,
            new StoredList<>(draft, NOTICES_LIST, status.notices(), Notice::decode),
            status.openDemands());
  }

  private void addLane(LaneStatus status, Frontier log) {
    var records = new StoredList<>(draft, lanes.size(), status.records(), WindowRecord::decode);
    lanes.add(new Lane(status, log, records));
  }

  public Moment now() {
    return now;
  }

  /** The {@link Level} of the rules that hold in this state. */
  public int level() {
    return level;
  }

  /** The level never falls. */
  public void raiseTo(int atLeast) {
    level = Math.max(level, atLeast);
  }

  public Treasury treasury() {
    return treasury;
  }

  public Dockets dockets() {
    return dockets;
  }

  public StoredList<Conviction> convictions() {
    return convictions;
  }

  public KeySchedule keys() {
    return keys;
  }

  /** Refuses a lane that does not exist. */
  public Lane lane(int lane) {
    require(lane >= 0 && lane < lanes.size(), "there is no such lane");
    return lanes.get(lane);
  }

  public int laneCount() {
    return lanes.size();
  }

  /** Whether the part matches no reservation, in a lane that exists. */
  public boolean liesOutsideItsWindow(PublicPart part) {
    return part.lane() < laneCount() && Judge.isOutside(part, window(part.lane(), part.window()));
  }

  public boolean allSealed() {
    return lanes.stream().allMatch(lane -> lane.openWindows() == 0);
  }

  /** The key signs for every window that is not reserved yet. */
  public void rotate(PublicKey key) {
    keys = keys.rotated(key, firstUnreservedWindows());
  }

  public Amendments amendments() {
    return amendments;
  }

  public StoredList<Enacted> enacted() {
    return enacted;
  }

  public boolean hasEnacted(Amendment amendment) {
    return amendment.placeAmong(enacted.size(), this::enactedAt).isPresent();
  }

  public Amendment enactedAt(long place) {
    return enacted.get(place).signed().amendment();
  }

  /** Records the amendment. Lanes that it adds exist from this block on, with no window yet. */
  public void enact(SignedAmendment signed) {
    if (signed.change() instanceof Change.AddLanes grown) {
      while (lanes.size() < grown.lanes()) {
        addLane(LaneStatus.EMPTY, Frontier.EMPTY);
      }
      keys = keys.withLanes(grown.lanes());
    }
    var record = new Enacted(signed, now.height(), firstUnreservedWindows());
    enacted.append(record);
    amendments = amendments.with(record, enacted.head());
  }

  private List<Long> firstUnreservedWindows() {
    return lanes.stream().map(Lane::reservedWindows).toList();
  }

  /** The index of the case's conviction. It may be later than this state's head. */
  public Optional<Long> convictionOf(Hash caseId) {
    return draft.find(Table.CASES.key(caseId), Decoder::number);
  }

  /** Returns the conviction's index. */
  public long record(Conviction conviction) {
    long index = convictions.append(conviction);
    List<Hash> ids =
        level < Level.SECOND
            ? List.of(conviction.evidence().caseId())
            : Misdeeds.settledBy(conviction);
    Misdeeds.ofSignature(conviction.evidence())
        .filter(_ -> level >= Level.FIFTH)
        .map(List::of)
        .orElse(ids)
        .forEach(id -> settle(id, index));
    if (level >= Level.THIRD) {
      notePaidFor(conviction, index);
    }
    return index;
  }

  /** Notes what no later bond answers for. It undoes no note of a later conviction. */
  public void notePaidFor(Conviction conviction, long index) {
    Misdeeds.strayPartsOf(conviction).stream()
        .map(part -> Misdeeds.ofStray(level < Level.FIFTH ? part.header() : part.batch()))
        .filter(id -> convictionOf(id).isEmpty())
        .forEach(id -> settle(id, index));
    if (conviction.forfeited() > 0) {
      Wire bond = out -> out.number(Math.max(lostBond(), conviction.charge().bond()));
      draft.put(Table.LOST_BOND.key(0), bond.toBytes());
      conviction.facts().demand().stream()
          .flatMap(missed -> Misdeeds.paidForBy(missed.demand()).stream())
          .filter(id -> convictionOf(id).orElse(index) <= index)
          .forEach(id -> settle(id, index));
    }
    if (level >= Level.FIFTH && Misdeeds.missedRangeOf(conviction).isPresent()) {
      noteStretch(conviction, index);
    }
  }

  /** A lost bond pays for one stretch, whether that range or another offence came first. */
  private void noteStretch(Conviction missedRange, long index) {
    long bond = missedRange.charge().bond();
    Hash stretch = Misdeeds.ofStretch(bond);
    if (missedRange.forfeited() > 0 || (bond == lostBond() && convictionOf(stretch).isEmpty())) {
      settle(stretch, index);
    }
  }

  /** Has the conviction at that index stand for this case too. */
  public void settle(Hash caseId, long index) {
    Wire place = out -> out.number(index);
    draft.put(Table.CASES.key(caseId), place.toBytes());
  }

  /** The number of the last bond that was forfeited, or 0. It is kept from the third level on. */
  public long lostBond() {
    return draft.find(Table.LOST_BOND.key(0), Decoder::number).orElse(0L);
  }

  /** The id of the shard's first founding. It may be later than this state's head. */
  public Optional<Hash> foundingOf(int shard) {
    return draft.find(Table.FOUNDINGS.key(shard), Hash::decode);
  }

  public void keepFounding(int shard, Hash id) {
    draft.put(Table.FOUNDINGS.key(shard), id.toBytes());
  }

  /** The newest mark on a subject. It may be later than this state's head. */
  public Optional<GroupMark> markOf(MarkSubject subject) {
    return draft.find(Table.MARKS.start().put(subject).toArray(), GroupMark::decode);
  }

  public void keepMark(GroupMark mark) {
    draft.put(Table.MARKS.start().put(mark.subject()).toArray(), mark.toBytes());
  }

  /** The lane's newest tenure. It may be later than this state's head. */
  public Tenure tenureOf(int lane) {
    return draft.find(Table.TENURES.key(lane), Tenure::decode).orElse(Tenure.NONE);
  }

  public void keepTenure(int lane, Tenure tenure) {
    draft.put(Table.TENURES.key(lane), tenure.toBytes());
  }

  /** Those that were liable at the last rotation, which may be later than this state's head. */
  public List<RetiredKey> retiredKeys() {
    return draft
        .find(Table.RETIRED_KEYS.key(0), in -> in.list(KeySchedule.MAX_KEYS, RetiredKey::decode))
        .orElse(List.of());
  }

  public void keepRetiredKeys(List<RetiredKey> retired) {
    Wire all = out -> out.list(retired);
    draft.put(Table.RETIRED_KEYS.key(0), all.toBytes());
  }

  /** Empty below the fourth level. */
  public Optional<Rise> rise() {
    return draft.find(Table.RISE.key(0), Rise::decode);
  }

  public void keepRise(Rise rise) {
    draft.put(Table.RISE.key(0), rise.toBytes());
  }

  public Searches searches() {
    return new Searches(draft);
  }

  /** Refuses a lane that does not exist. */
  public Reach reach(int lane, Timing timing) {
    return new Reach(
        this,
        timing,
        lane,
        lane(lane).sealedWindows(),
        treasury.bond() > 0 ? bondNumber() : 0,
        searches().complaintsOf(lane));
  }

  @Override
  public boolean canName(WindowRecord sealed, Timing timing) {
    return reach(sealed.lane(), timing).canName(sealed.window());
  }

  /** In all lanes, those whose windows a watch may still be waiting for, or searching. */
  public List<Complaint> liveComplaints(Timing timing) {
    return IntStream.range(0, laneCount())
        .boxed()
        .flatMap(lane -> reach(lane, timing).live().stream())
        .map(Complaints.Filed::complaint)
        .toList();
  }

  public void keepBlock(byte[] raw) {
    draft.put(Table.BLOCKS.key(now.height()), raw);
  }

  /** Returns the block's size. */
  public int dropBlock(long height) {
    int bytes =
        draft.find(Table.BLOCKS.key(height)).orElseThrow(MissingRecordException::new).length;
    draft.delete(Table.BLOCKS.key(height));
    return bytes;
  }

  /** The head that describes this state. */
  public Head head(long claimedBytes, Head.Kept kept) {
    Funds funds = treasury.funds();
    Status status =
        new Status(
            now.height(),
            now.blockHash(),
            now.timeMs(),
            now.utcMs(),
            treasury.standing(),
            funds.bondNumber(),
            funds.bond(),
            funds.hash(),
            keys,
            lanes.stream().map(Lane::status).toList(),
            convictions.head(),
            dockets.notices().head(),
            dockets.open(),
            amendments);
    List<Tenure> tenures =
        level < Level.FOURTH
            ? List.of()
            : IntStream.range(0, lanes.size()).mapToObj(this::tenureOf).toList();
    return new Head(
        status, funds, lanes.stream().map(Lane::log).toList(), claimedBytes, kept, level, tenures);
  }

  @Override
  public long timeMs() {
    return now.timeMs();
  }

  @Override
  public long height() {
    return now.height();
  }

  @Override
  public long bondNumber() {
    return treasury.bondNumber();
  }

  @Override
  public WindowState window(int lane, long window) {
    require(window >= 0, "there is no such window");
    return lane(lane)
        .window(window)
        .orElseGet(() -> new WindowState.Unreserved(lane, window, keys.keyFor(lane, window)));
  }

  @Override
  public Optional<OpenDemand> openDemand(Hash id) {
    return dockets.find(id).filter(Docket::isOpen).map(Docket::demand);
  }
}
