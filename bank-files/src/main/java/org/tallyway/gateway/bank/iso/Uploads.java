package org.tallyway.gateway.bank.iso;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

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

  private final Share share;
  private final Inbox inbox;

  Uploads(Share share, Inbox inbox) {
    this.share = share;
    this.inbox = inbox;
  }

  void note(String messageId, Upload upload) throws IOException {
    Path folder = share.resolve(FOLDER);
    if (upload == Upload.DONE || inbox.hasReportOn(messageId)) {
      Files.deleteIfExists(folder.resolve(messageId));
    } else {
      Folders.write(folder, messageId, upload == Upload.BEGUN ? BEGUN : "failed\n");
    }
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
