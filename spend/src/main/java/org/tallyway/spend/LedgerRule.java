package org.tallyway.spend;

import static org.tallyway.spend.ClaimState.CANCELLED;
import static org.tallyway.spend.ClaimState.EXECUTED;
import static org.tallyway.spend.ClaimState.FORGOTTEN;
import static org.tallyway.spend.ClaimState.HELD;
import static org.tallyway.spend.ClaimState.OPEN;
import static org.tallyway.spend.ClaimState.ORPHAN;
import static org.tallyway.spend.ClaimState.REJECTED;
import static org.tallyway.spend.ClaimState.RELEASED;

import org.tallyway.protocol.crypto.Hash;
import org.tallyway.runtime.Halt;
import org.tallyway.spend.Presentation.SealCheck;
import org.tallyway.spend.Settlement.Ending;

/**
 * What every replica of the ledger does with each command, in the order of its log. It reads no
 * clock and allocates nothing.
 *
 * <p>A slot is tied to the first leaf presented for it, and has at most one attempt held. Another
 * is granted only after that one is released, which {@link PayerRule} asks for only when it can
 * never be executed.
 *
 * <p>Only {@link #claim} grants, once a quorum has the claim. What an older release may have
 * granted sooner is held as an {@link #orphan}.
 *
 * <p>Every change but {@link #executeLate} passes through {@link #check}, which halts on one that
 * the states do not allow. No command can cause that, however it was made.
 */
public final class LedgerRule {
  /** What the presenter of a receipt, or the reader of a slot, may conclude. */
  public enum Verdict {
    /** The presented attempt holds the claim, and may go to the bank once. */
    GRANTED,
    /** Nobody holds a claim, and nothing was paid. */
    FREE,
    /** An attempt for this receipt is held. */
    IN_HAND,
    /** The same, but its leader is lost, and its gateway may never have had a grant. */
    OWN_ORPHAN,
    /**
     * An orphan of another leaf is in the way. Its bank's word would say nothing of this receipt.
     */
    OTHER_ORPHAN,
    /** A rollback may have taken the truth away. */
    UNKNOWABLE,
    /** The slot's state is final, and is this receipt's. */
    SETTLED,
    NEEDS_PROOF,
    /** The receipt contradicts the seal, and the slot is unspent. */
    NOT_SEALED,
    /** The slot is another receipt's. */
    CONFLICT
  }

  /**
   * Stands as the bank of a receipt that was {@linkplain #record recorded}. No bank can have this
   * name.
   */
  public static final String NO_BANK = "-";

  private LedgerRule() {}

  /** Grants an attempt if the slot is free. Repeating a claim that still holds grants it again. */
  public static Verdict claim(Slot slot, Hash leaf, SealCheck seal, String bank, long attempt) {
    Verdict verdict = recorded(slot, leaf, seal);
    if (verdict == Verdict.IN_HAND && slot.attempt() == attempt) {
      return Verdict.GRANTED;
    }
    if (verdict != Verdict.FREE) {
      return unlessForgotten(slot, verdict);
    }
    return spend(slot, HELD, leaf, attempt, bank) ? Verdict.GRANTED : Verdict.UNKNOWABLE;
  }

  /** Spends a receipt without paying it, if the slot is free. */
  public static Verdict cancel(Slot slot, Hash leaf, SealCheck seal) {
    Verdict verdict = recorded(slot, leaf, seal);
    if (verdict != Verdict.FREE) {
      return unlessForgotten(slot, verdict);
    }
    return spend(slot, CANCELLED, leaf, 0, "") ? Verdict.SETTLED : Verdict.UNKNOWABLE;
  }

  /**
   * Releases a held attempt that provably never left, and cancels its receipt in the same step.
   * Says whether it did.
   */
  public static boolean withdraw(Slot slot, long attempt) {
    Hash leaf = slot.leaf();
    return leaf != null
        && slot.state() == HELD
        && settle(slot, attempt, Ending.RELEASED)
        && spend(slot, CANCELLED, leaf, 0, "");
  }

  /**
   * Executes a receipt at no bank, if the slot is free. No attempt is held, so none can fall into
   * doubt.
   */
  public static Verdict record(Slot slot, Hash leaf, SealCheck seal) {
    Verdict verdict = recorded(slot, leaf, seal);
    if (verdict != Verdict.FREE) {
      return unlessForgotten(slot, verdict);
    }
    return spend(slot, EXECUTED, leaf, 0, NO_BANK) ? Verdict.GRANTED : Verdict.UNKNOWABLE;
  }

  /** Says what became of a receipt, and changes nothing. */
  public static Verdict ask(Slot slot, Hash leaf, SealCheck seal) {
    return unlessForgotten(slot, recorded(slot, leaf, seal));
  }

  /** The same for whichever receipt has the slot. */
  public static Verdict look(Slot slot) {
    return unlessForgotten(slot, verdictOf(slot.state()));
  }

  /**
   * Applies the bar to a settlement, and gives what is left to apply. An attempt that is held under
   * the bar may have had a successor that was forgotten. So its rejection ends only that attempt. A
   * person's word on the slot ends it too, or lifts the bar and leaves it to its bank.
   */
  public static Settlement underBar(Slot slot, Settlement given) {
    if (!given.isOfForgotten()) {
      return given.ending() == Ending.REJECTED && slot.isBarred()
          ? new Settlement(given.slot(), given.attempt(), Ending.RELEASED)
          : given;
    }
    if (slot.state().hasEndedUnpaid() && given.ending() == Ending.REJECTED && slot.isBarred()) {
      // The person vouches that its bank has not executed it since.
      slot.unbar();
    }
    if (slot.state() != HELD || !slot.isBarred()) {
      return given;
    }
    if (given.ending() == Ending.RELEASED) {
      slot.unbar();
      return given;
    }
    return new Settlement(given.slot(), slot.attempt(), given.ending());
  }

  /** Ends the held attempt, and says whether it did. A word on any other attempt comes too late. */
  public static boolean settle(Slot slot, long attempt, Ending ending) {
    ClaimState state = slot.state();
    if ((state != HELD && state != ORPHAN) || slot.attempt() != attempt) {
      return false;
    }
    // A released orphan's leaf may never have been signed, so it must shut no other out.
    move(slot, state == ORPHAN && ending == Ending.RELEASED ? OPEN : after(ending));
    return true;
  }

  /**
   * Takes a person's word on what a rollback took away, and says whether there was any such thing.
   */
  public static boolean settleForgotten(Slot slot, Ending ending) {
    if (look(slot) != Verdict.UNKNOWABLE) {
      return false;
    }
    if (ending != Ending.EXECUTED) {
      slot.unbar();
    }
    if (ending != Ending.RELEASED || slot.state() == FORGOTTEN) {
      move(slot, after(ending));
    }
    return true;
  }

  /** The same for a receipt that was {@linkplain #record recorded}. */
  public static void recordForgotten(Slot slot) {
    if (look(slot) == Verdict.UNKNOWABLE) {
      check(slot, EXECUTED);
      slot.correctToExecuted(NO_BANK);
    }
  }

  /**
   * The same for a receipt that was cancelled. It also ends an attempt that is held under the bar.
   */
  public static boolean cancelForgotten(Slot slot) {
    if (look(slot) != Verdict.UNKNOWABLE && !(slot.state() == HELD && slot.isBarred())) {
      return false;
    }
    slot.unbar();
    if (slot.state().isHeld()) {
      move(slot, RELEASED);
    }
    move(slot, CANCELLED);
    return true;
  }

  /**
   * Cancels a slot that had ended so before a rollback, and says whether that is a change. Any
   * attempt that is held here had been released by then. The bar stays, as on a copy from that
   * time.
   */
  public static boolean cancelAgain(Slot slot) {
    if (!slot.isBarred() || slot.state().fate() != null) {
      return false;
    }
    if (slot.state().isHeld()) {
      move(slot, slot.state() == ORPHAN ? OPEN : RELEASED);
    }
    move(slot, CANCELLED);
    return true;
  }

  /** Cancels a slot that is free, and says whether it was. */
  public static boolean cancelFreed(Slot slot) {
    if (look(slot) != Verdict.FREE) {
      return false;
    }
    move(slot, CANCELLED);
    return true;
  }

  /** Whether an attempt has ended, or may have before a rollback, so that it can be corrected. */
  public static boolean mayCorrect(Slot slot, long attempt) {
    return slot.isBarred() || !(slot.state().isHeld() && slot.attempt() == attempt);
  }

  /**
   * Spends a receipt whose bank has executed an attempt that had been ended otherwise, and says
   * whether that is a change. It is the one way out of a final state, and it frees nothing.
   */
  public static boolean executeLate(Slot slot, String bank) {
    if (slot.state() == EXECUTED || hasNeverBeenClaimed(slot)) {
      return false;
    }
    slot.correctToExecuted(bank);
    return true;
  }

  /**
   * Spends a free receipt whose bank has accepted an attempt that was released, so that no other is
   * granted, and says whether that is a change.
   */
  public static boolean closeReleased(Slot slot) {
    if (look(slot) != Verdict.FREE || hasNeverBeenClaimed(slot)) {
      return false;
    }
    move(slot, REJECTED);
    return true;
  }

  /**
   * A released claim leaves no trace once it is checked, so only then can an open slot have had
   * one.
   */
  private static boolean hasNeverBeenClaimed(Slot slot) {
    return slot.state() == OPEN && !slot.isUnderSeal();
  }

  /**
   * Lets any gateway send the held attempt under its key, and says whether that is now so. Under
   * the bar, the attempt may have been released and its receipt spent since.
   */
  public static boolean share(Slot slot, long attempt) {
    return !slot.isBarred() && shareDespiteBar(slot, attempt);
  }

  /** For replaying the logs of release 0.2.0. */
  public static boolean shareDespiteBar(Slot slot, long attempt) {
    if (slot.state() != HELD || !AttemptNumber.isSameTry(slot.attempt(), attempt)) {
      return false;
    }
    slot.renumber(new AttemptNumber(attempt).shared().bits());
    return true;
  }

  /** For replaying older releases' logs, like the next two. */
  public static boolean mayEarmark(Slot slot) {
    return !slot.isUnderSeal() && !slot.isBarred() && slot.state() == OPEN;
  }

  /**
   * Whether the earmarks that stand must all become orphans before an entry is applied. While there
   * were any, their leader gave each entry a random link, and named that of its entry before.
   */
  public static boolean mayHaveLostAClaim(long lastLinkApplied, long linkBeforeEntry) {
    return lastLinkApplied != linkBeforeEntry;
  }

  /** Holds an earmark's attempt, since a leader may have granted it. */
  public static void orphan(Slot slot, Earmark earmark) {
    check(slot, ORPHAN);
    slot.take(ORPHAN, earmark.leaf(), earmark.attempt(), earmark.bank());
  }

  private static Verdict recorded(Slot slot, Hash leaf, SealCheck seal) {
    ClaimState state = slot.state();
    Hash tied = slot.leaf();
    if (tied != null && !tied.equals(leaf)) {
      return state == ORPHAN ? Verdict.OTHER_ORPHAN : Verdict.CONFLICT;
    }
    if (tied != null && state != RELEASED) {
      return verdictOf(state);
    }
    boolean shrunk = state.fate() != null;
    Halt.check(!state.isHeld(), "a held claim has lost its leaf");
    if (!slot.isUnderSeal()) {
      Halt.check(!shrunk, "a claim has shrunk before its check");
      return Verdict.FREE;
    }
    // The watch may already hold its list of this window's claims, and a shrunk claim has lost its
    // leaf. So from here on only the seal says which receipt is this slot's.
    return switch (seal) {
      case NOT_MADE -> Verdict.NEEDS_PROOF;
      case MATCHES -> shrunk ? Verdict.SETTLED : Verdict.FREE;
      case CONTRADICTS -> shrunk ? Verdict.CONFLICT : Verdict.NOT_SEALED;
    };
  }

  private static Verdict verdictOf(ClaimState state) {
    return switch (state) {
      case OPEN, RELEASED -> Verdict.FREE;
      case HELD -> Verdict.IN_HAND;
      case ORPHAN -> Verdict.OWN_ORPHAN;
      case FORGOTTEN -> Verdict.UNKNOWABLE;
      case EXECUTED, REJECTED, CANCELLED -> Verdict.SETTLED;
    };
  }

  /**
   * Withholds a verdict that rests on the lack of a claim, if a rollback may have taken one away.
   */
  private static Verdict unlessForgotten(Slot slot, Verdict verdict) {
    boolean restsOnALack =
        verdict == Verdict.FREE
            || verdict == Verdict.NOT_SEALED
            || (verdict == Verdict.CONFLICT && mayHaveServedAnother(slot));
    return restsOnALack && slot.isBarred() ? Verdict.UNKNOWABLE : verdict;
  }

  /** A slot that ended unpaid has paid no receipt, whichever leaf it was tied to. */
  private static boolean mayHaveServedAnother(Slot slot) {
    return !slot.state().hasEndedUnpaid()
        && (slot.leaf() == null || AttemptNumber.isForgotten(slot.attempt()));
  }

  /** A barred slot is not spent, nor is the reserved number granted. A person must rule instead. */
  private static boolean spend(Slot slot, ClaimState wanted, Hash leaf, long attempt, String bank) {
    boolean barred = slot.isBarred() || (wanted == HELD && AttemptNumber.isForgotten(attempt));
    ClaimState next = barred ? FORGOTTEN : wanted;
    check(slot, next);
    Halt.check(slot.leaf() == null || leaf.equals(slot.leaf()), "a slot would change its leaf");
    slot.take(next, leaf, barred ? AttemptNumber.FORGOTTEN.bits() : attempt, bank);
    return !barred;
  }

  private static void move(Slot slot, ClaimState next) {
    check(slot, next);
    slot.become(next);
  }

  private static void check(Slot slot, ClaimState next) {
    if (!slot.state().mayBecome(next)) {
      throw Halt.because("a slot would go from " + slot.state() + " to " + next);
    }
  }

  private static ClaimState after(Ending ending) {
    return switch (ending) {
      case EXECUTED -> EXECUTED;
      case REJECTED -> REJECTED;
      case RELEASED -> RELEASED;
    };
  }
}
