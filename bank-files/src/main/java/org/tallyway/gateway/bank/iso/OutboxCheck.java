package org.tallyway.gateway.bank.iso;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.StandardCopyOption;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.ledgerapi.Departure;

/**
 * Takes back from a plain outbox a file that a restore has put there again. It shows only once the
 * ledger has an outcome that this directory cannot account for, and the transport may be quicker.
 * Calls block.
 */
final class OutboxCheck {
  /** Each costs a call to the ledger. */
  private static final int FILES_IN_ROUND = 2;

  /** Leaves the worker to other tasks while the ledger is silent. */
  private static final int ROUNDS_AFTER_SILENCE = 20;

  private final Outbox outbox;
  private final Records records;
  private final Inbox inbox;
  private final StuckFiles stuck;
  private final Set<String> checked = new HashSet<>();
  private int roundsToSkip;

  OutboxCheck(Outbox outbox, Inbox inbox, StuckFiles stuck) {
    this.outbox = outbox;
    records = outbox.records();
    this.inbox = inbox;
    this.stuck = stuck;
  }

  void lookAtNewFiles() throws IOException {
    if (!outbox.share().plainOutbox()) {
      return;
    }
    if (roundsToSkip > 0) {
      roundsToSkip--;
      return;
    }
    List<String> names = Folders.names(outbox.folder(), "TW*.xml");
    checked.retainAll(new HashSet<>(names));
    for (String name :
        names.stream().filter(each -> !checked.contains(each)).limit(FILES_IN_ROUND).toList()) {
      String messageId = name.substring(0, name.lastIndexOf('.'));
      List<Attempt> contents = records.knows(messageId) ? records.contentsOf(messageId) : List.of();
      Map<Attempt, String> named = outbox.register().nameFirst(contents, Departure.UNNAMED);
      if (!named.keySet().containsAll(contents)) {
        roundsToSkip = ROUNDS_AFTER_SILENCE;
        return;
      }
      checked.add(name);
      if (hasBeenSent(messageId, named)) {
        takeBack(messageId, name);
      }
    }
  }

  private boolean hasBeenSent(String messageId, Map<Attempt, String> named) throws IOException {
    for (var each : named.entrySet()) {
      if (each.getValue().equals(Departure.SPENT) && records.rulingOn(each.getKey()).isEmpty()) {
        return inbox.reportsOn(messageId).reports().isEmpty();
      }
    }
    return false;
  }

  private void takeBack(String messageId, String name) throws IOException {
    try {
      Files.move(
          outbox.folder().resolve(name),
          records.draftOf(messageId),
          StandardCopyOption.ATOMIC_MOVE);
    } catch (NoSuchFileException takenByAnother) {
      return;
    }
    Marks.sync(outbox.folder());
    stuck.add(
        messageId,
        records.draftOf(messageId),
        "was taken out of the outbox, since the ledger already has an outcome for a transfer in it, as after a restore. Ask the bank whether it has had this file, and delete it.");
  }
}
