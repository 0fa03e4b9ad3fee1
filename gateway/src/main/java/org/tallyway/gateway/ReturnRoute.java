package org.tallyway.gateway;

import java.util.List;
import java.util.Optional;
import org.tallyway.client.gateway.ReturnState;
import org.tallyway.gateway.doubt.AmountCheck;
import org.tallyway.gateway.doubt.LogKeys;
import org.tallyway.ledgerapi.LedgerOutcomes;
import org.tallyway.ledgerapi.Return;
import org.tallyway.ledgerapi.ReturnOrder;
import org.tallyway.ledgerapi.Seen;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.JsonValue;

/** One call of a person's that records a return, or takes one back. */
final class ReturnRoute {
  private final Exchange call;
  private final Gateway core;
  private final ControlRoutes controls;
  private final LogKeys logKeys;
  private final Return word;
  private final List<Seen> seen;

  ReturnRoute(Exchange call, SlotId slot, Gateway core, ControlRoutes controls, LogKeys logKeys) {
    this.call = call;
    this.core = core;
    this.controls = controls;
    this.logKeys = logKeys;
    JsonValue body = call.json();
    word = Return.read(slot, body);
    seen =
        body.has(Seen.FIELD) && !body.text(Seen.FIELD).isEmpty()
            ? List.of(Seen.read(body.get(Seen.FIELD)))
            : List.of();
  }

  /** Gives a payment's state, and what an order that rests on it may say that it saw. */
  static void show(Exchange call, SlotId slot, Gateway core) {
    List<SlotId> slots = List.of(slot);
    String reference = slot.reference(core.world().genesis());
    core.orders()
        .seenOf(
            slots,
            all -> {
              if (all.getFirst().isEmpty()) {
                call.respond(
                    Problem.unavailable("This gateway cannot reach the ledger's quorum.")
                        .response());
                return;
              }
              LedgerOutcomes.read(
                  core.world().ledger(),
                  slots,
                  reports ->
                      call.respond(
                          Response.json(
                              out -> {
                                new ReturnState(reference, reports.getFirst()).writeFields(out);
                                out.writeStringField(Seen.FIELD, all.getFirst().get());
                              })));
            });
  }

  void serve() {
    if (seen.stream().anyMatch(its -> its.shard() != core.world().ledger().shardOf(word.slot()))) {
      throw Problem.badRequest("'" + Seen.FIELD + "' was given for another payment.");
    }
    core.orders().arrival(seen, call::isAbandoned).orderReturn(word, this::check, this::answer);
  }

  private void check(Runnable tell) {
    if (word.extent() instanceof Return.Part part) {
      LedgerOutcomes.read(
          core.world().ledger(),
          List.of(word.slot()),
          reports -> checkPart(part, reports.getFirst(), tell));
    } else {
      record(tell);
    }
  }

  /** A slot that was not paid may have no amount to check. */
  private void checkPart(Return.Part part, PaymentReport before, Runnable tell) {
    switch (before.outcome()) {
      case NOT_SENT, REJECTED, CANCELLED -> report(before);
      case UNKNOWN, AT_BANK, IN_DOUBT, PAID, RETURNED, RECORDED ->
          new AmountCheck(core.world(), logKeys)
              .of(word.slot(), part.paidMinor())
              .thenAccept(
                  objection ->
                      objection.ifPresentOrElse(
                          problem -> call.respond(problem.response()), () -> record(tell)));
    }
  }

  private void record(Runnable tell) {
    call.guard(
        () ->
            controls.recordThen(
                call,
                "record_return",
                word.slot(),
                () -> core.inquiries().afterAnyExecution(word.slot(), tell)));
  }

  private void answer(Optional<ReturnOrder.Answer> answer) {
    if (answer.isEmpty()) {
      call.respond(
          Problem.unavailable(
                  "This gateway cannot reach the ledger's quorum, or has just stood still. Send the order again.")
              .response());
    } else if (answer.get().overtaken()) {
      call.respond(
          new Problem(
                  409,
                  "conflict",
                  "Since this order was given, a bank or a person has said otherwise of that payment, so nothing was done. Look at it again.")
              .response());
    } else {
      report(answer.get().report());
    }
  }

  private void report(PaymentReport report) {
    String reference = word.slot().reference(core.world().genesis());
    call.respond(Response.json(new ReturnState(reference, report)::writeFields));
  }
}
