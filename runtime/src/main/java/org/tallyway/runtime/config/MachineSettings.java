package org.tallyway.runtime.config;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The files from which a replica of the log learns which machine it runs on, and which boot of it.
 * Each method that reads throws {@link ConfigException} for a file that proves nothing.
 *
 * @param identity holds what no two running machines share, such as a cloud's instance id
 * @param bootId holds the boot id of that machine's kernel, if the node cannot see that itself
 */
public record MachineSettings(String identity, @Nullable String bootId) {
  private static final Path KERNELS_BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");
  private static final Path OWN_PROCESSES = Path.of("/proc/self/ns/pid");

  /** Linux gives this fixed number to the namespace of the processes that are in no container. */
  private static final Path MACHINES_PROCESSES = Path.of("pid:[4026531836]");

  private static final Set<String> ON_NO_DISK = Set.of("sysfs", "tmpfs", "ramfs");
  private static final int MAX_BYTES = 256;

  /** Firmware that has no id says so in words, or repeats a digit. */
  private static final Pattern ID = Pattern.compile("(?=.*\\d)\\p{Graph}{8,128}");

  private static final int LEAST_DIFFERENT_CHARACTERS = 4;

  public MachineSettings {
    if (!identity.startsWith("/") || (bootId != null && !bootId.startsWith("/"))) {
      throw new IllegalArgumentException("a machine's file must be named by its absolute path");
    }
  }

  public String readIdentity() {
    return readOffDisk(Path.of(identity));
  }

  public String readBootId() {
    return readBootId(OWN_PROCESSES);
  }

  String readBootId(Path processNamespace) {
    if (bootId != null) {
      return readOffDisk(Path.of(bootId));
    }
    try {
      if (!Files.readSymbolicLink(processNamespace).equals(MACHINES_PROCESSES)) {
        throw new ConfigException(
            KERNELS_BOOT_ID,
            "a container may have a boot id of its own, so that a copy would pass for a reboot",
            "Give it the host's in a file, and name that as machine.boot_id in node.json.");
      }
      return read(KERNELS_BOOT_ID);
    } catch (IOException e) {
      throw unreadable(KERNELS_BOOT_ID, e);
    }
  }

  private static String readOffDisk(Path file) {
    try {
      if (!ON_NO_DISK.contains(Files.getFileStore(file).type())) {
        throw new ConfigException(
            file,
            "it lies on a disk, so a copy of the machine would have it too",
            "Name a file under /sys, or one under /run that is written at each boot.");
      }
      return read(file);
    } catch (IOException e) {
      throw unreadable(file, e);
    }
  }

  private static String read(Path file) throws IOException {
    String text = "";
    if (Files.isRegularFile(file)) {
      try (InputStream in = Files.newInputStream(file)) {
        text = new String(in.readNBytes(MAX_BYTES), ISO_8859_1).strip();
      }
    }
    if (!ID.matcher(text).matches()
        || text.chars().distinct().count() < LEAST_DIFFERENT_CHARACTERS) {
      throw new ConfigException(
          file, "it holds no id", "Name a file that holds one, such as a UUID, and nothing else.");
    }
    return text;
  }

  private static ConfigException unreadable(Path file, IOException cause) {
    return new ConfigException(
        file, "it cannot be read (" + cause + ")", "Check its name, its owner and its mode.");
  }
}
