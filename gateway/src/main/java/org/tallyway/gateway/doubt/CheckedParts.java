package org.tallyway.gateway.doubt;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongConsumer;
import org.tallyway.gateway.bank.BankNews;
import org.tallyway.gateway.bank.NewsToLedger;
import org.tallyway.ledgerapi.Return;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.SlotId;

/**
 * Passes a bank's news on, but a returned part only once {@link AmountCheck} agrees with the amount
 * that the bank gives for its payment. Any other, and any return that cannot be read, is put aside
 * until a person has recorded what came back. The adapter goes on telling of it meanwhile.
 */
public final class CheckedParts implements BankNews {
  /** {@code knownMinor} is what the ledger had as returned when it was put aside. */
  private record Aside(String why, long knownMinor) {}

  private final NewsToLedger ledger;
  private final CompletableFuture<AmountCheck> check;
  private final Map<String, Aside> aside = new ConcurrentSkipListMap<>();

  /** {@code check} is for the ledger's loop, and comes once the gateway's core has been made. */
  public CheckedParts(NewsToLedger ledger, CompletableFuture<AmountCheck> check) {
    this.ledger = ledger;
    this.check = check;
  }

  /** Any thread may ask. */
  public List<String> concerns() {
    return aside.entrySet().stream()
        .limit(1)
        .map(
            first ->
                "%s lists %s of its returned payments unclearly, so those returns are not recorded. %s: %s Ask the bank what came back, and record that with `tallyway returned`."
                    .formatted(ledger.bank(), aside.size(), first.getKey(), first.getValue().why()))
        .toList();
  }

  @Override
  public void returned(String reference, Return.Extent extent, String code, Runnable heard) {
    Optional<SlotId> slot = ledger.slotOf(reference);
    Runnable tell = () -> ledger.returned(reference, extent, code, heard);
    if (slot.isPresent() && extent instanceof Return.Part part) {
      check
          .thenComposeAsync(amounts -> amounts.of(slot.get(), part.paidMinor()), ledger.loop())
          .thenAcceptAsync(
              objection -> {
                if (objection.isEmpty()) {
                  tell.run();
                } else {
                  String why =
                      "It gives %s back of a wrong amount, %s."
                          .formatted(part.minor(), part.paidMinor());
                  review(
                      reference,
                      slot.get(),
                      part.minor(),
                      objection.filter(AmountCheck::isMismatch).map(_ -> why),
                      heard);
                }
              },
              ledger.loop());
    } else {
      tell.run();
    }
  }

  @Override
  public void unclearReturn(String reference, long minor, String why, Runnable heard) {
    if (reference.isBlank()) {
      aside.put("One has no reference", new Aside(why, 0));
    }
    ledger
        .slotOf(reference)
        .ifPresentOrElse(
            slot ->
                ledger
                    .loop()
                    .dispatch(() -> review(reference, slot, minor, Optional.of(why), heard)),
            heard);
  }

  /** {@code why} is empty while it may yet turn out to be sound. */
  private void review(
      String reference, SlotId slot, long minor, Optional<String> why, Runnable heard) {
    LedgerOutcomes.read(
        ledger.ledger(),
        List.of(slot),
        reports -> withhold(reference, minor, why, reports.getFirst(), heard));
  }

  private void withhold(
      String reference, long minor, Optional<String> why, PaymentReport known, Runnable heard) {
    var now = new Aside(why.orElse(""), known.returnedMinor());
    boolean isOver =
        switch (known.outcome()) {
          case NOT_SENT, REJECTED, CANCELLED, RETURNED, RECORDED -> true;
          case UNKNOWN, AT_BANK, IN_DOUBT -> false;
          case PAID ->
              now.knownMinor() >= minor
                  || now.knownMinor() > aside.getOrDefault(reference, now).knownMinor();
        };
    if (isOver) {
      aside.remove(reference);
      heard.run();
    } else if (known.outcome() == PaymentOutcome.PAID && why.isPresent()) {
      aside.put(reference, now);
    }
  }

  @Override
  public void rejected(String reference, String code, String words) {
    ledger.rejected(reference, code, words);
  }

  @Override
  public void returnsRead(String rail, long utcMillis, LongConsumer recorded) {
    ledger.returnsRead(rail, utcMillis, recorded);
  }
}
