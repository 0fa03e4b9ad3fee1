package org.tallyway.spend;

import java.util.Optional;
import org.tallyway.protocol.payment.Fate;
import org.tallyway.protocol.receipt.PublicPart;

/** The ledger's answer about a presented receipt, or about a slot. A quorum has synced it. */
public sealed interface SlotState {
  /** The attempt that was presented holds the claim, and may go to the bank once. */
  record Granted() implements SlotState {}

  /** Nobody holds a claim, and nothing was paid. */
  record Open() implements SlotState {}

  /** The same, but the log has stopped sending the payout, so its own claim is not granted. */
  record Parked() implements SlotState {}

  /** The same, but the claim's bank is frozen. */
  record Frozen() implements SlotState {}

  /** Another attempt holds the claim. Its silence frees nothing: it may have reached the bank. */
  record Held(OpenClaim claim) implements SlotState {}

  /** The same, and the bank has lately said that it has the attempt, so it need not be asked. */
  record AtBank(OpenClaim claim) implements SlotState {}

  /**
   * A rollback may have taken away a claim. Nothing is granted until a person rules on the slot.
   */
  record Forgotten() implements SlotState {}

  /** An answer that will soon be given. Ask again. */
  sealed interface NotYet extends SlotState {}

  /**
   * The record says that the receipt will never be paid. That may be said once a witness has seen
   * it, and no bank can have more to tell after a rollback.
   */
  record Unwitnessed() implements NotYet {}

  /** The slot has an orphan that may be another leaf's, and that its bank has yet to fence. */
  record BehindOrphan() implements NotYet {}

  record Settled(Fate fate) implements SlotState {}

  /** A watch has begun to check this window, so compare the receipt with the seal and ask again. */
  record NeedsProof() implements SlotState {}

  /** The receipt contradicts a seal that now rules its slot, so it never was nor will be paid. */
  record Barred() implements SlotState {}

  /**
   * The slot belongs to a different receipt, so this one never was nor will be paid.
   *
   * @param rival the other receipt, unless its claim has been checked against the seal and shrunk
   */
  record Conflict(Optional<PublicPart> rival) implements SlotState {}
}
