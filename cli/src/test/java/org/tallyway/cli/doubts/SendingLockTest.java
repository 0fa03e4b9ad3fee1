package org.tallyway.cli.doubts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.cli.shell.Failure;

/** No run may call a file a leftover while anything that could deliver it still runs. */
class SendingLockTest {
  /** It delivers the file once the test lets it, and ends if the test has. */
  private static final String SLOW_CHILD =
      "sh -c 'touch \"$0.begun\"; while [ -e \"$0.slow\" ]; do sleep 0.02; done; touch \"$0.sent\"' \"$1\"";

  private final Path folder;

  SendingLockTest(@TempDir Path folder) {
    this.folder = folder;
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "env -i setsid ", "prlimit --locks=unlimited setsid "})
  void aChildOfAFailedUploadKeepsEveryRunOutUntilItEnds(String detached) throws Exception {
    Path slow = Files.createFile(folder.resolve("file.slow"));
    String script =
        detached
            + SLOW_CHILD
            + " 2>/dev/null &\nuntil [ -e \"$1.begun\" ]; do sleep 0.02; done; exit 1";
    try (SendingLock lock = take()) {
      assertThatThrownBy(() -> lock.run(upload(script))).hasMessageContaining("still running");
    }
    assertThatThrownBy(this::take).hasMessageContaining("still running");

    Files.delete(slow);
    while (!isFree()) {
      Thread.sleep(20);
    }

    assertThat(folder.resolve("file.sent")).exists();
  }

  @Test
  void anUploadThatTheLockDoesNotNameYetNeverBegins() throws IOException {
    // Its input ends, as when the run is killed.
    upload("touch \"$1.sent\"").close();

    assertThat(folder.resolve("file.sent")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void anUploadFindsItselfNamedAndLeavesTheFolderFree(int exit) throws IOException {
    String script =
        "[ \"$(cut -d' ' -f1 \"${1%/*}/.lock\")\" = $PPID ] && touch \"$1.sent\"; exit ";
    try (SendingLock lock = take()) {
      assertThat(lock.run(upload(script + exit))).isEqualTo(exit == 0);
    }

    assertThat(folder.resolve("file.sent")).exists();
    assertThat(isFree()).isTrue();
  }

  @Test
  void javaOptionsReachTheUploadAndDoNotStopItsKeeper() throws IOException {
    String options = "-Xms64m -XX:+UseParallelGC";
    Path program =
        Files.writeString(
            folder.resolve("send"), "#!/bin/sh\necho \"$JAVA_TOOL_OPTIONS\" > \"$1\"");
    assertThat(program.toFile().setExecutable(true)).isTrue();
    Path file = folder.resolve("file");

    try (SendingLock lock = take()) {
      assertThat(lock.run(new UploadProcess(program, file, Map.of("JAVA_TOOL_OPTIONS", options))))
          .isTrue();
    }

    assertThat(file).hasContent(options);
    assertThat(UploadProcess.canRun()).isTrue();
  }

  private boolean isFree() throws IOException {
    try (var _ = take()) {
      return true;
    } catch (Failure refused) {
      return false;
    }
  }

  private SendingLock take() throws IOException {
    return new SendingFolder(folder).lock();
  }

  private UploadProcess upload(String script) throws IOException {
    Path program = Files.writeString(folder.resolve("upload"), "#!/bin/sh\n" + script + "\n");
    Files.setPosixFilePermissions(program, PosixFilePermissions.fromString("rwx------"));
    return new UploadProcess(program, folder.resolve("file"));
  }
}
