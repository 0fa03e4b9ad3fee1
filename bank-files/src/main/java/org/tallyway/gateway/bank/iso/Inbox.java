package org.tallyway.gateway.bank.iso;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.io.IOException;
import java.io.InputStream;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.tallyway.protocol.wire.InvalidException;

/** Takes the bank's status reports in, and keeps each with the file that it is about. */
final class Inbox {
  /** Reads a report, or throws an {@link InvalidException}. */
  interface Reader {
    StatusReport read(Path file) throws IOException;
  }

  private static final System.Logger LOG = System.getLogger(Inbox.class.getName());
  private static final String REPORT = "report-";

  /** Ends the name of a report that came while the payer's own account seemed to be blocked. */
  private static final String PAYER_BLOCKED = "-payer.xml";

  /** A name that a gateway has given, and that no transport will use again. */
  private static final Pattern TAKEN = Pattern.compile("tallyway-[0-9A-F]{16}\\.xml");

  /** A report on a full file, with every detail echoed, is about 2 MB. */
  private static final int MAX_REPORT_BYTES = 8 << 20;

  /** Keeps a flood of reports from holding up the transfers behind it. */
  private static final int REPORTS_IN_COLLECTION = 200;

  private record Version(Path file, long size, FileTime modified) {}

  private static final int UNREAD_NAMED = 5;

  private final Path directory;
  private final Mismatches mismatches;
  private final Records records;
  private final Disputes disputes;
  private final Shortages shortages;
  private final BlockedAccounts blocked;
  private final OutcomeCheck outcomeCheck;
  private final Reader reader;
  private final Consumer<String> warnings;

  /** Files left where they are until they change: they may be half written, or not ours. */
  private Set<Version> passedOver = Set.of();

  private Set<String> failedLastTime = Set.of();
  private volatile List<String> unread = List.of();
  private volatile int mismatchNotes;

  Inbox(
      Path directory,
      Records records,
      Disputes disputes,
      Shortages shortages,
      OutcomeCheck outcomeCheck,
      Reader reader,
      Consumer<String> warnings) {
    this.shortages = shortages;
    this.disputes = disputes;
    this.outcomeCheck = outcomeCheck;
    this.directory = directory;
    this.records = records;
    mismatches = new Mismatches(directory.resolveSibling("mismatched"));
    blocked = new BlockedAccounts(records.blockedFolder());
    this.reader = reader;
    this.warnings = warnings;
  }

  static StatusReport read(Path file) throws IOException {
    return read(file, Set.of());
  }

  static StatusReport read(Path file, Set<String> payeeCodes) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      byte[] xml = in.readNBytes(MAX_REPORT_BYTES + 1);
      require(xml.length <= MAX_REPORT_BYTES, "it is over 8 MiB");
      return StatusReport.read(xml, payeeCodes);
    }
  }

  /** Moves new reports to their files' folders. Other gateways may be doing the same. */
  void collect() throws IOException {
    var left = new HashSet<Version>();
    var failed = new HashSet<String>();
    int read = 0;
    for (Path file : Folders.files(directory, "[!.]*")) {
      String name = String.valueOf(file.getFileName());
      try {
        var found = Files.readAttributes(file, BasicFileAttributes.class);
        var version = new Version(file, found.size(), found.lastModifiedTime());
        if (passedOver.contains(version)) {
          left.add(version);
          failed.add(name);
        } else if (!found.isRegularFile()) {
          failed.add(name);
        } else if (read < REPORTS_IN_COLLECTION) {
          if (!take(file)) {
            left.add(version);
            failed.add(name);
          }
          read++;
        }
      } catch (NoSuchFileException takenByAnother) {
        // It is in its folder now, unless the next collection lists it again.
        failed.add(name);
      } catch (IOException failure) {
        warnings.accept(file + " cannot be taken in for now (" + failure + ").");
        failed.add(name);
      }
    }
    passedOver = left;
    // One that fails only once was being written, or taken by another gateway.
    unread = failed.stream().filter(failedLastTime::contains).sorted().toList();
    failedLastTime = failed;
    mismatchNotes = mismatches.notes().size();
  }

  /** What could not be taken in, as of the last collection. Any thread may ask. */
  int unreadReports() {
    return unread.size();
  }

  /** Likewise, the files with a payee's name that does not match. */
  int mismatchNotes() {
    return mismatchNotes;
  }

  /** Those two, in sentences that name the bank. */
  List<String> concerns(String bank) {
    var concerns = new ArrayList<String>();
    List<String> names = unread;
    if (!names.isEmpty()) {
      String first = String.join(", ", names.stream().limit(UNREAD_NAMED).toList());
      concerns.add(
          "%s has reports in its inbox that no gateway can read: %s%s. They may refuse or settle payments. Unpack an archive there, and move out what is no pain.002 on a file from here. The gateways' logs have the cause."
              .formatted(
                  bank,
                  first.replaceAll("\\p{C}", "?"),
                  names.size() > UNREAD_NAMED
                      ? " and " + (names.size() - UNREAD_NAMED) + " more"
                      : ""));
    }
    if (mismatchNotes > 0) {
      concerns.add(
          bank
              + " has found payees whose names do not match their accounts. It may pay them all the same, or wait for your approval. Check the transfers in its mismatched folder, and then delete those notes.");
    }
    return concerns;
  }

  boolean hasReportOn(String messageId) throws IOException {
    return records.knows(messageId)
        && !Folders.names(records.folderOf(messageId), REPORT + "*").isEmpty();
  }

  FileReports reportsOn(String messageId) throws IOException {
    var reports = new ArrayList<StatusReport>();
    var damaged = new ArrayList<Path>();
    Path folder = records.folderOf(messageId);
    for (String name : Folders.names(folder, REPORT + "*")) {
      Path file = folder.resolve(name);
      try {
        StatusReport report = reader.read(file);
        if (report.messageId().equals(messageId)) {
          report.discount(records.payeesTextsOf(messageId));
          if (name.endsWith(PAYER_BLOCKED)) {
            report.blameThePayer();
          }
          reports.add(report);
        } else {
          // Release 0.2.0 could misfile one.
          var _ = claim(file);
        }
      } catch (InvalidException unreadable) {
        damaged.add(file);
      }
    }
    return new FileReports(messageId, records.contentsOf(messageId), reports, damaged);
  }

  /**
   * A transport may put the next report under the same name at any moment. So one that is whole
   * gets a name of its own, and only what is read under that is filed.
   */
  private boolean take(Path offered) throws IOException {
    Path file = offered;
    try {
      if (!TAKEN.matcher(String.valueOf(file.getFileName())).matches()) {
        var _ = readOwn(file);
        file = claim(file);
      }
      keep(file, readOwn(file));
      return true;
    } catch (InvalidException unusable) {
      LOG.log(
          Level.WARNING, file + " is left unread until it changes: " + unusable.getMessage() + ".");
      return false;
    }
  }

  private StatusReport readOwn(Path file) throws IOException {
    StatusReport report = reader.read(file);
    require(records.knows(report.messageId()), "it is about no file that was sent from here");
    report.discount(records.payeesTextsOf(report.messageId()));
    return report;
  }

  private void noteEarlierInRow() throws IOException {
    for (String messageId : blocked.files()) {
      if (records.knows(messageId)) {
        shortages.addLone(reportsOn(messageId));
      }
    }
  }

  private Path claim(Path file) throws IOException {
    Path taken = directory.resolve("tallyway-" + records.uniqueName() + ".xml");
    return Files.move(file, taken, StandardCopyOption.ATOMIC_MOVE);
  }

  /**
   * Looks before the move, so that a crash loses no dispute; and after it, since another report or
   * a ruling may have come meanwhile.
   */
  private void keep(Path file, StatusReport report) throws IOException {
    Path folder = records.folderOf(report.messageId());
    FileReports before = reportsOn(report.messageId());
    boolean payerBlocked = blocked.showPayers(report, before);
    if (payerBlocked) {
      report.blameThePayer();
      if (before.reports().stream().noneMatch(report::isCopyOf)) {
        noteEarlierInRow();
      }
    }
    FileReports with = before.with(report);
    disputes.look(report, before, with);
    shortages.look(report, before, with);
    mismatches.look(report, before);
    outcomeCheck.expect(file, before);
    Marks.sync(file);
    // Names sort in the order of filing, and after the unnumbered ones of release 0.2.0.
    String name =
        String.format(
            Locale.ROOT, "%sn%06d-%s", REPORT, with.reports().size(), records.uniqueName());
    Files.move(
        file,
        folder.resolve(name + (payerBlocked ? PAYER_BLOCKED : ".xml")),
        StandardCopyOption.ATOMIC_MOVE);
    Marks.sync(folder);
    FileReports all = reportsOn(report.messageId());
    disputes.look(report, before, all);
    if (all.reports().size() > with.reports().size()) {
      shortages.look(report, before, all);
    }
  }
}
