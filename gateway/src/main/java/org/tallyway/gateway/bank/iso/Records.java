package org.tallyway.gateway.bank.iso;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import org.tallyway.gateway.bank.Attempt;

/**
 * The gateways' shared memory of which attempt is in which file, and which files were released.
 *
 * <p>A file is drafted, its attempts are bound to it, and only then is its fate set. A gateway that
 * fences sets the same marks the other way, and whoever is first wins. So while no mark is lost, an
 * attempt is either in a released file or can never be in one. Calls block.
 */
final class Records {
  /** Whether a drafted file may go to the bank. */
  enum Fate {
    RELEASED,
    WITHDRAWN
  }

  /** What a fenced attempt is bound to. */
  static final String NO_FILE = "";

  private static final Pattern MESSAGE_ID = Pattern.compile("TW([0-9]{8})-[0-9A-F]{16}");
  private static final String FATE = "fate";

  /** Attempts share a folder if their slots differ only in this many last digits. */
  private static final int SLOT_DIGITS_IN_FOLDER = 7;

  private final Path root;
  private final RandomGenerator random;

  Records(Path root, RandomGenerator random) {
    this.root = root;
    this.random = random;
  }

  /** Keeps a new file where the bank cannot see it, and gives its message id. */
  String draft(Instant now, Function<String, byte[]> content) throws IOException {
    String day = LocalDate.ofInstant(now, ZoneOffset.UTC).format(DateTimeFormatter.BASIC_ISO_DATE);
    String messageId = "TW" + day + "-" + uniqueName();
    Path folder = folderOf(messageId);
    Files.createDirectory(created(requireNonNull(folder.getParent())).resolve(messageId));
    Marks.write(draftOf(messageId), content.apply(messageId));
    Marks.sync(folder.getParent());
    return messageId;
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

  Optional<String> fileOf(Attempt attempt) throws IOException {
    return Marks.read(markOf(attempt));
  }

  /** Durably sets a file's fate, unless it has one, and gives the one that stands. */
  Fate decide(String messageId, Fate wanted) throws IOException {
    Path prepared = prepare(wanted.name());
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
    return fate;
  }

  Optional<Fate> fateOf(String messageId) throws IOException {
    return Marks.read(folderOf(messageId).resolve(FATE)).map(Fate::valueOf);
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

  private Path markOf(Attempt attempt) {
    String reference = attempt.reference();
    int kept = Math.max(reference.lastIndexOf('-') + 1, reference.length() - SLOT_DIGITS_IN_FOLDER);
    return root.resolve("attempts-" + reference.substring(0, kept) + "x")
        .resolve(reference + "." + attempt.numberInHex());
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
