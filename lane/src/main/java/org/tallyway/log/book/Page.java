package org.tallyway.log.book;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.tallyway.client.payout.Remarks;
import org.tallyway.client.payout.WaitReason;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.Run;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.spend.Fact;
import org.tallyway.spend.Offsets;
import org.tallyway.spend.OutcomeRule;

/**
 * Where 1,024 consecutive slots stand: a byte for each, its bank while it is unfinished, and more
 * for the few that need it.
 */
final class Page implements Wire {
  static final int SLOTS = Run.SLOTS;

  /** The time of news that format version 2 logged, which has none. */
  static final long UNDATED = 0;

  /** Decisions that are logged within this long of a page's first share its time. */
  private static final long SHARED_TIME_MS = 1000;

  /** Zero, which is {@code UNKNOWN}, marks a slot that the book does not have. */
  private static final int OUTCOME = 0x07;

  private static final int URGENT = 0x08;
  private static final int ASKED = 0x10;
  private static final int HANDED_BACK = 0x20;
  private static final int STOPPED = 0x40;
  private static final int AWAITS_REF = 0x80;
  private static final PaymentOutcome[] OUTCOMES = PaymentOutcome.values();

  private final long number;
  private final byte[] states = new byte[SLOTS];
  private final int[] bankOf = new int[SLOTS];
  private final List<String> banks = new ArrayList<>();

  /** For the slots whose age does not count from the page's time. */
  private final Map<Integer, Long> sinceUtcMs = new TreeMap<>();

  private final Map<Integer, Long> markedUtcMs = new TreeMap<>();
  private final Map<Integer, Remarks> remarks = new TreeMap<>();

  /** How payments that the book does not have yet stand, if some of their money came back. */
  private final Map<Integer, Change> early = new TreeMap<>();

  /** The unfinished slots that are {@linkplain Handling#plain plain}. */
  private final BitSet plain = new BitSet();

  /** Those in {@link Stage#EXECUTED}. */
  private final BitSet executed = new BitSet();

  /** The slots that were never cleared. */
  private final BitSet uncleared = new BitSet();

  /** The slots of each named batch. */
  private final Map<String, BitSet> batches = new LinkedHashMap<>();

  /** Those whose batch is cancelled. It is not stored, and only a page that is read has it. */
  private final BitSet inCancelledBatch = new BitSet();

  /** The unfinished slots that were cancelled by their ids. */
  private final BitSet cancelling = new BitSet();

  /** The unfinished slots that a stop has caught, and that nobody has resumed. */
  private final BitSet heldBack = new BitSet();

  private int used;
  private long loggedUtcMs;

  /**
   * The slots of batches that were cleared at about {@link #releasedUtcMs}, and share that time.
   */
  private final BitSet released = new BitSet();

  private long releasedUtcMs;

  Page(long number) {
    this.number = number;
  }

  static long numberOf(long slot) {
    return slot / SLOTS;
  }

  static Page decode(long number, Decoder in) {
    var page = new Page(number);
    page.loggedUtcMs = in.number();
    page.used = StateBytes.decode(in, page.states);
    page.banks.addAll(in.list(Integer.MAX_VALUE, from -> from.text(Genesis.MAX_NAME_BYTES)));
    for (int at = 0; at < page.used; at++) {
      if (page.isUnfinished(at)) {
        page.bankOf[at] = in.number(page.banks.size() - 1);
      }
    }
    decodeTimes(in, page.sinceUtcMs);
    // Format version 2 ends here.
    if (in.remaining() > 0) {
      decodeTimes(in, page.markedUtcMs);
      for (int left = in.number(SLOTS); left > 0; left--) {
        page.remarks.put(in.number(SLOTS - 1), Remarks.decode(in));
      }
      if (in.remaining() > 0) {
        Change.decodeAll(in).forEach(page::keepEarly);
      }
      if (in.remaining() > 0) {
        page.plain.or(Offsets.decode(in));
        page.executed.or(Offsets.decode(in));
      }
      if (in.remaining() > 0) {
        page.uncleared.or(Offsets.decode(in));
        page.released.or(Offsets.decode(in));
        page.releasedUtcMs = in.number();
        for (int left = in.number(SLOTS); left > 0; left--) {
          page.batches.put(in.text(Origin.MAX_BATCH_BYTES), Offsets.decode(in));
        }
      }
      if (in.remaining() > 0) {
        page.cancelling.or(Offsets.decode(in));
      }
      if (in.remaining() > 0) {
        page.heldBack.or(Offsets.decode(in));
      }
    }
    return page;
  }

  private static void decodeTimes(Decoder in, Map<Integer, Long> times) {
    for (int left = in.number(SLOTS); left > 0; left--) {
      times.put(in.number(SLOTS - 1), in.number());
    }
  }

  @Override
  public void encode(Encoder out) {
    StateBytes.encode(out.number(loggedUtcMs), states, used);
    out.list(isFinished() ? List.of() : banks, Encoder::text);
    for (int at = 0; at < used; at++) {
      if (isUnfinished(at)) {
        out.number(bankOf[at]);
      }
    }
    for (Map<Integer, Long> times : List.of(sinceUtcMs, markedUtcMs)) {
      out.number(times.size());
      times.forEach((at, utcMs) -> out.number(at).number(utcMs));
    }
    out.number(remarks.size());
    remarks.forEach((at, given) -> out.number(at).put(given));
    boolean ordered = !cancelling.isEmpty() || !heldBack.isEmpty();
    boolean braked = ordered || !uncleared.isEmpty() || !batches.isEmpty();
    boolean flagged = braked || !plain.isEmpty() || !executed.isEmpty();
    if (flagged || !early.isEmpty()) {
      Change.encodeAll(out, List.copyOf(early.values()));
    }
    if (flagged) {
      Offsets.encode(out, plain);
      Offsets.encode(out, executed);
    }
    if (braked) {
      Offsets.encode(out, uncleared);
      Offsets.encode(out, released);
      out.number(releasedUtcMs);
      out.number(batches.size());
      batches.forEach((name, slots) -> Offsets.encode(out.text(name), slots));
    }
    if (ordered) {
      Offsets.encode(out, cancelling);
    }
    if (!heldBack.isEmpty()) {
      Offsets.encode(out, heldBack);
    }
  }

  long number() {
    return number;
  }

  Optional<Tracked> get(long slot) {
    return states[index(slot)] == 0 ? Optional.empty() : Optional.of(tracked(index(slot)));
  }

  /** Whether it is unfinished, and may name another decision. */
  boolean mayFollow(long slot) {
    return isUnfinished(index(slot)) && !plain.get(index(slot));
  }

  boolean hasAll(BitSet offsets) {
    for (int at = offsets.nextSetBit(0); at >= 0; at = offsets.nextSetBit(at + 1)) {
      if (states[at] == 0) {
        return false;
      }
    }
    return true;
  }

  BitSet unfinished() {
    var found = new BitSet(used);
    for (int at = 0; at < used; at++) {
      if (isUnfinished(at)) {
        found.set(at);
      }
    }
    return found;
  }

  /** Does nothing to a slot that it has, so a command may be applied again. */
  void add(long slot, Handling handling, long utcMs) {
    if (!begin(index(slot), handling)) {
      return;
    }
    // The page's time never moves, or a later decision would make the earlier ones young again.
    if (loggedUtcMs == UNDATED) {
      loggedUtcMs = utcMs;
    } else if (Math.abs(utcMs - loggedUtcMs) > SHARED_TIME_MS) {
      sinceUtcMs.put(index(slot), utcMs);
    }
  }

  void ask(long slot, Handling handling, long utcMs) {
    int at = index(slot);
    if (begin(at, handling) || (isUnfinished(at) && !has(at, ASKED))) {
      flag(at, flagsOf(handling), HANDED_BACK);
      sinceUtcMs.put(at, utcMs);
    }
  }

  /**
   * Gives the event, if the outcome or the remarks changed. Only a person's word follows a final
   * outcome.
   */
  Optional<Change> take(Note note, long utcMs) {
    int at = index(note.slot());
    if (!isUnfinished(at)) {
      Optional<WaitReason> listing =
          note.remarks().reason().filter(reason -> reason.outcome() == PaymentOutcome.PAID);
      if (listing.isPresent()
          && note.outcome() == PaymentOutcome.UNKNOWN
          && outcome(at) == PaymentOutcome.PAID) {
        return finish(new Change(note.slot(), PaymentOutcome.PAID, remarks(at).with(listing)));
      }
      // Of a disputed return, the person agrees with the ledger that it is paid.
      boolean stays =
          outcome(at).isCarriedOut()
              || remarks(at).reason().equals(Optional.of(WaitReason.ENTRY_LOST));
      PaymentOutcome agreed = stays ? outcome(at) : PaymentOutcome.PAID;
      return note.next() == Note.Next.RESUME && isOpen(at)
          ? finish(new Change(note.slot(), agreed, remarks(at).with(Optional.empty())))
          : Optional.empty();
    }
    if (OutcomeRule.hasEnded(note.outcome())) {
      return finish(new Change(note.slot(), note.outcome(), note.remarks()));
    }
    if (uncleared.get(at) && note.next() != Note.Next.RESUME && note.next() != Note.Next.CANCEL) {
      return Optional.empty();
    }
    Change before = standing(at);
    boolean isNews =
        switch (note.next()) {
          case DOUBT -> outcome(at) == PaymentOutcome.NOT_SENT;
          case WITNESS -> outcome(at) == PaymentOutcome.NOT_SENT && !has(at, STOPPED);
          default -> note.outcome() != outcome(at);
        };
    if (isNews && note.outcome() != PaymentOutcome.UNKNOWN) {
      flag(at, note.outcome().ordinal(), OUTCOME & ~note.outcome().ordinal());
      executed.clear(at);
      remarks.remove(at);
      markedUtcMs.remove(at);
    }
    follow(at, note.next(), utcMs);
    note.remarks()
        .reason()
        .filter(reason -> fits(at, reason))
        .map(reason -> Remarks.ofBank(note.remarks().bankCode(), 0).with(Optional.of(reason)))
        .ifPresent(listing -> remarks.put(at, listing));
    if (utcMs != UNDATED && (stage(at) == Stage.IN_DOUBT || stage(at) == Stage.STOPPED)) {
      markedUtcMs.putIfAbsent(at, utcMs);
    }
    return Optional.of(standing(at)).filter(after -> !after.equals(before));
  }

  /**
   * Does nothing unless the slot still waits for a verdict, and gives the event if there is one.
   */
  Optional<Change> judge(long slot, Verdicts.Finding finding, long since) {
    int at = index(slot);
    if (!isAwaiting(at)) {
      return Optional.empty();
    } else if (finding == Verdicts.Finding.OVER_LIMIT) {
      remarks.put(at, Remarks.waiting(WaitReason.OVER_LIMIT));
      return Optional.of(standing(at));
    }
    uncleared.clear(at);
    flag(at, finding == Verdicts.Finding.QUEUE ? HANDED_BACK : 0, 0);
    releasedUtcMs = released.isEmpty() ? since : releasedUtcMs;
    if (Math.abs(since - releasedUtcMs) > SHARED_TIME_MS) {
      sinceUtcMs.put(at, since);
    } else {
      released.set(at);
    }
    return Optional.empty();
  }

  Page withCancelled(Predicate<String> isCancelled) {
    batches.forEach(
        (name, slots) -> {
          if (slots.stream().anyMatch(this::isUnfinished) && isCancelled.test(name)) {
            inCancelledBatch.or(slots);
          }
        });
    return this;
  }

  Stream<Tracked> inBatch(String name, BatchCounts.Unsent part, long fromSlot) {
    return from(fromSlot)
        .filter(batches.getOrDefault(name, new BitSet())::get)
        .filter(
            at ->
                outcome(at) == PaymentOutcome.NOT_SENT
                    && isAwaiting(at) == (part == BatchCounts.Unsent.AWAITING))
        .mapToObj(this::tracked);
  }

  Map<String, BatchCounts> batchCounts() {
    Map<String, BatchCounts> all = new LinkedHashMap<>();
    batches.forEach(
        (name, slots) -> {
          var counts = new BatchCounts();
          for (int at = slots.nextSetBit(0); at >= 0; at = slots.nextSetBit(at + 1)) {
            boolean awaiting = isAwaiting(at);
            boolean caught = heldBack.get(at) && tracked(at).isOverLimit();
            counts.count(outcome(at), awaiting, caught || (!awaiting && isHeld(at)));
          }
          counts.noteReleased(slots.intersects(released) ? releasedUtcMs : 0);
          all.put(name, counts);
        });
    return all;
  }

  private boolean isHeld(int at) {
    return uncleared.get(at) && outcome(at) == PaymentOutcome.NOT_SENT && !executed.get(at);
  }

  private boolean isAwaiting(int at) {
    return isHeld(at) && remarks(at).reason().isEmpty();
  }

  /** Takes a fact that ends payments, and gives the slots whose outcome it has changed. */
  BitSet end(Fact fact, PaymentOutcome outcome, Remarks given, Consumer<Change> overturned) {
    var ended = new BitSet(fact.offsets().length());
    for (int at = fact.offsets().nextSetBit(0); at >= 0; at = fact.offsets().nextSetBit(at + 1)) {
      if (states[at] == 0 || !OutcomeRule.replaces(fact.kind(), outcome(at))) {
        continue;
      }
      if (fact.kind() == Fact.Kind.EXECUTED && isUnfinished(at) && !plain.get(at)) {
        executed.set(at);
      } else {
        boolean bearsOnOthers = !isUnfinished(at) || !plain.get(at);
        finish(at, outcome, given);
        ended.set(at);
        if (bearsOnOthers) {
          overturned.accept(standing(at));
        }
      }
    }
    return ended;
  }

  private void follow(int at, Note.Next next, long utcMs) {
    switch (next) {
      case NO_CHANGE, DOUBT, TURN, WITNESS -> {}
      case CANCEL -> cancelling.set(at);
      case GO_ON -> {
        if (stage(at) == Stage.STOPPED && remarks(at).reason().isEmpty() && !heldBack.get(at)) {
          flag(at, 0, STOPPED);
          markedUtcMs.remove(at);
        }
      }
      case CARRY -> flag(at, HANDED_BACK, AWAITS_REF);
      case HURRY -> flag(at, HANDED_BACK | URGENT, AWAITS_REF);
      case STOP -> flag(at, STOPPED, 0);
      case HOLD_BACK -> {
        flag(at, STOPPED, 0);
        heldBack.set(at);
      }
      case AWAIT_REF -> flag(at, HANDED_BACK | AWAITS_REF, 0);
      case RESUME -> {
        if (tracked(at).isResumable()) {
          flag(at, HANDED_BACK, STOPPED | AWAITS_REF);
          heldBack.clear(at);
          uncleared.clear(at);
          sinceUtcMs.put(at, utcMs);
          markedUtcMs.remove(at);
          remarks.remove(at);
        }
      }
      case REDATE -> {
        sinceUtcMs.put(at, Math.min(since(at), utcMs));
        if (releasedUtcMs > utcMs) {
          released.clear(at);
        }
        markedUtcMs.computeIfPresent(at, (_, marked) -> Math.min(marked, utcMs));
      }
    }
  }

  /** A reason may be stale by the time it is applied, as after a person has resumed the payout. */
  private boolean fits(int at, WaitReason reason) {
    return has(at, ASKED)
        && reason.outcome() == outcome(at)
        && (outcome(at) != PaymentOutcome.NOT_SENT || has(at, STOPPED));
  }

  void keepEarly(Change change) {
    early.put(index(change.slot()), change);
  }

  Optional<Change> takeEarly(long slot) {
    return Optional.ofNullable(early.remove(index(slot)));
  }

  /** Whether it tells of a part that came back. */
  boolean hasPart() {
    return remarks.values().stream().anyMatch(each -> each.returnedMinor() > 0)
        || early.values().stream().anyMatch(Change::hasPart);
  }

  LongStream returned() {
    return IntStream.range(0, used)
        .filter(at -> outcome(at) == PaymentOutcome.RETURNED)
        .mapToLong(at -> number * SLOTS + at);
  }

  /** Those that came back, whole or in part. */
  LongStream withMoneyBack() {
    LongStream parts =
        remarks.entrySet().stream()
            .filter(each -> each.getValue().returnedMinor() > 0)
            .mapToLong(each -> number * SLOTS + each.getKey());
    return LongStream.concat(returned(), parts).sorted().distinct();
  }

  /** Sets a final outcome, and gives the event if that is a change. */
  Optional<Change> finish(Change change) {
    int at = index(change.slot());
    if (!isUnfinished(at) && standing(at).equals(change)) {
      return Optional.empty();
    }
    finish(at, change.outcome(), change.remarks());
    return Optional.of(change);
  }

  private void finish(int at, PaymentOutcome outcome, Remarks given) {
    states[at] = (byte) ((states[at] & ASKED) | outcome.ordinal());
    plain.clear(at);
    cancelling.clear(at);
    heldBack.clear(at);
    executed.clear(at);
    forget(sinceUtcMs, at);
    forget(markedUtcMs, at);
    if (given.equals(Remarks.NONE)) {
      forget(remarks, at);
    } else {
      remarks.put(at, given);
    }
  }

  /** The maps are nearly always empty, and then the key need not be boxed. */
  private static void forget(Map<Integer, ?> bySlot, int at) {
    if (!bySlot.isEmpty()) {
      bySlot.remove(at);
    }
  }

  boolean isFinished() {
    int at = 0;
    while (at < used && !isUnfinished(at)) {
      at++;
    }
    return at == used;
  }

  /** The slots from one on that are unfinished or wait for a person, in order. */
  Stream<Tracked> open(long fromSlot) {
    return from(fromSlot).filter(this::isOpen).mapToObj(this::tracked);
  }

  /** Those that are unfinished, and may name another decision. */
  Stream<Tracked> followers(long fromSlot) {
    return from(fromSlot).filter(at -> isUnfinished(at) && !plain.get(at)).mapToObj(this::tracked);
  }

  /** Those that were cancelled by their ids, and have not ended. */
  Stream<Tracked> cancelledById(long fromSlot) {
    return from(fromSlot).filter(cancelling::get).mapToObj(this::tracked);
  }

  Stream<Tracked> in(Group group, long fromSlot) {
    return from(fromSlot)
        .filter(this::isOpen)
        .filter(at -> stage(at) == group.stage() && bank(at).equals(group.bank()))
        .filter(at -> remarks(at).reason().equals(group.reason()))
        .mapToObj(this::tracked);
  }

  /** Its share of each group. This runs for every page written, so it allocates little. */
  Map<Group, Share> shares() {
    final class Sum {
      int count;
      long firstSlot;
      long since = Long.MAX_VALUE;
    }
    Map<Group, Sum> sums = new LinkedHashMap<>();
    var usual = new Sum[banks.size()][Stage.values().length];
    for (int at = 0; at < used; at++) {
      if (isOpen(at) && !isAwaiting(at)) {
        Optional<WaitReason> reason = remarks(at).reason();
        Stage stage = stage(at);
        Sum sum = reason.isEmpty() ? usual[bankOf[at]][stage.ordinal()] : null;
        if (sum == null) {
          var group = new Group(bank(at), stage, reason);
          sum = sums.computeIfAbsent(group, _ -> new Sum());
          if (reason.isEmpty()) {
            usual[bankOf[at]][stage.ordinal()] = sum;
          }
        }
        if (sum.count++ == 0) {
          sum.firstSlot = number * SLOTS + at;
        }
        sum.since = Math.min(sum.since, since(at));
      }
    }
    Map<Group, Share> shares = new LinkedHashMap<>();
    sums.forEach((group, sum) -> shares.put(group, new Share(sum.count, sum.firstSlot, sum.since)));
    return shares;
  }

  private Stage stage(int at) {
    if (!isUnfinished(at)) {
      return Stage.FINISHED;
    } else if (executed.get(at)) {
      return Stage.EXECUTED;
    } else if (outcome(at) != PaymentOutcome.NOT_SENT) {
      return outcome(at) == PaymentOutcome.AT_BANK ? Stage.AT_BANK : Stage.IN_DOUBT;
    } else if (isHeld(at)) {
      return Stage.UNCLEARED;
    } else if (!has(at, ASKED)) {
      return has(at, HANDED_BACK) ? Stage.WITH_HOLDER : Stage.NEW;
    } else if (has(at, STOPPED)) {
      return Stage.STOPPED;
    } else if (has(at, AWAITS_REF)) {
      return Stage.AWAITING_REF;
    } else if (!has(at, HANDED_BACK)) {
      return Stage.IN_HAND;
    }
    return has(at, URGENT) ? Stage.TO_HURRY : Stage.TO_CARRY;
  }

  private boolean begin(int at, Handling handling) {
    if (states[at] != 0) {
      return false;
    }
    bankOf[at] = banks.indexOf(handling.bank());
    if (bankOf[at] < 0) {
      bankOf[at] = banks.size();
      banks.add(handling.bank());
    }
    states[at] = (byte) (PaymentOutcome.NOT_SENT.ordinal() | flagsOf(handling));
    plain.set(at, handling.plain());
    if (!handling.isCleared()) {
      uncleared.set(at);
    }
    if (!handling.origin().batch().isEmpty()) {
      batches.computeIfAbsent(handling.origin().batch(), _ -> new BitSet()).set(at);
    }
    used = Math.max(used, at + 1);
    return true;
  }

  private static int flagsOf(Handling handling) {
    return switch (handling.wish()) {
      case RECEIPT -> 0;
      case PAYOUT -> ASKED;
      case INSTANT_PAYOUT -> ASKED | URGENT;
    };
  }

  private IntStream from(long slot) {
    return IntStream.range(Math.clamp(slot - number * SLOTS, 0, used), used);
  }

  private boolean isOpen(int at) {
    return isUnfinished(at) || remarks(at).reason().isPresent();
  }

  private String bank(int at) {
    return isUnfinished(at) ? banks.get(bankOf[at]) : "";
  }

  private boolean isUnfinished(int at) {
    return states[at] != 0 && !OutcomeRule.hasEnded(outcome(at));
  }

  private boolean has(int at, int flag) {
    return (states[at] & flag) != 0;
  }

  private void flag(int at, int set, int cleared) {
    states[at] = (byte) ((states[at] | set) & ~cleared);
  }

  private PaymentOutcome outcome(int at) {
    // A finished slot is never urgent, so that bit alone is the ninth outcome.
    int low = states[at] & OUTCOME;
    return OUTCOMES[low == 0 ? states[at] & URGENT : low];
  }

  private Remarks remarks(int at) {
    return remarks.isEmpty() ? Remarks.NONE : remarks.getOrDefault(at, Remarks.NONE);
  }

  /**
   * A batch's payout may also have the time at which it was logged, which is no part of its age.
   */
  private long since(int at) {
    if (released.get(at)) {
      return Math.max(releasedUtcMs, sinceUtcMs.isEmpty() ? 0 : sinceUtcMs.getOrDefault(at, 0L));
    }
    return sinceUtcMs.isEmpty() ? loggedUtcMs : sinceUtcMs.getOrDefault(at, loggedUtcMs);
  }

  private Change standing(int at) {
    return new Change(number * SLOTS + at, outcome(at), remarks(at));
  }

  private Tracked tracked(int at) {
    return new Tracked(
        number * SLOTS + at,
        bank(at),
        outcome(at),
        remarks(at),
        has(at, ASKED),
        has(at, HANDED_BACK),
        has(at, STOPPED),
        heldBack.get(at),
        has(at, AWAITS_REF),
        uncleared.get(at) || (inCancelledBatch.get(at) && outcome(at) == PaymentOutcome.NOT_SENT),
        !uncleared.get(at) && (inCancelledBatch.get(at) || cancelling.get(at)),
        since(at),
        markedUtcMs.isEmpty() ? since(at) : markedUtcMs.getOrDefault(at, since(at)),
        has(at, URGENT),
        List.of());
  }

  private static int index(long slot) {
    return (int) (slot % SLOTS);
  }
}
