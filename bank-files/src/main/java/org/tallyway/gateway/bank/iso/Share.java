package org.tallyway.gateway.bank.iso;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;

/**
 * One bank's directory. The first bank to use it marks it as its own, since the gateways join and
 * send whatever they find there. Calls block.
 *
 * @param owner the bank and its deployment, as a person would name them
 * @param clock what all of the bank's gateways take ages from
 * @param plainOutbox whether the transport takes files out of a folder by itself. A restore then
 *     has it send them again, so only a bank that refuses a repeated message id may have one.
 */
public record Share(Path directory, String owner, InstantSource clock, boolean plainOutbox) {
  static final String OUTBOX = "outbox";

  /** Where files wait for {@link Fetching}. */
  static final String READY = "ready";

  /** The folders that a person creates. No gateway does, so a bare mount point stays unusable. */
  public static final List<String> FOLDERS = List.of(OUTBOX, "inbox", "records");

  /** Not in {@code records}, which may be emptied. */
  private static final String OWNER = ".bank";

  private static final String ID = ".id";

  /** Where finished files go. */
  Path exit() {
    return resolve(plainOutbox ? OUTBOX : READY);
  }

  Path resolve(String folder) {
    return directory.resolve(folder);
  }

  /** Why it cannot be used now, and what to do about that. */
  Optional<String> obstacle(Records records) {
    List<String> needed =
        FOLDERS.stream().filter(name -> plainOutbox || !name.equals(OUTBOX)).toList();
    if (!needed.stream()
        .map(this::resolve)
        .allMatch(folder -> Files.isDirectory(folder) && Files.isWritable(folder))) {
      return Optional.of(
          "The directory %s must hold the writable folders %s. Mount it, or create them if this bank is new."
              .formatted(directory, String.join(", ", needed)));
    }
    try {
      String marked = records.setOnce(resolve(OWNER), () -> owner);
      return marked.equals(owner)
          ? Optional.empty()
          : Optional.of(
              "The directory %s belongs to %s. Give each bank a directory of its own."
                  .formatted(directory, marked));
    } catch (IOException failure) {
      return Optional.of(troubleWith(failure));
    }
  }

  /** Tells it from any other directory but a copy, whatever path it is mounted under. */
  String id(Records records) throws IOException {
    return records.setOnce(resolve(ID), records::uniqueName);
  }

  String troubleWith(Exception failure) {
    return "The directory %s cannot be used (%s). Check its mount, mode and free space."
        .formatted(directory, failure);
  }
}
