package org.tallyway.spend;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.spend.LedgerRule.Verdict;
import org.tallyway.spend.Presentation.SealCheck;

/**
 * Every order of events for one slot under the real {@link LedgerRule}, {@link Offers} and {@link
 * PayerRule}. Each weakening misuses them in one way.
 *
 * <p>The operator may guess or sign either of two leaves. Two leaders each queue commands, and any
 * command may be lost, whether or not its leader knows. A leader may go on granting after the other
 * has taken over. A gateway may die, or be late, at any step, since no step has to happen.
 */
class EarmarkModelTest {
  private static final int COMMANDS = 4;
  private static final int LEADERS = 2;
  private static final List<Integer> LEAVES = List.of(1, 2);
  private static final String BANK = "bank";
  private static final SealCheck NO_PROOF = SealCheck.NOT_MADE;

  enum Weakening {
    NONE,
    GRANT_BEFORE_QUORUM,
    GRANT_BEHIND_A_RIVAL,
    GRANT_TWICE,
    GRANT_ANY_LEAF,
    GRANT_WITHOUT_KEEPING_THE_RECEIPT,
    NO_ORPHANS_AFTER_ANOTHER_LEADER,
    NO_ORPHANS_AFTER_A_GAP,
    RELEASE_WITHOUT_FENCE,
    ORPHAN_SHUTS_OUT_OTHERS,
    RELEASED_ORPHAN_KEEPS_ITS_LEAF
  }

  enum Breach {
    PAID_TWICE,
    /** The ledger's last word on a leaf differs from the bank's. */
    FALSE_ANSWER,
    NO_EVIDENCE,
    /** A receipt is refused for good, though no other was ever presented. */
    REFUSED_FOR_A_GUESS
  }

  @Test
  void theRuleBreaksNothing() {
    var search = new Search(Weakening.NONE);
    assertThat(search.run(EnumSet.allOf(Breach.class))).isEmpty();
    assertThat(search.paidEarlyAsOrphan).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "GRANT_BEFORE_QUORUM, PAID_TWICE",
    "GRANT_BEHIND_A_RIVAL, PAID_TWICE",
    "GRANT_TWICE, PAID_TWICE",
    "GRANT_ANY_LEAF, FALSE_ANSWER",
    "GRANT_WITHOUT_KEEPING_THE_RECEIPT, NO_EVIDENCE",
    "NO_ORPHANS_AFTER_ANOTHER_LEADER, PAID_TWICE",
    "NO_ORPHANS_AFTER_A_GAP, PAID_TWICE",
    "RELEASE_WITHOUT_FENCE, PAID_TWICE",
    "ORPHAN_SHUTS_OUT_OTHERS, REFUSED_FOR_A_GUESS",
    "RELEASED_ORPHAN_KEEPS_ITS_LEAF, REFUSED_FOR_A_GUESS"
  })
  void eachWeakeningIsCaught(Weakening weakening, Breach expected) {
    assertThat(new Search(weakening).run(Set.of(expected))).contains(expected);
  }

  private enum Type {
    EARMARK,
    CLAIM,
    EARLY_CLAIM,
    CANCEL,
    WITHDRAW
  }

  private record Entry(Type type, int leaf, int attempt) {}

  private record Grant(int leaf, int attempt) {}

  /** What a leader has queued, and whether it has seen that stand, however long ago. */
  private record Offered(Earmark earmark, boolean seenApplied) {}

  /** Sets of leaves, attempts and leaders are bit masks. */
  private static final class State {
    List<List<Entry>> queues = List.of(List.of(), List.of());
    @Nullable Offered[] offers = new Offered[LEADERS];
    List<Grant> grants = List.of();
    PaperSlot slot = new PaperSlot(PaperSlot.Snapshot.EMPTY);
    int lastLeader;
    int gaps;
    int commands;
    int fenced;
    int executed;
    int paidLeaves;
    int payments;
    int presented;
    int kept;
    int refused;

    State copy() {
      var next = new State();
      next.queues = queues;
      next.offers = offers.clone();
      next.grants = grants;
      next.slot = new PaperSlot(slot.snapshot());
      next.lastLeader = lastLeader;
      next.gaps = gaps;
      next.commands = commands;
      next.fenced = fenced;
      next.executed = executed;
      next.paidLeaves = paidLeaves;
      next.payments = payments;
      next.presented = presented;
      next.kept = kept;
      next.refused = refused;
      return next;
    }

    List<Object> key() {
      return List.of(
          queues,
          grants,
          Arrays.asList(offers.clone()),
          slot.snapshot(),
          Arrays.toString(
              new int[] {
                lastLeader,
                gaps,
                commands,
                fenced,
                executed,
                paidLeaves,
                payments,
                presented,
                kept,
                refused
              }));
    }

    /** Lets a leader's real offers hear of something. */
    void withOffers(int leader, Consumer<Offers<Boolean>> call) {
      var real = new Offers<Boolean>();
      Offered offered = offers[leader];
      if (offered != null) {
        real.queued(offered.earmark(), true);
      }
      call.accept(real);
      offers[leader] = real.has(SlotId.FIRST) ? offered : null;
    }

    void queue(int leader, Entry entry) {
      setQueue(leader, plus(queues.get(leader), entry));
    }

    Entry dequeue(int leader) {
      List<Entry> queue = queues.get(leader);
      setQueue(leader, List.copyOf(queue.subList(1, queue.size())));
      return queue.getFirst();
    }

    private void setQueue(int leader, List<Entry> queue) {
      var all = new ArrayList<>(queues);
      all.set(leader, queue);
      queues = all;
    }
  }

  private static Hash hash(int leaf) {
    return new Hash(leaf, 0, 0, 0);
  }

  private static Earmark earmarkOf(int leaf, int attempt) {
    return new Earmark(SlotId.FIRST, hash(leaf), BANK, attempt);
  }

  private static <T> List<T> plus(List<T> list, T item) {
    var longer = new ArrayList<>(list);
    longer.add(item);
    return longer;
  }

  private static final class Search {
    private final Weakening weak;
    private final Set<Object> seen = new HashSet<>();
    private final ArrayDeque<State> frontier = new ArrayDeque<>();
    private final Set<Breach> found = EnumSet.noneOf(Breach.class);
    private boolean paidEarlyAsOrphan;

    Search(Weakening weak) {
      this.weak = weak;
    }

    Set<Breach> run(Set<Breach> enough) {
      frontier.add(new State());
      while (!frontier.isEmpty() && Collections.disjoint(found, enough)) {
        State state = frontier.remove();
        judge(state);
        for (int leader = 0; leader < LEADERS; leader++) {
          leaderSteps(state, leader);
        }
        bankSteps(state);
      }
      return found;
    }

    private void step(State from, Consumer<State> change) {
      State next = from.copy();
      change.accept(next);
      if (seen.add(next.key())) {
        frontier.add(next);
      }
    }

    private void judge(State s) {
      if (s.payments > 1) {
        found.add(Breach.PAID_TWICE);
      }
      if ((s.refused & s.paidLeaves) != 0
          || (s.slot.state == ClaimState.EXECUTED && !hash(s.paidLeaves).equals(s.slot.leaf))) {
        found.add(Breach.FALSE_ANSWER);
      }
      if ((s.paidLeaves & ~s.kept) != 0) {
        found.add(Breach.NO_EVIDENCE);
      }
      if (s.refused != 0 && s.refused == s.presented && s.slot.state != ClaimState.CANCELLED) {
        found.add(Breach.REFUSED_FOR_A_GUESS);
      }
      paidEarlyAsOrphan |= s.slot.state == ClaimState.ORPHAN && s.payments == 1;
    }

    private void leaderSteps(State state, int leader) {
      if (state.commands < COMMANDS) {
        for (int leaf : LEAVES) {
          step(state, s -> earmark(s, leader, leaf));
          step(state, s -> rival(s, leader, Type.CLAIM, leaf));
          step(state, s -> rival(s, leader, Type.CANCEL, leaf));
          step(state, s -> grantEarly(s, leader, leaf, true));
          step(state, s -> grantEarly(s, leader, leaf, false));
        }
        step(state, s -> rival(s, leader, Type.WITHDRAW, 0));
      }
      if (!state.queues.get(leader).isEmpty()) {
        step(state, s -> apply(s, leader, s.dequeue(leader)));
        step(
            state,
            s -> {
              var _ = s.dequeue(leader);
              s.gaps |= 1 << leader;
            });
      }
    }

    private static void earmark(State s, int leader, int leaf) {
      if (s.offers[leader] == null) {
        s.offers[leader] = new Offered(earmarkOf(leaf, ++s.commands), false);
        s.queue(leader, new Entry(Type.EARMARK, leaf, s.commands));
      }
    }

    private void rival(State s, int leader, Type type, int leaf) {
      s.presented |= leaf;
      s.queue(leader, new Entry(type, leaf, ++s.commands));
      if (weak != Weakening.GRANT_BEHIND_A_RIVAL) {
        s.withOffers(leader, offers -> offers.queuedRival(SlotId.FIRST));
      }
    }

    private void grantEarly(State s, int leader, int leaf, boolean synced) {
      Offered offered = s.offers[leader];
      if (offered == null) {
        return;
      }
      Hash shown = weak == Weakening.GRANT_ANY_LEAF ? offered.earmark().leaf() : hash(leaf);
      var presented =
          new Presentation(SlotId.FIRST, shown, NO_PROOF, new Presentation.Claim(BANK, -1));
      Earmark applied =
          offered.seenApplied() || weak == Weakening.GRANT_BEFORE_QUORUM ? offered.earmark() : null;
      boolean saidSynced = synced || weak == Weakening.GRANT_WITHOUT_KEEPING_THE_RECEIPT;
      s.withOffers(
          leader,
          offers -> {
            Presentation.Claim claim = offers.grant(presented, applied, saidSynced);
            if (claim != null) {
              s.commands++;
              s.presented |= leaf;
              s.kept |= synced ? leaf : 0;
              s.queue(leader, new Entry(Type.EARLY_CLAIM, leaf, (int) claim.attempt()));
              tell(s, leaf, -1, new SlotState.GrantedEarly(claim.attempt()));
            }
          });
      if (weak == Weakening.GRANT_TWICE) {
        s.offers[leader] = offered;
      }
    }

    private static void tell(State s, int leaf, int presented, SlotState reply) {
      if (PayerRule.afterClaim(reply, true) == PayerRule.Step.SEND) {
        s.grants = plus(s.grants, new Grant(leaf, (int) PayerRule.attemptIn(reply, presented)));
      }
    }

    /** A leader's number stands for the link of its last entry, and -1 for that of a lost one. */
    private void apply(State s, int leader, Entry entry) {
      boolean gap = (s.gaps & (1 << leader)) != 0 && weak != Weakening.NO_ORPHANS_AFTER_A_GAP;
      int lastLink = weak == Weakening.NO_ORPHANS_AFTER_ANOTHER_LEADER ? leader : s.lastLeader;
      if (s.slot.earmark != null && LedgerRule.mayHaveLostAClaim(lastLink, gap ? -1 : leader)) {
        LedgerRule.orphan(s.slot, s.slot.earmark);
      }
      s.lastLeader = leader;
      s.gaps &= ~(1 << leader);
      switch (entry.type()) {
        case EARMARK -> {
          if (s.slot.earmark == null && LedgerRule.mayEarmark(s.slot)) {
            Earmark earmark = earmarkOf(entry.leaf(), entry.attempt());
            s.slot.earmark = earmark;
            if (new Offered(earmark, false).equals(s.offers[leader])) {
              s.offers[leader] = new Offered(earmark, true);
            }
          }
        }
        case WITHDRAW -> s.slot.earmark = null;
        case CLAIM, EARLY_CLAIM, CANCEL -> present(s, entry);
      }
    }

    private void present(State s, Entry entry) {
      Hash leaf = hash(entry.leaf());
      ClaimState before = s.slot.state;
      Verdict verdict =
          entry.type() == Type.CANCEL
              ? LedgerRule.cancel(s.slot, leaf, NO_PROOF)
              : LedgerRule.claim(s.slot, leaf, NO_PROOF, BANK, entry.attempt());
      if (s.slot.state != before) {
        s.kept |= entry.leaf();
      }
      if (verdict == Verdict.CONFLICT
          || (verdict == Verdict.SETTLED && s.slot.state == ClaimState.CANCELLED)
          || (verdict == Verdict.OTHER_ORPHAN && weak == Weakening.ORPHAN_SHUTS_OUT_OTHERS)) {
        s.refused |= entry.leaf();
      }
      if (verdict == Verdict.GRANTED && entry.type() == Type.CLAIM) {
        tell(s, entry.leaf(), entry.attempt(), new SlotState.Granted());
      }
    }

    private void bankSteps(State state) {
      for (Grant grant : state.grants) {
        step(state, s -> transfer(s, grant));
      }
      if (state.slot.state.isHeld()) {
        step(state, s -> enquire(s, true));
        step(state, s -> enquire(s, false));
      }
    }

    private static void transfer(State s, Grant grant) {
      s.grants = new ArrayList<>(s.grants);
      s.grants.remove(grant);
      if ((s.fenced & (1 << grant.attempt())) == 0) {
        s.executed |= 1 << grant.attempt();
        s.paidLeaves |= grant.leaf();
        s.payments++;
      }
    }

    private void enquire(State s, boolean fence) {
      int bit = 1 << (int) s.slot.attempt;
      BankWord word = fence ? BankWord.NEVER : BankWord.ABSENT;
      if ((s.executed & bit) != 0) {
        word = BankWord.EXECUTED;
      } else if (fence && weak != Weakening.RELEASE_WITHOUT_FENCE) {
        s.fenced |= bit;
      }
      if (PayerRule.afterLastWord(word) == PayerRule.Step.SETTLE) {
        if (s.slot.state == ClaimState.ORPHAN && weak == Weakening.RELEASED_ORPHAN_KEEPS_ITS_LEAF) {
          s.slot.state = ClaimState.HELD;
        }
        assertThat(LedgerRule.settle(s.slot, s.slot.attempt, Objects.requireNonNull(word.ending())))
            .isTrue();
      }
    }
  }
}
