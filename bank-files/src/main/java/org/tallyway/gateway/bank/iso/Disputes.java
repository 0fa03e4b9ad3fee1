package org.tallyway.gateway.bank.iso;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.BankAnswer;
import org.tallyway.protocol.crypto.Sha256;
import org.tallyway.spend.Settlement.Ending;

/**
 * What follows when a report contradicts another, or a person's ruling. The ledger is told of money
 * that came back or was paid after all, and a note stays in {@code attention} until a person
 * deletes it. Calls block.
 */
final class Disputes {
  private static final System.Logger LOG = System.getLogger(Disputes.class.getName());

  private static final String DAMAGED = "-damaged.txt";
  private static final String UNRECORDED = "-unrecorded.txt";

  private final Path folder;
  private final Records records;
  private final Backlog returns;
  private final Backlog lateExecutions;

  Disputes(Path directory, Records records) {
    folder = directory.resolve("attention");
    this.records = records;
    returns = new Backlog(directory.resolve("records/returns"));
    lateExecutions = new Backlog(directory.resolve("records/late-executions"));
  }

  /**
   * Forgets the words that the ledger has heard, and gives the next few with their codes. A word
   * waits for a late execution of its payment, without which the ledger would pass over it.
   */
  Map<ReturnWord, String> returnsBut(Collection<ReturnWord> heard) throws IOException {
    for (ReturnWord word : heard) {
      returns.remove(word.name());
    }
    var codes = new LinkedHashMap<ReturnWord, String>();
    returns
        .next()
        .forEach((name, code) -> ReturnWord.named(name).ifPresent(word -> codes.put(word, code)));
    if (!codes.isEmpty()) {
      Set<String> notYetPaid =
          LateWord.named(lateExecutions.names()).stream()
              .filter(LateWord::settled)
              .map(late -> late.attempt().reference())
              .collect(Collectors.toSet());
      codes.keySet().removeIf(word -> notYetPaid.contains(word.reference()));
    }
    return codes;
  }

  /** Durably keeps a return or its undo until the ledger has heard it. */
  void keepForLedger(Turn turn, Attempt attempt) throws IOException {
    returns.add(turn.wordOn(attempt).name(), turn.codeFor(attempt));
  }

  /**
   * The attempts that were settled or accepted after a rejection or a ruling, by {@link
   * LateWord#name}.
   */
  Backlog lateExecutions() {
    return lateExecutions;
  }

  /**
   * Acts on each contradiction that the newest report on a file brings.
   *
   * @param all includes the newest
   */
  void look(StatusReport newest, FileReports before, FileReports all) throws IOException {
    var disputed = new ArrayList<String>();
    boolean isNews = false;
    boolean isRepeat = before.reports().stream().anyMatch(newest::isCopyOf);
    for (Attempt attempt : all.transfers()) {
      TransferReports said = all.on(attempt);
      TransferReports earlier = before.on(attempt);
      TransferReports latest = all.in(newest, attempt);
      boolean accepts = latest.isAcceptance(said);
      boolean listed = !all.contents().isEmpty();
      Optional<Ending> ruled =
          listed && (said.hasSettlement() || said.callsUnpaid() || accepts)
              ? records.rulingOn(attempt)
              : Optional.empty();
      if (said.isContradictory() || ruled.filter(ruling -> contradicts(said, ruling)).isPresent()) {
        disputed.add(attempt.reference());
        boolean reverses = !isRepeat && reverses(latest, before.lastWordOn(attempt));
        isNews |= reverses || (said.callsUnpaid() && !earlier.callsUnpaid());
        // The ruling may have been made against an earlier rejection.
        isNews |= !isRepeat && latest.callsUnpaid() && ruled.equals(Optional.of(Ending.EXECUTED));
        // Reports can come out of order, so one that only repeats an older word is left to a
        // person, unless it names the transfer and its time shows that it is the bank's last.
        boolean isLast = before.precede(newest, attempt) && latest.isSettledByName();
        boolean isNewWord =
            latest.addsTo(earlier)
                || (reverses && (isLast || newest.isWordedUnlike(before.reports(), attempt)));
        Optional<Turn> was = Turn.last(before, attempt);
        Optional<Turn> last = Turn.last(all, attempt);
        Optional<Turn> newTurn =
            last.filter(turn -> was.isEmpty() || turn.number() > was.get().number());
        isNews |= isNewWord || newTurn.isPresent();
        if (listed) {
          boolean settles =
              newTurn.isPresent()
                  || (isNewWord && latest.isSettlement(said) && !latest.hasRejection());
          boolean calledUnpaid =
              said.hasFault() || ruled.filter(ruling -> ruling != Ending.EXECUTED).isPresent();
          if (settles && calledUnpaid && last.filter(Turn::isReturn).isEmpty()) {
            lateExecutions.add(new LateWord(attempt, true).name(), "");
          }
          if (newTurn.isPresent() && concernsLedger(newTurn.get(), attempt, all, ruled)) {
            keepForLedger(newTurn.get(), attempt);
            if (was.isPresent() && was.get().isReturn() != newTurn.get().isReturn()) {
              returns.remove(was.get().wordOn(attempt).name());
            }
          }
        }
      } else if (accepts && wasCalledUnpaid(earlier, ruled)) {
        disputed.add(attempt.reference());
        isNews |= !isRepeat;
        if (listed && !isRepeat && !said.standsRefused()) {
          lateExecutions.add(new LateWord(attempt, false).name(), "");
        }
      } else if (earlier.isUnfunded() && said.isTakenBack()) {
        // A person may be about to free it, and release 0.2.1 rejected some of these for good.
        disputed.add(attempt.reference());
        isNews = true;
      } else if (earlier.isTakenBack() && !said.isTakenBack()) {
        lateExecutions.remove(new LateWord(attempt, false).name());
      }
    }
    if (isNews) {
      note(all.messageId() + ".txt", all.messageId(), disputed);
    }
  }

  /** A report that cannot be read may have contradicted the others. */
  void noteDamage(FileReports file) throws IOException {
    String name = file.messageId() + DAMAGED;
    if (!file.damaged().isEmpty() && !Folders.has(folder.resolve(name))) {
      String text =
          """
          These reports on %s can no longer be read, so its open payments stay in doubt.
          Put all of the bank's reports on that file in the inbox again. Then delete these, and this note.

          %s
          """
              .formatted(
                  file.messageId(),
                  file.damaged().stream().map(Path::toString).collect(Collectors.joining("\n")));
      LOG.log(
          Level.WARNING,
          "A kept report is damaged. Read " + Folders.write(folder, name, text) + ".");
    }
  }

  /** The notes that no person has dealt with. */
  List<String> notes() throws IOException {
    return Folders.names(folder, "TW*.txt");
  }

  /** What a note is about, as the end of a sentence that begins with its bank's name. */
  static String subjectOf(String note) {
    if (note.endsWith(DAMAGED)) {
      return "has damaged reports";
    }
    return note.endsWith(UNRECORDED)
        ? "has settled transfers of which the ledger has no record, as after a rollback"
        : "has transfers that were reported or ruled both as settled and as rejected";
  }

  private static boolean contradicts(TransferReports said, Ending ruling) {
    return ruling == Ending.EXECUTED ? said.callsUnpaid() : said.hasSettlement();
  }

  private static boolean wasCalledUnpaid(TransferReports said, Optional<Ending> ruled) {
    return ruled
        .map(ruling -> ruling != Ending.EXECUTED)
        .orElseGet(() -> said.outcome().equals(Optional.of(BankAnswer.REJECTED)));
  }

  private static boolean concernsLedger(
      Turn turn, Attempt attempt, FileReports all, Optional<Ending> ruled) {
    if (turn.isReturn()) {
      // Once an attempt is released, it may be another that the ledger has as executed.
      return !ruled.equals(Optional.of(Ending.RELEASED));
    }
    // Only what has counted as paid can have been recorded as returned.
    return turn.followsAnother()
        && (all.settlementsOf(attempt).size() > 1 || ruled.equals(Optional.of(Ending.EXECUTED)));
  }

  private static boolean reverses(TransferReports latest, Optional<TransferReports> last) {
    return last.filter(
            its ->
                (latest.hasSettlement() && its.callsUnpaid())
                    || (latest.callsUnpaid() && its.hasSettlement()))
        .isPresent();
  }

  /** For contradictions that the file's own note, which is written afresh, would not list. */
  void noteApart(String messageId, List<String> disputed) throws IOException {
    note(stemOf(messageId, disputed) + ".txt", messageId, disputed);
  }

  /** The ledger cannot say whether these were paid by another attempt too. */
  void noteUnrecorded(String messageId, List<String> settled) throws IOException {
    String name = stemOf(messageId, settled) + UNRECORDED;
    if (!Folders.has(folder.resolve(name))) {
      String text =
          """
          The bank has settled these transfers, and the ledger has no record of their attempts, as after a rollback.
          They now count as paid. The bank's reports are in %s
          If one has been issued or sent anew, its worker may have been paid twice.
          Check that the bank's statement has each once. Then delete this note.

          %s
          """
              .formatted(records.folderOf(messageId), String.join("\n", settled));
      LOG.log(
          Level.WARNING,
          "The ledger has no record of %s settled transfers in %s. Read %s."
              .formatted(settled.size(), messageId, Folders.write(folder, name, text)));
    }
  }

  /** Several gateways may find the same, and then write one note. */
  private static String stemOf(String messageId, List<String> references) {
    byte[] all = String.join("\n", references).getBytes(UTF_8);
    return messageId + "-" + Sha256.of(all).hex().substring(0, 16);
  }

  private void note(String name, String messageId, List<String> disputed) throws IOException {
    String text =
        """
        These transfers have been called both settled or accepted, and rejected or cancelled, by the bank or in a person's ruling.
        The bank's reports are in %s
        Ask the bank where the money is, and issue none of them anew until it says.
        If one has been issued or sent anew, its worker may have been paid twice.
        If a payout reads paid or returned and should not, use `tallyway returned` or its --undo. Then delete this note.

        %s
        """
            .formatted(records.folderOf(messageId), String.join("\n", disputed));

    if (Folders.read(folder.resolve(name)).equals(Optional.of(text))) {
      return;
    }
    Path note = Folders.write(folder, name, text);
    LOG.log(
        Level.WARNING,
        "%s of the transfers in %s have been called both settled and rejected, first %s. Read %s."
            .formatted(disputed.size(), messageId, disputed.getFirst(), note));
  }
}
