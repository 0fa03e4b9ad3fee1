package org.tallyway.replication.machine;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HexFormat;
import org.tallyway.replication.world.Disk;
import org.tallyway.runtime.store.FileTrees;

/** Where a machine's files live, and where copies of them are gathered. */
public record StateDirectories(Path dataDir) {
  private static final String DISOWNED = "OF_UNKNOWN_HISTORY";
  private static final String PROVEN = "OF_THIS_HISTORY";
  private static final String LACKS_REST = "LACKS_THE_REST";

  public Path live() {
    return dataDir.resolve("state");
  }

  /** Everything in here is deleted at start. */
  Path scratch() {
    return dataDir.resolve("transfer");
  }

  public Path incoming() {
    return scratch().resolve("incoming");
  }

  public Path export(long id) {
    return scratch().resolve("export-" + HexFormat.of().toHexDigits(id));
  }

  /** Where the state is digested. */
  public Path compared(long id) {
    return scratch().resolve("compared-" + HexFormat.of().toHexDigits(id));
  }

  public Path discarded() {
    return scratch().resolve("discarded");
  }

  /** Notes for later lives that the live files must be replaced. The note goes with them. */
  void disown(Disk disk) throws IOException {
    Files.write(live().resolve(DISOWNED), new byte[0]);
    disk.syncDirectory(live());
  }

  /** Notes that some files are known to be the group's. A note that a crash loses is made again. */
  static void noteProven(Path files) throws IOException {
    Files.write(files.resolve(PROVEN), new byte[1]);
  }

  boolean isProven() {
    return Files.exists(live().resolve(PROVEN));
  }

  /** Whether the live files are a peer's, and what lies outside them has yet to be fetched. */
  boolean lacksRest() {
    return Files.exists(live().resolve(LACKS_REST));
  }

  /** A note that a crash brings back only costs another look. */
  void noteRestFetched() throws IOException {
    Files.deleteIfExists(live().resolve(LACKS_REST));
  }

  boolean isDisowned() {
    return Files.exists(live().resolve(DISOWNED));
  }

  /** Clears away what an earlier life left unfinished. */
  public void prepare(Disk disk) throws IOException {
    FileTrees.delete(scratch());
    Files.createDirectories(scratch());
    Files.createDirectories(live());
    disk.syncDirectory(dataDir);
  }

  /** Puts the incoming files in place. A crash between the renames leaves no state, never a mix. */
  public void swap(Disk disk) throws IOException {
    Files.write(incoming().resolve(LACKS_REST), new byte[0]);
    disk.syncDirectory(incoming());
    FileTrees.delete(discarded());
    Files.move(live(), discarded(), StandardCopyOption.ATOMIC_MOVE);
    Files.move(incoming(), live(), StandardCopyOption.ATOMIC_MOVE);
    disk.syncDirectory(dataDir);
  }
}
