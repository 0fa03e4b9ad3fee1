package org.tallyway.spend;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.window.Windows;
import org.tallyway.runtime.Halt;

/**
 * The second way to a grant: the earmarks that one leader has queued, and behind which it has
 * queued nothing that could end them. It must hear of every such command as that joins the queue.
 *
 * @param <T> what the leader keeps beside each
 */
public final class Offers<T> {
  private record Offer<T>(Earmark earmark, T note) {}

  private final Map<SlotId, Offer<T>> offers = new HashMap<>();

  public int size() {
    return offers.size();
  }

  public boolean has(SlotId slot) {
    return offers.containsKey(slot);
  }

  /**
   * The earmark's attempt must be newly drawn, or a call that came twice could have it granted
   * twice.
   */
  public void queued(Earmark earmark, T note) {
    Halt.check(
        offers.put(earmark.slot(), new Offer<>(earmark, note)) == null, "a slot has two offers");
  }

  /** A claim, a cancellation or a withdrawal would reach the record before an early claim. */
  public void queuedRival(SlotId slot) {
    offers.remove(slot);
  }

  /** So would the start of a check, after which a claim needs a proof. */
  public void queuedCheck(int lane, long windows) {
    offers
        .keySet()
        .removeIf(slot -> slot.lane() == lane && Windows.windowOf(slot.slot()) < windows);
  }

  /** Giving an offer up is always safe. */
  public void giveUp(Predicate<T> unwanted) {
    offers.values().removeIf(offer -> unwanted.test(offer.note()));
  }

  /** The note of the offer that this claim might take, if there is one. */
  public @Nullable T noteFor(Presentation presented) {
    Offer<T> offer = offers.get(presented.slot());
    return offer != null && offer.earmark().fits(presented) ? offer.note() : null;
  }

  /**
   * Grants an offer's attempt, once. Before it tells anybody, and before it queues anything else,
   * the caller queues the claim that is returned.
   *
   * @param applied the earmark that the leader's replicated record has for the slot
   * @param receiptSynced whether the leader's own disk has the receipt, which may become evidence
   * @return null if nothing is granted
   */
  public Presentation.@Nullable Claim grant(
      Presentation presented, @Nullable Earmark applied, boolean receiptSynced) {
    Offer<T> offer = offers.get(presented.slot());
    if (offer == null
        || !offer.earmark().fits(presented)
        || !offer.earmark().equals(applied)
        || !receiptSynced) {
      return null;
    }
    offers.remove(presented.slot());
    return new Presentation.Claim(offer.earmark().bank(), offer.earmark().attempt());
  }
}
