package org.tallyway.runtime.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MachineSettingsTest {
  private static final String ID = "i-0a1b2c3d4e5f67890";

  private final Path inMemory;
  private final MachineSettings settings;

  @TempDir private Path disk;

  MachineSettingsTest() throws IOException {
    inMemory = Files.createTempFile(Path.of("/dev/shm"), "tallyway-", ".id");
    settings = new MachineSettings(inMemory.toString(), null);
  }

  @AfterEach
  void deleteTheFile() throws IOException {
    Files.deleteIfExists(inMemory);
  }

  @Test
  void anIdIsReadWithoutItsLineEnd() throws IOException {
    Files.writeString(inMemory, ID + "\n");

    assertThat(settings.readIdentity()).isEqualTo(ID);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "1234",
        "Not Specified",
        "Default-string",
        "00000000-0000-0000-0000-000000000000",
        ID + "\n" + ID
      })
  void whatFirmwareSaysInPlaceOfAnIdIsRefused(String text) throws IOException {
    Files.writeString(inMemory, text);

    assertThatThrownBy(settings::readIdentity).hasMessageContaining("holds no id");
  }

  @Test
  void aMissingFileIsRefused() throws IOException {
    Files.delete(inMemory);

    assertThatThrownBy(settings::readIdentity).isInstanceOf(ConfigException.class);
  }

  @Test
  void aFileOnADiskIsRefusedThoughALinkToItLiesInMemory() throws IOException {
    assumeFalse(Files.getFileStore(disk).type().equals("tmpfs"));
    Path file = Files.writeString(disk.resolve("machine-id"), ID);
    Files.delete(inMemory);
    Files.createSymbolicLink(inMemory, file);

    assertThatThrownBy(settings::readIdentity).hasMessageContaining("lies on a disk");
    assertThatThrownBy(new MachineSettings("/run/id", file.toString())::readBootId)
        .hasMessageContaining("lies on a disk");
  }

  @Test
  void aContainerMustBeToldItsHostsBootId() throws IOException {
    Path container = Files.createSymbolicLink(disk.resolve("in"), Path.of("pid:[4026532777]"));
    Path machine = Files.createSymbolicLink(disk.resolve("out"), Path.of("pid:[4026531836]"));
    Files.writeString(inMemory, ID);

    assertThat(settings.readBootId(machine)).hasSize(36);
    assertThatThrownBy(() -> settings.readBootId(container)).hasMessageContaining("container");
    assertThat(new MachineSettings("/run/id", inMemory.toString()).readBootId(container))
        .isEqualTo(ID);
  }
}
