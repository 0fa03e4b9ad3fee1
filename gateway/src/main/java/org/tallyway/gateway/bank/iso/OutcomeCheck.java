package org.tallyway.gateway.bank.iso;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.BankAnswer;
import org.tallyway.ledgerapi.Departure;
import org.tallyway.protocol.decision.PaymentOutcome;

/**
 * Compares each outcome or acceptance that a report gives with the ledger's. A restore may have
 * lost the report or ruling that it contradicts, and nobody asks again about a final outcome. Calls
 * block.
 */
final class OutcomeCheck {
  private static final int AT_ONCE = 2000;
  private static final int MOST_WAITING = 200_000;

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

    /** The attempt that is under way, or was paid, may be this one's successor. */
    boolean mayBeSuperseded() {
      return outcome == BankAnswer.EXECUTED;
    }
  }

  private final Register register;
  private final Records records;
  private final Disputes disputes;
  private final Queue<Said> unchecked = new LinkedBlockingQueue<>(MOST_WAITING);
  private final Queue<Said> settled = new LinkedBlockingQueue<>(MOST_WAITING);
  private final Queue<Said> differing = new LinkedBlockingQueue<>();

  OutcomeCheck(Register register, Records records, Disputes disputes) {
    this.register = register;
    this.records = records;
    this.disputes = disputes;
  }

  /** Takes a file's reports without and with one that has just been filed. */
  void filed(FileReports before, FileReports all) {
    for (Attempt attempt : all.contents()) {
      wordOf(all.on(attempt))
          .filter(word -> !wordOf(before.on(attempt)).equals(Optional.of(word)))
          .ifPresent(word -> unchecked.offer(new Said(all.messageId(), attempt, word)));
    }
  }

  private static Optional<BankAnswer> wordOf(TransferReports said) {
    boolean onlyAccepted = said.isAcceptance(said) && !said.callsUnpaid() && !said.hasSettlement();
    return onlyAccepted ? Optional.of(BankAnswer.PENDING) : said.outcome();
  }

  /** Acts on what the ledger has answered so far, and asks about some more. */
  void compareSome(Inbox inbox) throws IOException {
    findSuperseded();
    Map<String, List<Said>> byFile = new TreeMap<>();
    List<Said> found = List.copyOf(differing);
    found.forEach(
        said -> byFile.computeIfAbsent(said.messageId(), _ -> new ArrayList<>()).add(said));
    for (var each : byFile.entrySet()) {
      actOn(inbox.reportsOn(each.getKey()), each.getValue());
    }
    found.forEach(_ -> differing.remove());

    List<Said> asked = takeSome(unchecked);
    if (!asked.isEmpty()) {
      register.findOutcomes(asked.stream().map(Said::attempt).toList(), all -> heard(asked, all));
    }
  }

  private void findSuperseded() {
    List<Said> asked = takeSome(settled);
    if (asked.isEmpty()) {
      return;
    }
    Map<Attempt, String> names =
        register.name(
            asked.stream()
                .map(Said::attempt)
                .distinct()
                .collect(Collectors.toMap(Function.identity(), _ -> Departure.FREED)),
            Departure.FREED);
    for (Said said : asked) {
      String name = names.get(said.attempt());
      if (name == null) {
        unchecked.offer(said);
      } else if (name.equals(Departure.NEVER) || name.equals(Departure.FREED)) {
        differing.add(said);
      }
    }
  }

  private static List<Said> takeSome(Queue<Said> waiting) {
    var taken = new ArrayList<Said>();
    while (taken.size() < AT_ONCE && !waiting.isEmpty()) {
      taken.add(waiting.remove());
    }
    return taken;
  }

  private void heard(List<Said> asked, List<PaymentOutcome> recorded) {
    for (int i = 0; i < asked.size(); i++) {
      if (recorded.get(i) == PaymentOutcome.UNKNOWN) {
        unchecked.offer(asked.get(i));
      } else if (asked.get(i).differsFrom(recorded.get(i))) {
        differing.add(asked.get(i));
      } else if (asked.get(i).mayBeSuperseded()) {
        settled.offer(asked.get(i));
      }
    }
  }

  /** A later report or a ruling may account for the difference, and has then had its own note. */
  private void actOn(FileReports file, List<Said> found) throws IOException {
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
    if (!disputed.isEmpty()) {
      disputes.noteApart(file.messageId(), disputed);
    }
  }
}
