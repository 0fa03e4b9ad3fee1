package org.tallyway.gateway.bank.iso;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.tallyway.gateway.bank.Attempt;

/** The one way to the bank. A file takes it once the ledger and the records agree. Calls block. */
record Outbox(Share share, Records records, Register register) {
  Path folder() {
    return share.exit();
  }

  /**
   * Has the ledger name a draft for all of its transfers, and says whether it now does.
   *
   * @param expected the name that each has there so far
   */
  boolean book(String messageId, Map<Attempt, String> expected) {
    Map<Attempt, String> names = register.name(expected, messageId);
    return expected.keySet().stream().allMatch(attempt -> messageId.equals(names.get(attempt)));
  }

  /**
   * Has the ledger name a released file that release 0.2.0 joined. Otherwise its parts would seem
   * never to have left, if a restore put them back.
   *
   * @return false if the ledger did not answer
   */
  boolean nameIfOld(FileReports joined) throws IOException {
    String messageId = joined.messageId();
    if (records.isForLedger(messageId)) {
      return true;
    }
    boolean named =
        register.nameFirst(joined.contents(), messageId).keySet().containsAll(joined.contents());
    if (named) {
      records.markForLedger(messageId);
    }
    return named;
  }

  /** For a draft that is booked, and then released. */
  void put(String messageId) throws IOException {
    Path folder = share.plainOutbox() ? folder() : Folders.made(folder());
    records.moveDraft(messageId, folder.resolve(messageId + ".xml"));
  }
}
