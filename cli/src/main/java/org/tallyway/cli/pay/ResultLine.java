package org.tallyway.cli.pay;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.jspecify.annotations.Nullable;
import org.tallyway.client.engine.Outcome;
import org.tallyway.client.gateway.PaymentJson;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.log.DecisionResultJson;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.runtime.http.Results;
import org.tallyway.runtime.json.Json;

/** One line of output: the server's result, with the input's {@code line} and {@code id}. */
record ResultLine(String json, Ending ending) {
  /** The status of an answer that failed its check. Its receipt is kept, as evidence. */
  static final String UNVERIFIED = "unverified";

  private static final long UNREACHABLE_RETRY_MILLIS = 1000;

  /** The line for a result that a server gave. */
  interface OfResult<R> {
    ResultLine line(R result);
  }

  static ResultLine of(long line, DecisionResult result) {
    Ending ending =
        switch (result) {
          case DecisionResult.Issued _ -> Ending.ISSUED;
          case DecisionResult.Pending pending when pending.cancelled() -> Ending.REFUSED;
          case DecisionResult.Pending pending ->
              pending.overLimit() ? Ending.NEEDS_PERSON : Ending.PENDING;
          case DecisionResult.Refused _ -> Ending.REFUSED;
          case DecisionResult.Retry _, DecisionResult.Unknown _ -> Ending.UNSETTLED;
        };
    return of(line, null, ending, out -> DecisionResultJson.writeFields(out, result));
  }

  /** Programs may read {@code signature}, though no receipt is printed as issued unchecked. */
  static ResultLine issued(long line, DecisionResult.Issued issued) {
    return of(
        line,
        null,
        Ending.ISSUED,
        out -> {
          DecisionResultJson.writeFields(out, issued);
          out.writeStringField("signature", "checked");
        });
  }

  static ResultLine of(long line, @Nullable String id, PaymentResult result) {
    Ending ending =
        switch (result) {
          case PaymentResult.Executed done -> done.recorded() ? Ending.RECORDED : Ending.PAID;
          case PaymentResult.AlreadySpent spent ->
              spent.recorded() ? Ending.RECORDED : Ending.PAID_EARLIER;
          case PaymentResult.Cancelled _ -> Ending.CANCELLED;
          case PaymentResult.Barred _ -> Ending.BARRED;
          case PaymentResult.Refused _ -> Ending.REFUSED;
          case PaymentResult.InDoubt _, PaymentResult.Retry _ -> Ending.UNSETTLED;
        };
    return of(line, id, ending, out -> PaymentJson.writeFields(out, result));
  }

  static <R> ResultLine of(Row.Send<?> row, Outcome<R> outcome, OfResult<R> answered) {
    return switch (outcome) {
      case Outcome.Answered<R>(R result) -> answered.line(result);
      case Outcome.NotSent<R>(String detail) -> notSent(row, detail);
      case Outcome.Unknown<R>(String detail) ->
          of(
              row.line(),
              row.id(),
              Ending.UNSETTLED,
              out -> Results.unknown(out, "no_answer", detail));
      case Outcome.Unverified<R>(R result, String detail) ->
          of(
              row.line(),
              row.id(),
              Ending.UNVERIFIED,
              out -> {
                out.writeStringField("status", UNVERIFIED);
                out.writeStringField("detail", detail);
                if (result instanceof DecisionResult.Issued issued) {
                  out.writeStringField("receipt", issued.receipt());
                } else if (result instanceof PayoutResult.Logged logged) {
                  out.writeStringField("receipt", logged.issued().receipt());
                }
              });
    };
  }

  static ResultLine notSent(Row.Send<?> row, String detail) {
    return of(
        row.line(),
        row.id(),
        Ending.UNSETTLED,
        out -> Results.retry(out, "unreachable", detail, UNREACHABLE_RETRY_MILLIS));
  }

  /** For a row that was not sent, because it must not overtake an earlier one. */
  static ResultLine heldBack(Row.Send<?> row, String detail) {
    return of(
        row.line(),
        row.id(),
        Ending.UNSETTLED,
        out -> Results.retry(out, "earlier_line", detail, UNREACHABLE_RETRY_MILLIS));
  }

  static ResultLine of(long line, @Nullable String id, Ending ending, Json.Fields result) {
    byte[] json =
        Json.object(
            out -> {
              out.writeNumberField("line", line);
              if (id != null) {
                out.writeStringField("id", id);
              }
              result.write(out);
            });
    return new ResultLine(new String(json, UTF_8), ending);
  }
}
