import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.spend.AttemptNumber;
import org.tallyway.spend.BankWord;
import org.tallyway.spend.ClaimState;
import org.tallyway.spend.Deadlines;
import org.tallyway.spend.Earmark;
import org.tallyway.spend.KeyRule;
import org.tallyway.spend.LedgerRule;
import org.tallyway.spend.LedgerRule.Verdict;
import org.tallyway.spend.Offers;
import org.tallyway.spend.OpenClaim;
import org.tallyway.spend.Presentation;
import org.tallyway.spend.Presentation.SealCheck;
import org.tallyway.spend.RulingRule;
import org.tallyway.spend.Settlement.Ending;
import org.tallyway.spend.Slot;

/**
 * Every order of events for one slot at banks with keys, with early grants. The product's rules are
 * used as they are. The proposed ones are {@link #takeUp}, {@link #passOver} and {@link #spoil}.
 */
final class Model {
  static final int A = 1;
  static final int B = 2;

  private static final Deadlines DEADLINES = Deadlines.STANDARD;
  private static final KeyRule KEYS = new KeyRule(DEADLINES, DEADLINES.shortestKeyLife());
  private static final Duration TICK = DEADLINES.clockSkew();
  private static final int TRANSIT = (int) DEADLINES.transit().dividedBy(TICK);
  private static final int LIFE = (int) DEADLINES.shortestKeyLife().dividedBy(TICK);
  private static final int ATTEMPTS = 2;
  private static final SealCheck NO_PROOF = SealCheck.NOT_MADE;

  /** What may be done about an orphan, beside taking it up with its own receipt. */
  enum Remedy {
    WAIT,
    PASS_OVER,
    SPOIL
  }

  /** Each leaves out one part of the rule, or breaks one of its assumptions. */
  enum Flaw {
    NONE,
    NO_ORPHANS,
    NOT_FOUND_FREES_AN_ORPHAN,
    ANOTHER_RECEIPT_REPLACES_AN_ORPHAN,
    CANCELLING_ENDS_AN_ORPHAN,
    TAKEN_UP_UNDER_A_NEW_KEY,
    TAKEN_UP_BY_ANY_RECEIPT,
    TAKEN_UP_WITHOUT_SHARING,
    EARMARK_REDRAWN_AS_TODAY,
    EARLY_SEND_OF_ANY_AGE,
    RESEND_OF_ANY_AGE,
    ANY_REFUSAL_FREES,
    ORPHAN_RULED_ON_AT_ONCE,
    SHORT_KEYS,
    CLOCKS_AN_HOUR_APART,
    PASSED_OVER_WITHOUT_A_RECORD,
    SPOILER_OF_ANY_AGE
  }

  enum Step {
    IDLE,
    READY,
    ON_THE_WAY,
    RELEASING,
    REJECTING
  }

  enum Role {
    FIRST,
    EARLY,
    RESENDER,
    SPOILER
  }

  /** What a bank keeps under a key. */
  enum Kept {
    NOTHING,
    PAID,
    NO_FUNDS,
    REJECTED
  }

  record Sender(Step step, Role role, long attempt, int leaf, int ticksLeft) {
    static final Sender IDLE = new Sender(Step.IDLE, Role.FIRST, 0, 0, 0);

    static Sender telling(Ending ending, long attempt) {
      Step step = ending == Ending.RELEASED ? Step.RELEASING : Step.REJECTING;
      return new Sender(step, Role.FIRST, attempt, 0, 0);
    }

    int code() {
      int kind = step.ordinal() * 4 + role.ordinal();
      return ((kind * 8 + codeOf(attempt)) * 3 + leaf) * 3 + ticksLeft;
    }
  }

  /**
   * Each key's true birth is at time zero on a calendar of its own.
   *
   * @param offered the leaf for which its leader, deposed or not, may still grant it
   * @param claiming the leaf of its early claim, which may reach the record at any time, or never
   */
  record Key(long attempt, int age, Kept atX, Kept atY, boolean paid, int offered, int claiming) {
    Key offering(int offered, int claiming) {
      return new Key(attempt, age, atX, atY, paid, offered, claiming);
    }

    Key keeping(boolean y, Kept kept) {
      boolean nowPaid = paid || kept == Kept.PAID;
      return new Key(attempt, age, y ? atX : kept, y ? kept : atY, nowPaid, offered, claiming);
    }

    long utcMillis(int lag) {
      return TICK.multipliedBy(age - lag).toMillis();
    }

    int code() {
      int lag = (int) (new AttemptNumber(attempt).ageMinutes(0) / TICK.toMinutes());
      int kept = (atX.ordinal() * 4 + atY.ordinal()) * 2 + (paid ? 1 : 0);
      return 1 + (((lag * 6 + age) * 32 + kept) * 3 + offered) * 3 + claiming;
    }
  }

  /** Sets of leaves are bit masks. */
  static final class State implements Slot, Cloneable {
    ClaimState claim = ClaimState.OPEN;
    int tied;
    long held;
    long earmarked;
    int guess;
    Key[] keys = {};
    Sender[] senders;
    int payments;
    int paidLeaves;
    int invited;
    Trace trace;

    State copy() {
      try {
        var next = (State) clone();
        next.keys = keys.clone();
        next.senders = senders.clone();
        return next;
      } catch (CloneNotSupportedException e) {
        throw new AssertionError(e);
      }
    }

    Code code() {
      long gateways = 0;
      for (int code : Arrays.stream(senders).mapToInt(Sender::code).sorted().toArray()) {
        gateways = gateways << 11 | code;
      }
      long rest = 0;
      for (Key key : keys) {
        rest = rest << 13 | key.code();
      }
      rest = ((rest << 3 | claim.ordinal()) << 3 | codeOf(held)) << 3 | codeOf(earmarked);
      for (int small : new int[] {tied, guess, payments, paidLeaves, invited}) {
        rest = rest << 2 | small;
      }
      return new Code(gateways, rest);
    }

    @Override
    public ClaimState state() {
      return claim;
    }

    @Override
    public Hash leaf() {
      return tied == 0 ? null : hash(tied);
    }

    @Override
    public long attempt() {
      return held;
    }

    @Override
    public boolean isUnderSeal() {
      return false;
    }

    @Override
    public boolean isBarred() {
      return false;
    }

    @Override
    public void take(ClaimState next, Hash leaf, long attempt, String bank) {
      claim = next;
      tied = (int) leaf.w0();
      held = attempt;
      earmarked = 0;
      guess = 0;
    }

    @Override
    public void become(ClaimState next) {
      claim = next;
      tied = next == ClaimState.OPEN ? 0 : tied;
      held = next.isHeld() ? held : 0;
    }

    @Override
    public void correctToExecuted(String bank) {
      become(ClaimState.EXECUTED);
    }

    @Override
    public void renumber(long attempt) {
      held = attempt;
    }

    @Override
    public void unbar() {}
  }

  record Code(long gateways, long rest) {
    @Override
    public int hashCode() {
      return Long.hashCode((gateways * 0x9E3779B97F4A7C15L + rest) * 0xC2B2AE3D27D4EB4FL);
    }
  }

  record Trace(Trace before, String event) {
    @Override
    public String toString() {
      return before == null ? event : before + "; " + event;
    }
  }

  record Result(int states, Optional<String> found) {}

  private final Remedy remedy;
  private final Flaw flaw;
  private final boolean twoBanks;
  private final boolean person;
  private final int worstLag;
  private final List<State> successors = new ArrayList<>();
  private int signed;

  /** Leaf A is paid at bank X. So is B, unless there are two banks. */
  Model(Remedy remedy, Flaw flaw, boolean twoBanks, boolean person) {
    this.remedy = remedy;
    this.flaw = flaw;
    this.twoBanks = twoBanks;
    this.person = person;
    worstLag = flaw == Flaw.CLOCKS_AN_HOUR_APART ? 2 : 1;
  }

  static State empty(int gateways) {
    var start = new State();
    start.senders = new Sender[gateways];
    Arrays.fill(start.senders, Sender.IDLE);
    return start;
  }

  /** The shard's leader is gone with an earmark of leaf A, which it never granted. */
  State orphaned(int gateways, int age) {
    State start = empty(gateways);
    earmark(start, A, 0);
    orphan(start);
    start.keys[0] = start.keys[0].offering(0, 0);
    for (int i = 0; i < age; i++) {
      tick(start);
    }
    return start;
  }

  /**
   * Breadth first, so the first state that {@code wanted} names has a shortest trace.
   *
   * @param signed the leaves whose receipts exist
   */
  Result search(State start, Function<State, String> wanted, int signed) {
    this.signed = signed;
    var seen = new HashSet<>(List.of(start.code()));
    var queue = new ArrayDeque<>(List.of(start));
    while (!queue.isEmpty()) {
      State state = queue.remove();
      String name = wanted.apply(state);
      if (name != null) {
        return new Result(seen.size(), Optional.of(name + ": " + state.trace));
      }
      successors.clear();
      steps(state);
      successors.stream().filter(next -> seen.add(next.code())).forEach(queue::add);
    }
    return new Result(seen.size(), Optional.empty());
  }

  static String breach(State s) {
    if (s.payments > 1) {
      return "executed twice";
    }
    if ((s.invited & s.paidLeaves) != 0) {
      return "executed, and invited to pay anew";
    }
    return s.claim == ClaimState.EXECUTED && s.tied != s.paidLeaves ? "wrong receipt paid" : null;
  }

  private void step(State from, String event, Consumer<State> change) {
    State next = from.copy();
    change.accept(next);
    for (int leaf = A; leaf <= B; leaf++) {
      Verdict verdict = LedgerRule.ask(next, hash(leaf), NO_PROOF);
      boolean unpaid = verdict == Verdict.SETTLED && next.claim != ClaimState.EXECUTED;
      next.invited |= unpaid || verdict == Verdict.CONFLICT ? leaf : 0;
    }
    next.trace = new Trace(from.trace, event);
    successors.add(next);
  }

  private void steps(State state) {
    step(state, "30 minutes pass", this::tick);
    leaderSteps(state);
    if (state.claim.isHeld() && keyOf(state, state.held).paid()) {
      step(state, "a look-up finds it", s -> LedgerRule.settle(s, s.held, Ending.EXECUTED));
    }
    for (int i = 0; i < state.senders.length; i++) {
      if (Arrays.asList(state.senders).indexOf(state.senders[i]) == i) {
        gatewaySteps(state, i);
      }
    }
  }

  private void leaderSteps(State state) {
    if (state.earmarked != 0) {
      step(state, "the leader is lost", this::orphan);
      // With no gap, an early claim is ahead of whatever its leader queued later.
      if (keyOf(state, state.earmarked).claiming() == 0) {
        step(state, "the earmark is withdrawn", Model::withdraw);
      }
    } else if (LedgerRule.mayEarmark(state) && state.keys.length < ATTEMPTS) {
      forLeavesAndLags(
          (leaf, lag) -> step(state, "earmark " + name(leaf), s -> earmark(s, leaf, lag)));
    }
    for (Key key : state.keys) {
      boolean behindNoOther = state.earmarked == 0 || state.earmarked == key.attempt();
      if (key.claiming() != 0 && behindNoOther) {
        step(
            state,
            "the early claim is applied",
            s -> {
              LedgerRule.claim(s, hash(key.claiming()), NO_PROOF, "", key.attempt());
              put(s, key.offering(0, 0));
            });
      }
    }
  }

  private void earmark(State s, int leaf, int lag) {
    long attempt = draw(s, lag, flaw == Flaw.EARMARK_REDRAWN_AS_TODAY);
    put(s, keyOf(s, attempt).offering(leaf, 0));
    s.earmarked = attempt;
    s.guess = leaf;
  }

  private void orphan(State s) {
    if (flaw != Flaw.NO_ORPHANS) {
      LedgerRule.orphan(s, new Earmark(SlotId.FIRST, hash(s.guess), "", s.earmarked));
    }
    s.earmarked = 0;
    s.guess = 0;
  }

  private static void withdraw(State s) {
    put(s, keyOf(s, s.earmarked).offering(0, 0));
    s.earmarked = 0;
    s.guess = 0;
  }

  private void gatewaySteps(State state, int me) {
    Sender sender = state.senders[me];
    if (sender.step() != Step.IDLE) {
      step(state, "a gateway dies", s -> s.senders[me] = Sender.IDLE);
    }
    switch (sender.step()) {
      case IDLE -> {
        forLeavesAndLags((leaf, lag) -> present(state, me, leaf, lag));
        if (state.claim.isHeld()) {
          withoutAReceipt(state, me);
        }
      }
      case READY -> leave(state, me, sender);
      case ON_THE_WAY -> arrive(state, me, sender);
      case RELEASING, REJECTING -> {
        Ending ending = sender.step() == Step.RELEASING ? Ending.RELEASED : Ending.REJECTED;
        step(
            state,
            "the ledger hears " + ending,
            s -> {
              LedgerRule.settle(s, sender.attempt(), ending);
              s.senders[me] = Sender.IDLE;
            });
      }
    }
  }

  private void present(State state, int me, int leaf, int lag) {
    if ((signed & leaf) == 0) {
      return;
    }
    for (Key key : state.keys) {
      if (key.offered() != 0) {
        step(state, name(leaf) + " is granted early", s -> grantEarly(s, me, key, leaf));
      }
    }
    // A rival that meets an earmark is applied as its withdrawal, or its orphaning, and then this.
    if (state.earmarked != 0) {
      return;
    }
    Verdict verdict = LedgerRule.ask(state, hash(leaf), NO_PROOF);
    boolean own = verdict == Verdict.OWN_ORPHAN;
    boolean other = verdict == Verdict.OTHER_ORPHAN;
    boolean replaces =
        (other && flaw == Flaw.ANOTHER_RECEIPT_REPLACES_AN_ORPHAN)
            || (own && flaw == Flaw.TAKEN_UP_UNDER_A_NEW_KEY);
    if ((verdict == Verdict.FREE || replaces) && state.keys.length < ATTEMPTS) {
      step(state, name(leaf) + " is claimed", s -> claim(s, me, leaf, lag));
    }
    if (verdict == Verdict.FREE || (own && flaw == Flaw.CANCELLING_ENDS_AN_ORPHAN)) {
      step(
          state,
          name(leaf) + " is cancelled",
          s -> LedgerRule.cancel(withoutOrphan(s), hash(leaf), NO_PROOF));
    }
    if (verdict == Verdict.IN_HAND) {
      step(state, name(leaf) + " is shared", s -> share(s, me, leaf));
    }
    if (own || (other && flaw == Flaw.TAKEN_UP_BY_ANY_RECEIPT)) {
      step(state, name(leaf) + " takes the orphan up", s -> takeUp(s, me, leaf));
    }
    if (other && remedy == Remedy.PASS_OVER) {
      step(state, name(leaf) + " is passed over", s -> passOver(s, leaf));
    }
  }

  private static State withoutOrphan(State s) {
    if (s.claim == ClaimState.ORPHAN) {
      LedgerRule.settle(s, s.held, Ending.RELEASED);
    }
    return s;
  }

  private static void claim(State s, int me, int leaf, int lag) {
    long attempt = draw(s, lag, false);
    if (LedgerRule.claim(withoutOrphan(s), hash(leaf), NO_PROOF, "", attempt) == Verdict.GRANTED) {
      s.senders[me] = new Sender(Step.READY, Role.FIRST, attempt, leaf, 0);
    }
  }

  private static void grantEarly(State s, int me, Key key, int leaf) {
    var earmark = new Earmark(SlotId.FIRST, hash(key.offered()), "", key.attempt());
    var offers = new Offers<Boolean>();
    offers.queued(earmark, true);
    var shown =
        new Presentation(SlotId.FIRST, hash(leaf), NO_PROOF, new Presentation.Claim("", -1));
    Presentation.Claim granted = offers.grant(shown, earmark, true);
    if (granted != null) {
      put(s, key.offering(0, leaf));
      s.senders[me] = new Sender(Step.READY, Role.EARLY, granted.attempt(), leaf, 0);
    }
  }

  private static void share(State s, int me, int leaf) {
    if (LedgerRule.share(s, s.held)) {
      s.senders[me] = new Sender(Step.READY, Role.RESENDER, s.held, leaf, 0);
    }
  }

  /**
   * Proposed: the guessed receipt makes its orphan an ordinary claim, shared, with the same key.
   */
  private void takeUp(State s, int me, int leaf) {
    s.take(ClaimState.HELD, hash(leaf), s.held, "");
    if (flaw == Flaw.TAKEN_UP_WITHOUT_SHARING) {
      s.senders[me] = new Sender(Step.READY, Role.RESENDER, s.held, leaf, 0);
    } else {
      share(s, me, leaf);
    }
  }

  /** Proposed: the slot is tied to the guess for good, so the other receipt may be issued anew. */
  private void passOver(State s, int leaf) {
    s.invited |= leaf;
    if (flaw != Flaw.PASSED_OVER_WITHOUT_A_RECORD) {
      s.become(ClaimState.HELD);
    }
  }

  /** Proposed: a request that can only be refused is sent under the orphan's key. */
  private static void spoil(State s, int me) {
    s.senders[me] = new Sender(Step.READY, Role.SPOILER, s.held, s.tied, 0);
  }

  private void withoutAReceipt(State state, int me) {
    boolean orphan = state.claim == ClaimState.ORPHAN;
    if (orphan && remedy == Remedy.SPOIL) {
      step(state, "a spoiler is made", s -> spoil(s, me));
    }
    if (orphan && flaw == Flaw.NOT_FOUND_FREES_AN_ORPHAN) {
      step(state, "not found", s -> s.senders[me] = Sender.telling(Ending.RELEASED, s.held));
    }
    Key key = keyOf(state, state.held);
    if (!person || key.paid()) {
      return;
    }
    long age = DEADLINES.rulingAge().toMillis();
    var open = new OpenClaim(SlotId.FIRST, "", state.held, age, OpenClaim.Attention.OVERDUE);
    for (int lag = 0; lag <= worstLag; lag++) {
      Duration wait =
          orphan && flaw == Flaw.ORPHAN_RULED_ON_AT_ONCE
              ? Duration.ZERO
              : KEYS.untilLastArrival(state.held, key.utcMillis(lag));
      for (Ending ruled : List.of(Ending.RELEASED, Ending.REJECTED)) {
        if (RulingRule.beforeAsking(ruled, open, RulingRule.Reach.OWN_RAIL, wait)
            .or(() -> RulingRule.afterAsking(ruled, BankWord.ABSENT, false))
            .isEmpty()) {
          step(state, "a person rules", s -> s.senders[me] = Sender.telling(ruled, s.held));
        }
      }
    }
  }

  private void leave(State state, int me, Sender sender) {
    step(state, "it is not sent", s -> hear(s, me, BankWord.NEVER, false));
    boolean may =
        switch (sender.role()) {
          case FIRST -> false;
          case EARLY -> flaw == Flaw.EARLY_SEND_OF_ANY_AGE;
          case RESENDER -> flaw == Flaw.RESEND_OF_ANY_AGE;
          case SPOILER -> flaw == Flaw.SPOILER_OF_ANY_AGE;
        };
    for (int lag = 0; lag <= worstLag; lag++) {
      may |= KEYS.mayLeave(sender.attempt(), keyOf(state, sender.attempt()).utcMillis(lag));
    }
    if (may) {
      // Once it has left, an early send is like any other first send.
      Role role = sender.role() == Role.EARLY ? Role.FIRST : sender.role();
      var sent = new Sender(Step.ON_THE_WAY, role, sender.attempt(), sender.leaf(), TRANSIT);
      step(state, what(sender) + " leaves", s -> s.senders[me] = sent);
    }
  }

  private void arrive(State state, int me, Sender sender) {
    for (BankWord word : List.of(BankWord.NEVER, BankWord.REJECTED)) {
      step(
          state, "one copy is turned away", s -> hear(s, me, word, flaw == Flaw.ANY_REFUSAL_FREES));
    }
    boolean y = twoBanks && sender.leaf() == B;
    Key key = keyOf(state, sender.attempt());
    Kept before = y ? key.atY() : key.atX();
    if (before == Kept.NOTHING && sender.role() != Role.SPOILER) {
      step(
          state,
          what(sender) + " is executed",
          s -> {
            put(s, key.keeping(y, Kept.PAID));
            s.payments++;
            s.paidLeaves |= sender.leaf();
            s.senders[me] = Sender.IDLE;
          });
    }
    for (Kept refusal : List.of(Kept.NO_FUNDS, Kept.REJECTED)) {
      if (before == Kept.NOTHING || before == refusal) {
        boolean frees = refusal == Kept.NO_FUNDS || sender.role() == Role.SPOILER;
        step(
            state,
            what(sender) + " gets a kept refusal",
            s -> {
              put(s, key.keeping(y, refusal));
              hear(s, me, frees ? BankWord.NEVER : BankWord.REJECTED, true);
            });
      }
    }
  }

  private static void hear(State s, int me, BankWord word, boolean kept) {
    Sender sender = s.senders[me];
    boolean first = sender.role() == Role.FIRST || sender.role() == Role.EARLY;
    s.senders[me] =
        first || KeyRule.holdsForAll(word, kept)
            ? Sender.telling(word.ending(), sender.attempt())
            : Sender.IDLE;
  }

  private void tick(State s) {
    int life = LIFE - (flaw == Flaw.SHORT_KEYS ? 1 : 0);
    for (Key key : s.keys) {
      Key kept =
          key.age() + 1 < life ? key : key.keeping(false, Kept.NOTHING).keeping(true, Kept.NOTHING);
      int age = Math.min(key.age() + 1, LIFE + 1);
      put(
          s,
          new Key(
              key.attempt(),
              age,
              kept.atX(),
              kept.atY(),
              key.paid(),
              key.offered(),
              key.claiming()));
    }
    for (int i = 0; i < s.senders.length; i++) {
      Sender was = s.senders[i];
      if (was.step() == Step.ON_THE_WAY) {
        s.senders[i] =
            was.ticksLeft() == 0
                ? Sender.IDLE
                : new Sender(
                    was.step(), was.role(), was.attempt(), was.leaf(), was.ticksLeft() - 1);
      }
    }
  }

  private interface LeafAndLag {
    void accept(int leaf, int lag);
  }

  private void forLeavesAndLags(LeafAndLag each) {
    for (int lag = 0; lag <= worstLag; lag++) {
      each.accept(A, lag);
      each.accept(B, lag);
    }
  }

  /** The model writes each attempt's place in the bits of its rail. */
  private static long draw(State s, int lag, boolean shared) {
    var born = new AttemptNumber((s.keys.length + 1L) << 48).bornAt(-lag * TICK.toMillis());
    long attempt = (shared ? born.shared() : born).bits();
    s.keys = Arrays.copyOf(s.keys, s.keys.length + 1);
    put(s, new Key(attempt, 0, Kept.NOTHING, Kept.NOTHING, false, 0, 0));
    return attempt;
  }

  private static int codeOf(long attempt) {
    return (int) ((attempt >>> 48) * 2 + (attempt & 1));
  }

  private static Key keyOf(State s, long attempt) {
    return s.keys[(int) (attempt >>> 48) - 1];
  }

  private static void put(State s, Key key) {
    s.keys[(int) (key.attempt() >>> 48) - 1] = key;
  }

  private static Hash hash(int leaf) {
    return new Hash(leaf, 0, 0, 0);
  }

  private static String name(int leaf) {
    return leaf == A ? "A" : "B";
  }

  private static String what(Sender sender) {
    return sender.role() == Role.SPOILER ? "the spoiler" : name(sender.leaf());
  }
}
