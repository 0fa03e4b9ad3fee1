package org.tallyway.replication.world;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.jimfs.Jimfs;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.tallyway.runtime.MachineGeneration;
import org.tallyway.runtime.config.ConfigException;
import org.tallyway.runtime.store.FileTrees;

@EnabledOnOs(OS.LINUX)
class MarkFilesTest {
  @TempDir Path disk;
  private Path memory = Path.of("/dev/shm");

  @BeforeEach
  void makeOwnDirectory() throws IOException {
    memory = Files.createTempDirectory(memory, "marks");
  }

  @AfterEach
  void deleteIt() throws IOException {
    FileTrees.delete(memory);
  }

  @Test
  void eachNodeAndDirectoryFindsItsOwnMemoryAgainUntilTheDirectoryIsGone() throws IOException {
    Path data = Files.createDirectory(disk.resolve("data"));
    Path copy = Files.createDirectory(disk.resolve("copy"));

    assertThat(count("a", data)).isZero();
    assertThat(count("b", data)).isZero();
    assertThat(count("a", copy)).isZero();
    assertThat(count("a", data)).isOne();

    Files.delete(data);
    assertThat(count("a", copy)).isOne();
    assertThat(marks()).hasSize(1);
  }

  @Test
  void aMachineThatWasResumedFromASnapshotFindsNoMark() throws IOException {
    count("a", disk);
    ByteBuffer page = ByteBuffer.allocate(112).order(ByteOrder.LITTLE_ENDIAN);
    page.putInt(0x4b4c4356).putInt(112).putLong(24, 1 << 8).putLong(104, 1);
    MachineGeneration.watch(Files.write(disk.resolve("vmclock0"), page.array()));
    try {
      assertThat(count("a", disk)).isZero();
      assertThat(count("a", disk)).isOne();
    } finally {
      MachineGeneration.watch(disk.resolve("none"));
    }
  }

  @Test
  void aFileSystemThatCouldBeBackedUpIsRefused() throws IOException {
    try (var other = Jimfs.newFileSystem()) {
      assertThatIOException()
          .isThrownBy(() -> new MarkFiles(other.getPath("/"), 8))
          .withMessageContaining("not a tmpfs");
    }
  }

  @Test
  void aDirectoryThatOthersMayWriteIsRefused() throws IOException {
    count("a", disk);
    Files.setPosixFilePermissions(
        marks().getFirst().getParent(), PosixFilePermissions.fromString("rwxrwxrwx"));

    assertThatIOException().isThrownBy(() -> count("a", disk)).withMessageContaining("other users");
  }

  @Test
  void aContainerIsRefusedMemoryThatItsRestartWouldEmpty() throws IOException {
    for (RealDisk container :
        List.of(container("/", memory), container("/tallyway", memory.resolve("elsewhere")))) {
      assertThatExceptionOfType(ConfigException.class)
          .isThrownBy(() -> container.lastingMemory("a", disk, 8))
          .withMessageContaining("not a directory of the host's");
    }
  }

  @Test
  void containersKeepTheirMarksOnTheHostAndLeaveEachOthersAlone() throws IOException {
    Path unseen = Files.createDirectory(disk.resolve("data"));
    container("/tallyway", memory).lastingMemory("a", unseen, 8);
    Files.delete(unseen);

    container("/tallyway", memory).lastingMemory("b", disk, 8);

    assertThat(marks()).hasSize(2);
  }

  private RealDisk container(String source, Path mountPoint) throws IOException {
    String mount = "35 30 0:31 %s %s rw - tmpfs tmpfs rw".formatted(source, mountPoint);
    return new RealDisk(
        Map.of(HostMemory.VARIABLE, memory.toString()),
        Files.writeString(Files.createTempFile(disk, "mounts", ""), mount));
  }

  /** How often the memory was mapped before. */
  private long count(String node, Path dataDir) throws IOException {
    MarkFiles.Mapped mapped = new MarkFiles(memory, 8).map(node, dataDir);
    long before = mapped.memory().getLong(0);
    mapped.memory().putLong(0, before + 1);
    mapped.file().close();
    return before;
  }

  private List<Path> marks() throws IOException {
    return FileTrees.walk(memory).stream().filter(Files::isRegularFile).toList();
  }
}
