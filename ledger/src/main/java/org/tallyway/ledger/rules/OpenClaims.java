package org.tallyway.ledger.rules;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.tallyway.client.control.Freeze;
import org.tallyway.ledger.store.ClaimSources;
import org.tallyway.ledger.store.ClaimStore;
import org.tallyway.ledger.store.StoredSlot;
import org.tallyway.ledger.store.WholeClaim;
import org.tallyway.ledgerapi.DoubtQuery;
import org.tallyway.ledgerapi.HeldAttempt;
import org.tallyway.ledgerapi.ShardFreezes;
import org.tallyway.protocol.payment.Run;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.spend.AttemptNumber;
import org.tallyway.spend.ClaimState;
import org.tallyway.spend.OpenClaim;
import org.tallyway.spend.Settlement;

/**
 * Says which held claims are in doubt, and when to ask their banks. It goes by this replica's clock
 * and by what gateways tell it, so none of it is replicated, and it changes no claim.
 */
public final class OpenClaims {
  private static final int GRANTS_NAMED = 500;
  private static final long GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(OpenClaim.GRACE_MILLIS);

  /** No gateway waits longer for a bank's answer. */
  private static final long LONGEST_REQUEST_MILLIS = 25_000;

  private final ClaimStore store;
  private final LongSupplier nanoTime;
  private final AwaitedRulings awaited;
  private final Attendance attendance = new Attendance();
  private final Grace grace = new Grace(attendance);
  private final Map<String, Pending> pendingByBank = new HashMap<>();

  private final SweepTurns turns = new SweepTurns();
  private OptionalLong resumedAt = OptionalLong.empty();

  /** When a run was last looked through, and how soon each bank could have a claim for a sweep. */
  private record Look(long at, Map<String, Long> nanosByBank, long leastNanos) {
    boolean hasAny(DoubtQuery query, long now) {
      return now - at >= leastNanos
          && query.banks().stream()
              .map(nanosByBank::get)
              .anyMatch(nanos -> nanos != null && now - at >= nanos);
    }
  }

  /** Each is younger than the grace, so no claim that came after it is overdue. */
  private final Map<Run, Look> looks = new HashMap<>();

  public OpenClaims(ClaimStore store, LongSupplier nanoTime) {
    this.store = store;
    this.nanoTime = nanoTime;
    awaited = new AwaitedRulings(store);
  }

  /** Notes that a gateway is waiting for these slots' banks. */
  public void noteAttended(List<SlotId> slots) {
    attendance.note(slots, nanoTime.getAsLong());
  }

  /**
   * These slots' claims whose gateways seem to be lost, and whose banks may be asked now. Those of
   * the slots that a rollback has barred are listed for a person from now on.
   */
  public List<OpenClaim> unattended(List<SlotId> slots) {
    long now = nanoTime.getAsLong();
    List<OpenClaim> found = new ArrayList<>();
    for (SlotId slot : slots) {
      awaited.add(slot);
      WholeClaim claim = store.page(slot.run()).whole(slot.offset());
      if (claim != null
          && claim.isHeld()
          && !AttemptNumber.isForgotten(claim.attempt())
          && grace.attention(slot, claim, now) != OpenClaim.Attention.ATTENDED
          && (mayEndAnyMoment(slot, claim.bank(), claim.ageMillis(now))
              || takeTurnToAsk(slot, claim.bank()))) {
        attendance.noteLost(slot, now);
        found.add(describe(slot, claim));
      }
    }
    return found;
  }

  /** Notes that the banks have these attempts. One that is no longer held is passed over. */
  public void notePending(List<HeldAttempt> attempts) {
    long now = nanoTime.getAsLong();
    forgetUnswept(now);
    for (HeldAttempt told : attempts) {
      WholeClaim claim = store.page(told.slot().run()).whole(told.slot().offset());
      if (claim != null && claim.isHeld() && claim.attempt() == told.attempt()) {
        boolean lost =
            attendance.wasLost(told.slot())
                || grace.attention(told.slot(), claim, now) != OpenClaim.Attention.ATTENDED;
        pendingByBank
            .computeIfAbsent(claim.bank(), _ -> new Pending())
            .add(told.slot(), undisturbedMillis(claim, now), lost, now);
      }
    }
  }

  /**
   * Gateways now drop the barred transfers from the files that have not left, and only an enquiry
   * shows that. So the pauses between enquiries start afresh.
   */
  public void noteResumed() {
    long now = nanoTime.getAsLong();
    resumedAt = OptionalLong.of(now);
    pendingByBank.values().forEach(pending -> pending.makeAllDue(now));
    looks.clear();
  }

  /** The greatest number if this replica has seen no resumption. */
  public long millisSinceResumed() {
    return resumedAt.isEmpty()
        ? Decoder.MAX_NUMBER
        : TimeUnit.NANOSECONDS.toMillis(nanoTime.getAsLong() - resumedAt.getAsLong());
  }

  private long undisturbedMillis(WholeClaim claim, long now) {
    long age = claim.ageMillis(now);
    return resumedAt.isEmpty()
        ? age
        : Math.min(age, TimeUnit.NANOSECONDS.toMillis(now - resumedAt.getAsLong()));
  }

  /** Puts these attempts back in doubt. */
  public void noteNotPending(List<HeldAttempt> attempts) {
    attempts.forEach(
        told -> pendingByBank.values().forEach(pending -> pending.remove(told.slot())));
  }

  /**
   * The claims that a query asks for, of those whose grace is over. A person also gets the ended
   * payments that are in doubt again.
   */
  public List<OpenClaim> doubts(DoubtQuery query) {
    long now = nanoTime.getAsLong();
    forgetUnswept(now);
    if (query.banks().isEmpty()) {
      Stream<OpenClaim> claims =
          held(query, (slot, claim) -> isOverdue(slot, claim) && !isPending(slot, claim.bank()))
              .stream()
              .map(this::forAPerson);
      Stream<OpenClaim> returns =
          store.returns().inDoubt().tailSet(query.from()).stream()
              .limit(query.limit())
              .map(slot -> OpenClaim.ofReturn(slot, store.bankOf(slot)));
      Stream<OpenClaim> unpresented =
          awaited.from(query.from(), query.limit()).stream().map(this::onTheSlot);
      return Stream.of(claims, returns, unpresented, reopened(query.from()).limit(query.limit()))
          .flatMap(Function.identity())
          .sorted(Comparator.comparing(OpenClaim::slot))
          .limit(query.limit())
          .toList();
    }
    // A sweep names its banks, and fences an orphan at once.
    query.banks().stream()
        .map(pendingByBank::get)
        .filter(Objects::nonNull)
        .forEach(pending -> pending.swept(now));
    looks.values().removeIf(look -> now - look.at >= GRACE_NANOS);
    turns.forgetOld(now);
    return held(
            query, run -> hasAnyToDeal(run, query, now), (slot, claim) -> deal(slot, claim, now))
        .stream()
        .map(OpenClaim::overdue)
        .toList();
  }

  /** The claims that a query asks for, of those that their banks have. */
  public List<OpenClaim> atBank(DoubtQuery query) {
    forgetUnswept(nanoTime.getAsLong());
    return held(query, (slot, claim) -> isPending(slot, claim.bank()));
  }

  /** The held claims that a freeze covers. */
  public ShardFreezes.Granted under(Freeze freeze) {
    var count = new AtomicLong();
    var query =
        new DoubtQuery(
            freeze.bank().isEmpty() ? List.of() : List.of(freeze.bank()),
            SlotId.FIRST,
            GRANTS_NAMED + 1);
    List<OpenClaim> first = held(query, (_, _) -> count.incrementAndGet() <= GRANTS_NAMED);
    return new ShardFreezes.Granted(count.get(), first.stream().map(OpenClaim::slot).toList());
  }

  /** Whether any claim that this replica applied by then is still held. */
  public boolean holdsAnyFrom(long moment) {
    return store.heldSince(moment, _ -> false, _ -> 0, (_, _) -> true) > 0;
  }

  public long countOverdue() {
    long now = nanoTime.getAsLong();
    forgetUnswept(now);
    return reopened(SlotId.FIRST).count()
        + store.returns().inDoubt().size()
        + store.heldSince(
            now - GRACE_NANOS,
            attendance::knows,
            run -> pendingByBank.values().stream().mapToInt(pending -> pending.countIn(run)).sum(),
            (slot, claim) -> !isPending(slot, claim.bank()) && isOverdue(slot, claim));
  }

  OpenClaim describe(SlotId slot, WholeClaim claim) {
    long now = nanoTime.getAsLong();
    ClaimSources.Source source = store.sources().of(slot);
    return new OpenClaim(
        slot,
        claim.bank(),
        claim.attempt(),
        claim.ageMillis(now),
        grace.attention(slot, claim, now),
        source.sender(),
        source.predatesRails());
  }

  boolean isOverdue(SlotId slot, WholeClaim claim) {
    return grace.attention(slot, claim, nanoTime.getAsLong()) == OpenClaim.Attention.OVERDUE;
  }

  /** Whether a gateway is at work on the claim, or its bank has said that it has it. */
  boolean isUnderWay(OpenClaim claim) {
    long now = nanoTime.getAsLong();
    forgetUnswept(now);
    SlotId slot = claim.slot();
    WholeClaim held = Objects.requireNonNull(store.page(slot.run()).whole(slot.offset()));
    return (!claim.isOverdue() && !grace.isUsualOneOver(slot, held, now))
        || isPending(slot, claim.bank());
  }

  /**
   * Whether a claim seems under way only because this replica applied it as it started, however
   * long it has been in doubt.
   */
  boolean onlySeemsNew(SlotId slot, long startedAt) {
    WholeClaim claim = store.page(slot.run()).whole(slot.offset());
    long now = nanoTime.getAsLong();
    return claim != null
        && claim.grantedAt() - startedAt <= 0
        && attendance.silenceNanos(slot, claim.grantedAt(), now) == now - claim.grantedAt()
        && !isPending(slot, claim.bank());
  }

  /**
   * Whether the caller should ask the bank about a held claim. If so, others should not.
   *
   * @param waits whether the caller has a cash-out that waits for it
   */
  boolean takeTurnToAsk(OpenClaim claim, boolean waits) {
    return (waits && mayEndAnyMoment(claim.slot(), claim.bank(), claim.ageMillis()))
        || takeTurnToAsk(claim.slot(), claim.bank());
  }

  /**
   * A look-up calls a transfer pending while the bank is still at work on its request. That is no
   * word that it will settle later, so whoever waits for it need not wait for the sweeps' pause.
   */
  private boolean mayEndAnyMoment(SlotId slot, String bank, long ageMillis) {
    Pending pending = pendingByBank.get(bank);
    return pending != null && pending.isStray(slot) && ageMillis < LONGEST_REQUEST_MILLIS;
  }

  void ended(Settlement settlement, WholeClaim held) {
    if (settlement.ending() == Settlement.Ending.RELEASED) {
      grace.released(settlement.slot(), held, nanoTime.getAsLong());
    }
    turns.ended(settlement.slot(), nanoTime.getAsLong());
    Pending pending = pendingByBank.get(held.bank());
    if (pending != null) {
      pending.remove(settlement.slot());
    }
  }

  /** No attempt is held, so a ruling is on the slot. */
  private Stream<OpenClaim> reopened(SlotId from) {
    return store.lateAcceptances().all().tailSet(from).stream()
        .filter(slot -> new StoredSlot(store, slot, 0).isReopened())
        .map(this::onTheSlot);
  }

  private OpenClaim onTheSlot(SlotId slot) {
    return new OpenClaim(
        slot, store.bankOf(slot), AttemptNumber.FORGOTTEN.bits(), 0, OpenClaim.Attention.OVERDUE);
  }

  /** Under the bar, the first question is what else became of the slot. */
  private OpenClaim forAPerson(OpenClaim held) {
    boolean barred =
        store.bar().covers(held.slot())
            && new StoredSlot(store, held.slot(), nanoTime.getAsLong()).state() == ClaimState.HELD;
    return barred
        ? new OpenClaim(
            held.slot(),
            held.bank(),
            AttemptNumber.FORGOTTEN.bits(),
            held.ageMillis(),
            held.attention())
        : held;
  }

  private boolean takeTurnToAsk(SlotId slot, String bank) {
    Pending pending = pendingByBank.get(bank);
    return pending == null || pending.takeTurn(slot, nanoTime.getAsLong());
  }

  private boolean isPending(SlotId slot, String bank) {
    Pending pending = pendingByBank.get(bank);
    return pending != null && pending.contains(slot);
  }

  /** Once no gateway serves a bank, nobody would ever hear how its payments ended. */
  private void forgetUnswept(long now) {
    pendingByBank.values().removeIf(pending -> pending.isUnswept(now));
  }

  /**
   * Sweeps come ten times a second, and all that is at the banks is held. So a run is looked
   * through again only once one of its claims could be dealt.
   */
  private boolean hasAnyToDeal(Run run, DoubtQuery query, long now) {
    Look last = looks.get(run);
    if (last != null && !last.hasAny(query, now)) {
      return false;
    }
    Map<String, Long> nanosByBank = new HashMap<>();
    store
        .page(run)
        .forEachHeld(
            (offset, claim) ->
                nanosByBank.merge(
                    claim.bank(), nanosUntilDue(run.slot(offset), claim, now), Math::min));
    long least = nanosByBank.values().stream().min(Long::compare).orElse(Long.MAX_VALUE);
    var look = new Look(now, nanosByBank, least);
    // An earmark can become an orphan at any time.
    if (store.earmarks().isEmpty()) {
      looks.put(run, look);
    }
    return look.hasAny(query, now);
  }

  private long nanosUntilDue(SlotId slot, WholeClaim claim, long now) {
    Pending pending = pendingByBank.get(claim.bank());
    return Math.max(
        claim.isOrphan() ? 0 : grace.nanosLeft(slot, claim, now),
        Math.max(
            turns.nanosLeft(slot, now), pending == null ? 0 : pending.nanosAtLeast(slot, now)));
  }

  private boolean deal(SlotId slot, WholeClaim claim, long now) {
    boolean due = nanosUntilDue(slot, claim, now) == 0 && takeTurnToAsk(slot, claim.bank());
    if (due) {
      turns.deal(slot, claim.bank(), now);
    }
    return due;
  }

  private List<OpenClaim> held(DoubtQuery query, BiPredicate<SlotId, WholeClaim> wanted) {
    return held(query, _ -> true, wanted);
  }

  private List<OpenClaim> held(
      DoubtQuery query, Predicate<Run> mayHaveAny, BiPredicate<SlotId, WholeClaim> wanted) {
    var found = new ArrayList<OpenClaim>();
    Optional<Run> next = store.nextWithHeld(query.from().run(), query::wants);
    while (next.isPresent() && found.size() < query.limit()) {
      Run run = next.get();
      next = store.nextWithHeld(new Run(run.lane(), run.number() + 1), query::wants);
      if (!mayHaveAny.test(run)) {
        continue;
      }
      store
          .page(run)
          .forEachHeld(
              (offset, claim) -> {
                SlotId slot = run.slot(offset);
                if (found.size() < query.limit()
                    && query.wants(claim.bank())
                    && slot.compareTo(query.from()) >= 0
                    && wanted.test(slot, claim)) {
                  found.add(describe(slot, claim));
                }
              });
    }
    return found;
  }
}
