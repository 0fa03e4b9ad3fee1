package org.tallyway.gateway.bank.iso;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.iso.Waiting.Part;
import org.tallyway.ledgerapi.Departure;
import org.tallyway.protocol.wire.InvalidException;

/**
 * Sends some waiting parts as one file. That takes a sync for each, so it is done a little at a
 * time, and the bank's other work goes on.
 *
 * <p>A part is bound to one joined file at a time, and to another only once that is withdrawn. The
 * file takes only the transfers that the ledger still holds and that have left in no other, so a
 * part that was ruled on, forgotten or put back from a backup sends nothing. Calls block.
 */
final class Joining {
  /** What every joining for one bank works with. */
  record Tools(
      Debtor debtor, InstantSource clock, Records records, Outbox outbox, StuckFiles stuck) {}

  /** How far a call has come. */
  enum Progress {
    UNFINISHED,
    DONE,
    /**
     * Some parts are left, because of a freeze, a cancellation, the ledger's silence or another
     * gateway.
     */
    FAILED
  }

  /** For a file that a gateway may send no more. */
  static final String ADVICE =
      "If `tallyway doubts` lists all of its attempts, `tallyway status` still names it, and the bank has none of them, move it to the outbox, or to the ready folder if the transport runs `tallyway fetch`. Otherwise delete it.";

  private final Tools tools;
  private final Records records;
  private final List<Part> offered;
  private final Predicate<Part> isStale;
  private final List<Part> parts = new ArrayList<>();
  private final List<Credit> credits = new ArrayList<>();

  /** What the ledger has for each of the credits. */
  private final Map<Attempt, String> names = new HashMap<>();

  private @Nullable String messageId;
  private int bound;
  private boolean leftSome;

  Joining(Tools tools, List<Part> offered, Predicate<Part> isStale) {
    this.tools = tools;
    records = tools.records();
    this.offered = offered;
    this.isStale = isStale;
  }

  static String unreadable(IOException failure) {
    return "is not sent, since it or its records cannot be read (" + failure + "). Check the disk.";
  }

  /** Always makes some progress. After an exception it is not to be called again. */
  Progress advance(Instant now, BooleanSupplier inTime) throws IOException {
    if (messageId == null) {
      choose();
      if (parts.isEmpty()) {
        return leftSome ? Progress.FAILED : Progress.DONE;
      }
      Set<Attempt> voided = tools.outbox().register().withdraw(names).orElse(null);
      if (voided == null || voided.containsAll(names.keySet())) {
        // The next try finds those no longer held, and drops their parts.
        return Progress.FAILED;
      }
      names.keySet().removeAll(voided);
      credits.removeIf(credit -> voided.contains(credit.attempt()));
      messageId = records.draft(now, tools.debtor(), credits);
    }
    String joined = messageId;
    records.touch(joined, tools.clock().instant());
    while (bound < parts.size()) {
      if (!records.join(parts.get(bound++).messageId(), joined)) {
        return giveUp(joined);
      }
      if (!inTime.getAsBoolean()) {
        return Progress.UNFINISHED;
      }
    }
    return finish(joined);
  }

  private Progress finish(String joined) throws IOException {
    for (Part part : parts) {
      // A person may have taken it meanwhile, to send it by hand or to rule on it.
      if (!Folders.has(part.file())) {
        return giveUp(joined);
      }
    }
    records.touch(joined, tools.clock().instant());
    if (!tools.outbox().book(joined, names) || !records.release(joined, true)) {
      return giveUp(joined);
    }
    tools.outbox().put(joined);
    for (Part part : parts) {
      Files.deleteIfExists(part.file());
    }
    return leftSome ? Progress.FAILED : Progress.DONE;
  }

  private Progress giveUp(String joined) throws IOException {
    records.disown(joined);
    return Progress.FAILED;
  }

  private void choose() throws IOException {
    var contents = new LinkedHashMap<Part, List<Credit>>();
    for (Part part : offered) {
      List<Credit> its = read(part);
      if (!its.isEmpty()) {
        contents.put(part, its);
      }
    }
    var had =
        new HashMap<>(
            tools
                .outbox()
                .register()
                .namesIfFree(
                    contents.values().stream()
                        .flatMap(List::stream)
                        .map(Credit::attempt)
                        .toList()));
    had.replaceAll((_, name) -> Departure.withoutTicket(name));
    leaveOutBarred(had);
    for (var each : contents.entrySet()) {
      if (each.getValue().stream().map(Credit::attempt).allMatch(had::containsKey)) {
        weigh(each.getKey(), each.getValue(), had);
      } else {
        leftSome = true;
      }
    }
  }

  /** A rollback can bring back the name of a file that has since been taken back or given up. */
  private void leaveOutBarred(Map<Attempt, String> had) {
    List<Attempt> named =
        had.entrySet().stream()
            .filter(each -> Departure.isFile(each.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    tools
        .outbox()
        .register()
        .voidAmong(named)
        .ifPresentOrElse(
            voided -> voided.forEach(attempt -> had.put(attempt, Departure.NEVER)),
            () -> named.forEach(had::remove));
  }

  /** Nothing, if the part cannot be sent. */
  private List<Credit> read(Part part) throws IOException {
    String why;
    try {
      byte[] xml = Files.readAllBytes(part.file());
      if (!records.isReleased(part.messageId())) {
        why = "is not sent, since its records are lost. " + ADVICE;
      } else if (!records.isWhole(part.messageId(), xml)) {
        why = "is damaged, and is not sent. Check the disk, and delete it.";
      } else {
        return TransferFile.read(xml);
      }
    } catch (NoSuchFileException takenByAnother) {
      return List.of();
    } catch (IOException failure) {
      why = unreadable(failure);
    } catch (InvalidException malformed) {
      why = "is not sent, since " + malformed.getMessage() + ". " + ADVICE;
    }
    tools.stuck().add(part.messageId(), part.file(), why);
    return List.of();
  }

  private void weigh(Part part, List<Credit> its, Map<Attempt, String> had) throws IOException {
    var due = new ArrayList<Credit>();
    for (Credit credit : its) {
      String name = requireNonNull(had.get(credit.attempt()));
      if (name.equals(Departure.UNNAMED) || records.isDisowned(name)) {
        due.add(credit);
      } else if (records.knows(name)) {
        // A share that was restored to the middle of a join would also show that file as withdrawn.
        if (records.isWithdrawn(name)) {
          stick(part, "is not sent, since a gateway stopped as it was sending its transfers. ");
        } else if (name.equals(part.messageId())) {
          stick(part, "is not sent, since the ledger does not know that it was taken back. ");
        }
        return;
      }
    }
    if (due.isEmpty()) {
      if (records.join(part.messageId(), Records.NO_FILE)) {
        Files.deleteIfExists(part.file());
      }
    } else if (isStale.test(part)) {
      stick(part, "is too old to be sent unasked. ");
    } else if (!records.isForLedger(part.messageId())) {
      // That release told the ledger nothing, and a snapshot of the volume leaves no trace.
      stick(
          part,
          "is not sent, since release 0.2.0 made it, and may have sent it before a restore. ");
    } else {
      tools.stuck().remove(part.messageId());
      parts.add(part);
      credits.addAll(due);
      due.forEach(credit -> names.put(credit.attempt(), requireNonNull(had.get(credit.attempt()))));
    }
  }

  private void stick(Part part, String why) throws IOException {
    tools.stuck().add(part.messageId(), part.file(), why + ADVICE);
  }
}
