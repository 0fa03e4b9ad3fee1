package org.tallyway.spend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.Halt;
import org.tallyway.spend.LedgerRule.Verdict;
import org.tallyway.spend.PaperSlot.Snapshot;
import org.tallyway.spend.Presentation.SealCheck;
import org.tallyway.spend.Settlement.Ending;

/**
 * Every command, sensible or not, in every state that one slot can reach, through checks and
 * rollbacks.
 */
class LedgerRuleTest {
  private static final List<Hash> LEAVES = List.of(new Hash(1, 0, 0, 0), new Hash(2, 0, 0, 0));
  private static final List<Long> ATTEMPTS = List.of(AttemptNumber.FORGOTTEN.bits(), 2L, 3L, 4L);

  @Test
  void noCommandHaltsALedgerUndoesAFateOrGrantsASecondAttempt() {
    Set<Snapshot> seen = new HashSet<>(Set.of(Snapshot.EMPTY));
    var queue = new ArrayDeque<>(seen);
    while (!queue.isEmpty()) {
      Snapshot before = queue.remove();
      for (Consumer<PaperSlot> command : commands(before)) {
        var slot = new PaperSlot(before);
        command.accept(slot);
        if (before.state().fate() != null) {
          assertThat(slot.state).isEqualTo(before.state());
        }
        if (seen.add(slot.snapshot())) {
          queue.add(slot.snapshot());
        }
      }
    }
    assertThat(seen).map(Snapshot::state).contains(ClaimState.values());
  }

  @Test
  void underTheBarOnlyASlotThatMayHavePaidLeavesItsOtherReceiptInDoubt() {
    var slot = new PaperSlot(new Snapshot(ClaimState.CANCELLED, null, 0, null, true, true));
    assertThat(LedgerRule.ask(slot, LEAVES.getLast(), SealCheck.CONTRADICTS))
        .isEqualTo(LedgerRule.Verdict.CONFLICT);
    slot.state = ClaimState.REJECTED;
    assertThat(LedgerRule.ask(slot, LEAVES.getLast(), SealCheck.CONTRADICTS))
        .isEqualTo(LedgerRule.Verdict.CONFLICT);
    slot.state = ClaimState.EXECUTED;
    assertThat(LedgerRule.ask(slot, LEAVES.getLast(), SealCheck.CONTRADICTS))
        .isEqualTo(LedgerRule.Verdict.UNKNOWABLE);
  }

  @Test
  void anImpossibleRecordHalts() {
    var slot = new PaperSlot(Snapshot.EMPTY);
    slot.take(ClaimState.EXECUTED, LEAVES.getFirst(), 2, "");
    assertThatThrownBy(() -> LedgerRule.orphan(slot, new Earmark(SlotId.FIRST, Hash.ZERO, "", 4)))
        .isInstanceOf(Halt.Halted.class);
    slot.leaf = null;
    assertThatThrownBy(() -> LedgerRule.ask(slot, Hash.ZERO, SealCheck.MATCHES))
        .isInstanceOf(Halt.Halted.class);
  }

  private static List<Consumer<PaperSlot>> commands(Snapshot before) {
    List<Consumer<PaperSlot>> all = new ArrayList<>();
    for (Hash leaf : LEAVES) {
      for (SealCheck seal : SealCheck.values()) {
        all.add(slot -> judge(before, leaf, LedgerRule.cancel(slot, leaf, seal)));
        all.add(
            slot -> {
              judge(before, leaf, LedgerRule.ask(slot, leaf, seal));
              assertThat(slot.snapshot()).isEqualTo(before);
            });
        ATTEMPTS.forEach(attempt -> all.add(slot -> claim(slot, leaf, seal, attempt)));
      }
      all.add(
          slot -> {
            if (LedgerRule.mayEarmark(slot)) {
              slot.earmark = new Earmark(SlotId.FIRST, leaf, "", 6);
            }
          });
    }
    for (Ending ending : Ending.values()) {
      all.add(
          slot ->
              assertThat(
                      !LedgerRule.settleForgotten(slot, ending)
                          || before.state() != ClaimState.HELD)
                  .isTrue());
      for (long attempt : List.of(0L, 2L, 3L, 6L)) {
        all.add(
            slot ->
                assertThat(!LedgerRule.settle(slot, attempt, ending) || before.attempt() == attempt)
                    .isTrue());
      }
    }
    ATTEMPTS.forEach(
        attempt ->
            all.add(
                slot ->
                    assertThat(
                            !LedgerRule.share(slot, attempt) || before.state() == ClaimState.HELD)
                        .isTrue()));
    all.add(
        slot ->
            assertThat(
                    !LedgerRule.cancelForgotten(slot)
                        || before.barred()
                        || before.state() == ClaimState.FORGOTTEN)
                .isTrue());
    all.add(LedgerRuleTest::loseLeader);
    all.add(slot -> slot.underSeal = true);
    all.add(LedgerRuleTest::shrink);
    all.add(
        slot -> {
          loseLeader(slot);
          slot.underSeal = true;
          slot.barred = true;
        });
    return all;
  }

  private static void claim(PaperSlot slot, Hash leaf, SealCheck seal, long attempt) {
    Snapshot before = slot.snapshot();
    Verdict verdict = LedgerRule.claim(slot, leaf, seal, "", attempt);
    judge(before, leaf, verdict);
    if (verdict == Verdict.GRANTED) {
      boolean repeated = before.state() == ClaimState.HELD && before.attempt() == attempt;
      boolean free =
          !before.state().isHeld()
              && before.state().fate() == null
              && !before.barred()
              && (!before.underSeal() || seal == SealCheck.MATCHES);
      assertThat(repeated || free).as("%s", before).isTrue();
      assertThat(before.leaf()).isIn(null, leaf);
      assertThat(slot.state).isEqualTo(ClaimState.HELD);
      assertThat(slot.attempt).isEqualTo(attempt);
    }
  }

  /**
   * A receipt is told that it is unpaid only if that cannot have been forgotten, or be about to
   * change.
   */
  private static void judge(Snapshot before, Hash leaf, Verdict verdict) {
    if (verdict == Verdict.FREE || verdict == Verdict.NOT_SEALED) {
      assertThat(before.barred() || before.state().isHeld()).as("%s", before).isFalse();
    }
    if (verdict == Verdict.CONFLICT) {
      assertThat(before.leaf()).isNotEqualTo(leaf);
      assertThat(before.state()).isNotIn(ClaimState.OPEN, ClaimState.ORPHAN);
    }
  }

  private static void loseLeader(PaperSlot slot) {
    if (slot.earmark != null) {
      LedgerRule.orphan(slot, slot.earmark);
    }
  }

  private static void shrink(PaperSlot slot) {
    if (slot.underSeal && !slot.state.isHeld()) {
      slot.leaf = null;
      slot.state = slot.state == ClaimState.RELEASED ? ClaimState.OPEN : slot.state;
    }
  }
}
