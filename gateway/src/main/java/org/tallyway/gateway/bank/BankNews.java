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
   * The bank lists a return that cannot be read, so a person must record it.
   *
   * @param reference empty if it gives none
   * @param minor how much the ledger must have as returned for that to be needless
   * @param heard as for {@link #returned}
   */
  default void unclearReturn(String reference, long minor, String why, Runnable heard) {}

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
