package org.tallyway.gateway.bank.iso;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.tallyway.gateway.bank.Attempt;

/**
 * Notes in {@code maybe-sent} on the files whose upload has not been seen to succeed. They lie here
 * because the transport's host may die with its own folder. A report on the file ends its note, and
 * so may a person. Calls block.
 */
final class Uploads {
  private static final String FOLDER = "maybe-sent";
  private static final String BEGUN = "begun\n";
  private static final Duration LONGEST_UPLOAD = Duration.ofMinutes(10);
  private static final int MOST_NAMED = 5;

  /** While the bank's server is down, each fetch strands a file. */
  private static final int MOST_UNFINISHED = 3;

  private final Share share;
  private final Inbox inbox;
  private final Records records;

  Uploads(Share share, Records records, Inbox inbox) {
    this.records = records;
    this.share = share;
    this.inbox = inbox;
  }

  /**
   * It writes the note and then looks for rulings, and {@link Rulings} does the reverse, so one of
   * the two sees the other.
   */
  Fetched.Confirmed note(String messageId, Upload upload) throws IOException {
    Path folder = share.resolve(FOLDER);
    boolean reported = inbox.hasReportOn(messageId);
    if (upload == Upload.DONE || reported) {
      Files.deleteIfExists(folder.resolve(messageId));
      return reported ? Fetched.Confirmed.REPORTED : Fetched.Confirmed.RECORDED;
    }
    Folders.write(folder, messageId, upload == Upload.BEGUN ? BEGUN : "failed\n");
    for (Attempt attempt : records.contentsOf(messageId)) {
      if (records.rulingOn(attempt).isPresent()) {
        Files.deleteIfExists(folder.resolve(messageId));
        return Fetched.Confirmed.RULED_ON;
      }
    }
    return Fetched.Confirmed.RECORDED;
  }

  /** The file's note, if an upload or a person may yet deliver the file. */
  Optional<Path> noteOn(String messageId) throws IOException {
    Path note = share.resolve(FOLDER).resolve(messageId);
    return Folders.has(note) && !inbox.hasReportOn(messageId)
        ? Optional.of(note)
        : Optional.empty();
  }

  /** Why no further file is handed over, if none is. */
  Optional<String> obstacle() throws IOException {
    int unfinished = 0;
    for (String messageId : Folders.names(share.resolve(FOLDER), "TW*")) {
      unfinished += inbox.hasReportOn(messageId) ? 0 : 1;
    }
    return unfinished < MOST_UNFINISHED
        ? Optional.empty()
        : Optional.of(
            "Nothing is fetched while the uploads of %s files have failed or not ended. Mend the upload, and see to the notes in %s."
                .formatted(unfinished, share.resolve(FOLDER)));
  }

  /** Names those that a person must ask the bank about, to follow the bank's name in a sentence. */
  Optional<String> concern() throws IOException {
    List<String> doubted = new ArrayList<>();
    for (String messageId : Folders.names(share.resolve(FOLDER), "TW*")) {
      Path note = share.resolve(FOLDER).resolve(messageId);
      if (inbox.hasReportOn(messageId)) {
        Files.deleteIfExists(note);
      } else if (Folders.read(note).filter(text -> !isUnderWay(note, text)).isPresent()) {
        doubted.add(messageId);
      }
    }
    return doubted.isEmpty()
        ? Optional.empty()
        : Optional.of(
            " may or may not have got %s of its files, whose upload failed or never ended: %s. They are not sent again. First end any upload that is still running. Then ask the bank. If it lacks one, send the transport's copy NAME.xml.maybe-sent yourself, once. Then delete that copy, and the note in %s."
                .formatted(
                    doubted.size(),
                    String.join(", ", doubted.subList(0, Math.min(MOST_NAMED, doubted.size()))),
                    share.resolve(FOLDER)));
  }

  /** An empty note is being written. */
  private boolean isUnderWay(Path note, String text) {
    long writtenAt = note.toFile().lastModified();
    return BEGUN.startsWith(text)
        && (writtenAt == 0
            || Instant.ofEpochMilli(writtenAt)
                .plus(LONGEST_UPLOAD)
                .isAfter(share.clock().instant()));
  }
}
