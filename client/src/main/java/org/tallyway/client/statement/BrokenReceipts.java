package org.tallyway.client.statement;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.receipt.Receipt;

/** Receipts that a saved statement holds because the sealed log contradicts them. */
final class BrokenReceipts {
  private final List<Receipt> receipts = new ArrayList<>();
  private final Set<Receipt> displaced = new HashSet<>();

  void add(Receipt receipt) {
    receipts.add(receipt);
  }

  /** Refuses a receipt that turns out to be sealed. */
  void compareWith(StatementEntry entry) {
    for (Receipt receipt : receipts) {
      PublicPart part = receipt.publicPart();
      if (part.lane() == entry.lane() && part.slot() == entry.leaf().slot()) {
        require(!part.leaf().equals(entry.leaf()), "a receipt that it calls broken is sealed");
        displaced.add(receipt);
      }
    }
  }

  /**
   * Refuses a receipt that may only be newer than the statement, or among what is missing.
   *
   * @param wouldBeListed whether the statement would list the receipt's entry if it were sealed
   */
  List<Receipt> proven(Predicate<PublicPart> wouldBeListed) {
    require(
        receipts.stream()
            .allMatch(its -> displaced.contains(its) || wouldBeListed.test(its.publicPart())),
        "a receipt that it calls broken may be sealed");
    return List.copyOf(receipts);
  }
}
