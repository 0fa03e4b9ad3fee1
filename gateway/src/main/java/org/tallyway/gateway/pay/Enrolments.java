package org.tallyway.gateway.pay;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.ledgerapi.Enrolment;
import org.tallyway.ledgerapi.LedgerApi;
import org.tallyway.ledgerapi.PerShard;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.rpc.LeaderCalls;
import org.tallyway.spend.AttemptNumber;

/**
 * Tells each shard how this gateway serves its banks, and keeps the answers. A bank is sent nothing
 * and asked nothing about a shard's slots until that shard has accepted its rail. Used on one loop.
 */
public final class Enrolments {
  /** How soon one gateway follows another's {@code wait_for_seal}. More of them ask less often. */
  private static final Duration SHORTEST_PERIOD = Duration.ofSeconds(1);

  private static final int CALLS_PER_SHORTEST_PERIOD = 10;

  /** How many times as often a gateway asks while a bank waits only because another says so. */
  private static final int HASTE = 4;

  /** What a shard says of one rail. */
  private record Said(
      long rail,
      long setup,
      List<String> waitingForSeal,
      List<String> differing,
      Enrolment.Answer whole) {
    boolean mayUseRail() {
      return whole.recorded().rails().contains(rail);
    }
  }

  /**
   * A bank that takes files through a directory that this gateway does not have.
   *
   * @param served whether a running gateway may have it
   */
  public record Unseen(String bank, boolean served) {}

  private static final class Shard {
    final Map<String, Said> banks = new HashMap<>();
    Optional<Enrolment.Answer> last = Optional.empty();
    final List<Consumer<Boolean>> waiting = new ArrayList<>();
  }

  private final Loop loop;
  private final LedgerApi ledger;
  private final Map<String, ServedBank> banks;
  private final Supplier<List<String>> gateways;
  private final PerShard<Shard> shards = new PerShard<>(_ -> new Shard());
  private volatile List<String> concerns = List.of();

  /**
   * @param gateways those that the trust file lists. What any other once said counts no more.
   */
  public Enrolments(
      Loop loop, LedgerApi ledger, Map<String, ServedBank> banks, Supplier<List<String>> gateways) {
    this.loop = loop;
    this.ledger = ledger;
    this.banks = banks;
    this.gateways = gateways;
    loop.execute(this::renewAll);
  }

  /** Whether the shard has answered about the rail and the setup that the bank has now. */
  boolean isAnswered(ServedBank bank, int shard) {
    Said said = said(bank, shard);
    return said != null && said.setup() == bank.desk().setup();
  }

  public boolean mayUse(ServedBank bank, int shard) {
    Said said = said(bank, shard);
    return said != null && said.mayUseRail();
  }

  /** Whether this gateway or any other has the bank wait for the seal. */
  public boolean waitsForSeal(ServedBank bank, int shard) {
    Said said = said(bank, shard);
    return bank.waitForSeal() || (said != null && !said.waitingForSeal().isEmpty());
  }

  /** Whether another gateway has the bank set up otherwise, so that neither claims anything. */
  boolean isDisagreedOn(ServedBank bank, int shard) {
    Said said = said(bank, shard);
    return said != null && !said.differing().isEmpty();
  }

  /** What a person should mend. Any thread may ask. */
  public List<String> concerns() {
    return concerns;
  }

  /** Asks a shard which banks take files through a directory that this gateway does not have. */
  public void unseenFileBanks(int shard, Consumer<Optional<List<Unseen>>> done) {
    renew(
        shard,
        answered -> done.accept(shards.get(shard).last.filter(_ -> answered).map(this::unseen)));
  }

  private List<Unseen> unseen(Enrolment.Answer answer) {
    return answer.recorded().fileBanks().stream()
        .filter(name -> !servesByFiles(name))
        .map(
            name ->
                new Unseen(name, !knowsAll(answer) || answer.running().fileBanks().contains(name)))
        .toList();
  }

  /**
   * Whether every running gateway has had time to enrol since the shard resumed from an old disk.
   */
  public boolean knowsAll(Enrolment.Answer answer) {
    return answer.running().hearingMillis() > period().plus(LeaderCalls.PATIENCE).toMillis();
  }

  private Duration period() {
    return SHORTEST_PERIOD.multipliedBy(
        Math.max(1, Math.ceilDiv(gateways.get().size(), CALLS_PER_SHORTEST_PERIOD)));
  }

  /** Asks a shard what it knows of a bank now. */
  public void ask(ServedBank bank, int shard, Consumer<Optional<Enrolment.Answer>> done) {
    renew(
        shard,
        answered ->
            done.accept(
                Optional.ofNullable(said(bank, shard)).filter(_ -> answered).map(Said::whole)));
  }

  private boolean servesByFiles(String name) {
    ServedBank bank = banks.get(name);
    return bank != null && bank.desk().rail() == AttemptNumber.railOf(Enrolment.FILE_RAIL);
  }

  /** Enrols now, and says whether the shard answered. Callers share a call that is under way. */
  void renew(int number, Consumer<Boolean> done) {
    Shard shard = shards.get(number);
    shard.waiting.add(done);
    if (shard.waiting.size() > 1) {
      return;
    }
    List<Enrolment> own =
        banks.values().stream()
            .filter(bank -> bank.desk().knowsRail())
            .map(
                bank ->
                    new Enrolment(
                        bank.name(),
                        bank.desk().rail(),
                        bank.waitForSeal(),
                        bank.desk().setup(),
                        bank.desk().keyLife().toSeconds()))
            .toList();
    ledger.enrol(
        number,
        own,
        reply -> {
          reply.ifPresent(answers -> keep(shard, own, answers));
          List<Consumer<Boolean>> callers = List.copyOf(shard.waiting);
          shard.waiting.clear();
          callers.forEach(caller -> caller.accept(reply.isPresent()));
        });
  }

  private void renewAll() {
    for (int shard = 0; shard < ledger.shards(); shard++) {
      renew(shard, _ -> {});
    }
    Duration period = period();
    for (int step = 1; step < HASTE; step++) {
      loop.schedule(period.multipliedBy(step).dividedBy(HASTE), this::renewWhereOthersWait);
    }
    loop.schedule(period, this::renewAll);
  }

  /** That may be the last word of a killed gateway, which its successor is about to take back. */
  private void renewWhereOthersWait() {
    for (int number = 0; number < ledger.shards(); number++) {
      int shard = number;
      if (banks.values().stream()
          .anyMatch(bank -> !bank.waitForSeal() && waitsForSeal(bank, shard))) {
        renew(shard, _ -> {});
      }
    }
  }

  private void keep(Shard shard, List<Enrolment> own, List<Enrolment.Answer> answers) {
    Set<String> listed = Set.copyOf(gateways.get());
    for (int i = 0; i < own.size(); i++) {
      Enrolment.Answer answer = answers.get(i);
      shard.last = Optional.of(answer);
      Said before = shard.banks.get(own.get(i).bank());
      Stream<String> unheard =
          before == null || knowsAll(answer) ? Stream.empty() : before.differing().stream();
      shard.banks.put(
          own.get(i).bank(),
          new Said(
              own.get(i).rail(),
              own.get(i).setup(),
              answer.recorded().waitingForSeal().stream().filter(listed::contains).toList(),
              Stream.concat(answer.running().differing().stream(), unheard)
                  .distinct()
                  .filter(listed::contains)
                  .toList(),
              answer));
    }
    for (ServedBank bank : banks.values()) {
      bank.desk().heedAgreement(isAgreedOn(bank));
      bank.desk().heedRails(acceptedRails(bank));
    }
    concerns =
        banks.values().stream()
            .flatMap(
                bank ->
                    IntStream.range(0, ledger.shards())
                        .mapToObj(number -> concern(bank, said(bank, number))))
            .flatMap(Optional::stream)
            .distinct()
            .toList();
  }

  /** The bank's rails whose marks are theirs at every shard that has answered. */
  private List<Long> acceptedRails(ServedBank bank) {
    return IntStream.range(0, ledger.shards())
        .mapToObj(shard -> said(bank, shard))
        .filter(Objects::nonNull)
        .map(said -> said.whole().recorded().rails())
        .reduce((some, others) -> some.stream().filter(others::contains).toList())
        .orElse(List.of());
  }

  private boolean isAgreedOn(ServedBank bank) {
    return bank.desk().setup() != Enrolment.ANY_SETUP
        && IntStream.range(0, ledger.shards()).anyMatch(shard -> isAnswered(bank, shard))
        && IntStream.range(0, ledger.shards()).noneMatch(shard -> isDisagreedOn(bank, shard));
  }

  private static Optional<String> concern(ServedBank bank, @Nullable Said said) {
    if (said != null && !said.mayUseRail()) {
      return Optional.of(
          bank.name()
              + "'s payments wait, since its rail cannot be told from one that it had before. Give it another name as the option rail.");
    }
    if (said != null && !said.differing().isEmpty()) {
      return Optional.of(
          bank.name()
              + "'s payments wait, since "
              + said.differing().getFirst()
              + " has other kinds, or another directory, paying account, SEPA setting or way of sending files for it. Give every gateway the same.");
    }
    return said == null || bank.waitForSeal() || said.waitingForSeal().isEmpty()
        ? Optional.empty()
        : Optional.of(
            said.waitingForSeal().getFirst()
                + " has wait_for_seal for "
                + bank.name()
                + ", so this gateway waits too. Give every gateway the same setting.");
  }

  private @Nullable Said said(ServedBank bank, int shard) {
    Said said = shards.get(shard).banks.get(bank.name());
    return said != null && said.rail() == bank.desk().rail() ? said : null;
  }
}
