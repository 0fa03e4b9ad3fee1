package org.tallyway.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A file stands in for the device, with the layout of Linux's vmclock-abi.h. */
class MachineGenerationTest {
  private static final int DISRUPTIONS_AT = 16;
  private static final int FLAGS_AT = 24;
  private static final int COUNTER_AT = 104;

  private Path device = Path.of("");

  @BeforeEach
  void makeDevice(@TempDir Path directory) throws IOException {
    device = Files.write(directory.resolve("vmclock0"), new byte[4096]);
    put(0, 0x1000_4b4c_4356L);
    put(FLAGS_AT, 1 << 8);
    put(COUNTER_AT, 7);
  }

  @AfterEach
  void stopWatching() {
    MachineGeneration.watch(device.resolveSibling("none"));
  }

  @Test
  void aLoopRunsNoTaskOnceTheMachineHasBeenResumedFromASnapshot() throws Exception {
    assertThat(MachineGeneration.watch(device)).isTrue();
    var ran = new ArrayList<String>();
    var failures = new ArrayList<Throwable>();
    EventLoop.run(() -> ran.add("before"));

    put(COUNTER_AT, 8);
    Thread.ofPlatform()
        .uncaughtExceptionHandler((_, failure) -> failures.add(failure))
        .start(() -> EventLoop.run(() -> ran.add("after")))
        .join();

    assertThat(ran).containsExactly("before");
    assertThat(failures).singleElement().isInstanceOf(Halt.Halted.class);
  }

  @Test
  void aLiveMigrationHaltsNothing() throws IOException {
    MachineGeneration.watch(device);

    put(DISRUPTIONS_AT, 1);

    assertThatCode(MachineGeneration::check).doesNotThrowAnyException();
    assertThat(MachineGeneration.atStart()).isEqualTo(7);
  }

  @Test
  void aDeviceWithoutTheCounterIsNotWatched() throws IOException {
    put(FLAGS_AT, 0);

    assertThat(MachineGeneration.watch(device)).isFalse();
    assertThat(MachineGeneration.watch(Path.of("/dev/zero"))).isFalse();
    assertThat(MachineGeneration.watch(device.resolveSibling("none"))).isFalse();
  }

  private void put(long offset, long value) throws IOException {
    try (FileChannel file = FileChannel.open(device, StandardOpenOption.WRITE)) {
      file.write(
          ByteBuffer.allocate(Long.BYTES).order(ByteOrder.LITTLE_ENDIAN).putLong(0, value), offset);
    }
  }
}
