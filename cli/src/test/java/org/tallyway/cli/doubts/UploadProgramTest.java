package org.tallyway.cli.doubts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UploadProgramTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "#!/bin/sh\r",
        "#!/usr/bin/env bash\r",
        "\uFEFF#!/bin/sh",
        "#!/no/such/shell -e",
        "#!/usr/bin/env no-such-language",
        "#!/usr/bin/env bash -e",
        "#!sh"
      })
  void aScriptThatCannotStartIsRefusedBeforeAnyFetch(String firstLine, @TempDir Path folder)
      throws IOException {
    String script = script(folder, firstLine);

    assertThatThrownBy(() -> UploadProgram.find(script)).hasMessageContaining(script);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "#!/bin/sh",
        "#! /bin/sh -e",
        "#!/usr/bin/env bash",
        "#!/usr/bin/env -S sh -e",
        ""
      })
  void aSoundOneIsFound(String firstLine, @TempDir Path folder) throws IOException {
    String script = script(folder, firstLine);

    assertThat(UploadProgram.find(script)).hasToString(script);
  }

  private static String script(Path folder, String firstLine) throws IOException {
    Path file = Files.writeString(folder.resolve("upload"), firstLine + "\nexit 0\n");
    return Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwx------"))
        .toString();
  }
}
