package org.tallyway.gateway.bank.iso;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.BankAnswer;
import org.tallyway.ledgerapi.Departure;
import org.tallyway.protocol.decision.PaymentOutcome;

/**
 * Compares each outcome or acceptance that a report gives with the ledger's. A restore may have
 * lost the report or ruling that it contradicts, and nobody asks again about a final outcome.
 *
 * <p>A report gets an entry in {@code records/unchecked} before it is filed, and any gateway does
 * the work. An entry goes only once the ledger has answered about all of it. Calls block.
 */
final class OutcomeCheck {
  private static final int WORDS_AT_ONCE = 2000;
  private static final int ENTRIES_AT_ONCE = 100;

  /** The file, how many reports it had, and the new report's name in the inbox. */
  private static final Pattern ENTRY =
      Pattern.compile("(TW[0-9A-F-]+)\\.([0-9]{1,9})\\.([\\w.-]+)");

  /** Ends an entry's list of what is left. Without it, the whole report is left. */
  private static final String END = "\nend";

  /** Its outcome is {@code PENDING} for a mere acceptance. */
  private record Said(String messageId, Attempt attempt, BankAnswer outcome) {
    boolean differsFrom(PaymentOutcome recorded) {
      boolean unpaid = recorded == PaymentOutcome.REJECTED || recorded == PaymentOutcome.CANCELLED;
      return switch (outcome) {
        case EXECUTED -> unpaid || recorded == PaymentOutcome.NOT_SENT;
        case PENDING -> unpaid;
        default -> recorded == PaymentOutcome.PAID;
      };
    }
  }

  /** What comparing one word with the ledger shows. */
  private enum Finding {
    AGREES,
    CONTRADICTS,
    /** The bank has settled an attempt of which the ledger has no record. */
    UNRECORDED
  }

  private final Path inboxFolder;
  private final Path folder;
  private final Backlog entries;
  private final Register register;
  private final Records records;
  private final Disputes disputes;
  private final RandomGenerator random;
  private Map<String, List<Said>> asked = Map.of();
  private CompletableFuture<List<PaymentOutcome>> answer =
      CompletableFuture.completedFuture(List.of());

  OutcomeCheck(
      Share share, Register register, Records records, Disputes disputes, RandomGenerator random) {
    inboxFolder = share.resolve("inbox");
    folder = share.resolve("records/unchecked");
    entries = new Backlog(folder);
    this.register = register;
    this.records = records;
    this.disputes = disputes;
    this.random = random;
  }

  /** Call it before a report, which has a name of its own by now, leaves the inbox. */
  void expect(Path report, FileReports before) throws IOException {
    entries.add(
        before.messageId() + "." + before.reports().size() + "." + report.getFileName(), "");
  }

  /** Acts on what the ledger has answered, and asks about some more. */
  void compareSome(Inbox inbox) throws IOException {
    if (!answer.isDone()) {
      return;
    }
    Map<String, List<Said>> answered = asked;
    asked = Map.of();
    if (!answered.isEmpty()) {
      compare(inbox, answered, answer.join());
    }
    asked = readSome(inbox);
    if (!asked.isEmpty()) {
      answer = new CompletableFuture<>();
      register.findOutcomes(allOf(asked).stream().map(Said::attempt).toList(), answer::complete);
    }
  }

  /** At random, so that gateways seldom do the same work, and no entry holds up another. */
  private Map<String, List<Said>> readSome(Inbox inbox) throws IOException {
    var names = new ArrayList<>(entries.names());
    Collections.shuffle(names, random);
    var some = new LinkedHashMap<String, List<Said>>();
    int words = 0;
    for (String name : names.subList(0, Math.min(names.size(), ENTRIES_AT_ONCE))) {
      Matcher entry = ENTRY.matcher(name);
      if (words >= WORDS_AT_ONCE
          || !entry.matches()
          || Folders.has(inboxFolder.resolve(entry.group(3)))) {
        continue;
      }
      Optional<String> text = Folders.read(folder.resolve(name));
      if (text.isPresent()) {
        List<Said> news = newsIn(inbox.reportsOn(entry.group(1)), Integer.parseInt(entry.group(2)));
        if (text.get().endsWith(END)) {
          Set<Attempt> left = Set.copyOf(Records.attemptsIn(text.get()));
          news.removeIf(said -> !left.contains(said.attempt()));
        }
        if (news.isEmpty()) {
          entries.remove(name);
        } else {
          some.put(name, news);
          words += news.size();
        }
      }
    }
    return some;
  }

  /** What a file's reports say that its first few did not. */
  private static List<Said> newsIn(FileReports all, int reportsBefore) {
    var before =
        new FileReports(
            all.messageId(),
            all.contents(),
            all.reports().stream().limit(reportsBefore).toList(),
            List.of());
    var news = new ArrayList<Said>();
    for (Attempt attempt : all.contents()) {
      wordOf(all.on(attempt))
          .filter(word -> !wordOf(before.on(attempt)).equals(Optional.of(word)))
          .ifPresent(word -> news.add(new Said(all.messageId(), attempt, word)));
    }
    return news;
  }

  private static Optional<BankAnswer> wordOf(TransferReports said) {
    boolean onlyAccepted = said.isAcceptance(said) && !said.callsUnpaid() && !said.hasSettlement();
    return onlyAccepted ? Optional.of(BankAnswer.PENDING) : said.outcome();
  }

  private static List<Said> allOf(Map<String, List<Said>> byEntry) {
    return byEntry.values().stream().flatMap(List::stream).toList();
  }

  private void compare(Inbox inbox, Map<String, List<Said>> byEntry, List<PaymentOutcome> recorded)
      throws IOException {
    List<Said> all = allOf(byEntry);
    Map<Said, Finding> findings = new HashMap<>();
    Set<Said> settlements = new HashSet<>();
    for (int i = 0; i < all.size(); i++) {
      Said said = all.get(i);
      if (recorded.get(i) == PaymentOutcome.UNKNOWN) {
        continue;
      }
      if (said.outcome() == BankAnswer.EXECUTED && !said.differsFrom(recorded.get(i))) {
        settlements.add(said);
      } else {
        findings.put(
            said, said.differsFrom(recorded.get(i)) ? Finding.CONTRADICTS : Finding.AGREES);
      }
    }
    findings.putAll(findSuperseded(settlements));
    for (var entry : byEntry.entrySet()) {
      List<Said> words = entry.getValue();
      for (Finding finding : List.of(Finding.CONTRADICTS, Finding.UNRECORDED)) {
        List<Said> found = words.stream().filter(said -> findings.get(said) == finding).toList();
        if (!found.isEmpty()) {
          actOn(inbox.reportsOn(found.getFirst().messageId()), found, finding);
        }
      }
      List<String> left =
          words.stream()
              .filter(said -> !findings.containsKey(said))
              .map(said -> Records.nameOf(said.attempt()))
              .toList();
      if (left.isEmpty()) {
        entries.remove(entry.getKey());
      } else if (left.size() < words.size()) {
        entries.add(entry.getKey(), String.join("\n", left) + END);
      }
    }
  }

  /**
   * The attempt that is under way, or was paid, may be a settled one's successor. It leaves out
   * those that the ledger gives no answer for.
   */
  private Map<Said, Finding> findSuperseded(Set<Said> settlements) throws IOException {
    if (settlements.isEmpty()) {
      return Map.of();
    }
    Map<Attempt, String> names =
        register.name(
            settlements.stream()
                .map(Said::attempt)
                .distinct()
                .collect(Collectors.toMap(Function.identity(), _ -> Departure.FREED)),
            Departure.FREED);
    var findings = new HashMap<Said, Finding>();
    for (Said said : settlements) {
      String name = names.get(said.attempt());
      if (name != null) {
        findings.put(said, findingOn(said.attempt(), name));
      }
    }
    return findings;
  }

  private Finding findingOn(Attempt settled, String nameInLedger) throws IOException {
    return switch (nameInLedger) {
      case Departure.FREED -> Finding.CONTRADICTS;
      case Departure.NEVER -> Finding.UNRECORDED;
      case Departure.SPENT -> isUnaccountedFor(settled) ? Finding.UNRECORDED : Finding.AGREES;
      default -> Finding.AGREES;
    };
  }

  /** The ledger has no record of what release 0.2.0 freed, so a successor may have been paid. */
  private boolean isUnaccountedFor(Attempt settled) throws IOException {
    return records.predatesLedger(settled) && !records.wasTold(settled);
  }

  /** A later report or a ruling may account for the difference, and has then had its own note. */
  private void actOn(FileReports file, List<Said> found, Finding finding) throws IOException {
    var disputed = new ArrayList<String>();
    for (Said said : found) {
      Attempt attempt = said.attempt();
      if (wordOf(file.on(attempt)).equals(Optional.of(said.outcome()))
          && records.rulingOn(attempt).isEmpty()) {
        disputed.add(attempt.reference());
        // A rejection may be the older word, delivered again, so it returns nothing.
        if (said.outcome() != BankAnswer.REJECTED) {
          var word = new LateWord(attempt, said.outcome() == BankAnswer.EXECUTED);
          disputes.lateExecutions().add(word.name(), "");
        }
      }
    }
    if (disputed.isEmpty()) {
      return;
    }
    if (finding == Finding.UNRECORDED) {
      disputes.noteUnrecorded(file.messageId(), disputed);
    } else {
      disputes.noteApart(file.messageId(), disputed);
    }
  }
}
