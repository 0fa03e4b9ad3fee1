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
 * @param keep whether the log is to remember it, since no look-up would guess it
 * @param payee given if the id may be a random one in other letter case, to look among that
 *     account's entries
 */
public record Spelling(String id, String worker, boolean keep, Optional<Payee> payee) {
  /** Whom the row pays. */
  public record Payee(String bank, String account) {}

  public Spelling(String id, String worker, boolean keep) {
    this(id, worker, keep, Optional.empty());
  }

  public static Spelling read(JsonValue json) {
    JsonValue row = json.only(Set.of("id", "worker", "keep", "bank", "account"));
    Optional<Payee> payee = Optional.empty();
    if (row.has("bank") || row.has("account")) {
      String bank = row.text("bank");
      require(bank.getBytes(UTF_8).length <= Decision.MAX_BANK_BYTES, "'bank' is too long.");
      payee = Optional.of(new Payee(bank, Decision.canonicalAccount(row.text("account"))));
    }
    return new Spelling(
        Decision.checkId(row.text("id")), row.text("worker"), row.bool("keep"), payee);
  }

  static void write(JsonGenerator out, Spelling spelling) throws IOException {
    out.writeStartObject();
    out.writeStringField("id", spelling.id);
    out.writeStringField("worker", spelling.worker);
    out.writeBooleanField("keep", spelling.keep);
    if (spelling.payee.isPresent()) {
      out.writeStringField("bank", spelling.payee.get().bank);
      out.writeStringField("account", spelling.payee.get().account);
    }
    out.writeEndObject();
  }
}
