package org.tallyway.log.node;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import org.tallyway.client.gateway.ReportJson;
import org.tallyway.ledgerapi.FactPage;
import org.tallyway.ledgerapi.FrameAnswer;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.Run;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.BatchFrame;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.MadeUpDecision;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.json.Json;
import org.tallyway.spend.Fact;

/**
 * The gateway of a {@link PracticeLane}. It has no ledger and no bank: it calls each receipt taken,
 * and a moment later paid. Used on its port's loop.
 */
final class PracticeGateway {
  /** Long enough for repeats to find payouts at the bank. */
  static final Duration BANK_TIME = Duration.ofMillis(100);

  private static final int ROOM = 10_000;

  private final Loop loop;
  private final List<Fact> facts = new ArrayList<>();
  private final Map<Run, BitSet> paid = new TreeMap<>();

  PracticeGateway(Loop loop) {
    this.loop = loop;
  }

  void addTo(Routes routes) {
    routes.get("/health", Routes.Access.PROBE, call -> call.respond(Response.json(_ -> {})));
    routes.post(FrameAnswer.PATH, Routes.Access.TOKEN, this::take);
    routes.post("/v1/payments/outcomes", Routes.Access.TOKEN, this::report);
    routes.post("/v1/payments/follow", Routes.Access.TOKEN, this::report);
    routes
        .taking("lane", "patient", "after")
        .get(
            FactPage.PATH,
            Routes.Access.TOKEN,
            call -> loop.schedule(BANK_TIME.dividedBy(2), () -> tellFacts(call)));
  }

  private void take(Exchange call) {
    call.leaveDoor();
    List<BatchFrame> frames = BatchFrame.parseAll(call.body());
    var answer = new FrameAnswer.Writer();
    forEachRow(frames, answer::taken);
    answer.room(MadeUpDecision.BANK, ROOM);
    call.respondInPart(answer.drain());
    loop.schedule(
        BANK_TIME,
        () -> {
          frames.forEach(this::record);
          forEachRow(frames, answer::executed);
          call.respond(answer.drain());
        });
  }

  private static void forEachRow(List<BatchFrame> frames, IntConsumer action) {
    for (int i = 0; i < frames.size(); i++) {
      int frame = i;
      frames.get(i).toPay().stream().map(at -> FrameAnswer.row(frame, at)).forEach(action);
    }
  }

  private void record(BatchFrame frame) {
    Map<Run, BitSet> now = new TreeMap<>();
    frame.toPay().stream()
        .mapToObj(at -> new SlotId(0, frame.leaf(at).slot()))
        .filter(slot -> !isPaid(slot))
        .forEach(slot -> now.computeIfAbsent(slot.run(), _ -> new BitSet()).set(slot.offset()));
    now.forEach(
        (run, offsets) -> {
          paid.computeIfAbsent(run, _ -> new BitSet()).or(offsets);
          facts.add(
              new Fact(
                  facts.size(),
                  loop.utcMillis(),
                  run,
                  offsets,
                  Fact.Kind.EXECUTED,
                  Fact.Detail.NONE));
        });
  }

  private boolean isPaid(SlotId slot) {
    BitSet offsets = paid.get(slot.run());
    return offsets != null && offsets.get(slot.offset());
  }

  private void report(Exchange call) {
    List<SlotId> slots =
        Json.parse(call.body()).list("slots", each -> new SlotId(0, each.number("slot")));
    byte[] results =
        Json.list(
            "results",
            slots,
            (out, slot) -> {
              out.writeStartObject();
              ReportJson.writeFields(
                  out,
                  PaymentReport.of(isPaid(slot) ? PaymentOutcome.PAID : PaymentOutcome.NOT_SENT));
              out.writeEndObject();
            });
    call.respond(Response.json(200, results));
  }

  private void tellFacts(Exchange call) {
    String after = call.parameter("after");
    int seen = after == null || after.isEmpty() ? 0 : Integer.parseInt(after);
    var page = new FactPage(facts.subList(seen, facts.size()), "" + facts.size(), false);
    call.respond(Response.of(200, FactPage.TYPE, page.toBytes()));
  }
}
