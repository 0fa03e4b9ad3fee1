package org.tallyway.client.control;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/**
 * Asks for one worker's link.
 *
 * @param worker the caller's name for them, which is given back and kept in the audit feed
 */
public record PassbookOrder(String worker, List<Account> accounts) {
  public static final String PATH = "/v1/passbooks";
  public static final String WORKERS = "workers";
  public static final int MOST_ACCOUNTS = 10_000;

  /**
   * @param bank empty for every bank, which only an IBAN may be
   */
  public record Account(String account, Optional<String> bank) {
    private static Account read(JsonValue json) {
      json.only(Set.of("account", "bank"));
      return new Account(json.text("account"), Optional.ofNullable(json.textOrNull("bank")));
    }

    private static void write(JsonGenerator out, Account account) throws IOException {
      out.writeStartObject();
      out.writeStringField("account", account.account);
      if (account.bank.isPresent()) {
        out.writeStringField("bank", account.bank.get());
      }
      out.writeEndObject();
    }
  }

  /** Has either a link, or why there is none. */
  public record Result(String worker, Optional<String> link, Optional<String> detail) {
    public static Result read(JsonValue json) {
      return new Result(
          json.text("worker"),
          Optional.ofNullable(json.textOrNull("link")),
          Optional.ofNullable(json.textOrNull("detail")));
    }

    public static void write(JsonGenerator out, Result result) throws IOException {
      out.writeStartObject();
      out.writeStringField("worker", result.worker);
      out.writeStringField("link", result.link.orElse(null));
      if (result.detail.isPresent()) {
        out.writeStringField("detail", result.detail.get());
      }
      out.writeEndObject();
    }

    @Override
    public String toString() {
      return "Result[worker=%s, detail=%s]".formatted(worker, detail);
    }
  }

  public static PassbookOrder read(JsonValue json) {
    json.sound().only(Set.of("worker", "accounts"));
    return new PassbookOrder(json.text("worker"), json.list("accounts", Account::read));
  }

  static void write(JsonGenerator out, PassbookOrder order) throws IOException {
    out.writeStartObject();
    out.writeStringField("worker", order.worker);
    Json.writeList(out, "accounts", order.accounts, Account::write);
    out.writeEndObject();
  }
}
