package org.tallyway.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Locale;
import org.tallyway.client.records.LoggedDecision;
import org.tallyway.protocol.crypto.Sha256;

/** Something that payouts are found by. No name holds the control character between its parts. */
record Term(String text) {
  static Term worker(String worker) {
    return new Term("worker\0" + worker);
  }

  static Term account(String bank, String account) {
    return new Term("account\0" + bank + '\0' + account.replace(" ", "").toUpperCase(Locale.ROOT));
  }

  static Term batch(String batch) {
    return new Term("batch\0" + batch);
  }

  static List<Term> allOf(LoggedDecision logged) {
    Term worker = worker(logged.decision().worker());
    Term account = account(logged.decision().bank(), logged.decision().account());
    return logged.batch().isEmpty()
        ? List.of(worker, account)
        : List.of(worker, account, batch(logged.batch()));
  }

  /** Two terms may share it, so check whatever it finds. */
  long fingerprint() {
    return Sha256.of(text.getBytes(UTF_8)).w0();
  }
}
