package org.tallyway.gateway.bank.iso;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.BankAnswer;
import org.tallyway.gateway.bank.BankNews;
import org.tallyway.gateway.bank.Transfer;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.wire.InvalidException;

/**
 * The directory through which one bank is reached: files leave by {@code outbox}, reports arrive in
 * {@code inbox}, and the other folders are the gateways' own. Calls block; make one at a time.
 *
 * <p>Records that lack an attempt may have been emptied, restored or swapped, and nothing in them
 * can show that they were not. So only the gateway that held an attempt back says that it never
 * left. Any other can only keep it from leaving later.
 */
public final class FileExchange {
  public static final List<String> FOLDERS = List.of("outbox", "inbox", "records");

  private static final System.Logger LOG = System.getLogger(FileExchange.class.getName());
  private static final int WARNINGS_REMEMBERED = 1000;

  /** More than can be waiting behind a hung disk, whose callers have stopped listening. */
  private static final int HELD_BACK_REMEMBERED = 50_000;

  /** How far a drafted file has come, with the reports on it. */
  private record Progress(BankAnswer unlessReported, List<StatusReport> reports) {}

  private final Path directory;
  private final Debtor debtor;
  private final Records records;
  private final Inbox inbox;
  private final Disputes disputes;
  private final Shortages shortages;
  private final Gathering gathering;
  private final Set<String> warnings = new HashSet<>();
  private final SequencedSet<Attempt> heldBack = new LinkedHashSet<>();
  private volatile int openDisputes;
  private volatile boolean awaitsFunds;
  private volatile BankNews news = BankNews.UNHEARD;

  /**
   * @param gatherPeriod how long transfers may wait to share a file; zero sends each lot at once
   */
  public FileExchange(
      Path directory, Debtor debtor, Duration gatherPeriod, RandomGenerator random) {
    this.directory = directory;
    this.debtor = debtor;
    records = new Records(directory.resolve("records"), random);
    disputes = new Disputes(directory, records);
    shortages = new Shortages(directory, records);
    inbox = new Inbox(directory.resolve("inbox"), records, disputes, shortages);
    gathering = new Gathering(directory, gatherPeriod, debtor, records, this::warn);
  }

  /** From now on passes on the bank's reasons for rejections. */
  public void tellRejectionsTo(BankNews listener) {
    news = listener;
  }

  public boolean isUsable() {
    return FOLDERS.stream()
        .map(directory::resolve)
        .allMatch(folder -> Files.isDirectory(folder) && Files.isWritable(folder));
  }

  /** The notes that wait for a person, as of the last collection. Any thread may ask. */
  public int openDisputes() {
    return openDisputes;
  }

  /** Whether a shortage is noted, as of the last collection. Any thread may ask. */
  public boolean awaitsFunds() {
    return awaitsFunds;
  }

  /** Why a payment cannot go in a file, if it cannot. Any thread may ask. */
  Optional<String> obstacleTo(Decision payment) {
    return debtor.sepa() ? Sepa.obstacleTo(payment) : Optional.empty();
  }

  void sendWhatIsDue(Instant now, BooleanSupplier stillWanted) {
    try {
      if (isUsable()) {
        gathering.sendWhatIsDue(now, stillWanted);
      }
    } catch (IOException | DirectoryIteratorException failure) {
      warnOf(failure);
    }
  }

  /**
   * Hands transfers over, in one file for each currency.
   *
   * @param stillWanted asked at the last moment at which a file can be withdrawn
   */
  List<BankAnswer> handOver(List<Transfer> transfers, Instant now, BooleanSupplier stillWanted) {
    var answers = new HashMap<String, BankAnswer>();
    transfers.stream()
        .collect(Collectors.groupingBy(transfer -> transfer.decision().currency()))
        .forEach((currency, batch) -> answers.put(currency, send(batch, now, stillWanted)));
    return transfers.stream()
        .map(transfer -> requireNonNull(answers.get(transfer.decision().currency())))
        .toList();
  }

  void collectReports() {
    try {
      inbox.collect();
      openDisputes = disputes.count();
      awaitsFunds = shortages.areNoted();
    } catch (IOException | UncheckedIOException | DirectoryIteratorException failure) {
      warnOf(failure);
    }
  }

  /** Forgets the returns that the ledger has heard of, and gives the others' codes by reference. */
  Map<String, String> returnsBut(List<String> heard) {
    try {
      for (String reference : heard) {
        disputes.forgetReturn(reference);
      }
      var codes = new LinkedHashMap<String, String>();
      for (String reference : disputes.returns()) {
        codes.put(reference, disputes.codeOfReturn(reference));
      }
      return codes;
    } catch (IOException | UncheckedIOException failure) {
      warnOf(failure);
      return Map.of();
    }
  }

  List<BankAnswer> enquire(List<Attempt> attempts, boolean fence) {
    try {
      if (fence) {
        records.bind(attempts, Records.NO_FILE);
      }
    } catch (IOException failure) {
      warnOf(failure);
      return Collections.nCopies(attempts.size(), BankAnswer.UNKNOWN);
    }
    var files = new HashMap<String, Progress>();
    return attempts.stream().map(attempt -> answer(attempt, fence, files)).toList();
  }

  private BankAnswer send(List<Transfer> batch, Instant now, BooleanSupplier stillWanted) {
    List<Credit> credits = batch.stream().map(Credit::of).toList();
    String messageId;
    boolean bound;
    try {
      if (!isUsable()) {
        throw new NoSuchFileException(String.join(", ", FOLDERS));
      }
      if (shortages.areNoted()) {
        return holdBack(batch);
      }
      messageId = records.draft(now, debtor, credits);
      bound = records.bind(batch.stream().map(Transfer::attempt).toList(), messageId);
    } catch (IOException | InvalidException failure) {
      warnOf(failure);
      return holdBack(batch);
    }
    try {
      if (!records.release(messageId, bound && stillWanted.getAsBoolean())) {
        return holdBack(batch);
      }
      gathering.dispatch(messageId, credits, now);
      return BankAnswer.PENDING;
    } catch (IOException failure) {
      warnOf(failure);
      return BankAnswer.UNKNOWN;
    }
  }

  private BankAnswer holdBack(List<Transfer> batch) {
    batch.forEach(transfer -> heldBack.add(transfer.attempt()));
    while (heldBack.size() > HELD_BACK_REMEMBERED) {
      heldBack.removeFirst();
    }
    return BankAnswer.NOT_EXECUTED;
  }

  private BankAnswer answer(Attempt attempt, boolean fence, Map<String, Progress> files) {
    if (heldBack.contains(attempt)) {
      return BankAnswer.NOT_EXECUTED;
    }
    try {
      String messageId = records.fileOf(attempt).orElse(null);
      if (messageId == null || messageId.equals(Records.NO_FILE)) {
        return BankAnswer.NOT_SEEN;
      }
      Progress progress = files.get(messageId);
      if (progress == null) {
        progress = progressOf(messageId, fence);
        files.put(messageId, progress);
      }
      TransferReports said = TransferReports.of(progress.reports(), attempt);
      if (said.outcome().equals(Optional.of(BankAnswer.REJECTED))) {
        explain(attempt, progress.reports());
      }
      if (said.isUnfunded()) {
        return BankAnswer.UNFUNDED;
      }
      return said.outcome()
          .orElse(said.hasRejection() ? BankAnswer.DISPUTED : progress.unlessReported());
    } catch (IOException | DirectoryIteratorException failure) {
      warnOf(failure);
      return BankAnswer.UNKNOWN;
    }
  }

  private void explain(Attempt rejected, List<StatusReport> reports) {
    reports.stream()
        .flatMap(report -> report.faultOf(rejected).stream())
        .findFirst()
        .ifPresent(why -> news.rejected(rejected.reference(), why.code(), why.words()));
  }

  private Progress progressOf(String messageId, boolean fence) throws IOException {
    boolean released =
        records.isReleased(messageId) || (fence && records.release(messageId, false));
    var reports = new ArrayList<>(inbox.reportsOn(messageId));
    if (released) {
      warnIfStranded(messageId);
    }
    Optional<String> joined = records.joinedInto(messageId);
    if (joined.isPresent() && records.isReleased(joined.get())) {
      warnIfStranded(joined.get());
      reports.addAll(inbox.reportsOn(joined.get()));
    }
    return new Progress(released ? BankAnswer.PENDING : BankAnswer.NOT_SEEN, reports);
  }

  /**
   * No other gateway finishes the move: a power cut can undo one that the bank has already seen.
   */
  private void warnIfStranded(String released) {
    if (Files.exists(records.draftOf(released))) {
      warn(
          records.draftOf(released)
              + " was released and has not reached the outbox. If it stays, and the bank has none of its transfers, move it there.");
    }
  }

  private void warnOf(Exception failure) {
    warn(directory + " cannot be used (" + failure + "). Check its mount, mode and free space.");
  }

  private void warn(String message) {
    if (warnings.size() == WARNINGS_REMEMBERED) {
      warnings.clear();
    }
    if (warnings.add(message)) {
      LOG.log(Level.WARNING, message);
    }
  }
}
