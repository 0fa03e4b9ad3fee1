package org.tallyway.gateway.doubt;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongConsumer;
import org.tallyway.gateway.bank.BankNews;
import org.tallyway.gateway.bank.NewsToLedger;
import org.tallyway.gateway.bank.keyed.Provider;
import org.tallyway.ledgerapi.LedgerOutcomes;
import org.tallyway.ledgerapi.Return;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;

/**
 * Passes a bank's news on, but a returned part only once {@link AmountCheck} agrees with the amount
 * that the bank gives for its payment. Any other, and any return that cannot be read, is put aside
 * until a person has recorded what came back. The adapter goes on telling of it meanwhile.
 */
public final class CheckedParts implements BankNews {
  private static final System.Logger LOG = System.getLogger(CheckedParts.class.getName());
  private static final int MOST_NAMED = 10;

  /**
   * {@code knownMinor} is what the ledger had as returned when it was put aside, or when a person
   * last saw to another item of its payment.
   */
  private record Aside(String why, long knownMinor) {}

  private final NewsToLedger ledger;
  private final CompletableFuture<AmountCheck> check;

  /** Those with no reference come last, since nobody can record them. */
  private final Map<Item, Aside> aside =
      new ConcurrentSkipListMap<>(
          Comparator.comparing((Item item) -> item.reference().isBlank())
              .thenComparing(Item::reference)
              .thenComparingInt(Item::earlier));

  /** By reference, what each unclear item gave. On the ledger's loop, like the next. */
  private final Map<String, Map<Item, Long>> unclearMinor = new HashMap<>();

  /** By reference, the largest sound part that the bank has listed. */
  private final Map<String, Long> soundMinor = new HashMap<>();

  /** {@code check} is for the ledger's loop, and comes once the gateway's core has been made. */
  public CheckedParts(NewsToLedger ledger, CompletableFuture<AmountCheck> check) {
    this.ledger = ledger;
    this.check = check;
  }

  /** Any thread may ask. */
  public List<String> concerns() {
    List<String> named =
        aside.entrySet().stream()
            .limit(MOST_NAMED)
            .map(each -> describe(each.getKey(), each.getValue()))
            .toList();
    return named.isEmpty()
        ? List.of()
        : List.of(
            "%s lists %s of its returned payments unclearly, so those returns are not recorded. %s The gateways' logs name them all. Ask the bank what came back, and record that with `tallyway returned`."
                .formatted(ledger.bank(), aside.size(), String.join(" ", named)));
  }

  private static String describe(Item item, Aside its) {
    return (item.reference().isBlank() ? "One has no reference" : item.reference())
        + ": "
        + its.why();
  }

  private void putAside(Item item, Aside its) {
    if (aside.put(item, its) == null) {
      LOG.log(
          System.Logger.Level.WARNING,
          ledger.bank()
              + " lists a return unclearly. "
              + describe(item, its).replaceAll("\\p{C}", "?"));
    }
  }

  @Override
  public void returned(String reference, Return.Extent extent, String code, Runnable heard) {
    Runnable tell = () -> ledger.returned(reference, extent, code, heard);
    passOn(new Item(reference, 0), extent, tell, heard);
  }

  @Override
  public void returnedInTurn(
      String reference, Return.Extent extent, String code, long turn, Runnable heard) {
    ledger.returnedInTurn(reference, extent, code, turn, heard);
  }

  /** A part cannot go with its execution, since its amount must be checked first. */
  @Override
  public void foundReturned(String reference, Return.Extent extent, String code) {
    if (extent instanceof Return.Whole) {
      ledger.foundReturned(reference, extent, code);
    }
  }

  @Override
  public void listed(
      Item item, Return.Extent extent, String code, Return.Listing listing, Runnable heard) {
    passOn(item, extent, () -> ledger.listed(item, extent, code, listing, heard), heard);
  }

  private void passOn(Item item, Return.Extent extent, Runnable tell, Runnable heard) {
    if (extent instanceof Return.Part part) {
      checkPart(item, part, tell, heard);
    } else if (!isPutAsideAsKey(item, Long.MAX_VALUE, heard)) {
      tell.run();
    }
  }

  private void checkPart(Item item, Return.Part part, Runnable tell, Runnable heard) {
    if (isPutAsideAsKey(item, part.minor(), heard)) {
      return;
    }
    Optional<SlotId> slot = ledger.slotOf(item.reference());
    if (slot.isPresent()) {
      check
          .thenComposeAsync(amounts -> amounts.of(slot.get(), part.paidMinor()), ledger.loop())
          .thenAcceptAsync(
              objection -> {
                if (objection.isEmpty()) {
                  soundMinor.merge(item.reference(), part.minor(), Math::max);
                  tell.run();
                } else {
                  String why =
                      "It gives %s back of a wrong amount, %s."
                          .formatted(part.minor(), part.paidMinor());
                  review(
                      item,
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
  public void unclearReturn(Item item, long minor, String why, Runnable heard) {
    if (isPutAsideAsKey(item, minor, heard)) {
      return;
    }
    if (item.reference().isBlank()) {
      putAside(item, new Aside(why, 0));
    }
    ledger
        .slotOf(item.reference())
        .ifPresentOrElse(
            slot ->
                ledger.loop().dispatch(() -> review(item, slot, minor, Optional.of(why), heard)),
            heard);
  }

  /** The ledger forgets which attempt was executed, so a key may name another than that. */
  private boolean isPutAsideAsKey(Item item, long minor, Runnable heard) {
    Optional<String> reference = Provider.referenceInKey(item.reference());
    String why = "It is listed under the key " + item.reference() + ", not under its reference.";
    reference.ifPresent(its -> unclearReturn(new Item(its, item.earlier()), minor, why, heard));
    return reference.isPresent();
  }

  /** {@code why} is empty while it may yet turn out to be sound. */
  private void review(Item item, SlotId slot, long minor, Optional<String> why, Runnable heard) {
    LedgerOutcomes.read(
        ledger.ledger(),
        List.of(slot),
        reports -> withhold(item, minor, why, reports.getFirst(), heard));
  }

  private void withhold(
      Item item, long minor, Optional<String> why, PaymentReport known, Runnable heard) {
    var now = new Aside(why.orElse(""), known.returnedMinor());
    Map<Item, Long> listed = unclearMinor.getOrDefault(item.reference(), new HashMap<>());
    if (why.isPresent()) {
      listed.put(item, Math.clamp(minor, 1, Decoder.MAX_NUMBER));
      unclearMinor.put(item.reference(), listed);
    }
    long inAll = totalOf(listed, now.knownMinor());
    // Only a person takes the ledger beyond both what it had and what the bank has told it.
    long withoutPerson =
        Math.max(
            aside.getOrDefault(item, now).knownMinor(),
            soundMinor.getOrDefault(item.reference(), 0L));
    boolean isOver =
        switch (known.outcome()) {
          case NOT_SENT, REJECTED, CANCELLED, RETURNED, RECORDED -> true;
          case UNKNOWN, AT_BANK, IN_DOUBT -> false;
          case PAID ->
              now.knownMinor() >= Math.max(minor, inAll) || now.knownMinor() > withoutPerson;
        };
    if (isOver) {
      if (aside.remove(item) != null) {
        // One act of a person ends one item, unless its total covers the others too.
        listed
            .keySet()
            .forEach(
                other ->
                    aside.computeIfPresent(
                        other, (_, its) -> new Aside(its.why(), now.knownMinor())));
      }
      heard.run();
    } else if (known.outcome() == PaymentOutcome.PAID && why.isPresent()) {
      putAside(item, now);
    }
  }

  /**
   * The amounts are running totals only if each is above the last, and nobody has recorded the sum
   * of the first few.
   */
  private static long totalOf(Map<Item, Long> listed, long recordedMinor) {
    long sum = 0;
    long last = 0;
    boolean areParts = false;
    for (var each :
        listed.entrySet().stream()
            .sorted(Map.Entry.comparingByKey(Comparator.comparingInt(Item::earlier)))
            .toList()) {
      long minor = each.getValue();
      areParts |= minor <= last || (sum > last && sum == recordedMinor && minor != sum);
      last = minor;
      sum = Math.min(sum + minor, Decoder.MAX_NUMBER);
    }
    return areParts ? sum : last;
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
