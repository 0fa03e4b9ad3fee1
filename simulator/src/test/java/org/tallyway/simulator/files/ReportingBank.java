package org.tallyway.simulator.files;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.ledgerapi.Return;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.runtime.Loop;
import org.tallyway.sandbox.bank.AttemptId;
import org.tallyway.sandbox.bank.Instruction;
import org.tallyway.simulator.Dice;
import org.tallyway.simulator.Journal;
import org.tallyway.simulator.checks.Referee;
import org.tallyway.spend.AttemptNumber;
import org.tallyway.testkit.Iso20022;

/**
 * A bank that takes pain.001 files and answers with pain.002 reports. It acts on a file as it
 * comes, and pays twice what it is sent twice, unless it refuses repeated files. Its reports come
 * late, twice, out of order, or only when a person asks for them.
 */
final class ReportingBank {
  static final String NAME = "bank-files";
  static final String OPEN_ACCOUNT = "DE89370400440532013000";
  static final String CLOSED_ACCOUNT = "DE02120300000000202051";

  private static final PaymentResult REJECTED =
      new PaymentResult.Refused(PaymentResult.Refusal.BANK_REJECTED, "", false);

  /** What the bank tells a person who asks about an attempt. */
  enum Word {
    NEVER_SEEN,
    EXECUTED,
    CLOSED_ACCOUNT,
    UNFUNDED
  }

  private final Loop loop;
  private final Dice dice;
  private final Journal journal;
  private final Referee referee;
  private final Folder folder;
  private final boolean refusesRepeatedFiles;
  private final Function<String, Optional<Receipt>> receiptOf;
  private final Set<String> messageIds = new HashSet<>();
  private final Set<String> closed = new HashSet<>();
  private final Map<AttemptId, Word> words = new HashMap<>();
  private final Map<String, String> fileOfExecuted = new HashMap<>();
  private final List<String> reports = new ArrayList<>();
  private boolean faulty;
  private int delivered;

  ReportingBank(
      Loop loop,
      Dice dice,
      Journal journal,
      Referee referee,
      Folder folder,
      boolean refusesRepeatedFiles,
      Function<String, Optional<Receipt>> receiptOf) {
    this.loop = loop;
    this.dice = dice;
    this.journal = journal;
    this.referee = referee;
    this.folder = folder;
    this.refusesRepeatedFiles = refusesRepeatedFiles;
    this.receiptOf = receiptOf;
  }

  void setFaulty(boolean now) {
    faulty = now;
  }

  void take(String file) {
    String messageId = Iso20022.texts(file, "MsgId").getFirst();
    List<String> references = Iso20022.texts(file, "EndToEndId");
    journal.note("the bank took a file", messageId + " " + references);
    if (!messageIds.add(messageId) && refusesRepeatedFiles) {
      journal.note("the bank refused a repeated file", messageId);
      report(Iso20022.report(file, "RJCT DU01"), Duration.ZERO);
    } else if (faulty && dice.oneIn(30)) {
      journal.note("the bank lacked funds", messageId);
      attemptsIn(file).forEach(attempt -> words.putIfAbsent(attempt, Word.UNFUNDED));
      report(Iso20022.report(file, "RJCT AM04"), Duration.ZERO);
    } else {
      execute(file);
    }
  }

  private void execute(String file) {
    List<AttemptId> attempts = attemptsIn(file);
    List<String> amounts = Iso20022.texts(file, "InstdAmt");
    List<String> accounts = Iso20022.texts(file, "CdtrAcct/Id/IBAN");
    List<String> statuses = new ArrayList<>();
    for (int i = 0; i < attempts.size(); i++) {
      AttemptId attempt = attempts.get(i);
      String reference = attempt.reference();
      if (accounts.get(i).equals(CLOSED_ACCOUNT)) {
        closed.add(reference);
        statuses.add(reference + " RJCT AC04");
        // The steward asks the bank too, about what a rollback made the ledger forget.
        receiptOf.apply(reference).ifPresent(its -> referee.transfers.answered(its, REJECTED));
        continue;
      }
      words.put(attempt, Word.EXECUTED);
      fileOfExecuted.put(reference, file);
      statuses.add(reference + " ACSC");
      long amount = new BigDecimal(amounts.get(i)).movePointRight(2).longValueExact();
      String id = receiptOf.apply(reference).map(its -> its.open().id()).orElse(reference);
      referee.executed(
          attempt, new Instruction(id, Kind.PAY.code(), amount, "EUR", NAME, accounts.get(i), ""));
    }
    if (dice.oneIn(2)) {
      report(Iso20022.report(file, "ACTC"), Duration.ZERO);
    }
    if (dice.oneIn(3)) {
      statuses.forEach(each -> report(Iso20022.report(file, "", each), dice.millis(0, 1000)));
    } else {
      report(Iso20022.report(file, "", statuses.toArray(String[]::new)), dice.millis(0, 1000));
    }
  }

  private static List<AttemptId> attemptsIn(String file) {
    List<String> references = Iso20022.texts(file, "EndToEndId");
    List<String> numbers = Iso20022.texts(file, "InstrId");
    List<AttemptId> attempts = new ArrayList<>();
    for (int i = 0; i < references.size(); i++) {
      attempts.add(new AttemptId(references.get(i), HexFormat.fromHexDigitsToLong(numbers.get(i))));
    }
    return attempts;
  }

  private void report(String report, Duration after) {
    reports.add(report);
    int copies = faulty ? dice.oneOf(List.of(0, 1, 1, 1, 1, 1, 2)) : 1;
    for (int i = 0; i < copies; i++) {
      loop.schedule(after.plus(dice.millis(0, faulty ? 2000 : 100)), () -> deliver(report));
    }
  }

  private void deliver(String report) {
    folder.deliver("report-" + delivered++ + ".xml", report);
  }

  /** As it does for a person who has lost some. */
  void sendReportsAgain() {
    reports.forEach(this::deliver);
  }

  Word wordOn(AttemptId attempt) {
    if (closed.contains(attempt.reference())) {
      return Word.CLOSED_ACCOUNT;
    }
    if (!AttemptNumber.isForgotten(attempt.number())) {
      return words.getOrDefault(attempt, Word.NEVER_SEEN);
    }
    if (fileOfExecuted.containsKey(attempt.reference())) {
      return Word.EXECUTED;
    }
    return words.keySet().stream().anyMatch(had -> had.reference().equals(attempt.reference()))
        ? Word.UNFUNDED
        : Word.NEVER_SEEN;
  }

  /** The payee's bank returns a transfer that was settled. */
  void sendBack(String id, String reference) {
    String file = fileOfExecuted.get(reference);
    if (file != null) {
      journal.note("the bank sent money back", id);
      referee.wages.sentBack(id);
      SlotId slot = SlotId.of(receiptOf.apply(reference).orElseThrow().publicPart());
      referee.wages.reported(new Return(slot, Return.WHOLE, ""));
      report(Iso20022.report(file, "", reference + " RJCT AC04"), Duration.ZERO);
    }
  }
}
