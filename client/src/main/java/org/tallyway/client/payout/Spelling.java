package org.tallyway.client.payout;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.tallyway.protocol.wire.InvalidException.require;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.Optional;
import java.util.Set;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.runtime.json.JsonValue;

/**
 * The spelling in which a table is about to send a worker's id.
 *
 * @param payee finds the id if the worker was changed too, or if its decision has left no marks
 */
public record Spelling(String id, String worker, Optional<Payee> payee) {
  /** Whom the row pays. */
  public record Payee(String bank, String account) {
    /** Refuses one that no decision could have. */
    public static Payee of(String bank, String account) {
      require(bank.getBytes(UTF_8).length <= Decision.MAX_BANK_BYTES, "'bank' is too long.");
      return new Payee(bank, Decision.canonicalAccount(account));
    }
  }

  public static Spelling of(Decision row) {
    return new Spelling(row.id(), row.worker(), Optional.of(new Payee(row.bank(), row.account())));
  }

  /** It passes over {@code keep}, which asked for what every decision now gets. */
  public static Spelling read(JsonValue json) {
    JsonValue row = json.only(Set.of("id", "worker", "keep", "bank", "account"));
    Optional<Payee> payee = Optional.empty();
    if (row.has("bank") || row.has("account")) {
      payee = Optional.of(Payee.of(row.text("bank"), row.text("account")));
    }
    String worker = row.text("worker");
    require(worker.getBytes(UTF_8).length <= Decision.MAX_ID_BYTES, "'worker' is too long.");
    return new Spelling(Decision.checkId(row.text("id")), worker, payee);
  }

  static void write(JsonGenerator out, Spelling spelling) throws IOException {
    out.writeStartObject();
    out.writeStringField("id", spelling.id);
    out.writeStringField("worker", spelling.worker);
    if (spelling.payee.isPresent()) {
      out.writeStringField("bank", spelling.payee.get().bank);
      out.writeStringField("account", spelling.payee.get().account);
    }
    out.writeEndObject();
  }
}
