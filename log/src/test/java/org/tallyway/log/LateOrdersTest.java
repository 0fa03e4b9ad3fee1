package org.tallyway.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.payout.Payout;
import org.tallyway.client.payout.Remarks;
import org.tallyway.client.payout.WaitReason;
import org.tallyway.log.book.Note;
import org.tallyway.log.book.Origin;
import org.tallyway.log.state.Command;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/** A late or repeated order never undoes a newer one, and a fresh brake is never dropped. */
class LateOrdersTest {
  private static final String FREEZE = "{%s'reason': 'x'}";
  private static final String STOP = "{%s'worker': 'w', 'reason': 'x'}";
  private static final String LIMIT = "{'limits': [{'currency': 'EUR', 'per_payout_minor': %s}]}";

  private final Rig rig = new Rig(1, 1);
  private final RigHttp http = new RigHttp(rig);

  /** The node stands still before it reads the order, or at some step of carrying it out. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void whatANodeHeldThroughAStandstillUndoesNothingThatWasOrderedMeanwhile(long seed) {
    var dice = new SplittableRandom(seed);
    for (String kind : List.of("freezes", "stops", "limits", "pause")) {
      String path = "/v1/" + kind;
      String method = kind.equals("limits") ? "PUT" : "POST";
      String json =
          Map.of(
                  "freezes",
                  FREEZE.formatted(""),
                  "stops",
                  STOP.formatted(""),
                  "limits",
                  LIMIT.formatted(900))
              .getOrDefault(kind, "");
      var late = http.begin(rig.node(1), method, path, RigHttp.OPERATOR, json);
      rig.clock.runFor(Duration.ofNanos(seed <= 2 ? 0 : dice.nextLong(6_000_000)));
      rig.node(1).loop.pause();
      rig.run(1);
      JsonValue repeat = ok(method, path, json);
      switch (kind) {
        case "limits" -> ok(method, path, LIMIT.formatted(5));
        case "pause" -> ok("POST", "/v1/resume", "");
        default -> ok("DELETE", path + "/" + repeat.text("id"), "");
      }
      rig.run(3);
      rig.node(1).loop.resume();
      var _ = rig.clock.await(late.exceptionally(_ -> Response.json(503, new byte[0])));
      rig.run(3);
    }

    assertThat(rig.gateway.freezes.standing()).isEmpty();
    assertThat(ok("GET", "/v1/stops", "").get("stops").list()).isEmpty();
    assertThat(ok("GET", "/v1/limits", "").list("limits", each -> each.number("per_payout_minor")))
        .containsExactly(5L);
    assertThat(ok("GET", "/v1/lanes", "").bool("paused")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"freezes", "stops"})
  void aCopyThatHasNotSeenItsOwnLiftingDoesNothingAndNoOtherLiftingRefusesIt(String kind) {
    String path = "/v1/" + kind;
    String order = kind.equals("stops") ? STOP : FREEZE;
    String first = order.formatted("'seen': '0', ");
    ok("DELETE", path + "/" + ok("POST", path, first.replace("'x'", "'another'")).text("id"), "");
    String id = ok("POST", path, first).text("id");
    assertThat(ok("POST", path, first).text("id")).isEqualTo(id);
    ok("DELETE", path + "/" + id, "");

    assertThat(call("POST", path, first).status()).isEqualTo(409);
    assertThat(call("POST", path, order.formatted("'seen': 'soon', ")).status()).isEqualTo(400);
    JsonValue list = ok("GET", path, "");
    assertThat(list.get(kind).list()).isEmpty();

    ok("POST", path, order.formatted("'seen': '" + list.text("seen") + "', "));
    assertThat(ok("GET", path, "").get(kind).list()).hasSize(1);
  }

  @Test
  void aBareIdEndsNoSecondListingOfAFinishedPayout() {
    long wage = clawBackOverALimit();
    ok("POST", "/v1/payouts/resume", "{'ids': ['back']}");
    rig.run(5);
    rig.gateway.recordReturn(wage, PaymentReport.of(PaymentOutcome.RETURNED));
    rig.run(8);

    assertThat(new RigEngine(rig, rig.node(0)).lookUp("back")).matches(Payout::needsPerson);
    assertThat(call("POST", "/v1/payouts/resume", "{'ids': ['back']}").status()).isEqualTo(409);
    JsonValue listed = ok("GET", "/v1/payouts?id=back", "");
    assertThat(listed.text("reason")).isEqualTo("ref_returned");
    String seen =
        "{'ids': ['back'], 'seen_at_ms': {'back': %s}}".formatted(listed.number("outcome_at_ms"));
    assertThat(ok("POST", "/v1/payouts/resume", seen).number("resumed")).isOne();
  }

  @Test
  void aListingThatOvertakesAResumptionInTheLanesLogStays() {
    rig.gateway.firstAnswers.add(
        new PaymentResult.Refused(PaymentResult.Refusal.WRONG_BANK, "", true));
    long slot = new RigEngine(rig, rig.node(0)).pay(Rig.decision("wage")).issued().slot();
    rig.run(2);
    var newer =
        new Note(slot, PaymentOutcome.UNKNOWN, Note.Next.STOP, Remarks.waiting(WaitReason.TOO_OLD));
    rig.commands =
        command -> {
          if (rig.gateway.parked.isEmpty()
              && Decoder.parse(command, Command::decode) instanceof Command.Dated(long now, _)) {
            rig.commands = UnaryOperator.identity();
            var _ =
                rig.node(0)
                    .core
                    .lane()
                    .submit(
                        new Command.Dated(now, new Command.TakeNotes(now, List.of(newer)))
                            .toBytes());
          }
          return command;
        };

    assertThat(ok("POST", "/v1/payouts/resume", "{'ids': ['wage']}").number("resumed")).isZero();
    rig.run(5);
    assertThat(rig.gateway.paidSlots).isEmpty();
    assertThat(rig.gateway.parked).containsExactly(slot);
    assertThat(ok("GET", "/v1/payouts?id=wage", "").text("reason")).isEqualTo("too_old");
  }

  /** Gives the wage's slot. */
  private long clawBackOverALimit() {
    var engine = new RigEngine(rig, rig.node(0));
    long wage = engine.pay(Rig.decision("wage")).issued().slot();
    ok("PUT", "/v1/limits", LIMIT.formatted(50));
    engine.send(
        new Origin("engine", ""),
        List.of(
            new Decision(
                "back", "w", Kind.CLAWBACK, 60, "EUR", Rig.BANK, "A1", null, null, "wage")));
    return wage;
  }

  private JsonValue ok(String method, String path, String json) {
    Response answer = call(method, path, json);
    assertThat(answer.status()).as(new String(answer.body(), UTF_8)).isEqualTo(200);
    return Json.parse(answer.body());
  }

  private Response call(String method, String path, String json) {
    return http.call(rig.node(0), method, path, RigHttp.OPERATOR, json);
  }
}
