package org.tallyway.cli.deploy;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.ledgerapi.Witness;
import org.tallyway.runtime.config.JsonFiles;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.NodeLock;
import org.tallyway.runtime.config.PrivateFiles;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.store.BackupSnapshot;
import org.tallyway.runtime.store.DiskAppendFile;
import org.tallyway.runtime.store.FileTrees;

/**
 * The list that makes a directory a backup of one node's state. It is written last, so a copy that
 * was cut short is never taken for one.
 *
 * @param files the checksum of each file, by its path in the data directory
 */
record Backup(int version, String fingerprint, String node, Map<String, Long> files) {
  private static final String LIST = "backup.json";
  private static final String DATA = "data";
  private static final String LOCK = "lock";
  private static final List<String> REPLICA_PARTS = List.of("raft/", "state/");

  private static final Set<Role> MAKE_SNAPSHOTS = Set.of(Role.LOG, Role.LEDGER, Role.WATCH);

  /**
   * What a node deletes as it starts, or soon after, and a note that may name objects which the
   * copy lacks. And the lock, which reading its file would give up.
   */
  private static final Set<String> SCRATCH =
      Set.of(
          LOCK,
          BackupSnapshot.REQUESTS,
          "transfer",
          "practice",
          "convictions",
          "objects/_unfinished",
          "objects/_progress");

  private static final Duration POLL = Duration.ofMillis(50);
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  static Backup take(NodeConfig config, Path to) throws IOException {
    requireEmpty(to, "Give a new directory.");
    Optional<ProcessHandle> running = NodeLock.holder(config.files(), config.name());
    Map<String, Long> files;
    if (running.isPresent() && MAKE_SNAPSHOTS.contains(config.role())) {
      files = copyRunning(config, running.get(), to);
    } else {
      try (var _ = NodeLock.acquire(config.files(), config.name())) {
        try (var _ = keepUnused(config.dataDir())) {
          files = copyStopped(config, to);
        }
        // A node that made the lock's file meanwhile was not kept out.
        keepUnused(config.dataDir()).close();
      }
    }
    BackupObjects.requireAll(config, to.resolve(DATA));
    syncDirectories(to.resolve(DATA));
    DiskAppendFile.syncDirectory(to);
    var backup = new Backup(JsonFiles.VERSION, config.trust().fingerprint(), config.name(), files);
    PrivateFiles.write(to.resolve(LIST), JsonFiles.text(backup));
    return backup;
  }

  static Backup read(NodeConfig config, Path from) {
    Backup backup =
        JsonFiles.read(
            from.resolve(LIST), Backup.class, "Give a directory that `tallyway backup` finished.");
    if (!backup.fingerprint.equals(config.trust().fingerprint())
        || !backup.node.equals(config.name())) {
      throw new Failure(
          Exit.USAGE,
          from + " is of " + backup.node + " in deployment " + backup.fingerprint,
          "Give this node's own backup, or start it with an empty data directory.");
    }
    requireData(
        config,
        backup.files.keySet(),
        from,
        "Use another backup, or start the node with an empty data directory.");
    return backup;
  }

  /**
   * Fills the node's empty data directory, with nothing unless every file passes its checksum.
   *
   * @param notes the names of empty files to leave beside them
   */
  void restore(NodeConfig config, Path from, List<String> notes) throws IOException {
    Path dataDir = config.dataDir();
    Path draft = dataDir.resolve("restoring");
    try (var _ = NodeLock.acquire(config.files(), config.name())) {
      FileTrees.delete(draft);
      requireEmpty(
          dataDir,
          "What is there is likely newer than any backup. Start the node on it, or move it away.");
      PrivateFiles.createDirectory(draft);
      try {
        copyChecked(from.resolve(DATA), draft);
        for (String note : notes) {
          Files.write(draft.resolve(note), new byte[0]);
        }
        syncDirectories(draft);
        try (Stream<Path> restored = Files.list(draft)) {
          for (Path entry : restored.toList()) {
            Files.move(entry, dataDir.resolve(entry.getFileName()), StandardCopyOption.ATOMIC_MOVE);
          }
        }
      } finally {
        FileTrees.delete(draft);
      }
      DiskAppendFile.syncDirectory(dataDir);
    }
  }

  /**
   * Keeps every node out of the directory until the result is closed. One that was started from
   * another copy of its settings has its {@link NodeLock} there.
   */
  private static Closeable keepUnused(Path dataDir) throws IOException {
    Path lock = dataDir.resolve(LOCK);
    if (!Files.exists(lock)) {
      return () -> {};
    }
    FileChannel file = FileChannel.open(lock);
    if (file.tryLock(0, Long.MAX_VALUE, true) == null) {
      file.close();
      throw new Failure(
          Exit.USAGE,
          dataDir + " is in use by a node that was not started from this directory",
          "Give the --dir and TALLYWAY_STATE_DIR that the node runs with.");
    }
    return file;
  }

  private static Map<String, Long> copyStopped(NodeConfig config, Path to) throws IOException {
    List<String> names = DataFiles.in(config.dataDir(), SCRATCH, to);
    requireData(
        config,
        names,
        config.dataDir(),
        "Check that the node has run, and that its disks are mounted.");
    return copyAll(config.dataDir(), names, to);
  }

  /** What is not in the snapshot is immutable, or is of use at any later moment. */
  private static Map<String, Long> copyRunning(NodeConfig config, ProcessHandle node, Path to)
      throws IOException {
    Path dataDir = config.dataDir();
    if (!node.info().user().equals(ProcessHandle.current().info().user())) {
      throw new Failure(
          Exit.USAGE, config.name() + " runs as another user", "Run this command as that user.");
    }
    try (BackupSnapshot snapshot = BackupSnapshot.request(dataDir)) {
      await(snapshot, node, config.name());
      List<String> names = DataFiles.in(snapshot.files(), Set.of(), to);
      requireData(config, names, dataDir, "Wait until the node is ready.");
      Set<String> skipped = new HashSet<>(SCRATCH);
      names.forEach(name -> skipped.add(Path.of(name).getName(0).toString()));
      Map<String, Long> files = new TreeMap<>();
      // Newer objects have later names, and are the likelier to be replaced soon.
      for (String name : DataFiles.in(dataDir, skipped, to).reversed()) {
        try {
          files.putAll(copyAll(dataDir, List.of(name), to));
        } catch (NoSuchFileException gone) {
          if (Files.exists(dataDir.resolve(name))) {
            throw gone;
          }
        }
      }
      files.putAll(copyAll(snapshot.files(), names, to));
      return files;
    }
  }

  private static void await(BackupSnapshot snapshot, ProcessHandle node, String name) {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (!snapshot.isMade()) {
      if (snapshot.isRefused() || !node.isAlive() || System.nanoTime() - deadline > 0) {
        throw new Failure(
            Exit.REFUSED,
            name + " could not gather its files",
            "Try again once `tallyway status` shows it ready, and its disk has room. Or stop it first.");
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
  }

  private static Map<String, Long> copyAll(Path root, List<String> names, Path to)
      throws IOException {
    Map<String, Long> files = new TreeMap<>();
    for (String name : names) {
      files.put(name, copy(root.resolve(name), to.resolve(DATA).resolve(name)));
    }
    return files;
  }

  private static void requireData(
      NodeConfig config, Collection<String> names, Path place, String fix) {
    if (names.stream().allMatch(LOCK::equals)) {
      throw new Failure(Exit.REFUSED, place + " holds no data of " + config.name(), fix);
    }
    if (config.role() == Role.LOG || config.role() == Role.LEDGER) {
      for (String part : REPLICA_PARTS) {
        if (names.stream().noneMatch(name -> name.startsWith(part))) {
          throw new Failure(Exit.REFUSED, place + " holds no file of " + part, fix);
        }
      }
    }
  }

  private static void syncDirectories(Path root) throws IOException {
    FileTrees.walk(root).stream().filter(Files::isDirectory).forEach(DiskAppendFile::syncDirectory);
  }

  private void copyChecked(Path from, Path to) throws IOException {
    for (var file : files.entrySet()) {
      if (file.getKey().startsWith(Witness.FILE_PREFIX)) {
        // A watch's old mark would vouch for a ledger that was restored with it.
        continue;
      }
      Path source = from.resolve(file.getKey());
      Path target = to.resolve(file.getKey()).normalize();
      if (!target.startsWith(to)
          || !Files.isRegularFile(source)
          || copy(source, target) != file.getValue()) {
        throw new Failure(
            Exit.REFUSED,
            source + " is missing or damaged",
            "Use another backup, or start the node with an empty data directory.");
      }
    }
  }

  private static void requireEmpty(Path directory, String fix) throws IOException {
    PrivateFiles.createDirectory(directory);
    try (Stream<Path> entries = Files.list(directory)) {
      if (entries.anyMatch(entry -> !DataFiles.isForeign(entry))) {
        throw new Failure(Exit.USAGE, directory + " is not empty", fix);
      }
    }
  }

  /** Copies and syncs one file, and returns its checksum. */
  private static long copy(Path from, Path to) throws IOException {
    PrivateFiles.createDirectory(Objects.requireNonNull(to.getParent()));
    var checksum = new CRC32C();
    try (InputStream in = new CheckedInputStream(Files.newInputStream(from), checksum);
        FileChannel out =
            FileChannel.open(to, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      in.transferTo(Channels.newOutputStream(out));
      out.force(true);
    }
    return checksum.getValue();
  }
}
