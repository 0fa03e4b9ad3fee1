package org.tallyway.gateway.bank.iso;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.ledgerapi.Departure;
import org.tallyway.protocol.wire.InvalidException;

/**
 * Takes transfers out of the files that have not left: those that are cancelled or wanted back, and
 * those whose cancellation a rollback may have lost. The ledger decides each, so a transfer is
 * either withdrawn or handed over. A file is never rewritten: it goes back to {@code waiting}, and
 * its other transfers leave under a new message id. Calls block.
 */
final class Withdrawals {
  /** What became of a file. */
  enum Result {
    STAYS,
    TAKEN_BACK,
    NO_ANSWER
  }

  private static final Duration STAYS_SOUND = Duration.ofSeconds(20);

  private final Share share;
  private final Records records;
  private final Register register;
  private final StuckFiles stuck;
  private final Waiting waiting;

  /** These only spare a wait: whoever joins or hands over a file asks the ledger again. */
  private final Set<String> sought = new HashSet<>();

  private final ArrayDeque<Path> unsearched = new ArrayDeque<>();

  /** Each with when the ledger last said so. A rollback makes its transfers void. */
  private final Map<Path, Instant> soundButStuck = new HashMap<>();

  private Instant unansweredAt = Instant.EPOCH;

  Withdrawals(Share share, Records records, Register register, StuckFiles stuck) {
    this.share = share;
    this.records = records;
    this.register = register;
    this.stuck = stuck;
    waiting = new Waiting(share.resolve(Gathering.FOLDER));
  }

  /**
   * Safe to repeat after a crash at any point.
   *
   * @param name what the ledger has for the file's transfers if nobody has been given them
   */
  Result from(Path file, String messageId, List<Credit> credits, String name) throws IOException {
    List<Attempt> attempts = credits.stream().map(Credit::attempt).toList();
    Set<Attempt> voided = register.withdraw(Register.allNamed(attempts, name)).orElse(null);
    if (voided == null) {
      return Result.NO_ANSWER;
    }
    List<Attempt> others = attempts.stream().filter(each -> !voided.contains(each)).toList();
    if (others.size() == attempts.size()) {
      return Result.STAYS;
    }
    Map<Attempt, String> freed = register.name(Register.allNamed(others, name), Departure.UNNAMED);
    if (!freed.keySet().containsAll(others)) {
      return Result.NO_ANSWER;
    }
    if (!freed.values().stream().allMatch(Departure.UNNAMED::equals)) {
      return Result.STAYS;
    }
    records.markAsTakenBack(messageId);
    Path part = waiting.placeFor(messageId, credits, share.clock().instant());
    Files.move(file, part, StandardCopyOption.ATOMIC_MOVE);
    Marks.sync(waiting.folder());
    return Result.TAKEN_BACK;
  }

  /**
   * A person may send a stuck file by hand, past the ledger. So this deletes each that has a void
   * transfer, which leaves its payments to be ruled on one by one.
   *
   * @return those that are known to have none
   */
  List<Path> sift(List<Path> stuckFiles) throws IOException {
    soundButStuck.keySet().retainAll(stuckFiles);
    for (Path file : stuckFiles) {
      Instant now = share.clock().instant();
      if (Gathering.hasPassed(STAYS_SOUND, soundButStuck.getOrDefault(file, Instant.EPOCH), now)
          && Gathering.hasPassed(Gathering.RETRY, unansweredAt, now)) {
        deleteIfVoid(file, now);
      }
    }
    return stuckFiles.stream().filter(soundButStuck::containsKey).toList();
  }

  private void deleteIfVoid(Path file, Instant now) throws IOException {
    Set<Attempt> voided = register.voidAmong(readableAttemptsIn(file)).orElse(null);
    if (voided == null) {
      unansweredAt = share.clock().instant();
    } else if (voided.isEmpty()) {
      soundButStuck.put(file, now);
    } else {
      soundButStuck.remove(file);
      String messageId = Records.messageIdIn(String.valueOf(file.getFileName()));
      if (records.knows(messageId)) {
        var _ = records.join(messageId, Records.NO_FILE);
      }
      stuck.delete(
          file,
          "is deleted, since a transfer in it is cancelled or taken back, or the ledger has been rolled back. Send no copy of it. Rule on its payments with the bank's word.");
    }
  }

  private static List<Attempt> readableAttemptsIn(Path file) {
    try {
      return TransferFile.read(Files.readAllBytes(file)).stream().map(Credit::attempt).toList();
    } catch (IOException | InvalidException leftToAPerson) {
      return List.of();
    }
  }

  /** Starts a search of the files for these references. */
  void seek(List<String> references) throws IOException {
    sought.addAll(references);
    unsearched.clear();
    waiting.parts().forEach(part -> unsearched.add(part.file()));
    Path ready = share.resolve(Share.READY);
    Folders.names(ready, "*TW*.xml").forEach(name -> unsearched.add(ready.resolve(name)));
  }

  /**
   * @param inTime false once the rest must be left to the next call
   */
  void searchOn(BooleanSupplier inTime) throws IOException {
    while (!unsearched.isEmpty() && inTime.getAsBoolean()) {
      try {
        search(unsearched.removeFirst());
      } catch (NoSuchFileException | InvalidException notForThisSearch) {
        // It has moved on, or is called stuck when its turn comes.
      }
    }
    if (unsearched.isEmpty()) {
      sought.clear();
    }
  }

  /** A person may have sent a stuck file by hand, and release 0.2.0 told the ledger of none. */
  private void search(Path file) throws IOException {
    String messageId = Records.messageIdIn(String.valueOf(file.getFileName()));
    if (!records.knows(messageId) || stuck.has(messageId) || !records.isForLedger(messageId)) {
      return;
    }
    List<Attempt> attempts = records.contentsOf(messageId);
    if (attempts.stream().map(Attempt::reference).noneMatch(sought::contains)) {
      return;
    }
    if (file.startsWith(waiting.folder())) {
      var _ = register.withdraw(Register.unnamed(attempts));
      return;
    }
    byte[] xml = Files.readAllBytes(file);
    if (records.isWhole(messageId, xml)) {
      var _ = from(file, messageId, TransferFile.read(xml), messageId);
    }
  }
}
