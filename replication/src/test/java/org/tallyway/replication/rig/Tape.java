package org.tallyway.replication.rig;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.Sha256;
import org.tallyway.replication.StateMachine;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.FileWork;

/** A machine whose state is every number it was given, with the index, in one checksummed file. */
public final class Tape implements StateMachine<Long> {
  private static final String FILE = "nested/tape";

  /** Stands for a bad record that only a full check reads, and that exports pass on. */
  private static final String ROT = "rot";

  /** What each number's command waits for before it is applied. */
  public LongFunction<CompletableFuture<?>> reads = _ -> CompletableFuture.completedFuture(null);

  CompletableFuture<Void> rest = CompletableFuture.completedFuture(null);

  private final Path directory;
  private final Executor background;
  private final BiConsumer<Long, Long> witness;
  private final NavigableMap<Long, Long> numbers = new TreeMap<>();

  public Tape(Path directory, Executor background, BiConsumer<Long, Long> witness) {
    this.directory = directory;
    this.background = background;
    this.witness = witness;
    if (Files.exists(file(directory))) {
      FileWork.orHalt("read the tape", () -> load(Files.readAllBytes(file(directory))));
    }
  }

  public static Path file(Path directory) {
    return directory.resolve(FILE);
  }

  public static void rot(Path directory) {
    FileWork.orHalt("damage the tape", () -> Files.write(directory.resolve(ROT), new byte[1]));
  }

  public static boolean isRotten(Path directory) {
    return Files.exists(directory.resolve(ROT));
  }

  static void verify(Path directory) {
    if (isRotten(directory)) {
      throw new DamagedException("an old record fails its checksum");
    }
  }

  static Hash digest(Path directory) {
    return Sha256.of(
        new Tape(directory, Runnable::run, (_, _) -> {}).numbers.toString().getBytes(UTF_8));
  }

  public static byte[] command(long number, int bytes) {
    return ByteBuffer.allocate(bytes).putLong(number).array();
  }

  /** The numbers by the index of their command. */
  public NavigableMap<Long, Long> numbers() {
    return numbers;
  }

  @Override
  public long appliedIndex() {
    return numbers.isEmpty() ? 0 : numbers.lastKey();
  }

  @Override
  public CompletableFuture<?> prepare(byte[] command) {
    return reads.apply(ByteBuffer.wrap(command).getLong());
  }

  @Override
  public Long apply(long index, byte[] command) {
    assertThat(index).isGreaterThan(appliedIndex());
    long number = ByteBuffer.wrap(command).getLong();
    numbers.put(index, number);
    witness.accept(index, number);
    return index;
  }

  @Override
  public CompletableFuture<Void> persist() {
    return export(directory);
  }

  @Override
  public CompletableFuture<Void> export(Path target) {
    ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES + 2 * Long.BYTES * numbers.size());
    bytes.putInt(numbers.hashCode());
    numbers.forEach((index, number) -> bytes.putLong(index).putLong(number));
    return CompletableFuture.runAsync(
        () ->
            FileWork.orHalt(
                "write the tape",
                () -> {
                  Files.createDirectories(file(target).getParent());
                  Files.write(file(target), bytes.array());
                  if (isRotten(directory)) {
                    rot(target);
                  }
                }),
        background);
  }

  @Override
  public CompletableFuture<Void> fetchRest() {
    return rest;
  }

  @Override
  public void close() {}

  private void load(byte[] file) {
    ByteBuffer bytes = ByteBuffer.wrap(file);
    int checksum = bytes.getInt();
    while (bytes.hasRemaining()) {
      numbers.put(bytes.getLong(), bytes.getLong());
    }
    if (checksum != numbers.hashCode()) {
      throw new DamagedException("the tape fails its checksum");
    }
  }
}
