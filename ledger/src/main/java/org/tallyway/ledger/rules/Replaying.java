package org.tallyway.ledger.rules;

import java.util.ArrayList;
import java.util.List;
import org.tallyway.ledger.store.ClaimStore;
import org.tallyway.ledger.store.OrderLink;
import org.tallyway.ledger.store.OrderResult;
import org.tallyway.ledgerapi.Freezes;
import org.tallyway.ledgerapi.Keeping.Page;
import org.tallyway.ledgerapi.Keeping.Place;
import org.tallyway.ledgerapi.Retelling;
import org.tallyway.ledgerapi.ShardFreezes;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;

/**
 * Gives a shard that has just resumed the results of the orders that it had lost. They become new
 * links of its own chain, so they outlast a second rollback too. What stops money is always
 * replayed, and what lets it go only if nothing can have followed unseen.
 */
public record Replaying(ClaimStore store, Spending spending, OrderLink.Cipher cipher) {
  /**
   * What the leader found out before it resumed.
   *
   * @param last the last link that it has staged, or the start if there is none to replay
   * @param whole whether the shard then has every order that anyone was told of
   * @param hasFreezes the same for freezes alone
   */
  public record Finding(Place last, boolean whole, boolean hasFreezes) implements Wire {
    public static Finding decode(Decoder in) {
      return new Finding(Place.decode(in), in.bool(), in.bool());
    }

    @Override
    public void encode(Encoder out) {
      out.put(last).bool(whole).bool(hasFreezes);
    }
  }

  /** Call it in the entry that raises the bar, after that. */
  public void replay(Finding found) {
    store.orders().begin();
    store.orders().link(cipher);
    List<OrderLink> links = open(store.lostOrders().takeStaged());
    if (found.last().equals(Place.START)) {
      links = List.of();
    } else if (links.isEmpty() || !links.getLast().place().equals(found.last())) {
      // Another leader has staged links in between.
      links = List.of();
      found = new Finding(Place.START, false, false);
    }
    for (OrderLink link : links) {
      for (OrderResult result : link.results()) {
        replay(result, found);
      }
      store.orders().link(cipher);
    }
    if (!found.whole()) {
      store.doubtOrders(new OrderResult.SomeLost(!found.hasFreezes(), store.bar().byLane()));
    }
  }

  private List<OrderLink> open(Page page) {
    var links = new ArrayList<OrderLink>();
    try {
      for (Bytes link : page.links()) {
        links.add(cipher.open(page.after() + links.size() + 1, link));
      }
      return links;
    } catch (InvalidException notThisShards) {
      return List.of();
    }
  }

  private void replay(OrderResult result, Finding found) {
    switch (result) {
      case OrderResult.Begun _ -> {}
      case OrderResult.ActRecorded(var placed) -> store.restore(placed);
      case OrderResult.LatePayerAdded(var bank) -> store.latePayers().heard(Retelling.offer(bank));
      case OrderResult.SomeLost lost -> store.doubtOrders(lost);
      case OrderResult.FreezesTaken(var offer) ->
          store.takeFreezes(found.hasFreezes() ? offer : standingOnly(offer));
      case OrderResult.SlotsChanged(var change, var slots) ->
          slots.forEach(slot -> replay(change, slot, found.whole()));
    }
  }

  private static ShardFreezes.Offer standingOnly(ShardFreezes.Offer offer) {
    Freezes standing =
        offer.freezes().standing().stream().map(Freezes::of).reduce(Freezes.NONE, Freezes::with);
    return new ShardFreezes.Offer(standing, ShardFreezes.Lack.NONE, "");
  }

  private void replay(OrderResult.Change change, SlotId slot, boolean whole) {
    switch (change) {
      case PARKED -> store.parked().set(slot, true);
      case UNPARKED -> store.parked().set(slot, !whole && store.parked().has(slot));
      case CANCELLING -> store.cancelling().set(slot, true);
      case NO_LONGER_CANCELLING ->
          store.cancelling().set(slot, !whole && store.cancelling().has(slot));
      // A chain that is not known to be whole may be of a history that went on beside this one.
      case CANCELLED -> {
        if (whole) {
          spending.cancelAgain(slot);
        } else {
          store.cancelling().set(slot, true);
        }
      }
    }
  }
}
