package org.tallyway.testkit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.store.ObjectId;
import org.tallyway.runtime.store.ObjectRead;
import org.tallyway.runtime.store.ObjectStore;

/** An object store in memory, which can be slow, down or full, and lose or change an object. */
public final class SimulatedStore implements ObjectStore {
  public enum Condition {
    WELL,
    /** Refuses every request. */
    DOWN,
    /** Answers no request, ever. */
    SILENT,
    /** Refuses uploads. */
    FULL,
    /** Confirms uploads, and keeps none. */
    FORGETFUL,
    /** Keeps uploads, and reports that they failed. */
    UNCONFIRMING
  }

  private final String name;
  private final Loop loop;
  private final Map<String, byte[]> objects = new TreeMap<>();
  private final Set<String> unreadable = new HashSet<>();
  private Condition condition = Condition.WELL;
  private Duration delay = Duration.ofMillis(5);
  private long gets;
  private long puts;

  /** Give it a loop of its own, so that it outlives the nodes. */
  public SimulatedStore(String name, Loop loop) {
    this.name = name;
    this.loop = loop;
  }

  public void set(Condition next) {
    condition = next;
  }

  /** How long each request takes from now on. */
  public void delay(Duration each) {
    delay = each;
  }

  public List<String> keys() {
    return List.copyOf(objects.keySet());
  }

  public boolean holdsSound(ObjectId id) {
    byte[] bytes = objects.get(id.key());
    return bytes != null && bytes.length > 0 && ObjectId.of(id.name(), bytes).equals(id);
  }

  /** Stores an object at once, whatever the condition. */
  public void plant(ObjectId id, byte[] bytes) {
    objects.put(id.key(), bytes.clone());
  }

  /** Until the object is lost. */
  public void failReadsOf(String key) {
    unreadable.add(key);
  }

  public void lose(String key) {
    unreadable.remove(key);
    objects.remove(key);
  }

  public void change(String key, UnaryOperator<byte[]> change) {
    objects.computeIfPresent(key, (_, bytes) -> change.apply(bytes));
  }

  /** Flips a bit, at a position that is taken modulo the object's size. */
  public void damage(String key, long position) {
    change(
        key,
        bytes -> {
          bytes[Math.floorMod(position, bytes.length)] ^= 1;
          return bytes;
        });
  }

  public long gets() {
    return gets;
  }

  public long puts() {
    return puts;
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public CompletableFuture<ObjectRead<byte[]>> get(ObjectId id, long offset, int length) {
    gets++;
    return answer(new ObjectRead.Unavailable<>("it is down"), () -> range(id, offset, length));
  }

  private ObjectRead<byte[]> range(ObjectId id, long offset, int length) {
    byte[] bytes = objects.get(id.key());
    if (bytes == null) {
      return new ObjectRead.Missing<>();
    }
    if (unreadable.contains(id.key())) {
      return new ObjectRead.Unavailable<>("internal error");
    }
    return offset + length > bytes.length
        ? new ObjectRead.Damaged<>("the object is cut short")
        : new ObjectRead.Found<>(Arrays.copyOfRange(bytes, (int) offset, (int) offset + length));
  }

  @Override
  public CompletableFuture<Optional<String>> put(ObjectId id, Path file) {
    puts++;
    try {
      byte[] bytes = Files.readAllBytes(file);
      return answer(Optional.of("it is down"), () -> store(id, bytes));
    } catch (IOException unreadable) {
      return CompletableFuture.completedFuture(Optional.of("the file cannot be read"));
    }
  }

  private Optional<String> store(ObjectId id, byte[] bytes) {
    if (condition == Condition.FULL) {
      return Optional.of("it is full");
    }
    if (condition != Condition.FORGETFUL) {
      objects.put(id.key(), bytes);
    }
    return condition == Condition.UNCONFIRMING
        ? Optional.of("the connection broke")
        : Optional.empty();
  }

  private <T> CompletableFuture<T> answer(T whenDown, Supplier<T> work) {
    var answer = new CompletableFuture<T>();
    if (condition != Condition.SILENT) {
      loop.schedule(
          delay, () -> answer.complete(condition == Condition.DOWN ? whenDown : work.get()));
    }
    return answer;
  }
}
