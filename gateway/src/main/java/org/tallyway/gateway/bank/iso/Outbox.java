package org.tallyway.gateway.bank.iso;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.tallyway.gateway.bank.Attempt;

/** The one way to the bank. A file takes it once the ledger and the records agree. Calls block. */
record Outbox(Path folder, Records records, Register register) {
  /**
   * Has the ledger name a draft for all of its transfers, and says whether it now does.
   *
   * @param expected the name that each has there so far
   */
  boolean book(String messageId, Map<Attempt, String> expected) {
    Map<Attempt, String> names = register.name(expected, messageId);
    return expected.keySet().stream().allMatch(attempt -> messageId.equals(names.get(attempt)));
  }

  /** For a draft that is booked, and then released. */
  void put(String messageId) throws IOException {
    records.moveDraft(messageId, folder.resolve(messageId + ".xml"));
  }
}
