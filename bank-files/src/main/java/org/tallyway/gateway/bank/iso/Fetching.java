package org.tallyway.gateway.bank.iso;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.ledgerapi.Departure;
import org.tallyway.protocol.wire.InvalidException;

/**
 * Hands each file in {@code ready} to a transport once, however often the directory is restored or
 * copied: the ledger records the hand-over first, for every transfer in it.
 *
 * <p>Until the transport confirms that it has the file, that lies where its draft did. So after a
 * crash in between it is stuck, and its payments are in doubt. Calls block.
 */
final class Fetching {
  /** Is there once any file has been fetched. */
  private static final String IN_USE = ".fetched";

  private static final String BY_HAND =
      " Ask the bank. If it has none of the file's transfers, `tallyway doubts` lists them all, and `tallyway status` still names it, send it yourself, once. Then delete it.";
  private static final Fetched SILENCE =
      new Fetched.Unavailable(
          "The bank is frozen, or this gateway cannot reach the ledger's quorum.");

  /** A hand-over that the ledger may have recorded, and whose file nobody has been given. */
  private record Begun(String messageId, byte[] xml, Map<Attempt, String> names, String ticket) {}

  private final Share share;
  private final Records records;
  private final Register register;
  private final StuckFiles stuck;
  private final Withdrawals withdrawals;

  /** Only in memory, since a ticket that a restore brought back would be honoured again. */
  private final Map<String, Begun> begun = new LinkedHashMap<>();

  /**
   * Those that stay in {@code ready} for a person, about which no fetch need ask the ledger again.
   */
  private final Set<String> refused = new HashSet<>();

  Fetching(
      Share share, Records records, Register register, StuckFiles stuck, Withdrawals withdrawals) {
    this.share = share;
    this.records = records;
    this.register = register;
    this.stuck = stuck;
    this.withdrawals = withdrawals;
  }

  /**
   * @param inTime false once the caller has stopped listening
   */
  Fetched next(BooleanSupplier inTime) throws IOException {
    for (Begun earlier : List.copyOf(begun.values())) {
      // The ledger repeats a hand-over that it has recorded, even under a freeze.
      Set<Attempt> attempts = earlier.names().keySet();
      if (!register.namesIfFree(attempts).keySet().containsAll(attempts)) {
        return SILENCE;
      }
      Optional<Fetched> answer = finish(earlier, true, inTime);
      if (answer.isPresent()) {
        return answer.get();
      }
    }
    List<String> ready = ready();
    refused.retainAll(ready.stream().map(Records::messageIdIn).collect(Collectors.toSet()));
    for (String name : ready) {
      if (!inTime.getAsBoolean()) {
        return SILENCE;
      }
      try {
        Optional<Fetched> answer =
            begin(share.resolve(Share.READY).resolve(name), Records.messageIdIn(name), inTime);
        if (answer.isPresent()) {
          return answer.get();
        }
      } catch (NoSuchFileException takenByAnother) {
        // Another gateway is handing it over.
      }
    }
    return new Fetched.Nothing();
  }

  boolean hasAny() throws IOException {
    return !begun.isEmpty() || !ready().isEmpty();
  }

  boolean hasHandedOver(String messageId) throws IOException {
    return records.knows(messageId) && Folders.has(handedMarkOf(messageId));
  }

  /** Takes the transport's word that it has a file that was handed over. */
  void confirm(String messageId) throws IOException {
    Files.deleteIfExists(records.draftOf(messageId));
    Marks.sync(records.folderOf(messageId));
    stuck.remove(messageId);
  }

  /** What is amiss with the transport, to follow the bank's name in a sentence. */
  Optional<String> concern() throws IOException {
    if (!ready().isEmpty() && !Folders.has(share.resolve(IN_USE))) {
      return Optional.of(
          " has files in its ready folder, and no transport has ever fetched one. Have the transport run `tallyway fetch --send`. If the bank refuses a repeated message id, you may set refuses_repeated_files instead, to have later files put in its outbox.");
    }
    if (!share.plainOutbox() && !Folders.names(share.resolve(Share.OUTBOX), "*.xml").isEmpty()) {
      return Optional.of(
          " has files in its outbox, which is no longer used. Ask the bank which it has had. Delete those, and move the others to its ready folder.");
    }
    return Optional.empty();
  }

  private List<String> ready() throws IOException {
    return Folders.names(share.resolve(Share.READY), "*TW*.xml");
  }

  /** Empty if this file is not to be handed over. */
  private Optional<Fetched> begin(Path file, String messageId, BooleanSupplier inTime)
      throws IOException {
    if (refused.contains(messageId)) {
      return refuse(messageId, file);
    }
    byte[] xml = Files.readAllBytes(file);
    if (!records.knows(messageId)) {
      stuck.add(messageId, file, "is not handed over, since its records are lost." + BY_HAND);
      return Optional.empty();
    }
    if (!records.isWhole(messageId, xml)) {
      stuck.add(
          messageId, file, "is damaged, and is not handed over. Check the disk, and delete it.");
      return Optional.empty();
    }
    List<Credit> credits;
    try {
      credits = TransferFile.read(xml);
    } catch (InvalidException malformed) {
      stuck.add(
          messageId, file, "is not handed over, since " + malformed.getMessage() + "." + BY_HAND);
      return Optional.empty();
    }
    List<Attempt> attempts = credits.stream().map(Credit::attempt).toList();
    Map<Attempt, String> names = register.namesIfFree(attempts);
    if (!names.keySet().containsAll(attempts)) {
      return Optional.of(SILENCE);
    }
    // A part that a person has moved here has no name in the ledger.
    String unsent =
        names.containsValue(messageId) || !records.isForLedger(messageId)
            ? messageId
            : Departure.UNNAMED;
    Withdrawals.Result sifted = withdrawals.from(file, messageId, credits, unsent);
    if (sifted != Withdrawals.Result.STAYS) {
      return answerTo(sifted);
    }
    if (!names.values().stream().allMatch(Fetching::hasNotLeft)) {
      // Another gateway that hands it over has moved it first.
      if (!Folders.has(file)) {
        return Optional.empty();
      }
      refused.add(messageId);
      return refuse(messageId, file);
    }
    records.touch(messageId, share.clock().instant());
    Files.move(file, records.draftOf(messageId), StandardCopyOption.ATOMIC_MOVE);
    Marks.sync(share.resolve(Share.READY));
    var fresh =
        new Begun(messageId, xml, names, Departure.handedOver(messageId, records.uniqueName()));
    begun.put(messageId, fresh);
    return finish(fresh, false, inTime);
  }

  /** A stuck file that a person has moved here may have another name in the ledger, or none. */
  private static boolean hasNotLeft(String name) {
    return name.equals(Departure.UNNAMED)
        || (Departure.isFile(name) && !Departure.isHandedOver(name));
  }

  private Optional<Fetched> finish(Begun file, boolean resumed, BooleanSupplier inTime)
      throws IOException {
    String messageId = file.messageId();
    if (!Folders.has(records.draftOf(messageId))) {
      // A person has taken it, and may have sent it by hand.
      begun.remove(messageId);
      return Optional.empty();
    }
    Map<Attempt, String> names = register.name(file.names(), file.ticket());
    if (!names.keySet().containsAll(file.names().keySet())) {
      return Optional.of(SILENCE);
    }
    boolean whole = names.values().stream().allMatch(file.ticket()::equals);
    // A cancellation may have come since it began. What had another name may have left under that.
    if ((resumed || !whole) && file.names().values().stream().allMatch(messageId::equals)) {
      Withdrawals.Result sifted =
          withdrawals.from(
              records.draftOf(messageId), messageId, TransferFile.read(file.xml()), file.ticket());
      if (sifted == Withdrawals.Result.TAKEN_BACK) {
        begun.remove(messageId);
      }
      if (sifted != Withdrawals.Result.STAYS) {
        return answerTo(sifted);
      }
    }
    if (!whole) {
      begun.remove(messageId);
      return refuse(messageId, records.draftOf(messageId));
    }
    records.touch(messageId, share.clock().instant());
    Files.write(handedMarkOf(messageId), new byte[0]);
    Files.write(share.resolve(IN_USE), new byte[0]);
    if (!inTime.getAsBoolean()) {
      return Optional.of(SILENCE);
    }
    begun.remove(messageId);
    return Optional.of(new Fetched.File(messageId, new String(file.xml(), UTF_8)));
  }

  private static Optional<Fetched> answerTo(Withdrawals.Result sifted) {
    return Optional.of(SILENCE).filter(_ -> sifted == Withdrawals.Result.NO_ANSWER);
  }

  private Optional<Fetched> refuse(String messageId, Path file) throws IOException {
    stuck.add(
        messageId,
        file,
        "is not handed over, since the ledger has a hand-over or an outcome for a transfer in it, as after a restore, or has been rolled back."
            + BY_HAND);
    return Optional.empty();
  }

  private Path handedMarkOf(String messageId) {
    return records.folderOf(messageId).resolve("handed-over");
  }
}
