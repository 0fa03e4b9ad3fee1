package org.tallyway.gateway.bank.iso;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.protocol.crypto.Sha256;
import org.tallyway.spend.AttemptNumber;
import org.tallyway.spend.Settlement.Ending;

/**
 * The gateways' shared memory of which attempt is in which file, and which files were released.
 *
 * <p>A file is drafted, its attempts are bound to it, and only then is its fate set. A gateway that
 * fences sets the same marks the other way, and whoever is first wins. So while no mark is lost, an
 * attempt is either in a released file or can never be in one. Calls block.
 */
final class Records {
  /** Whether a drafted file may go to the bank. */
  private enum Fate {
    RELEASED,
    WITHDRAWN
  }

  /** What a fenced attempt is bound to, and a part of which nothing was left to send. */
  static final String NO_FILE = "";

  private static final Pattern MESSAGE_ID = Pattern.compile("TW([0-9]{8})-[0-9A-F]{16}");
  private static final Pattern ATTEMPT = Pattern.compile("(\\S+)\\.([0-9a-f]{16})");
  private static final String FATE = "fate";
  private static final String CONTENTS = "contents";
  private static final String PAYEES_TEXTS = "payees-texts";
  private static final String CHECKSUM = "checksum";
  private static final String DISOWNED = "disowned";
  private static final String FOR_LEDGER = "for-ledger";
  private static final String TAKEN_BACK = "taken-back";
  private static final String TOLD = "told";
  private static final String RULINGS = "rulings";

  /** Attempts share a folder if their slots differ only in this many last digits. */
  private static final int SLOT_DIGITS_IN_FOLDER = 7;

  private final Path root;
  private final RandomGenerator random;

  Records(Path root, RandomGenerator random) {
    this.root = root;
    this.random = random;
  }

  /** Keeps a new file where the bank cannot see it, and gives its message id. */
  String draft(Instant now, Debtor debtor, List<Credit> credits) throws IOException {
    String day = LocalDate.ofInstant(now, ZoneOffset.UTC).format(DateTimeFormatter.BASIC_ISO_DATE);
    String messageId = "TW" + day + "-" + uniqueName();
    Path folder = folderOf(messageId);
    Files.createDirectory(created(requireNonNull(folder.getParent())).resolve(messageId));
    byte[] xml = TransferFile.write(messageId, now, debtor, credits);
    Marks.prepare(folder.resolve(CHECKSUM), Sha256.of(xml).hex());
    Marks.write(
        folder.resolve(CONTENTS),
        credits.stream()
            .map(credit -> nameOf(credit.attempt()))
            .collect(Collectors.joining("\n"))
            .getBytes(UTF_8));
    keepPayeesTexts(folder, credits);
    markForLedger(messageId);
    Marks.write(draftOf(messageId), xml);
    Marks.sync(folder.getParent());
    return messageId;
  }

  private static void keepPayeesTexts(Path folder, List<Credit> credits) throws IOException {
    var lines = new StringBuilder();
    for (Credit credit : credits) {
      credit
          .misleadingTexts()
          .map(text -> nameOf(credit.attempt()) + " " + text.replaceAll("\\R", " ") + "\n")
          .forEach(lines::append);
    }
    if (!lines.isEmpty()) {
      Marks.write(folder.resolve(PAYEES_TEXTS), lines.toString().getBytes(UTF_8));
    }
  }

  /** A file's {@link Credit#misleadingTexts}. No other name or text outlasts its draft here. */
  Map<Attempt, List<String>> payeesTextsOf(String messageId) throws IOException {
    Map<Attempt, List<String>> texts = new LinkedHashMap<>();
    for (String line :
        Folders.read(folderOf(messageId).resolve(PAYEES_TEXTS)).orElse("").lines().toList()) {
      int textAt = line.indexOf(' ') + 1;
      attemptsIn(line.substring(0, textAt))
          .forEach(
              attempt ->
                  texts
                      .computeIfAbsent(attempt, _ -> new ArrayList<>())
                      .add(line.substring(textAt)));
    }
    return texts;
  }

  /** Notes that the ledger has a file's name if it is released. Losing this only costs a call. */
  void markForLedger(String messageId) throws IOException {
    Files.write(folderOf(messageId).resolve(FOR_LEDGER), new byte[0]);
  }

  boolean isForLedger(String messageId) throws IOException {
    return Folders.has(folderOf(messageId).resolve(FOR_LEDGER));
  }

  /** Notes that a file was ready once, and waits again. Losing this only costs time. */
  void markAsTakenBack(String messageId) throws IOException {
    Files.write(folderOf(messageId).resolve(TAKEN_BACK), new byte[0]);
  }

  boolean wasTakenBack(String messageId) {
    return Files.exists(folderOf(messageId).resolve(TAKEN_BACK));
  }

  /** Whether release 0.2.0 drafted an attempt, so that the ledger may never have had its file. */
  boolean predatesLedger(Attempt attempt) throws IOException {
    Optional<String> drafted = fileOf(attempt).filter(file -> !file.equals(NO_FILE));
    return drafted.isPresent() && !isForLedger(drafted.get());
  }

  /** Notes that the ledger is to hear of an attempt's settlement. Losing this only costs a note. */
  void markAsTold(Attempt attempt) throws IOException {
    Files.write(Folders.made(root.resolve(TOLD)).resolve(nameOf(attempt)), new byte[0]);
  }

  boolean wasTold(Attempt attempt) throws IOException {
    return Folders.has(root.resolve(TOLD).resolve(nameOf(attempt)));
  }

  /** Shows that a draft's gateway is still at work on it. */
  void touch(String messageId, Instant now) throws IOException {
    Files.setLastModifiedTime(folderOf(messageId).resolve(CONTENTS), FileTime.from(now));
  }

  Instant touchedAt(String messageId) throws IOException {
    try {
      return Files.getLastModifiedTime(folderOf(messageId).resolve(CONTENTS)).toInstant();
    } catch (NoSuchFileException ofOlderRelease) {
      return Instant.EPOCH;
    }
  }

  void moveDraft(String messageId, Path target) throws IOException {
    Files.move(draftOf(messageId), target, StandardCopyOption.ATOMIC_MOVE);
    Marks.sync(target.resolveSibling("."));
  }

  /** Whether these are the bytes that were drafted. */
  boolean isWhole(String messageId, byte[] xml) throws IOException {
    return Marks.read(folderOf(messageId).resolve(CHECKSUM))
        .equals(Optional.of(Sha256.of(xml).hex()));
  }

  /** A file's attempts. None are known of a file that an older release drafted. */
  List<Attempt> contentsOf(String messageId) throws IOException {
    return attemptsIn(Folders.read(folderOf(messageId).resolve(CONTENTS)).orElse(""));
  }

  /** Holds the mark of every attempt at one payment, among those of many others. */
  Path attemptsFolderOf(String reference) {
    return requireNonNull(markOf(new Attempt(reference, 0)).getParent());
  }

  /** See {@link BlockedAccounts}. */
  Path blockedFolder() {
    return root.resolve("blocked");
  }

  /** Reads what {@link #nameOf} wrote, one on a line. */
  static List<Attempt> attemptsIn(String names) {
    return ATTEMPT
        .matcher(names)
        .results()
        .map(name -> new Attempt(name.group(1), HexFormat.fromHexDigitsToLong(name.group(2))))
        .toList();
  }

  /** Durably binds a part to a joined file, unless it is bound to one that is not withdrawn. */
  boolean join(String part, String joined) throws IOException {
    Path prepared = prepare(joined);
    try {
      boolean won = Marks.set(joinMarkOf(part), prepared);
      Marks.sync(folderOf(part));
      return won;
    } finally {
      Files.delete(prepared);
    }
  }

  /** The joined file that a part is in, unless that is withdrawn. */
  Optional<String> joinedInto(String part) throws IOException {
    return Marks.read(joinMarkOf(part));
  }

  /** Durably binds each attempt to a file, unless it is bound, and says whether all were free. */
  boolean bind(List<Attempt> attempts, String messageId) throws IOException {
    var folders = new HashSet<Path>();
    boolean allFree = true;
    Path prepared = prepare(messageId);
    try {
      for (Attempt attempt : attempts) {
        Path mark = markOf(attempt);
        if (folders.add(requireNonNull(mark.getParent()))) {
          created(mark.getParent());
        }
        allFree &= Marks.set(mark, prepared);
      }
      for (Path folder : folders) {
        Marks.sync(folder);
      }
    } finally {
      Files.delete(prepared);
    }
    return allFree;
  }

  /**
   * A restore can leave a mark that names a file of which nothing else is left. That says no more
   * than a lost mark does, and only the ledger knows whether the transfer left.
   */
  Optional<String> fileOf(Attempt attempt) throws IOException {
    Optional<String> file = Marks.read(markOf(attempt));
    return file.isEmpty() || file.get().equals(NO_FILE) || Folders.has(folderOf(file.get()))
        ? file
        : Optional.empty();
  }

  /** Durably releases or withdraws a file that has no fate yet, and says whether it is released. */
  boolean release(String messageId, boolean wanted) throws IOException {
    Path prepared = prepare((wanted ? Fate.RELEASED : Fate.WITHDRAWN).name());
    try {
      Marks.set(folderOf(messageId).resolve(FATE), prepared);
      Marks.sync(folderOf(messageId));
    } finally {
      Files.delete(prepared);
    }
    Fate fate = fateOf(messageId).orElseThrow(() -> new NoSuchFileException(messageId));
    if (fate == Fate.WITHDRAWN) {
      Files.deleteIfExists(draftOf(messageId));
    }
    return fate == Fate.RELEASED;
  }

  /**
   * Withdraws a file, and notes its own gateway's word that it never left. A withdrawal by any
   * other rests on records that may be an old copy.
   */
  void disown(String messageId) throws IOException {
    if (!release(messageId, false)) {
      var _ = setOnce(folderOf(messageId).resolve(DISOWNED), () -> DISOWNED);
    }
  }

  boolean isDisowned(String messageId) throws IOException {
    return knows(messageId) && Marks.read(folderOf(messageId).resolve(DISOWNED)).isPresent();
  }

  boolean isWithdrawn(String messageId) throws IOException {
    return knows(messageId) && fateOf(messageId).equals(Optional.of(Fate.WITHDRAWN));
  }

  /** Keeps a person's ruling, in place of any earlier one. */
  void keepRuling(Attempt attempt, Ending ending) throws IOException {
    Path folder = Folders.made(root.resolve(RULINGS));
    Files.move(
        prepare(ending.name()), folder.resolve(nameOf(attempt)), StandardCopyOption.ATOMIC_MOVE);
    Marks.sync(folder);
  }

  void forgetRuling(Attempt attempt) throws IOException {
    Files.deleteIfExists(root.resolve(RULINGS).resolve(nameOf(attempt)));
  }

  /** The ruling on an attempt, or else on whichever a rollback made the ledger forget. */
  Optional<Ending> rulingOn(Attempt attempt) throws IOException {
    Path folder = root.resolve(RULINGS);
    Optional<String> own = Marks.read(folder.resolve(nameOf(attempt)));
    var forgotten = new Attempt(attempt.reference(), AttemptNumber.FORGOTTEN.bits());
    return (own.isPresent() ? own : Marks.read(folder.resolve(nameOf(forgotten))))
        .map(Ending::valueOf);
  }

  /** Durably sets a mark on this file system unless it is set, and gives its text. */
  String setOnce(Path mark, Supplier<String> text) throws IOException {
    Optional<String> had = Marks.read(mark);
    if (had.isPresent()) {
      return had.get();
    }
    Path prepared = prepare(text.get());
    try {
      Marks.set(mark, prepared);
      Marks.sync(mark.resolveSibling("."));
    } finally {
      Files.delete(prepared);
    }
    return Marks.read(mark).orElseThrow(() -> new NoSuchFileException(mark.toString()));
  }

  boolean isReleased(String messageId) throws IOException {
    return fateOf(messageId).equals(Optional.of(Fate.RELEASED));
  }

  private Optional<Fate> fateOf(String messageId) throws IOException {
    return Marks.read(folderOf(messageId).resolve(FATE)).map(Fate::valueOf);
  }

  /** For a name that fits {@code *TW*.xml}. A file that waits has a currency first, such as TWD. */
  static String messageIdIn(String fileName) {
    return fileName.substring(fileName.lastIndexOf("TW"), fileName.lastIndexOf('.'));
  }

  /** Whether a bank's text names a file that was drafted here. */
  boolean knows(String messageId) {
    return MESSAGE_ID.matcher(messageId).matches() && Files.isDirectory(folderOf(messageId));
  }

  /** Holds a file's fate, its draft until that is moved to the outbox, and the reports on it. */
  Path folderOf(String messageId) {
    return root.resolve(MESSAGE_ID.matcher(messageId).replaceFirst("files-$1")).resolve(messageId);
  }

  Path draftOf(String messageId) {
    return folderOf(messageId).resolve(messageId + ".xml");
  }

  String uniqueName() {
    return HexFormat.of().withUpperCase().toHexDigits(random.nextLong());
  }

  private Path prepare(String text) throws IOException {
    return Marks.prepare(root.resolve("." + uniqueName()), text);
  }

  /** The first of a part's numbered marks that does not name a withdrawn file. */
  private Path joinMarkOf(String part) throws IOException {
    for (int turn = 0; ; turn++) {
      Path mark = folderOf(part).resolve("joined-" + turn);
      Optional<String> joined = Marks.read(mark);
      if (joined.isEmpty() || !isWithdrawn(joined.get())) {
        return mark;
      }
    }
  }

  static String nameOf(Attempt attempt) {
    return attempt.reference() + "." + attempt.numberInHex();
  }

  private Path markOf(Attempt attempt) {
    String reference = attempt.reference();
    int kept = Math.max(reference.lastIndexOf('-') + 1, reference.length() - SLOT_DIGITS_IN_FOLDER);
    return root.resolve("attempts-" + reference.substring(0, kept) + "x").resolve(nameOf(attempt));
  }

  /** Never creates the root: if that is gone, its marks are out of sight, not unset. */
  private Path created(Path folder) throws IOException {
    try {
      Files.createDirectory(folder);
    } catch (FileAlreadyExistsException madeEarlier) {
      // Its maker may not have synced it yet.
    }
    Marks.sync(root);
    return folder;
  }
}
