package org.tallyway.reconcile;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.tallyway.reconcile.CamtFacts.Amount;
import org.tallyway.runtime.xml.XmlWalk;

/** Checks that one statement's booked entries lead from its opening balance to its closing one. */
final class CamtBalances {
  private static final Set<String> BOOKED = Set.of("OPBD", "PRCD", "CLBD");

  /** The different balances of each type. */
  private final Map<String, Set<Optional<BigInteger>>> stated = new HashMap<>();

  private Optional<BigInteger> moved = Optional.of(BigInteger.ZERO);
  private String currency = "";
  private String type = "";
  private CamtFacts balance = new CamtFacts();

  /** Takes an element by its path below the statement. */
  void take(String path, XmlWalk.Element element) {
    switch (path) {
      case "/Bal/Tp/CdOrPrtry/Cd" -> type = element.text();
      case "/Bal/Amt", "/Bal/CdtDbtInd" -> balance.take(path.substring("/Bal/".length()), element);
      case "/Bal" -> {
        if (BOOKED.contains(type)) {
          stated.computeIfAbsent(type, _ -> new HashSet<>()).add(signed(balance));
        }
        type = "";
        balance = new CamtFacts();
      }
      default -> {}
    }
  }

  void add(CamtFacts bookedEntry) {
    moved = moved.flatMap(sum -> signed(bookedEntry).map(sum::add));
  }

  /** The format demands a balance, so two zeros may stand for none. */
  boolean contradictEntries() {
    var opening = stated.getOrDefault("OPBD", stated.getOrDefault("PRCD", Set.of()));
    var closing = stated.getOrDefault("CLBD", Set.of());
    if (opening.size() != 1 || closing.size() != 1 || moved.isEmpty()) {
      return false;
    }
    BigInteger from = opening.iterator().next().orElse(null);
    BigInteger to = closing.iterator().next().orElse(null);
    return from != null
        && to != null
        && (from.signum() != 0 || to.signum() != 0)
        && !from.add(moved.get()).equals(to);
  }

  /** Empty unless it can be read, and is in the statement's first currency. */
  private Optional<BigInteger> signed(CamtFacts facts) {
    Amount amount = facts.booked;
    if (amount == null || facts.direction.isEmpty()) {
      return Optional.empty();
    }
    currency = currency.isEmpty() ? amount.currency() : currency;
    return amount
        .in(currency)
        .map(minor -> facts.direction.equals(CamtFacts.CREDIT) ? minor : minor.negate());
  }
}
