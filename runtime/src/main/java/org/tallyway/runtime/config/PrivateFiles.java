package org.tallyway.runtime.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.Set;

/** Small files that are replaced whole, synced, and closed to other users unless said otherwise. */
public final class PrivateFiles {
  private static final Set<PosixFilePermission> OWNER =
      PosixFilePermissions.fromString("rwx------");

  /** A mounted secret belongs to root, and the node reads it through its group. */
  private static final Set<PosixFilePermission> OWNER_AND_GROUP =
      PosixFilePermissions.fromString("rwxr-----");

  private static final long MAX_BYTES = 16 << 20;

  private PrivateFiles() {}

  public static void write(Path file, String text) {
    replace(file, text, "rw-------");
  }

  /** Writes a file that holds no secret, and that anybody may read. */
  public static void publish(Path file, String text) {
    replace(file, text, "rw-r--r--");
  }

  public static void createDirectory(Path directory) {
    try {
      Files.createDirectories(directory, PosixFilePermissions.asFileAttribute(OWNER));
    } catch (IOException e) {
      throw unusable(directory, e);
    }
  }

  /** Reads a secret, and refuses one that users outside its group could have read. */
  public static String readSecret(Path file, String ifMissing) {
    byte[] content = read(file, ifMissing);
    try {
      if (!OWNER_AND_GROUP.containsAll(Files.getPosixFilePermissions(file))) {
        throw new ConfigException(file, "other users have access to it", "Run chmod 600 on it.");
      }
    } catch (IOException e) {
      throw unusable(file, e);
    }
    return new String(content, UTF_8);
  }

  static byte[] read(Path file, String ifMissing) {
    try {
      if (Files.size(file) > MAX_BYTES) {
        throw new ConfigException(file, "it is too large to be the right file", ifMissing);
      }
      return Files.readAllBytes(file);
    } catch (NoSuchFileException e) {
      throw new ConfigException(file, "there is no such file", ifMissing);
    } catch (IOException e) {
      throw unusable(file, e);
    }
  }

  private static void replace(Path file, String text, String permissions) {
    Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
    createDirectory(directory);
    try {
      Path draft = Files.createTempFile(directory, ".", ".draft");
      Files.writeString(draft, text, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
      Files.setPosixFilePermissions(draft, PosixFilePermissions.fromString(permissions));
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
      try (FileChannel entries = FileChannel.open(directory)) {
        entries.force(true);
      }
    } catch (IOException e) {
      throw unusable(file, e);
    }
  }

  private static ConfigException unusable(Path path, IOException cause) {
    return new ConfigException(
        path, "it cannot be used (" + cause + ")", "Check its owner, its mode and the free space.");
  }
}
