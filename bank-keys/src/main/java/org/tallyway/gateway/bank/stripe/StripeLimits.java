package org.tallyway.gateway.bank.stripe;

import java.time.Duration;
import java.util.function.IntSupplier;
import org.tallyway.gateway.bank.SharedPlaces;
import org.tallyway.gateway.bank.keyed.BorrowedPlaces;
import org.tallyway.gateway.bank.keyed.Polls;
import org.tallyway.gateway.bank.keyed.ReadLimits;
import org.tallyway.ledgerapi.LedgerApi;

/**
 * One gateway's share of what Stripe allows an account: in any 30 days, 500 reads for each
 * transaction, or 10,000 at least. Routine reads take 110 for each transfer, and 7,200 beside
 * those, which leaves room for look-ups.
 */
public final class StripeLimits {
  private static final Duration PERIOD = Duration.ofDays(30);

  /** Together they stay under the 50 requests that an account may have in progress. */
  private static final int TRANSFERS_AT_ONCE = 36;

  private static final int TRANSFERS_FOR_EACH_LOOK_UP = 3;

  /** A lane's work spreads over so many gateways, which must be able to use all places. */
  private static final int GATEWAYS_OF_A_LANE = 7;

  private static final int MOST_BORROWED = Math.ceilDiv(TRANSFERS_AT_ONCE, GATEWAYS_OF_A_LANE);

  private StripeLimits() {}

  /** The most that one gateway may have out, if others leave it the places. */
  public static int transfersAtOnce(int gateways) {
    return areLent(gateways) ? MOST_BORROWED : equalShare(gateways);
  }

  /** A lane's work may all come to one of a gateway's loops, which a small share would starve. */
  public static int transfersOnLoop(int gateways, int loops) {
    int all = transfersAtOnce(gateways);
    return Math.max(all / loops, Math.min(all, MOST_BORROWED));
  }

  /** Of many gateways only a few have work, so the ledger lends them the places. */
  public static ReadLimits shared(LedgerApi ledger, String bank, IntSupplier gateways, int place) {
    IntSupplier share = () -> equalShare(gateways.getAsInt());
    var borrowed = new BorrowedPlaces(ledger, bank, TRANSFERS_AT_ONCE, share);
    return onReads(share, gateways, place)
        .sharing(
            () -> transfersAtOnce(gateways.getAsInt()),
            (loop, taken) ->
                (areLent(gateways.getAsInt()) ? borrowed : SharedPlaces.NOT_NEEDED)
                    .take(loop, taken));
  }

  private static boolean areLent(int gateways) {
    return gateways > GATEWAYS_OF_A_LANE;
  }

  private static int equalShare(int gateways) {
    return Math.max(1, TRANSFERS_AT_ONCE / gateways);
  }

  /**
   * @param transfersAtOnce this gateway's, which its settings may have raised
   * @param place see {@link Polls}
   */
  public static ReadLimits onReads(IntSupplier transfersAtOnce, IntSupplier gateways, int place) {
    return new ReadLimits(
        new Polls(PERIOD.dividedBy(4000), 100, 2000, gateways, place),
        new Polls(PERIOD.dividedBy(1000), 10, 200, gateways, place),
        Math.max(1, transfersAtOnce.getAsInt() / TRANSFERS_FOR_EACH_LOOK_UP),
        transfersAtOnce);
  }
}
