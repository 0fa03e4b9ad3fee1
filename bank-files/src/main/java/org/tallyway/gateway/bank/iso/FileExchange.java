package org.tallyway.gateway.bank.iso;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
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
import org.tallyway.gateway.bank.RulingOn;
import org.tallyway.gateway.bank.Transfer;
import org.tallyway.ledgerapi.Return;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.wire.InvalidException;

/**
 * The directory through which one bank is reached: files leave by {@code ready} or {@code outbox},
 * reports arrive in {@code inbox}, and the other folders are the gateways' own. Calls block; make
 * one at a time.
 *
 * <p>Records that lack an attempt may have been emptied, restored or swapped, and nothing in them
 * can show that they were not. So only the gateway that held an attempt back says that it never
 * left. Any other can only keep it from leaving later.
 */
public final class FileExchange {
  private static final System.Logger LOG = System.getLogger(FileExchange.class.getName());
  private static final int WARNINGS_REMEMBERED = 1000;

  /** More than can be waiting behind a hung disk, whose callers have stopped listening. */
  private static final int HELD_BACK_REMEMBERED = 50_000;

  private final Share share;
  private final Debtor debtor;
  private final Register register;
  private final Records records;
  private final Inbox inbox;
  private final Outbox outbox;
  private final OutboxCheck outboxCheck;
  private final Withdrawals withdrawals;
  private final Fetching fetching;
  private final Uploads uploads;
  private final OutcomeCheck outcomeCheck;
  private final Disputes disputes;
  private final LateExecutions lateExecutions;
  private final Shortages shortages;
  private final StuckFiles stuck;
  private final ForgottenAttempts forgotten;
  private final Gathering gathering;
  private final Set<String> warnings = new HashSet<>();
  private final SequencedSet<Attempt> heldBack = new LinkedHashSet<>();

  /** False for the rest of an enquiry once the ledger has been silent. */
  private boolean namesOldFiles;

  private volatile Optional<String> obstacle = Optional.empty();
  private volatile List<String> notes = List.of();
  private volatile List<Path> stuckFiles = List.of();
  private volatile Optional<String> transportConcern = Optional.empty();
  private volatile Optional<String> uploadConcern = Optional.empty();
  private volatile String setup = "";
  private volatile boolean agreed;
  private volatile boolean awaitsFunds;
  private volatile BankNews news = BankNews.UNHEARD;

  /**
   * @param gatherPeriod how long transfers may wait to share a file; zero sends each lot at once
   */
  public FileExchange(
      Share share,
      Debtor debtor,
      Duration gatherPeriod,
      Register register,
      RandomGenerator random) {
    this(share, debtor, gatherPeriod, register, random, Set.of());
  }

  /**
   * @param payeeCodes those that the bank's settings declare to be about the payee
   */
  public FileExchange(
      Share share,
      Debtor debtor,
      Duration gatherPeriod,
      Register register,
      RandomGenerator random,
      Set<String> payeeCodes) {
    this(share, debtor, gatherPeriod, register, random, file -> Inbox.read(file, payeeCodes));
  }

  FileExchange(
      Share share,
      Debtor debtor,
      Duration gatherPeriod,
      Register register,
      RandomGenerator random,
      Inbox.Reader reader) {
    this.share = share;
    this.debtor = debtor;
    this.register = register;
    records = new Records(share.resolve("records"), random);
    disputes = new Disputes(share.directory(), records);
    lateExecutions =
        new LateExecutions(
            disputes.lateExecutions(), new Backlog(share.resolve("records/paid-late")), register);
    shortages = new Shortages(share.directory(), records);
    stuck = new StuckFiles(share.directory(), this::warn);
    outcomeCheck = new OutcomeCheck(share, register, records, disputes, random);
    inbox =
        new Inbox(
            share.resolve("inbox"), records, disputes, shortages, outcomeCheck, reader, this::warn);
    forgotten = new ForgottenAttempts(records, share.clock());
    outbox = new Outbox(share, records, register);
    withdrawals = new Withdrawals(share, records, register, stuck);
    fetching = new Fetching(share, records, register, stuck, withdrawals);
    uploads = new Uploads(share, records, inbox);
    outboxCheck = new OutboxCheck(outbox, inbox, stuck);
    gathering =
        new Gathering(
            share, gatherPeriod, new Joining.Tools(debtor, share.clock(), records, outbox, stuck));
  }

  /** From now on passes on the bank's reasons for rejections. */
  public void tellRejectionsTo(BankNews listener) {
    news = listener;
  }

  boolean isUsable() {
    Optional<String> found = share.obstacle(records);
    found.ifPresent(this::warn);
    obstacle = found;
    return found.isEmpty();
  }

  /**
   * See {@link org.tallyway.gateway.bank.Bank#setup}. As of the last collection, for any thread.
   */
  String setup() {
    return obstacle.isEmpty() ? setup : "";
  }

  /** Any thread may call. */
  void heedAgreement(boolean all) {
    agreed = all;
  }

  boolean isAgreedOn() {
    return agreed;
  }

  /** The notes that wait for a person, as of the last collection. Any thread may ask. */
  public int openDisputes() {
    return notes.size();
  }

  /** Likewise, the files that lie unread in the inbox. */
  public int unreadReports() {
    return inbox.unreadReports();
  }

  /** Likewise, the notes on payees' names that do not match. */
  public int mismatchNotes() {
    return inbox.mismatchNotes();
  }

  /** Whether a shortage is noted, as of the last collection. Any thread may ask. */
  public boolean awaitsFunds() {
    return awaitsFunds;
  }

  /** What a person must see to, in sentences that name the bank. Any thread may ask. */
  public List<String> concerns(String bank) {
    var concerns = new ArrayList<String>();
    obstacle.ifPresent(why -> concerns.add(bank + "'s payments wait. " + why));
    notes.stream()
        .map(Disputes::subjectOf)
        .distinct()
        .forEach(
            subject ->
                concerns.add(bank + " " + subject + ". Read the notes in its attention folder."));
    stuckFiles.stream()
        .findFirst()
        .ifPresent(
            first ->
                concerns.add(
                    "%s has files that no gateway will send, first %s. The gateways' logs say what to do."
                        .formatted(bank, first)));
    transportConcern.ifPresent(what -> concerns.add(bank + what));
    uploadConcern.ifPresent(what -> concerns.add(bank + what));
    concerns.addAll(inbox.concerns(bank));
    return concerns;
  }

  /** Why a payment cannot go in a file, if it cannot. Any thread may ask. */
  Optional<String> obstacleTo(Decision payment) {
    return debtor.obstacleTo(payment);
  }

  /**
   * @param inTime false once the rest must be left to the next call
   */
  void sendWhatIsDue(Instant now, BooleanSupplier inTime) {
    try {
      if (isUsable()) {
        withdrawals.searchOn(inTime);
        // A file in ready can still wait, and one in the outbox cannot.
        if (share.plainOutbox() && shortages.areNoted()) {
          gathering.pause(now, inTime);
        } else {
          gathering.sendWhatIsDue(now, inTime);
        }
        outboxCheck.lookAtNewFiles();
      }
    } catch (IOException | UncheckedIOException failure) {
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

  /**
   * Takes these payments out of the files that have not left, if the ledger has their
   * cancellations.
   *
   * @param inTime false once the rest must be left to {@link #sendWhatIsDue}
   */
  void withdraw(List<String> references, BooleanSupplier inTime) {
    try {
      if (isUsable()) {
        withdrawals.seek(references);
        withdrawals.searchOn(inTime);
      }
    } catch (IOException | UncheckedIOException failure) {
      warnOf(failure);
    }
  }

  /** Gives the transport its next file. */
  Fetched fetch(BooleanSupplier inTime) {
    try {
      if (!isUsable()) {
        return new Fetched.Unavailable(obstacle.orElseThrow());
      } else if (shortages.areNoted()) {
        return fetching.hasAny()
            ? new Fetched.Unavailable(
                "The bank is paused while there is a note in its unfunded folder.")
            : new Fetched.Nothing();
      }
      Optional<String> why = uploads.obstacle();
      return why.isPresent() ? new Fetched.Unavailable(why.get()) : fetching.next(inTime);
    } catch (IOException | UncheckedIOException failure) {
      return new Fetched.Unavailable(share.troubleWith(failure));
    }
  }

  /** The same, but what a cancellation has sent back to wait does not miss this transport. */
  Fetched rejoinAndFetch(Instant now, BooleanSupplier inTime) {
    Fetched next = fetch(inTime);
    try {
      while (next instanceof Fetched.Nothing && gathering.sendTakenBack(now, inTime)) {
        next = fetch(inTime);
      }
      return next;
    } catch (IOException | UncheckedIOException failure) {
      return new Fetched.Unavailable(share.troubleWith(failure));
    }
  }

  /** Takes the transport's word that it has a file. */
  Fetched.Confirmed confirmFetched(String messageId, Upload upload) {
    try {
      if (isUsable() && fetching.hasHandedOver(messageId)) {
        // The note comes first, so that no crash leaves a file that nothing accounts for.
        Fetched.Confirmed confirmed = uploads.note(messageId, upload);
        fetching.confirm(messageId);
        return confirmed;
      }
    } catch (IOException | UncheckedIOException failure) {
      warnOf(failure);
    }
    return Fetched.Confirmed.NOT_RECORDED;
  }

  List<String> referencesIn(String messageId) {
    try {
      return isUsable() && records.knows(messageId) && records.isReleased(messageId)
          ? records.contentsOf(messageId).stream().map(Attempt::reference).toList()
          : List.of();
    } catch (IOException failure) {
      warnOf(failure);
      return List.of();
    }
  }

  void collectReports() {
    try {
      if (isUsable()) {
        setup = share.id(records) + debtor.setup() + share.plainOutbox();
        inbox.collect();
        notes = disputes.notes();
        awaitsFunds = shortages.areNoted();
        stuckFiles = withdrawals.sift(stuck.review());
        transportConcern = fetching.concern();
        uploadConcern = uploads.concern();
        forgotten.expire();
      }
    } catch (IOException | UncheckedIOException failure) {
      warnOf(failure);
    }
  }

  /** Forgets the returns that the ledger has heard of, and gives others with their codes. */
  Map<ReturnWord, String> returnsBut(Collection<ReturnWord> heard) {
    try {
      if (isUsable()) {
        return disputes.returnsBut(heard);
      }
    } catch (IOException failure) {
      warnOf(failure);
    }
    return Map.of();
  }

  /** Tells the ledger of some transfers that the bank has paid after all. */
  void tellOfLateExecutions() {
    try {
      if (isUsable()) {
        outcomeCheck.compareSome(inbox);
        lateExecutions.tellSome();
      }
    } catch (IOException failure) {
      warnOf(failure);
    }
  }

  List<BankAnswer> enquire(List<Attempt> attempts, boolean fence) {
    namesOldFiles = true;
    boolean readable = isUsable() && (!fence || fenced(attempts));
    Tracing tracing = tracing();
    return attempts.stream()
        .map(
            attempt -> {
              if (heldBack.contains(attempt)) {
                return BankAnswer.NOT_EXECUTED;
              }
              return readable ? answer(attempt, fence, tracing) : BankAnswer.UNKNOWN;
            })
        .toList();
  }

  /** Gives for each ruling why it is not to be recorded, or nothing. */
  List<Optional<String>> admit(List<RulingOn> rulings) {
    try {
      return isUsable()
          ? new Rulings(
                  share,
                  records,
                  register,
                  uploads,
                  disputes.lateExecutions(),
                  forgotten,
                  this::tracing)
              .admit(rulings)
          : Collections.nCopies(rulings.size(), obstacle);
    } catch (IOException | UncheckedIOException failure) {
      return Collections.nCopies(rulings.size(), Optional.of(share.troubleWith(failure)));
    }
  }

  private BankAnswer send(List<Transfer> batch, Instant now, BooleanSupplier stillWanted) {
    List<Credit> credits = batch.stream().map(Credit::of).toList();
    List<Attempt> attempts = batch.stream().map(Transfer::attempt).toList();
    boolean waits = gathering.takes(credits);
    String messageId;
    boolean ready;
    try {
      if (!isUsable() || shortages.areNoted()) {
        return holdBack(attempts);
      }
      messageId = records.draft(now, debtor, credits);
      records.touch(messageId, share.clock().instant());
      ready =
          records.bind(attempts, messageId)
              && (waits || outbox.book(messageId, Register.unnamed(attempts)));
    } catch (IOException | UncheckedIOException | InvalidException failure) {
      warnOf(failure);
      return holdBack(attempts);
    }
    try {
      if (!records.release(messageId, ready && stillWanted.getAsBoolean())) {
        return holdBack(attempts);
      }
      if (waits) {
        gathering.add(messageId, credits);
      } else {
        outbox.put(messageId);
      }
      return BankAnswer.PENDING;
    } catch (IOException | UncheckedIOException failure) {
      warnOf(failure);
      return BankAnswer.UNKNOWN;
    }
  }

  private BankAnswer holdBack(List<Attempt> attempts) {
    heldBack.addAll(attempts);
    while (heldBack.size() > HELD_BACK_REMEMBERED) {
      heldBack.removeFirst();
    }
    return BankAnswer.NOT_EXECUTED;
  }

  private boolean fenced(List<Attempt> attempts) {
    try {
      records.bind(attempts, Records.NO_FILE);
      return true;
    } catch (IOException failure) {
      warnOf(failure);
      return false;
    }
  }

  private BankAnswer answer(Attempt attempt, boolean fence, Tracing tracing) {
    try {
      Tracing.Trace trace = tracing.of(attempt, fence);
      BankAnswer answer = trace.answer();
      if (answer == BankAnswer.DISPUTED && trace.soleFileWithReports().isPresent()) {
        answer = answerByTimes(attempt, trace.soleFileWithReports().get());
      }
      if (namesOldFiles && trace.files().size() > 1 && answer.word().ending() == null) {
        namesOldFiles = outbox.nameIfOld(trace.files().getLast());
      }
      if (answer == BankAnswer.EXECUTED && records.predatesLedger(attempt)) {
        records.markAsTold(attempt);
      }
      if (answer == BankAnswer.REJECTED) {
        trace.fault().ifPresent(why -> news.rejected(attempt.reference(), why.code(), why.words()));
      }
      return answer;
    } catch (IOException | UncheckedIOException failure) {
      warnOf(failure);
      return BankAnswer.UNKNOWN;
    }
  }

  /** Reports that are read together give what they would give one at a time. */
  private BankAnswer answerByTimes(Attempt attempt, FileReports file) throws IOException {
    Turn last = file.on(attempt).isContradictory() ? Turn.last(file, attempt).orElse(null) : null;
    if (last == null || records.rulingOn(attempt).isPresent()) {
      return BankAnswer.DISPUTED;
    }
    BankAnswer answer = file.outcomeByTimes(attempt, last).orElse(BankAnswer.DISPUTED);
    if (answer == BankAnswer.EXECUTED && last.isReturn()) {
      disputes.keepForLedger(last, attempt);
      news.foundReturned(attempt.reference(), Return.WHOLE, last.codeFor(attempt));
    }
    return answer;
  }

  private Tracing tracing() {
    return new Tracing(share, records, inbox, disputes, stuck);
  }

  private void warnOf(Exception failure) {
    warn(share.troubleWith(failure));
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
