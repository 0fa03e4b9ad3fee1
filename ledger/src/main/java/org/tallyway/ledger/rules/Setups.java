package org.tallyway.ledger.rules;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tallyway.ledger.store.BankRegister;
import org.tallyway.ledgerapi.Enrolment;
import org.tallyway.spend.AttemptNumber;

/**
 * How each running gateway has its banks set up, as one leader has heard or inherited it. A gateway
 * that is gone soon holds up no other.
 */
public final class Setups {
  /** Longer than even 300 gateways take between two enrolments. */
  private static final long REMEMBERED_NANOS = TimeUnit.SECONDS.toNanos(45);

  private record Heard(List<Enrolment> banks, Map<String, Enrolment> byBank, long at) {}

  private final Map<String, Heard> gateways = new TreeMap<>();

  /** Until anything changes. Hundreds of gateways ask the same, and each answer reads them all. */
  private final Map<Enrolment, Enrolment.Running> answers = new HashMap<>();

  /** Takes these for running, since their silence so far may be the shard's own. */
  public void inherit(List<BankRegister.Entry> recorded, long now) {
    if (!recorded.isEmpty()) {
      gateways.clear();
      recorded.forEach(entry -> hear(entry.gateway(), entry.banks(), now));
    }
  }

  public boolean isRunning(String gateway, long now) {
    Heard heard = gateways.get(gateway);
    return heard != null && now - heard.at() <= REMEMBERED_NANOS;
  }

  public void hear(String gateway, List<Enrolment> banks, long now) {
    boolean anyGone = gateways.values().removeIf(heard -> now - heard.at() > REMEMBERED_NANOS);
    Map<String, Enrolment> byBank =
        banks.stream()
            .filter(bank -> bank.setup() != Enrolment.ANY_SETUP)
            .collect(Collectors.toMap(Enrolment::bank, bank -> bank, (first, _) -> first));
    Heard before = gateways.put(gateway, new Heard(banks, byBank, now));
    if (anyGone || before == null || !before.banks().equals(banks)) {
      answers.clear();
    }
  }

  public Enrolment.Running beside(Enrolment own) {
    return answers.computeIfAbsent(own, this::findBeside);
  }

  private Enrolment.Running findBeside(Enrolment own) {
    long files = AttemptNumber.railOf(Enrolment.FILE_RAIL);
    return new Enrolment.Running(
        differingFrom(own),
        railsBeside(own),
        all().filter(bank -> bank.rail() == files).map(Enrolment::bank).distinct().toList());
  }

  private Stream<Enrolment> all() {
    return gateways.values().stream().flatMap(heard -> heard.banks().stream());
  }

  private List<Long> railsBeside(Enrolment own) {
    return all()
        .filter(other -> other.bank().equals(own.bank()) && other.rail() != own.rail())
        .map(Enrolment::rail)
        .distinct()
        .toList();
  }

  /** A gateway may keep a bank's old rail, to end its doubts. */
  private static boolean differ(Enrolment own, Enrolment other) {
    return other.rail() == own.rail() && other.setup() != own.setup();
  }

  private List<String> differingFrom(Enrolment own) {
    if (own.setup() == Enrolment.ANY_SETUP) {
      return List.of();
    }
    return gateways.entrySet().stream()
        .filter(each -> differ(own, each.getValue().byBank().getOrDefault(own.bank(), own)))
        .map(Map.Entry::getKey)
        .toList();
  }
}
