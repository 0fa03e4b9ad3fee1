package org.tallyway.cli.pay;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;
import java.util.function.Function;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.log.DecisionResultJson;
import org.tallyway.client.payout.Payout;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/**
 * Says on an {@code id_conflict} what became of the decision that has the id. The row may be that
 * very payment, saved another way, and a bare refusal would invite paying it under a new id.
 */
final class Conflicts {
  private static final DecisionResult.Refusal REASON = DecisionResult.Refusal.ID_CONFLICT;
  private static final String CODE = Codes.of(REASON);
  private static final String DETAIL =
      "An earlier decision has this id with other content, if only a line ending. The outcome is that decision's. See `tallyway payout --id` before you pay under a new id.";

  private final Function<String, Optional<Payout>> lookUp;

  /** After one look-up has failed, the others are not waited for. */
  private volatile boolean logIsSilent;

  Conflicts(Function<String, Optional<Payout>> lookUp) {
    this.lookUp = lookUp;
  }

  /** Any other line is given back as it is. It blocks. */
  String explain(String line) {
    if (!line.contains(CODE)) {
      return line;
    }
    JsonValue json = Json.parse(line.getBytes(UTF_8));
    if (!json.peekText("reason").equals(Optional.of(CODE)) || json.has("outcome")) {
      return line;
    }
    // A row that cannot join a batch has the same content, and the log says what may become of it.
    String detail = json.peekText("detail").filter(own -> own.contains("batch")).orElse(DETAIL);
    return refusal(json.number("line"), json.text("id"), json.text("id"), detail).json();
  }

  /** The line for a row whose payment may be the decision that was logged as {@code loggedAs}. */
  ResultLine refusal(long line, String id, String loggedAs, String detail) {
    Optional<Payout> earlier = find(loggedAs);
    return ResultLine.of(
        line,
        null,
        Ending.REFUSED,
        out -> {
          DecisionResultJson.writeFields(out, new DecisionResult.Refused(id, REASON, detail));
          out.writeStringField(
              "outcome", earlier.map(Payout::outcome).orElse(PaymentOutcome.UNKNOWN).code());
          if (earlier.isPresent()) {
            out.writeStringField("reference", earlier.get().reference());
          }
        });
  }

  private Optional<Payout> find(String id) {
    try {
      return logIsSilent ? Optional.empty() : lookUp.apply(id);
    } catch (Problem noAnswer) {
      logIsSilent = true;
      return Optional.empty();
    }
  }
}
