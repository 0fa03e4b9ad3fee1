package org.tallyway.gateway.bank;

import java.util.function.LongConsumer;
import org.tallyway.ledgerapi.Return;

/** Takes what a bank says beyond an attempt's outcome. Any thread may call. */
public interface BankNews {
  BankNews UNHEARD =
      new BankNews() {
        @Override
        public void rejected(String reference, String code, String words) {}

        @Override
        public void returned(String reference, Return.Extent extent, String code, Runnable heard) {}
      };

  /** Call it before answering {@code REJECTED}. Either the code or the words may be empty. */
  void rejected(String reference, String code, String words);

  /**
   * Some or all of an executed payment came back, or a whole return is taken back.
   *
   * @param code the bank's own for the return, or empty
   * @param heard runs, on any thread, if this needs no more telling. Otherwise tell it again later.
   */
  void returned(String reference, Return.Extent extent, String code, Runnable heard);

  /**
   * The same for a whole return or its undo, from a bank whose words have an order. Call it only
   * once the upgrade to 0.6.0 is finished.
   *
   * @param turn higher for a later word on that payment
   */
  default void returnedInTurn(
      String reference, Return.Extent extent, String code, long turn, Runnable heard) {
    returned(reference, extent, code, heard);
  }

  /**
   * Call it before answering {@code EXECUTED} for a payment of which some has come back already, so
   * that the ledger records both at once. Tell that by {@link #returned} too.
   */
  default void foundReturned(String reference, Return.Extent extent, String code) {}

  /**
   * An item of a bank's list of returns.
   *
   * @param reference empty if it gives none
   * @param earlier how many parts and unclear items the list has of that payment before it, since
   *     two may be alike
   */
  record Item(String reference, int earlier) {}

  /** As {@link #returned}, for an item of a bank's list. Only that can overrule an undo. */
  default void listed(
      Item item, Return.Extent extent, String code, Return.Listing listing, Runnable heard) {
    returned(item.reference(), extent, code, heard);
  }

  /**
   * The bank lists a return that cannot be read, so a person must record it.
   *
   * @param minor what it gives as returned, or else {@link Long#MAX_VALUE}
   * @param heard as for {@link #returned}
   */
  default void unclearReturn(Item item, long minor, String why, Runnable heard) {}

  /**
   * The ledger has heard of every return that a rail made before a time.
   *
   * @param utcMillis zero only asks
   * @param recorded is given the time that the ledger has then, or zero; unless no answer comes
   */
  default void returnsRead(String rail, long utcMillis, LongConsumer recorded) {}

  /** All of it came back, and the bank gave no code. */
  default void returned(String reference, Runnable heard) {
    returned(reference, Return.WHOLE, "", heard);
  }
}
