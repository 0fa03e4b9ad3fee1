package org.tallyway.protocol.evidence;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.Optional;
import org.tallyway.protocol.counts.CountProof;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.demand.BoardFacts;
import org.tallyway.protocol.demand.OpenDemand;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.window.WindowProof;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.WindowState;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.InvalidException;

/** Every rule that forfeits a bond. The board, the watch and {@code verify} all judge with this. */
public final class Judge {
  private final BoardFacts board;
  private final Genesis genesis;

  public Judge(BoardFacts board, Genesis genesis) {
    this.board = board;
    this.genesis = genesis;
  }

  /** Convicts, or refuses the evidence as groundless with an {@link InvalidException}. */
  public Charge judge(Evidence evidence) {
    return switch (evidence) {
      case Evidence.MissedSeal(int lane, long window) -> missedSeal(board.window(lane, window));
      case Evidence.MissedDemand(Hash demandId) -> missedDemand(demandId);
      case Evidence.DoubleReceipt(var first, var second) -> doubleReceipt(first, second);
      case Evidence.ReceiptContradictsSeal(var part, var sealed) -> contradictsSeal(part, sealed);
      case Evidence.ReceiptOutsideWindow(var part) -> outsideWindow(part);
      case Evidence.MalformedLeaf(var leaf) -> malformedLeaf(leaf);
      case Evidence.OrdinalMisuse(Witness.OfLeaf earlier, var later) ->
          ordinalMisuse(earlier, later);
      case Evidence.OrdinalMisuse(Witness.SealedCount count, var later) ->
          countedOrdinalReused(count, later);
      case Evidence.CountTooLow(var count, var higher) -> countTooLow(count, higher);
    };
  }

  /** What a validly signed part proves with no more than its window's state, if anything. */
  public static Optional<Evidence> provenByReceipt(PublicPart part, WindowState window) {
    if (isOutside(part, window)) {
      return Optional.of(new Evidence.ReceiptOutsideWindow(part));
    }
    if (Leaf.wellFormed(part.leafBytes(), part.slot()).isEmpty()) {
      return Optional.of(new Evidence.MalformedLeaf(new Witness.SignedLeaf(part)));
    }
    if (window instanceof WindowRecord sealed && Windows.indexOf(part.slot()) >= sealed.used()) {
      return Optional.of(new Evidence.ReceiptContradictsSeal(part, Optional.empty()));
    }
    return Optional.empty();
  }

  /** A late seal is taken, so that the log can go on, but it does not undo the offence. */
  private Charge missedSeal(WindowState window) {
    ReservedWindow reserved =
        window
            .reservation()
            .orElseThrow(() -> new InvalidException("the window was never reserved"));
    long unsealedUntilMs =
        window instanceof WindowRecord sealed ? sealed.sealedAtMs() : board.timeMs();
    require(unsealedUntilMs > reserved.deadlineMs(), "the window has not missed its deadline");
    return charge(window);
  }

  private Charge missedDemand(Hash demandId) {
    OpenDemand open =
        board
            .openDemand(demandId)
            .orElseThrow(() -> new InvalidException("no such demand is waiting for an answer"));
    require(
        open.isOverdue(board.timeMs(), board.height()), "the demand has not missed its deadline");
    return new Charge(open.demand().lane(), open.window(), open.bond());
  }

  private Charge doubleReceipt(PublicPart first, PublicPart second) {
    require(
        first.lane() == second.lane()
            && first.window() == second.window()
            && first.slot() == second.slot(),
        "the receipts are for different slots");
    require(!first.leafBytes().equals(second.leafBytes()), "the receipts hold the same leaf");
    board.checkSigned(first, genesis);
    return charge(board.checkSigned(second, genesis));
  }

  private Charge contradictsSeal(PublicPart part, Optional<WindowProof> proof) {
    board.checkSigned(part, genesis);
    WindowRecord sealed = board.sealed(part.lane(), part.window());
    require(Windows.windowOf(part.slot()) == sealed.window(), "the slot is not in that window");
    int index = Windows.indexOf(part.slot());
    Bytes sealedLeaf = Windows.VOID_LEAF;
    if (proof.isPresent()) {
      proof.get().check(sealed);
      require(proof.get().only().index() == index, "the proof is for another slot");
      sealedLeaf = proof.get().only().leaf();
    } else {
      require(index >= sealed.used(), "a used slot needs a proof of what was sealed in it");
    }
    require(!sealedLeaf.equals(part.leafBytes()), "the seal holds the receipt's own leaf");
    return charge(sealed);
  }

  private Charge outsideWindow(PublicPart part) {
    WindowState window = board.checkSigned(part, genesis);
    require(isOutside(part, window), "the receipt is inside a confirmed window");
    return charge(window);
  }

  private Charge malformedLeaf(Witness.OfLeaf leaf) {
    WindowState window = check(leaf);
    if (leaf instanceof Witness.SealedLeaf) {
      require(
          Windows.indexOf(leaf.slot()) < board.sealed(leaf.lane(), leaf.window()).used(),
          "an unused slot is rightly void");
    }
    require(Leaf.wellFormed(leaf.leafBytes(), leaf.slot()).isEmpty(), "the leaf is well formed");
    return charge(window);
  }

  private Charge ordinalMisuse(Witness.OfLeaf earlier, Witness.OfLeaf later) {
    require(earlier.lane() == later.lane(), "the leaves are from different lanes");
    require(earlier.leaf().tag().equals(later.leaf().tag()), "the leaves have different tags");
    require(earlier.slot() < later.slot(), "the first leaf must have the lower slot");
    require(earlier.leaf().ordinal() >= later.leaf().ordinal(), "the ordinals rise with the slots");
    check(earlier);
    return charge(check(later));
  }

  /** A new bond may put a false count right, so only the leaf's own bond is held to the count. */
  private Charge countedOrdinalReused(Witness.SealedCount count, Witness.OfLeaf later) {
    require(later instanceof Witness.SealedLeaf, "only a sealed leaf is held to a count");
    long countsBond = charge(check(count)).bond();
    Charge charge = charge(check(later));
    require(reuses(later, count), "no earlier seal has counted the leaf's ordinal");
    require(countsBond == charge.bond(), "the count is from under another bond");
    return charge;
  }

  /** Whether a leaf, if it is genuine, has an ordinal that was counted before its window. */
  public static boolean reuses(Witness.OfLeaf later, Witness.SealedCount count) {
    return later.lane() == count.lane()
        && later.window() > count.window()
        && later.leaf().tag().equals(count.proof().tag())
        && later.leaf().ordinal() <= count.proof().count();
  }

  private Charge countTooLow(Witness.SealedCount count, Witness higher) {
    require(count.lane() == higher.lane(), "the parts are from different lanes");
    require(higher.window() <= count.window(), "the higher number is from a later window");
    WindowState window = check(count);
    check(higher);
    require(exceeds(higher, count), "the count is not too low");
    return charge(window);
  }

  /** Whether a witness, if it is genuine, shows that a count is too low. */
  public static boolean exceeds(Witness higher, Witness.SealedCount count) {
    Hash tag = count.proof().tag();
    return higher.lane() == count.lane()
        && higher.window() <= count.window()
        && switch (higher) {
          case Witness.OfLeaf shown ->
              shown.leaf().tag().equals(tag) && shown.leaf().ordinal() > count.proof().count();
          case Witness.SealedCount shown ->
              shown.proof().tag().equals(tag) && shown.proof().count() > count.proof().count();
        };
  }

  /** Refuses a witness that the operator never signed or sealed, and gives its window. */
  private WindowState check(Witness witness) {
    return switch (witness) {
      case Witness.SignedLeaf(PublicPart part) -> board.checkSigned(part, genesis);
      case Witness.SealedLeaf(int lane, long window, WindowProof proof) -> {
        WindowRecord sealed = board.sealed(lane, window);
        proof.check(sealed);
        yield sealed;
      }
      case Witness.SealedCount(int lane, long window, CountProof proof) -> {
        WindowRecord sealed = board.sealed(lane, window);
        proof.countUnder(sealed.countsRoot());
        yield sealed;
      }
    };
  }

  /** Whether the part lies in no reservation, given the state of the window that it names. */
  public static boolean isOutside(PublicPart part, WindowState window) {
    return window.reservation().filter(part.header()::isWithin).isEmpty();
  }

  /** The bond that backed the window pays. Where none did, the newest one pays. */
  private Charge charge(WindowState window) {
    return new Charge(
        window.lane(),
        window.window(),
        window.reservation().map(ReservedWindow::bond).orElseGet(board::bondNumber));
  }
}
