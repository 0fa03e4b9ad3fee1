package org.tallyway.gateway.bank.iso;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.BankAnswer;
import org.tallyway.gateway.bank.RulingOn;
import org.tallyway.gateway.bank.iso.Tracing.Trace;
import org.tallyway.ledgerapi.Departure;
import org.tallyway.spend.AttemptNumber;
import org.tallyway.spend.RulingRule;
import org.tallyway.spend.Settlement.Ending;

/**
 * Admits a person's ruling only if its transfer can no longer leave, and keeps it so that a later
 * report can contradict it. One serves one list of rulings. Calls block.
 */
final class Rulings {
  private final Share share;
  private final Records records;
  private final Register register;
  private final Uploads uploads;
  private final Backlog lateExecutions;
  private final Supplier<Tracing> tracings;
  private final Tracing tracing;
  private final ForgottenAttempts forgotten;
  private @Nullable Map<Path, String> unrecordedFiles;

  Rulings(
      Share share,
      Records records,
      Register register,
      Uploads uploads,
      Backlog lateExecutions,
      ForgottenAttempts forgotten,
      Supplier<Tracing> tracings) {
    this.share = share;
    this.records = records;
    this.register = register;
    this.uploads = uploads;
    this.lateExecutions = lateExecutions;
    this.forgotten = forgotten;
    this.tracings = tracings;
    tracing = tracings.get();
  }

  /** Gives for each ruling why it is not to be recorded, or nothing. */
  List<Optional<String>> admit(List<RulingOn> rulings) throws IOException {
    var obstacles = new ArrayList<Optional<String>>();
    var marked = new ArrayList<List<Trace>>();
    for (RulingOn ruling : rulings) {
      List<Trace> traces = tracesOf(ruling);
      Optional<String> obstacle = obstacleTo(ruling, traces);
      obstacles.add(obstacle);
      marked.add(obstacle.isEmpty() ? traces : List.of());
      if (obstacle.isEmpty()) {
        keep(ruling, traces);
      }
    }
    // A report or an upload that was noted before the mark has not been compared with it.
    Tracing afterwards = tracings.get();
    for (int i = 0; i < rulings.size(); i++) {
      for (Trace trace : marked.get(i)) {
        Optional<String> since = wordAgainst(rulings.get(i), afterwards.of(trace.attempt(), false));
        if (since.isPresent()) {
          records.forgetRuling(trace.attempt());
          obstacles.set(i, since);
        }
      }
    }
    return obstacles;
  }

  /**
   * A forgotten attempt may be any that the records have for its reference. A ruling on a reopened
   * payment is on those that the bank has accepted, and not rejected since unless that leaves none.
   */
  private List<Trace> tracesOf(RulingOn ruling) throws IOException {
    if (!isForgotten(ruling)) {
      return List.of(tracing.of(ruling.attempt(), true));
    }
    var traces = new ArrayList<Trace>();
    for (Attempt attempt : forgotten.at(ruling.attempt().reference())) {
      traces.add(tracing.of(attempt, true));
    }
    if (!ruling.reopened()) {
      return traces;
    }
    List<Trace> accepted = traces.stream().filter(Trace::wasAccepted).toList();
    List<Trace> open =
        accepted.stream().filter(trace -> trace.answer() != BankAnswer.REJECTED).toList();
    return open.isEmpty() ? accepted : open;
  }

  private Optional<String> obstacleTo(RulingOn ruling, List<Trace> traces) throws IOException {
    Optional<Path> here = fileThatMayLeave(ruling, traces);
    if (here.isPresent()) {
      return Optional.of(
          "%s has not left for the bank. It is in %s. Wait until that has gone, or delete it if it is stuck."
              .formatted(ruling.attempt().reference(), here.get()));
    }
    for (Trace trace : traces) {
      Optional<String> against = wordAgainst(ruling, trace);
      if (against.isPresent()) {
        return against;
      }
    }
    if (isForgotten(ruling)) {
      return ruling.ending() == Ending.EXECUTED && !ruling.overruleBank() && neverLeft(traces)
          ? Optional.of(
              ruling.attempt().reference()
                  + " never left for the bank as far as this directory shows, but a restore can hide that it did. No gateway will send it now. Ask the bank. If it has booked it, say executed, overruling the bank. Say not_executed only if it never had it.")
          : Optional.empty();
    }
    return ruling.ending() == Ending.EXECUTED
        ? Optional.empty()
        : barInLedger(ruling, traces.getFirst());
  }

  private Optional<String> wordAgainst(RulingOn ruling, Trace trace) throws IOException {
    for (FileReports file : trace.files()) {
      Optional<String> upload = uploadAgainst(ruling, file.messageId());
      if (upload.isPresent()) {
        return upload;
      }
    }
    return banksWordAgainst(ruling, trace);
  }

  /** The bank's word that it lacks a transfer proves nothing while that may still come. */
  private Optional<String> uploadAgainst(RulingOn ruling, String messageId) throws IOException {
    return uploads
        .noteOn(messageId)
        .filter(_ -> ruling.ending() != Ending.EXECUTED)
        .map(
            note ->
                "%s is in the file %s, which may yet be sent. End its upload, delete the transport's copy, and then delete %s. Only then ask the bank, and rule."
                    .formatted(ruling.attempt().reference(), messageId, note));
  }

  private Optional<String> banksWordAgainst(RulingOn ruling, Trace trace) throws IOException {
    BankAnswer answer = trace.answer();
    // With no attempt held, a settlement needs no ruling to reach the ledger.
    boolean aboutToBePaid =
        isForgotten(ruling)
            && ruling.ending() != Ending.EXECUTED
            && lateExecutions.has(new LateWord(trace.attempt(), true).name());
    if (aboutToBePaid || contradicts(answer, ruling)) {
      return Optional.of(hasReported(trace.attempt()));
    }
    boolean lost = ruling.ending() == Ending.REJECTED && trace.isUnheardOf();
    return answer.word().ending() == null
            && !lost
            && RulingRule.afterAsking(ruling.ending(), answer.word(), ruling.overruleBank())
                .isPresent()
        ? Optional.of(wentInAFile(trace.attempt(), trace.files().getLast().messageId()))
        : Optional.empty();
  }

  private static boolean neverLeft(List<Trace> traces) {
    return traces.stream().anyMatch(trace -> !trace.files().isEmpty())
        && traces.stream().allMatch(trace -> trace.answer() == BankAnswer.NOT_SEEN);
  }

  /** This directory may be an old copy, or not the one that the transfer went through. */
  private Optional<String> barInLedger(RulingOn ruling, Trace trace) throws IOException {
    Attempt attempt = ruling.attempt();
    String name = register.name(Register.unnamed(List.of(attempt)), Departure.NEVER).get(attempt);
    if (name == null) {
      return Optional.of("This gateway cannot reach the ledger's quorum.");
    }
    String file = Departure.withoutTicket(name);
    Optional<String> upload =
        Departure.isFile(file) ? uploadAgainst(ruling, file) : Optional.empty();
    if (upload.isPresent()) {
      return upload;
    }
    // A gateway has dropped a restored copy of a file that had left.
    boolean onlyCopyWasDropped =
        trace.answer() == BankAnswer.NOT_SEEN
            && (share.plainOutbox() || Departure.isHandedOver(name));
    boolean accountedFor =
        !Departure.isFile(file)
            || records.isWithdrawn(file)
            || (!onlyCopyWasDropped
                && trace.files().stream().anyMatch(known -> known.messageId().equals(file)));
    return accountedFor || (ruling.ending() == Ending.REJECTED && ruling.overruleBank())
        ? Optional.empty()
        : Optional.of(
            wentInAFile(attempt, file)
                + " This gateway's directory has no record of that, so check its mount first.");
  }

  /** Looks in the order in which files travel, so that none slips past. */
  private Optional<Path> fileThatMayLeave(RulingOn ruling, List<Trace> traces) throws IOException {
    boolean executed = ruling.ending() == Ending.EXECUTED;
    for (Trace trace : traces) {
      if (trace.isUnheardOf()) {
        for (FileReports file : trace.files()) {
          Optional<Path> found = placeOf(file.messageId(), !executed);
          if (found.isPresent()) {
            return found;
          }
        }
      }
    }
    String named = ">" + ruling.attempt().reference() + "<";
    return executed
        ? Optional.empty()
        : unrecordedFiles().entrySet().stream()
            .filter(file -> file.getValue().contains(named))
            .map(Map.Entry::getKey)
            .findFirst();
  }

  private Optional<Path> placeOf(String drafted, boolean outboxToo) throws IOException {
    if (Folders.has(records.draftOf(drafted))) {
      return Optional.of(records.draftOf(drafted));
    }
    Optional<Path> waits = find(Gathering.FOLDER, drafted);
    if (waits.isPresent()) {
      return waits;
    }
    String joined =
        records.joinedInto(drafted).filter(file -> !file.equals(Records.NO_FILE)).orElse(drafted);
    if (Folders.has(records.draftOf(joined))) {
      return Optional.of(records.draftOf(joined));
    }
    String either = "{" + drafted + "," + joined + "}";
    Optional<Path> ready = find(Share.READY, either);
    return ready.isEmpty() && outboxToo ? find(Share.OUTBOX, either) : ready;
  }

  private Optional<Path> find(String folder, String messageIds) throws IOException {
    Path within = share.resolve(folder);
    return Folders.names(within, "*" + messageIds + "*").stream().findFirst().map(within::resolve);
  }

  /** The texts of the files on their way whose records are lost. */
  private Map<Path, String> unrecordedFiles() throws IOException {
    if (unrecordedFiles == null) {
      var texts = new HashMap<Path, String>();
      for (Path folder :
          Stream.of(Gathering.FOLDER, Share.READY, Share.OUTBOX).map(share::resolve).toList()) {
        for (String name : Folders.names(folder, "*TW*.xml")) {
          if (!records.knows(Records.messageIdIn(name))) {
            Path file = folder.resolve(name);
            Folders.read(file).ifPresent(text -> texts.put(file, text));
          }
        }
      }
      unrecordedFiles = texts;
    }
    return unrecordedFiles;
  }

  private void keep(RulingOn ruling, List<Trace> traces) throws IOException {
    boolean namesOne = ruling.reopened() && traces.size() == 1;
    if (isForgotten(ruling) && ruling.ending() == Ending.EXECUTED && !namesOne) {
      // It does not say which of the attempts was executed.
      records.keepRuling(ruling.attempt(), ruling.ending());
      return;
    }
    for (Trace trace : traces) {
      records.keepRuling(trace.attempt(), ruling.ending());
      // The person has had the bank's word since that report.
      lateExecutions.remove(new LateWord(trace.attempt(), false).name());
      if (!isForgotten(ruling)) {
        lateExecutions.remove(new LateWord(trace.attempt(), true).name());
      }
    }
  }

  private static boolean isForgotten(RulingOn ruling) {
    return AttemptNumber.isForgotten(ruling.attempt().number());
  }

  private static boolean contradicts(BankAnswer answer, RulingOn ruling) {
    Ending proved = answer.word().ending();
    return proved != null && proved != ruling.ending();
  }

  private static String hasReported(Attempt attempt) {
    return "The bank's reports give " + attempt.reference() + " another outcome.";
  }

  private static String wentInAFile(Attempt attempt, String messageId) {
    return "%s went in the file %s. If the bank confirms that it is lost for good, say rejected, overruling the bank, and issue the payment anew."
        .formatted(attempt.reference(), messageId);
  }
}
