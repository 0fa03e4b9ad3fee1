package org.tallyway.gateway.bank;

import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.tallyway.ledgerapi.Grounds;
import org.tallyway.ledgerapi.LedgerApi;
import org.tallyway.ledgerapi.Return;
import org.tallyway.ledgerapi.ReturnsRead;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.Reference;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.Loop;
import org.tallyway.spend.AttemptNumber;

/**
 * Has the ledger record a bank's news. That of a rejection, or an early return, goes with its
 * settlement.
 */
public record NewsToLedger(
    String bank, Loop loop, LedgerApi ledger, Genesis genesis, RecentRejections rejections)
    implements BankNews {
  /** The settlement that a return undoes may still be on its way. */
  private static final Set<PaymentOutcome> TOO_EARLY =
      Set.of(PaymentOutcome.AT_BANK, PaymentOutcome.IN_DOUBT, PaymentOutcome.UNKNOWN);

  @Override
  public void rejected(String reference, String code, String words) {
    slotOf(reference).ifPresent(slot -> rejections.add(Grounds.of(slot, code, words)));
  }

  @Override
  public void returned(String reference, Return.Extent extent, String code, Runnable heard) {
    tell(reference, slot -> new Return(slot, extent, code, bank), heard);
  }

  @Override
  public void returnedInTurn(
      String reference, Return.Extent extent, String code, long turn, Runnable heard) {
    tell(reference, slot -> Return.inTurn(slot, extent, code, bank, turn), heard);
  }

  @Override
  public void foundReturned(String reference, Return.Extent extent, String code) {
    slotOf(reference).ifPresent(slot -> rejections.add(new Return(slot, extent, code, bank)));
  }

  @Override
  public void listed(
      Item item, Return.Extent extent, String code, Return.Listing listing, Runnable heard) {
    tell(
        item.reference(),
        slot -> new Return(slot, extent, code, bank, false, Optional.of(listing)),
        heard);
  }

  private void tell(String reference, Function<SlotId, Return> word, Runnable heard) {
    slotOf(reference)
        .ifPresentOrElse(slot -> loop.dispatch(() -> record(word.apply(slot), heard)), heard);
  }

  @Override
  public void returnsRead(String rail, long utcMillis, LongConsumer recorded) {
    var word = new ReturnsRead(bank, AttemptNumber.railOf(rail), utcMillis);
    loop.dispatch(() -> ledger.returnsRead(word, reply -> reply.ifPresent(recorded::accept)));
  }

  private void record(Return word, Runnable heard) {
    ledger.returned(
        word,
        report ->
            report.filter(its -> !TOO_EARLY.contains(its.outcome())).ifPresent(_ -> heard.run()));
  }

  /**
   * The bank's account may also serve others, whose references are not this deployment's, or only
   * contain one that is.
   */
  public Optional<SlotId> slotOf(String reference) {
    return Reference.findIn(reference, genesis)
        .filter(named -> named.format(genesis).equalsIgnoreCase(reference.strip()))
        .filter(named -> named.lane() < Genesis.MAX_LANES && named.slot() <= Decoder.MAX_NUMBER)
        .map(named -> new SlotId(named.lane(), named.slot()));
  }
}
