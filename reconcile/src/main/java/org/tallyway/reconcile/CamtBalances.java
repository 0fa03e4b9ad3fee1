package org.tallyway.reconcile;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.tallyway.reconcile.CamtFacts.Amount;
import org.tallyway.runtime.xml.XmlWalk;

/**
 * Checks that one statement's booked entries lead from its opening balance to its closing one. It
 * may come in several pages.
 */
final class CamtBalances {
  static final Set<String> OPENING = Set.of("OPBD", "PRCD", "OPAV");
  private static final String INTERIM = "ITBD";
  private static final String INTERMEDIATE = "INTM";

  /** In place of a type, for intermediate balances. */
  private static final String FROM_LAST_PAGE = "<";

  private static final String TO_NEXT_PAGE = ">";

  /** The different balances of each type on the page in hand. */
  private final Map<String, Set<Optional<BigInteger>>> stated = new HashMap<>();

  private Set<Optional<BigInteger>> opening = Set.of();
  private Set<Optional<BigInteger>> closing = Set.of();
  private final Set<Optional<BigInteger>> interim = new HashSet<>();
  private Set<Optional<BigInteger>> carried = Set.of();
  private boolean skipsAPage;

  private Optional<BigInteger> moved = Optional.of(BigInteger.ZERO);
  private String currency = "";
  private String type = "";
  private boolean intermediate;
  private CamtFacts balance = new CamtFacts();

  /** Takes an element by its path below the statement. */
  void take(String path, XmlWalk.Element element) {
    intermediate |= path.startsWith("/Bal/Tp/") && element.text().equals(INTERMEDIATE);
    switch (path) {
      case "/Bal/Tp/CdOrPrtry/Cd" -> type = element.text();
      case "/Bal/Amt", "/Bal/CdtDbtInd" -> balance.take(path.substring("/Bal/".length()), element);
      case "/Bal" -> endBalance();
      case "" -> endPage();
      default -> {}
    }
  }

  void add(CamtFacts bookedEntry) {
    moved = moved.flatMap(sum -> signed(bookedEntry).map(sum::add));
  }

  Span addTo(Span days, String account, long number) {
    return days.of(account + " " + currency, sole(opening), sole(closing), number);
  }

  /** For a report or a notification, whose balances and numbers join no others. */
  Span addAccountTo(Span days, String account) {
    return days.of(account + " " + currency, Optional.empty(), Optional.empty(), 0);
  }

  private static Optional<BigDecimal> sole(Set<Optional<BigInteger>> balances) {
    return balances.size() == 1
        ? balances.iterator().next().map(BigDecimal::new)
        : Optional.empty();
  }

  /** Whether some intermediate balance joins no two of the pages so far. */
  boolean lackPages() {
    return skipsAPage || !carried.isEmpty();
  }

  /**
   * @param fromDaysStart false for a report that need not list all since the opening balance
   */
  boolean contradictEntries(boolean fromDaysStart) {
    if (!closing.isEmpty()) {
      return opening.size() == 1 && closing.size() == 1 && noneLeads(opening, closing);
    }
    var starts = new HashSet<>(opening);
    if (interim.size() > 1) {
      starts.addAll(interim);
    }
    return (fromDaysStart || interim.size() > 1) && noneLeads(starts, interim);
  }

  /** The format demands a balance, so two zeros may stand for none. */
  private boolean noneLeads(Set<Optional<BigInteger>> starts, Set<Optional<BigInteger>> ends) {
    var all = new HashSet<>(starts);
    all.addAll(ends);
    return !starts.isEmpty()
        && !ends.isEmpty()
        && moved.isPresent()
        && !all.contains(Optional.<BigInteger>empty())
        && !all.equals(Set.of(Optional.of(BigInteger.ZERO)))
        && starts.stream().noneMatch(from -> ends.contains(from.map(moved.get()::add)));
  }

  private void endBalance() {
    String role = !intermediate ? type : OPENING.contains(type) ? FROM_LAST_PAGE : TO_NEXT_PAGE;
    stated.computeIfAbsent(role, _ -> new HashSet<>()).add(signed(balance));
    type = "";
    intermediate = false;
    balance = new CamtFacts();
  }

  private void endPage() {
    Set<Optional<BigInteger>> brought = of(FROM_LAST_PAGE);
    skipsAPage |=
        !(brought.isEmpty() && carried.isEmpty())
            && brought.stream().filter(Optional::isPresent).noneMatch(carried::contains);
    carried = of(TO_NEXT_PAGE);
    opening = opening.isEmpty() ? stated.getOrDefault("OPBD", of("PRCD")) : opening;
    closing = stated.getOrDefault("CLBD", closing);
    interim.addAll(of(INTERIM));
    stated.clear();
  }

  private Set<Optional<BigInteger>> of(String role) {
    return stated.getOrDefault(role, Set.of());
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
