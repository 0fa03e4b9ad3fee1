package org.tallyway.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.log.DecisionJson;
import org.tallyway.log.book.Note;
import org.tallyway.log.state.Command;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.SameRelease;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/**
 * The rule of a stop, under seeded faults: once it is confirmed, nothing that it covers reaches a
 * bank or shows its first whole receipt, but for what its answer names. Everyone else is paid.
 */
class StopGateTest {
  private static final int SEEDS = Integer.getInteger("seeds", 24);
  private static final String THIEF = "thief";
  private static final String OPERATOR = RigHttp.OPERATOR;

  /** What the payment side does with a payout that it is given. */
  private enum Bank {
    PAYS,
    DOWN,
    PUTS_OFF,
    LOSES_IT,
    FILES_IT
  }

  private Rig rig = new Rig(0, 1);
  private RigHttp http = new RigHttp(rig);
  private SplittableRandom dice = new SplittableRandom(0);
  private Bank bank = Bank.PAYS;

  private final Set<Decision> sent = new LinkedHashSet<>();
  private final Map<String, Long> slots = new HashMap<>();
  private final Set<String> shownWhole = new HashSet<>();
  private final Set<Long> doubted = new HashSet<>();
  private final Deque<Runnable> steps = new ArrayDeque<>();

  static LongStream seeds() {
    return LongStream.rangeClosed(1, SEEDS);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void nothingThatAStopCoversLeavesUnlessItsAnswerNamesIt(long seed) {
    begin(seed);
    for (int step = 0; step < 14; step++) {
      act(true);
    }
    boolean ledgerWasDown = rig.gateway.ledgerDown;
    JsonValue stop = until200("POST", "/v1/stops", OPERATOR, "{'worker': 'thief', 'reason': 'x'}");
    Map<String, String> named = new HashMap<>();
    if (stop.has("payouts")) {
      stop.get("payouts").list().forEach(each -> named.put(each.text("id"), each.text("outcome")));
    }
    Set<Long> paidBefore = Set.copyOf(rig.gateway.paidSlots);
    Set<String> wholeBefore = Set.copyOf(shownWhole);
    for (int step = 0; step < 14; step++) {
      act(false);
    }
    settle();

    for (Decision row : sent) {
      String id = row.id();
      boolean paid = rig.gateway.paidSlots.contains(slots.get(id));
      JsonValue now = lookUp(row);
      if (!row.worker().equals(THIEF) || !row.kind().paysWorker()) {
        assertThat(paid || !now.bool("asked") || now.bool("needs_person"))
            .as("%s goes on", id)
            .isTrue();
        assertThat(reasonIn(now))
            .as(id)
            .isNotEqualTo(row.amountMinor() > 500 ? "refused" : "over_limit");
      } else if (!paidBefore.contains(slots.get(id))) {
        // This bank completes nothing by itself, so only an unconfirmed try may be paid.
        assertThat(!paid || (ledgerWasDown && named.containsKey(id)))
            .as("%s is not paid", id)
            .isTrue();
        assertThat(paid || wholeBefore.contains(id) || !shownWhole.contains(id))
            .as("%s shows no first whole receipt", id)
            .isTrue();
        if (!paid && now.bool("asked")) {
          assertThat(reasonIn(now)).as(id).isEqualTo("over_limit");
        }
        if (!paid && wholeBefore.contains(id)) {
          assertThat(named).containsKey(id);
        }
      }
    }
  }

  @Test
  void theAnswerNamesHowEachThatMayStillBePaidStands() {
    begin(1);
    bank = Bank.FILES_IT;
    send(row("fetched", THIEF, Kind.PAY, 100, null), "");
    rig.gateway.inUnfetchedFile.clear();
    send(row("unfetched", THIEF, Kind.PAY, 100, null), "");
    send(row("other", "honest", Kind.PAY, 100, null), "");
    decide(row("held", THIEF, Kind.PAY, 100, null));
    bank = Bank.LOSES_IT;
    send(row("lost", THIEF, Kind.PAY, 100, null), "");

    JsonValue answer = stopTheThief();

    assertThat(answer.number("not_held_back")).isEqualTo(4);
    assertThat(answer.list("payouts", each -> each.text("id") + " " + each.text("outcome")))
        .containsExactly("fetched at_bank", "unfetched not_sent", "held not_sent", "lost in_doubt");
    assertThat(rig.gateway.inUnfetchedFile).containsExactly(slots.get("other"));
    rig.replaceLeader(0);
    JsonValue repeat = stopTheThief();
    assertThat(repeat.text("id")).isEqualTo(answer.text("id"));
    assertThat(repeat.number("not_held_back")).isEqualTo(4);
    Response again =
        http.call(
            rig.node(0),
            "POST",
            "/v1/decisions",
            OPERATOR,
            bodyOf(row("held", THIEF, Kind.PAY, 100, null), ""));
    assertThat(Json.parse(again.body()).get("results").list().getFirst().text("status"))
        .isEqualTo("issued");
  }

  @Test
  void theBookKeepsTheCauseThroughALiftingAndANewLeaderAndItsBatchCountsIt() {
    begin(1);
    bank = Bank.DOWN;
    Decision wage = row("wage", THIEF, Kind.PAY, 100, null);
    send(wage, "week");
    approve("week");
    rig.run(3);
    rig.gateway.ledgerDown = true;
    JsonValue stop = stopTheThief();
    assertThat(stop.list("payouts", each -> each.text("outcome"))).containsExactly("unknown");
    until200("DELETE", "/v1/stops/" + stop.text("id"), OPERATOR, "");
    rig.replaceLeader(0);
    settle();

    assertThat(reasonIn(lookUp(wage))).isEqualTo("over_limit");
    assertThat(shownWhole).isEmpty();
    assertThat(until200("GET", "/v1/batches/week", OPERATOR, "").number("over_limit")).isOne();

    until200("POST", "/v1/payouts/resume", approver(), "{'ids': ['wage']}");
    rig.run(5);
    assertThat(rig.gateway.paidSlots).hasSize(1);
    assertThat(until200("GET", "/v1/batches/week", OPERATOR, "").number("over_limit")).isZero();
  }

  @Test
  void aWageLeavesItsFileThoughNoWatchConfirmsThat() {
    begin(1);
    bank = Bank.FILES_IT;
    send(row("wage", THIEF, Kind.PAY, 100, null), "");
    rig.run(1);
    rig.gateway.confirmsNoParking = true;

    assertThat(stopTheThief().list("payouts", each -> each.text("outcome")))
        .containsExactly("unknown");
    assertThat(rig.gateway.inUnfetchedFile).isEmpty();
  }

  @Test
  void besideTheLastReleaseAStopHoldsWithNoNewNote() {
    SameRelease.usePrevious();
    try {
      begin(1);
      rig.commands =
          command -> {
            if (Decoder.parse(command, Command::decode)
                instanceof Command.Dated(_, Command.TakeNotes(_, var notes))) {
              assertThat(notes).noneMatch(note -> note.next().compareTo(Note.Next.GO_ON) > 0);
            }
            return command;
          };
      bank = Bank.FILES_IT;
      Decision wage = row("wage", THIEF, Kind.PAY, 100, null);
      send(wage, "");
      stopTheThief();
      rig.run(2);
      settle();

      assertThat(rig.gateway.paidSlots).isEmpty();
      assertThat(reasonIn(lookUp(wage))).isEqualTo("over_limit");
    } finally {
      SameRelease.useNewest();
    }
  }

  private void begin(long seed) {
    rig = new Rig(seed, seed % 2 == 0 ? 2 : 1);
    http = new RigHttp(rig);
    dice = new SplittableRandom(seed);
    rig.nodes.forEach(
        node -> {
          node.crash();
          node.maxPayoutAge = Duration.ofHours(1);
          node.restart();
        });
    for (int lane = 0; lane < rig.board.lanes.size(); lane++) {
      rig.node(lane * Rig.REPLICAS).lead();
    }
    rig.run(3);
    rig.gateway.script = this::present;
    new RigEngine(rig, rig.node(0)).setLimits(LimitsTest.limits("EUR", 500, -1));
  }

  private Optional<PaymentReply> present(Receipt receipt) {
    long slot = StandInGateway.key(receipt.publicPart().lane(), receipt.publicPart().slot());
    StandInGateway gateway = rig.gateway;
    if (gateway.ledgerDown || bank == Bank.PUTS_OFF) {
      return retry(PaymentResult.Delay.LEDGER_UNREACHABLE);
    } else if (gateway.inUnfetchedFile.contains(slot)) {
      return held(true);
    } else if (bank == Bank.PAYS && doubted.remove(slot)) {
      // The gateway fences the attempt, and makes another.
      gateway.reports.remove(slot);
    }
    if (gateway.reports.containsKey(slot) && !gateway.paidSlots.contains(slot)) {
      return held(!doubted.contains(slot));
    } else if (bank == Bank.PAYS
        || gateway.paidSlots.contains(slot)
        || gateway.parked.contains(slot)) {
      return Optional.empty();
    } else if (bank == Bank.DOWN) {
      return retry(PaymentResult.Delay.BANK_DOWN);
    }
    boolean filed = bank == Bank.FILES_IT;
    (filed ? gateway.inUnfetchedFile : doubted).add(slot);
    gateway.reports.put(
        slot, PaymentReport.of(filed ? PaymentOutcome.AT_BANK : PaymentOutcome.IN_DOUBT));
    return held(filed);
  }

  private static Optional<PaymentReply> retry(PaymentResult.Delay why) {
    return Optional.of(new PaymentReply(new PaymentResult.Retry(why, "", 200)));
  }

  private static Optional<PaymentReply> held(boolean atBank) {
    return Optional.of(
        new PaymentReply(new PaymentResult.InDoubt("r"), OptionalLong.empty(), atBank, ""));
  }

  /** The faults end, the doubts prove unsent, and the files are fetched and paid. */
  private void settle() {
    rig.gateway.ledgerDown = false;
    bank = Bank.PAYS;
    rig.run(8);
    while (!steps.isEmpty()) {
      steps.remove().run();
    }
    doubted.forEach(rig.gateway.reports::remove);
    doubted.clear();
    rig.gateway.inUnfetchedFile.forEach(rig.gateway.reports::remove);
    rig.gateway.paidSlots.addAll(rig.gateway.inUnfetchedFile);
    rig.gateway.inUnfetchedFile.clear();
    rig.run(70);
  }

  private void act(boolean early) {
    List<Decision> rows = List.copyOf(sent);
    int what = dice.nextInt(early ? 0 : 3, 11);
    switch (rows.isEmpty() ? 0 : what) {
      case 0, 1, 2, 3 -> {
        bank = Bank.values()[dice.nextInt(Bank.values().length)];
        int way = dice.nextInt(6);
        logSome(THIEF, way);
        logSome("honest", way);
      }
      case 4 -> bank = Bank.values()[dice.nextInt(Bank.values().length)];
      case 5 -> rig.gateway.ledgerDown = dice.nextBoolean();
      case 6 -> {
        rig.replaceLeader(dice.nextInt(rig.board.lanes.size()));
        rig.run(2);
      }
      case 7 -> Optional.ofNullable(steps.poll()).ifPresent(Runnable::run);
      case 8 -> rows.forEach(this::lookUp);
      case 9 -> rows.forEach(this::decide);
      default -> send(rows.get(dice.nextInt(rows.size())), "");
    }
    rig.run(dice.nextDouble(4));
  }

  /** By one of the ways to a bank. What it waits for comes as a later step. */
  private void logSome(String worker, int way) {
    String id = worker + "-" + sent.size();
    switch (way) {
      case 0, 1 -> send(row(id, worker, Kind.PAY, 100, null), "");
      case 2 -> decide(row(id, worker, Kind.PAY, 100, null));
      case 3 -> {
        send(row(id, worker, Kind.PAY, 100, null), id);
        steps.add(() -> approve(id));
      }
      case 4 -> {
        Decision large = row(id, worker, Kind.PAY, 900, null);
        if (dice.nextBoolean()) {
          send(large, "");
        } else {
          decide(large);
        }
        steps.add(
            () ->
                http.call(
                    rig.node(0),
                    "POST",
                    "/v1/payouts/resume",
                    approver(),
                    "{'ids': ['%s']}".formatted(id)));
      }
      default -> {
        send(row(id, worker, Kind.RELEASE, 100, id + "-hold"), "");
        steps.add(() -> send(row(id + "-hold", worker, Kind.HOLD, 100, null), ""));
      }
    }
  }

  private static Decision row(
      String id, String worker, Kind kind, long amount, @Nullable String ref) {
    return new Decision(
        id, worker, kind, amount, "EUR", Rig.BANK, "A" + worker.length(), null, null, ref);
  }

  private void send(Decision row, String batch) {
    post(
        "/v1/payouts",
        row,
        "'wait_ms': 300, 'receipts': %s, %s"
            .formatted(dice.nextBoolean(), batch.isEmpty() ? "" : "'batch': '" + batch + "', "));
  }

  private void decide(Decision row) {
    post("/v1/decisions", row, "");
  }

  private void post(String path, Decision row, String options) {
    JsonValue result =
        until200("POST", path, OPERATOR, bodyOf(row, options)).get("results").list().getFirst();
    if (result.has("slot")) {
      sent.add(row);
      slots.put(row.id(), StandInGateway.key(result.count("lane"), result.number("slot")));
      see(row, result);
    }
  }

  private static String bodyOf(Decision row, String options) {
    return "{"
        + options
        + new String(Json.list("decisions", List.of(row), DecisionJson::write), UTF_8).substring(1);
  }

  private JsonValue lookUp(Decision row) {
    JsonValue found = until200("GET", "/v1/payouts?id=" + row.id(), OPERATOR, "");
    see(row, found);
    return found;
  }

  private void see(Decision row, JsonValue answer) {
    if (answer.has("receipt")
        && !answer.text("receipt").equals(Receipt.withoutPrivatePart(answer.text("receipt")))) {
      shownWhole.add(row.id());
    }
  }

  private static String reasonIn(JsonValue payout) {
    return payout.has("reason") ? payout.text("reason") : "";
  }

  private void approve(String batch) {
    http.call(
        rig.node(0),
        "POST",
        "/v1/batches/" + batch + "/approve",
        approver(),
        "{'count': 1, 'totals': {'EUR': 100}}");
  }

  private String approver() {
    return until200(
            "POST",
            "/v1/tokens",
            OPERATOR,
            "{'name': 'ana-%s', 'scopes': ['approve']}".formatted(rig.clock.nanoTime()))
        .text("token");
  }

  private JsonValue stopTheThief() {
    return until200("POST", "/v1/stops", OPERATOR, "{'worker': 'thief', 'reason': 'x'}");
  }

  private JsonValue until200(String method, String path, String token, String json) {
    Response answer = http.call(rig.node(0), method, path, token, json);
    for (int tries = 0; answer.status() == 503 && tries < 20; tries++) {
      rig.run(0.5);
      answer = http.call(rig.node(0), method, path, token, json);
    }
    assertThat(answer.status()).as(new String(answer.body(), UTF_8)).isEqualTo(200);
    return Json.parse(answer.body());
  }
}
