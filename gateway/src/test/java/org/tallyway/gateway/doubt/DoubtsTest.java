package org.tallyway.gateway.doubt;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.archive.ArchiveApi;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.Bank;
import org.tallyway.gateway.bank.BankAnswer;
import org.tallyway.gateway.bank.BankDesk;
import org.tallyway.gateway.bank.RecentRejections;
import org.tallyway.gateway.bank.RulingOn;
import org.tallyway.gateway.bank.Transfer;
import org.tallyway.gateway.board.BoardView;
import org.tallyway.gateway.pay.ServedBank;
import org.tallyway.gateway.pay.Settler;
import org.tallyway.gateway.pay.World;
import org.tallyway.ledgerapi.Departure;
import org.tallyway.ledgerapi.DoubtQuery;
import org.tallyway.ledgerapi.Enrolment;
import org.tallyway.ledgerapi.LedgerApi;
import org.tallyway.ledgerapi.Settlements;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.Loop;
import org.tallyway.spend.AttemptNumber;
import org.tallyway.spend.Deadlines;
import org.tallyway.spend.OpenClaim;
import org.tallyway.spend.Settlement;
import org.tallyway.spend.SlotState;
import org.tallyway.testkit.ReceiptPrinter;
import org.tallyway.testkit.SimulatedClock;

class DoubtsTest {
  private static final Genesis GENESIS = new ReceiptPrinter(1).genesis();
  private static final String RAIL = "own";

  private final SimulatedClock clock = new SimulatedClock();
  private final Loop loop = clock.newLoop();
  private final List<OpenClaim> held = new ArrayList<>();
  private final List<Object> settled = new ArrayList<>();
  private final Set<Object> notedPending = new HashSet<>();
  private final List<String> declined = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private final Set<Attempt> askedAbout = new HashSet<>();
  private final LedgerApi ledger = ledger();
  private final Settler settler = new Settler(loop, ledger, new RecentRejections());
  private String file = Departure.UNNAMED;
  private Optional<String> objection = Optional.empty();
  private List<String> fileBanks = List.of();
  private List<Long> otherRails = List.of();
  private String servedRail = RAIL;
  private boolean fences;
  private boolean overruleBank;
  private SlotState barred = new SlotState.Forgotten();
  private List<String> servedFileBanks = List.of();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSweepReachesEveryClaimOfABankThatKeepsThousandsPending(boolean canFence) {
    fences = canFence;
    LongStream.range(0, 5000).forEach(slot -> hold(RAIL, slot));
    Sweep.start(serving(BankAnswer.PENDING, "east", "west"), settler, 1);
    clock.runFor(Duration.ofSeconds(30));
    assertThat(askedAbout.size()).isEqualTo(5000);
    assertThat(notedPending.size()).isEqualTo(5000);
  }

  @ParameterizedTest
  @CsvSource({
    "east, NOT_SEEN, RELEASED, RELEASED",
    "east, UNFUNDED, RELEASED, RELEASED",
    "east, DISPUTED, RELEASED,",
    "east, PENDING, RELEASED,",
    "east, UNKNOWN, RELEASED,",
    "east, EXECUTED, RELEASED, EXECUTED",
    "east, PENDING, REJECTED,",
    "east, UNKNOWN, REJECTED,",
    "east, NOT_SEEN, REJECTED, REJECTED",
    "east, DISPUTED, REJECTED, REJECTED",
    "west, EXECUTED, RELEASED,",
    "west, EXECUTED, REJECTED,",
    "west, EXECUTED, EXECUTED, EXECUTED"
  })
  void aRulingFreesNothingThatTheBankHasOrWasNotAskedAbout(
      String served, BankAnswer answer, Settlement.Ending ruling, Settlement.Ending recorded) {
    hold(RAIL, 1);
    rule(serving(answer, served), ruling);
    assertSettledAs(recorded);
    assertThat(declined)
        .isEqualTo(
            served.equals("west") && recorded == null
                ? List.of("This gateway does not serve east.")
                : List.of());
  }

  @ParameterizedTest
  @CsvSource({
    "PENDING, REJECTED, REJECTED",
    "UNKNOWN, REJECTED, REJECTED",
    "EXECUTED, REJECTED, EXECUTED",
    "PENDING, RELEASED,",
    "UNKNOWN, RELEASED,"
  })
  void overrulingABankCanRejectATransferAndNeverFreesItsReceipt(
      BankAnswer answer, Settlement.Ending ruling, Settlement.Ending recorded) {
    overruleBank = true;
    hold(RAIL, 1);
    rule(serving(answer, "east"), ruling);
    assertSettledAs(recorded);
  }

  @ParameterizedTest
  @EnumSource(BankAnswer.class)
  void ofAnotherRailsAttemptASweepBelievesOnlyThatItWasExecuted(BankAnswer answer) {
    hold("another", 1);
    Sweep.start(serving(answer, "east"), settler, 1);
    clock.runFor(Duration.ofSeconds(5));
    assertThat(askedAbout).hasSize(1);
    assertSettledAs(answer == BankAnswer.EXECUTED ? Settlement.Ending.EXECUTED : null);
  }

  @ParameterizedTest
  @CsvSource({"RELEASED,", "REJECTED, REJECTED", "EXECUTED, EXECUTED"})
  void aPersonCanCloseAnotherRailsAttemptAndNotReleaseIt(
      Settlement.Ending ruling, Settlement.Ending recorded) {
    overruleBank = true;
    hold("another", 1);
    rule(serving(BankAnswer.NOT_SEEN, "east"), ruling);
    assertSettledAs(recorded);
    assertThat(declined).hasSize(recorded == null ? 1 : 0).allMatch(why -> why.contains("rail"));
  }

  @ParameterizedTest
  @EnumSource(Settlement.Ending.class)
  void aRailThatStillHasTheTransferStopsEvenARulingThatOverrulesItsBank(Settlement.Ending ruling) {
    overruleBank = true;
    objection = Optional.of("It has not left.");
    hold(RAIL, 1);
    rule(serving(BankAnswer.NOT_SEEN, "east"), ruling);
    assertSettledAs(null);
    assertThat(declined).containsExactly("It has not left.");
  }

  @Test
  void noOtherRailOverrulesTheBankWhileAGatewayRunsOnTheAttemptsOwn() {
    overruleBank = true;
    hold("old", 1);
    otherRails = List.of(AttemptNumber.railOf("old"));

    rule(serving(BankAnswer.NOT_SEEN, "east"), Settlement.Ending.REJECTED);

    assertSettledAs(null);
    assertThat(declined).singleElement().asString().contains("old settings");
  }

  @ParameterizedTest
  @CsvSource({"east, REJECTED", "east, EXECUTED", "west, REJECTED", "west, EXECUTED"})
  void aRailIsAskedBeforeARulingOnWhatItsBankAcceptedAfterAll(
      String served, Settlement.Ending ruling) {
    servedRail = Enrolment.FILE_RAIL;
    held.add(new OpenClaim(new SlotId(0, 1), "east", 0, 0, OpenClaim.Attention.OVERDUE));
    barred = new SlotState.Unwitnessed();
    objection = Optional.of("The bank's reports give it another outcome.");

    rule(serving(BankAnswer.DISPUTED, served), ruling);

    assertThat(settled).isEmpty();
    assertThat(declined)
        .singleElement()
        .asString()
        .contains(served.equals("east") ? "another outcome" : "east's directory");

    objection = Optional.empty();
    rule(serving(BankAnswer.DISPUTED, "east"), ruling);

    assertThat(settled).containsExactly(Settlement.ofForgotten(new SlotId(0, 1), ruling));
  }

  @Test
  void everyRailIsAskedBeforeARulingOnAForgottenAttempt() {
    var slot = new SlotId(0, 1);
    held.add(new OpenClaim(slot, "", 0, 0, OpenClaim.Attention.OVERDUE));
    objection = Optional.of("It has not left.");
    rule(serving(BankAnswer.NOT_SEEN, "east", "west"), Settlement.Ending.RELEASED);
    assertThat(settled).isEmpty();
    objection = Optional.empty();
    rule(serving(BankAnswer.NOT_SEEN, "east", "west"), Settlement.Ending.RELEASED);
    assertThat(settled).containsExactly(Settlement.ofForgotten(slot, Settlement.Ending.RELEASED));
  }

  @ParameterizedTest
  @CsvSource({
    "west, iso20022, false, false",
    "east, own, false, false",
    "east, iso20022, false, true",
    "west, own, true, true"
  })
  void aForgottenAttemptIsRuledOnOnlyWhereEveryFileBanksDirectoryIs(
      String served, String rail, boolean overrule, boolean recorded) {
    held.add(new OpenClaim(new SlotId(0, 1), "", 0, 0, OpenClaim.Attention.OVERDUE));
    fileBanks = List.of("east");
    servedRail = rail;
    overruleBank = overrule;

    rule(serving(BankAnswer.NOT_SEEN, served), Settlement.Ending.RELEASED);

    assertThat(settled).hasSize(recorded ? 1 : 0);
    assertThat(declined).hasSize(recorded ? 0 : 1).allMatch(why -> why.contains("east"));
  }

  @Test
  void aForgottenAttemptIsNotOverruledWhileAnotherGatewayHasAFileBanksDirectory() {
    held.add(new OpenClaim(new SlotId(0, 1), "", 0, 0, OpenClaim.Attention.OVERDUE));
    fileBanks = List.of("east");
    servedFileBanks = fileBanks;
    overruleBank = true;

    rule(serving(BankAnswer.NOT_SEEN, "west"), Settlement.Ending.RELEASED);

    assertThat(settled).isEmpty();
    assertThat(declined).singleElement().asString().contains("east").doesNotContain("overrule");
  }

  @Test
  void aSlotIsNotRuledRejectedWhileTheBankHasTheAttemptThatItHolds() {
    hold(RAIL, 1);
    var ruling = new Settlement(held.getFirst().slot(), 0, Settlement.Ending.REJECTED);
    for (BankAnswer answer : List.of(BankAnswer.PENDING, BankAnswer.NOT_SEEN)) {
      assertThat(settled).isEmpty();
      new Inquiries(serving(answer, "east"), settler)
          .rule(ruling, false, "", _ -> {}, declined::add);
      clock.runFor(Duration.ofSeconds(1));
    }
    assertThat(settled).containsExactly(Settlement.ofForgotten(ruling.slot(), ruling.ending()));
  }

  @Test
  void aGatewayWithoutTheBanksDirectoryLeavesARulingOnAFileToAnother() {
    file = "TW20270105-0123456789ABCDEF";
    hold(RAIL, 1);
    rule(serving(BankAnswer.UNKNOWN, "west"), Settlement.Ending.EXECUTED);
    assertSettledAs(null);
    assertThat(declined).singleElement().asString().contains("directory");
  }

  @Test
  void releasesOfClaimsThatMayNeverHaveBeenMadeCrowdOutNoOutcome() {
    for (int slot = 0; slot < 150_000; slot++) {
      settler.releaseUnanswered(new SlotId(1, slot), 1);
    }
    hold(RAIL, 1);
    settler.soon(ofFirstHeld(Settlement.Ending.EXECUTED));
    clock.runFor(Duration.ofSeconds(1));
    assertThat(settled.contains(ofFirstHeld(Settlement.Ending.EXECUTED))).isTrue();
    assertThat(settled.size()).isEqualTo(100_001);
    assertThat(settler.unrecorded()).isZero();
  }

  /** The ledger holds such numbers across upgrades. */
  @Test
  void aRailsMarkNeverChanges() {
    var desk = new BankDesk(loop, new SlowRail("iso20022", BankAnswer.UNKNOWN));
    assertThat(desk.newAttempt("TW3FA91C-0-1", random).numberInHex()).startsWith("2a1b");
  }

  private void hold(String rail, long number) {
    var slot = new SlotId(0, number);
    Attempt attempt =
        new BankDesk(loop, new SlowRail(rail, BankAnswer.UNKNOWN))
            .newAttempt(slot.reference(GENESIS), random);
    held.add(
        new OpenClaim(
            slot,
            "east",
            attempt.number(),
            Deadlines.STANDARD.rulingAge().toMillis(),
            OpenClaim.Attention.OVERDUE));
  }

  private void rule(World world, Settlement.Ending ruling) {
    new Inquiries(world, settler)
        .rule(ofFirstHeld(ruling), overruleBank, "", _ -> {}, declined::add);
    clock.runFor(Duration.ofSeconds(5));
  }

  private void assertSettledAs(Settlement.@Nullable Ending ending) {
    assertThat(Set.copyOf(settled))
        .isEqualTo(ending == null ? Set.of() : Set.of(ofFirstHeld(ending)));
  }

  private Settlement ofFirstHeld(Settlement.Ending ending) {
    return new Settlement(held.getFirst().slot(), held.getFirst().attempt(), ending);
  }

  private World serving(BankAnswer answer, String... names) {
    var banks = new TreeMap<String, ServedBank>();
    for (String name : names) {
      var desk = new BankDesk(loop, new SlowRail(servedRail, answer));
      banks.put(name, new ServedBank(name, new BankKey(GENESIS.fingerprint()), false, desk));
    }
    InvocationHandler unused =
        (_, method, _) -> {
          if (method.getName().equals("isDozing")) {
            return false;
          }
          throw new AssertionError(method);
        };
    var world =
        new World(
            GENESIS,
            loop,
            new SplittableRandom(1),
            stub(BoardView.class, unused),
            stub(ArchiveApi.class, unused),
            ledger,
            banks,
            List::of);
    clock.runFor(Duration.ofMillis(1));
    return world;
  }

  @SuppressWarnings("unchecked")
  private LedgerApi ledger() {
    return stub(
        LedgerApi.class,
        (_, method, given) -> {
          if (method.getName().equals("shards")) {
            return 1;
          }
          if (method.getName().equals("shardOf")) {
            return 0;
          }
          Object reply =
              switch (method.getName()) {
                case "doubts" -> Optional.of(page((DoubtQuery) given[1]));
                case "look" ->
                    Optional.of(
                        held.getFirst().isForgotten()
                            ? barred
                            : new SlotState.Held(held.getFirst()));
                case "depart" -> Optional.of(List.of(file));
                case "enrol" ->
                    Optional.of(
                        Collections.nCopies(
                            ((List<?>) given[1]).size(),
                            new Enrolment.Answer(
                                new Enrolment.Recorded(
                                    ((List<Enrolment>) given[1])
                                        .stream().map(Enrolment::rail).toList(),
                                    List.of(),
                                    fileBanks,
                                    0),
                                new Enrolment.Running(List.of(), otherRails, servedFileBanks))));
                case "park" -> true;
                case "pending" -> notedPending.addAll((List<?>) given[1]);
                case "settle" -> settled.addAll(((Settlements) given[1]).all());
                default -> throw new AssertionError(method);
              };
          loop.execute(() -> ((Consumer<Object>) given[given.length - 1]).accept(reply));
          return null;
        });
  }

  private List<OpenClaim> page(DoubtQuery query) {
    return held.stream()
        .filter(doubt -> query.wants(doubt.bank()) && doubt.slot().compareTo(query.from()) >= 0)
        .limit(query.limit())
        .toList();
  }

  private static <T> T stub(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  /** Gives one answer to every enquiry, after longer than a sweep pauses between pages. */
  private final class SlowRail implements Bank {
    private final String name;
    private final BankAnswer answer;

    SlowRail(String name, BankAnswer answer) {
      this.name = name;
      this.answer = answer;
    }

    @Override
    public String rail() {
      return name;
    }

    @Override
    public boolean carries(Kind kind) {
      return true;
    }

    @Override
    public boolean canFence() {
      return fences;
    }

    @Override
    public boolean weighsRulings() {
      return name.equals(Enrolment.FILE_RAIL);
    }

    @Override
    public void admit(RulingOn ruling, Consumer<Optional<String>> obstacle) {
      obstacle.accept(objection);
    }

    @Override
    public void probe(Consumer<Boolean> up) {
      loop.execute(() -> up.accept(true));
    }

    @Override
    public void handOver(List<Transfer> transfers, Consumer<List<BankAnswer>> answers) {
      throw new AssertionError("settling a doubt pays nothing");
    }

    @Override
    public void enquire(List<Attempt> attempts, boolean fence, Consumer<List<BankAnswer>> answers) {
      askedAbout.addAll(attempts);
      loop.schedule(
          Duration.ofMillis(300),
          () -> answers.accept(Collections.nCopies(attempts.size(), answer)));
    }
  }
}
