package org.tallyway.ledger.store;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.ledger.store.OrderResult.Change;
import org.tallyway.ledgerapi.ShardFreezes;
import org.tallyway.protocol.amendment.ShardMap;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.Run;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Act;
import org.tallyway.runtime.store.ActList;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/**
 * One shard's claims. Changes collect in cached pages, and all changed pages are written together
 * with the applied index, so the store always holds the state after some whole command. A claim
 * costs no call to the store of its own. Used on one loop.
 */
public final class ClaimStore {
  /**
   * Enough that a page is seldom written before its holds have come and its check has shrunk it.
   */
  private static final int CHANGED_PAGES_LIMIT = 1024;

  /** Over 3 s of whole claims at 300,000 a second, in about 100 MB. */
  private static final int CACHED_PAGES_LIMIT = 1024;

  private final KeyValue store;
  private final LongSupplier nanoTime;
  private final ClaimedReceipts receipts;
  private final OpenPages open;
  private final History history;
  private final Bar bar;
  private final Facts facts;
  private final Returns returns;
  private final Earmarks earmarks;
  private final Rejections rejections;
  private final BankRegister banks;
  private final Departures departures;
  private final ClaimSources sources;
  private final ParkedSlots parked;
  private final ParkedSlots cancelling;
  private final TakeBacks takeBacks;
  private final StoredFreezes freezes;
  private final ActList acts;
  private final OrderChain orders;
  private final LostOrders lostOrders;
  private final LatePayers latePayers;
  private final LateAcceptances lateAcceptances;
  private final LastWords lastWords;
  private final GatewayProcesses gateways;
  private final LinkedHashMap<Run, Page> cache = new LinkedHashMap<>(16, 0.75f, true);
  private final NavigableMap<Run, Page> changed = new TreeMap<>();

  /** For each lane, the windows whose check has begun. */
  private final long[] begunWindows = new long[Genesis.MAX_LANES];

  /** For each lane, the runs whose check has finished. */
  private final long[] checkedRuns = new long[Genesis.MAX_LANES];

  /** For each lane, the runs whose bundles are deleted. */
  private final long[] clearedRuns = new long[Genesis.MAX_LANES];

  private long appliedIndex;
  private @Nullable Origin origin;
  private @Nullable ShardMap grownMap;

  public ClaimStore(KeyValue store, LongSupplier nanoTime) {
    this.store = store;
    this.nanoTime = nanoTime;
    byte[] position = store.get(Keys.POSITION.first());
    if (position != null) {
      appliedIndex = Decoder.parse(position, this::readPosition);
    }
    byte[] founded = store.get(Keys.ORIGIN.first());
    origin = founded == null ? null : Decoder.parse(founded, Origin::decode);
    byte[] map = store.get(Keys.MAP.first());
    grownMap = map == null ? null : Decoder.parse(map, ShardMap::decode);
    receipts = new ClaimedReceipts(store);
    open = new OpenPages(store, nanoTime.getAsLong());
    history = new History(store, this::appliedIndex);
    bar = new Bar(store);
    rejections = new Rejections(store);
    facts = new Facts(store, history, bar, rejections);
    lastWords = new LastWords(store, history);
    gateways = new GatewayProcesses(store, history);
    returns = new Returns(store, history, bar, facts, lastWords);
    earmarks = new Earmarks(store);

    banks = new BankRegister(store);
    departures = new Departures(store);
    sources = new ClaimSources(store);
    orders = new OrderChain(store, history);
    lostOrders = new LostOrders(store);
    parked = new ParkedSlots(store, Keys.PARKED, orders.noting(Change.PARKED, Change.UNPARKED));
    cancelling =
        new ParkedSlots(
            store, Keys.CANCELLING, orders.noting(Change.CANCELLING, Change.NO_LONGER_CANCELLING));
    takeBacks = new TakeBacks(store);
    freezes = new StoredFreezes(store);
    acts = new ActList(store, Keys.ACTS.first()[0]);
    latePayers = new LatePayers(store, history, orders);
    lateAcceptances = new LateAcceptances(store);
  }

  public long appliedIndex() {
    return appliedIndex;
  }

  /** Empty until the group's first entry. */
  public Optional<Origin> origin() {
    return Optional.ofNullable(origin == null && appliedIndex > 0 ? Origin.UNNAMED : origin);
  }

  public void found(Origin learned) {
    origin = origin().map(own -> own.after(learned)).orElse(learned);
  }

  /** Empty until the group has followed a growth of the ledger. */
  public Optional<ShardMap> grownMap() {
    return Optional.ofNullable(grownMap);
  }

  public void follow(ShardMap heard) {
    if (grownMap == null || heard.count() > grownMap.count()) {
      grownMap = heard;
    }
  }

  public History history() {
    return history;
  }

  public Facts facts() {
    return facts;
  }

  public void closeFacts(long utcMs) {
    facts.close(utcMs, returns.lastNumber());
  }

  /**
   * A cancellation that may not be told yet gets no number, or all later facts would wait for it.
   */
  public void closeFacts(long utcMs, long linksCopied) {
    facts.closeCopied(utcMs, returns.lastNumber(), orders.count(), linksCopied);
  }

  public Returns returns() {
    return returns;
  }

  public Earmarks earmarks() {
    return earmarks;
  }

  public Departures departures() {
    return departures;
  }

  public ClaimSources sources() {
    return sources;
  }

  public ParkedSlots parked() {
    return parked;
  }

  /** Those whose cancellations met a doubt. The log's next claim completes the cancellation. */
  public ParkedSlots cancelling() {
    return cancelling;
  }

  public TakeBacks takeBacks() {
    return takeBacks;
  }

  public StoredFreezes freezes() {
    return freezes;
  }

  public ActList acts() {
    return acts;
  }

  public OrderChain orders() {
    return orders;
  }

  public LostOrders lostOrders() {
    return lostOrders;
  }

  /** A resumption from before the chain got no cancellation back. */
  public void beginOrders() {
    if (orders.count() == 0 && bar.windows() > 0) {
      lostOrders.widen(bar.byLane());
    }
    orders.begin();
  }

  public void takeFreezes(ShardFreezes.Offer offer) {
    if (freezes.isNews(offer)) {
      freezes.take(offer);
      orders.add(new OrderResult.FreezesTaken(offer));
    }
  }

  public void record(Act act) {
    acts.add(act);
    orders.add(new OrderResult.ActRecorded(new ActList.Placed(acts.lastPlace(), act)));
  }

  /** Puts back an act that a rollback took. */
  public void restore(ActList.Placed placed) {
    acts.restore(placed).ifPresent(put -> orders.add(new OrderResult.ActRecorded(put)));
  }

  public void doubtOrders(OrderResult.SomeLost lost) {
    lostOrders.widen(lost.windows());
    if (lost.freezes()) {
      freezes.doubt(ShardFreezes.Lack.RESUMED);
    }
    orders.add(lost);
  }

  public LatePayers latePayers() {
    return latePayers;
  }

  public LateAcceptances lateAcceptances() {
    return lateAcceptances;
  }

  public LastWords lastWords() {
    return lastWords;
  }

  public GatewayProcesses gateways() {
    return gateways;
  }

  public BankRegister banks() {
    return banks;
  }

  public Rejections rejections() {
    return rejections;
  }

  public Bar bar() {
    return bar;
  }

  /** A forgotten check may have begun in any barred window, so each needs proofs from now on. */
  public void resume(Resumption order) {
    facts.closeAsOfLastTime();
    history.resume(order.era(), order.boardHeight());
    bar.raise(order.reservedWindows());
    for (int lane = 0; lane < order.reservedWindows().size(); lane++) {
      begin(lane, order.reservedWindows().get(lane));
    }
  }

  public ClaimedReceipts receipts() {
    return receipts;
  }

  /** A run's page. Whoever changes it calls {@link #changed} before asking for another. */
  public Page page(Run run) {
    Page page = cache.get(run);
    if (page == null) {
      page = changed.containsKey(run) ? changed.get(run) : load(run);
      cache.put(run, page);
      if (cache.size() > CACHED_PAGES_LIMIT) {
        cache.pollFirstEntry();
      }
    }
    return page;
  }

  /** Empty text if it is not known, as for a claim that the first release shrank. */
  public String bankOf(SlotId slot) {
    Page page = page(slot.run());
    WholeClaim claim = page.whole(slot.offset());
    return claim == null ? page.shrunkBank(slot.offset()) : claim.bank();
  }

  /** The first pages that hold anything, from one run up to another, leaving the cache as it is. */
  public List<Page> pages(Run from, Run end, int limit) {
    var runs = new TreeSet<Run>();
    store.scan(
        Keys.PAGE.of(from),
        Keys.PAGE.of(end),
        (key, _) -> runs.add(Keys.runOf(key)) && runs.size() < limit);
    runs.addAll(changed.subMap(from, end).keySet());
    return runs.stream()
        .limit(limit)
        .map(run -> changed.containsKey(run) ? changed.get(run) : load(run))
        .toList();
  }

  public void changed(Page page) {
    if (changed.put(page.run(), page) == null && !isChecked(page.run())) {
      open.unchecked.add(page.run());
    }
  }

  /** Whether a watch has begun to check the run's window. */
  public boolean isBegun(Run run) {
    return run.number() < begunRuns(run.lane());
  }

  public long begunRuns(int lane) {
    return Run.firstOf(begunWindows[lane]);
  }

  public boolean isChecked(Run run) {
    return run.number() < checkedRuns[run.lane()];
  }

  public void begin(int lane, long windows) {
    begunWindows[lane] = Math.max(begunWindows[lane], windows);
  }

  /** The lane's unchecked runs below {@code endRun} that hold claims, in order. A live view. */
  public SortedSet<Run> unchecked(int lane, long endRun) {
    return open.unchecked.subSet(new Run(lane, 0), new Run(lane, endRun));
  }

  public int uncheckedRuns() {
    return open.unchecked.size();
  }

  /** Marks runs as checked. Each of them that holds claims must be among the changed pages. */
  public void checked(int lane, long endRun) {
    unchecked(lane, endRun).clear();
    receipts.checked(lane, endRun);
    checkedRuns[lane] = Math.max(checkedRuns[lane], endRun);
  }

  /** The first run from {@code from} on that may hold a claim for a wanted bank. */
  public Optional<Run> nextWithHeld(Run from, Predicate<String> wantedBank) {
    Optional<Run> written =
        first(open.held.tailMap(from), note -> note.banks().stream().anyMatch(wantedBank));
    Optional<Run> unwritten = first(changed.tailMap(from), Page::hasHeld);
    return Stream.concat(written.stream(), unwritten.stream()).min(Comparator.naturalOrder());
  }

  /** A stream would first count the whole view, for each run of a scan. */
  private static <T> Optional<Run> first(Map<Run, T> view, Predicate<T> wanted) {
    for (Map.Entry<Run, T> each : view.entrySet()) {
      if (wanted.test(each.getValue())) {
        return Optional.of(each.getKey());
      }
    }
    return Optional.empty();
  }

  /**
   * How many claims have been held since before a moment, and pass a test. To spare the disk, a
   * stored page's claims are taken to pass, but for the number {@code excused}, unless its run is
   * {@code inQuestion}.
   */
  public long heldSince(
      long moment,
      Predicate<Run> inQuestion,
      ToIntFunction<Run> excused,
      BiPredicate<SlotId, WholeClaim> test) {
    var count = new AtomicLong();
    var toRead = new ArrayList<>(changed.values());
    open.held.forEach(
        (run, held) -> {
          if (changed.containsKey(run) || held.lastGrantAt() - moment > 0) {
            return;
          }
          if (inQuestion.test(run)) {
            toRead.add(page(run));
          } else {
            count.addAndGet(held.count() - excused.applyAsInt(run));
          }
        });
    toRead.removeIf(page -> !page.mayHoldAnyFrom(moment));
    for (Page page : toRead) {
      page.forEachHeld(
          (offset, claim) -> {
            if (claim.grantedAt() - moment <= 0 && test.test(page.run().slot(offset), claim)) {
              count.incrementAndGet();
            }
          });
    }
    return count.get();
  }

  /** Ends a command. */
  public void applied(long index) {
    appliedIndex = index;
    if (changed.size() >= CHANGED_PAGES_LIMIT) {
      writeBack();
    }
  }

  /** Writes every change to the store, which still has to flush it. Call it between commands. */
  public void writeBack() {
    Batch batch = receipts.takeUnwritten();
    long now = nanoTime.getAsLong();
    for (Page page : changed.values()) {
      batch.putLater(Keys.PAGE.of(page.run()), page.copy()::toBytes);
      open.note(page, now, batch);
    }
    changed.clear();
    if (origin != null) {
      batch.put(Keys.ORIGIN.first(), origin.toBytes());
    }
    if (grownMap != null) {
      batch.put(Keys.MAP.first(), grownMap.toBytes());
    }
    history.writeTo(batch);
    bar.writeTo(batch);
    facts.writeTo(batch);
    returns.writeTo(batch);
    earmarks.writeTo(batch);
    rejections.writeTo(batch);
    banks.writeTo(batch);
    departures.writeTo(batch);
    sources.writeTo(batch);
    parked.writeTo(batch);
    cancelling.writeTo(batch);
    takeBacks.writeTo(batch);
    freezes.writeTo(batch);
    acts.writeTo(batch);
    orders.writeTo(batch);
    lostOrders.writeTo(batch);
    latePayers.writeTo(batch);
    lateAcceptances.writeTo(batch);
    lastWords.writeTo(batch);
    gateways.writeTo(batch);
    var position = new Encoder().u8(Wire.VERSION).number(appliedIndex);
    for (int lane = 0; lane < Genesis.MAX_LANES; lane++) {
      position.number(begunWindows[lane]).number(checkedRuns[lane]);
      if (clearedRuns[lane] < checkedRuns[lane]) {
        batch.deleteRange(
            Keys.BUNDLE.of(lane, clearedRuns[lane] * Run.SLOTS),
            Keys.BUNDLE.of(lane, checkedRuns[lane] * Run.SLOTS));
        clearedRuns[lane] = checkedRuns[lane];
      }
    }
    store.write(batch.put(Keys.POSITION.first(), position.toArray()));
  }

  private long readPosition(Decoder in) {
    long index = in.number();
    for (int lane = 0; lane < Genesis.MAX_LANES; lane++) {
      begunWindows[lane] = in.number();
      checkedRuns[lane] = in.number();
      clearedRuns[lane] = checkedRuns[lane];
    }
    return index;
  }

  private Page load(Run run) {
    // An unchecked run with no note has no page, which saves the look-up for every new run.
    byte[] stored =
        isChecked(run) || open.unchecked.contains(run) ? store.get(Keys.PAGE.of(run)) : null;
    if (stored == null) {
      return new Page(run);
    }
    OpenPages.Held held = open.held.get(run);
    return Page.parse(run, stored, held == null ? 0 : held.lastGrantAt());
  }
}
