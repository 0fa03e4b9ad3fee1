package org.tallyway.objects;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A fresh look at as many of one place's objects as a second allows, spread over all its lists. */
final class SpotCheck {
  private static final Duration SPELL = Duration.ofSeconds(1);
  private static final Duration PATIENCE = Duration.ofSeconds(4);

  /** A prime above any number of objects, so that steps of this length meet each of them once. */
  private static final long STEP = 2_654_435_761L;

  private final StoredObjects.World world;
  private final List<Walk> walks;
  private final List<Long> passed;
  private final long total;
  private final Function<Walk.Stop, CompletableFuture<Boolean>> isSound;
  private final long beganAtNanos;
  private final CompletableFuture<Boolean> result = new CompletableFuture<>();

  /** It takes the objects that these walks have passed. */
  SpotCheck(
      StoredObjects.World world,
      List<Walk> walks,
      Function<Walk.Stop, CompletableFuture<Boolean>> isSound) {
    this.world = world;
    this.walks = walks;
    this.isSound = isSound;
    passed = walks.stream().map(Walk::position).toList();
    total = passed.stream().mapToLong(Long::longValue).sum();
    beganAtNanos = world.loop().nanoTime();
  }

  /** Whether all that it looked for were found in time. */
  CompletableFuture<Boolean> start() {
    world.loop().schedule(PATIENCE, () -> result.complete(false));
    world.workers().execute(() -> check(0, beganAtNanos));
    return result;
  }

  private void check(long checked, long at) {
    if (checked == total
        || (checked > 0 && world.loop().nanoTime() - beganAtNanos >= SPELL.toNanos())) {
      result.complete(true);
      return;
    }
    long index = Math.floorMod(at, total);
    stopAt(index)
        .map(isSound)
        .orElseGet(() -> CompletableFuture.completedFuture(true))
        .thenAccept(
            sound -> {
              if (sound) {
                world.workers().execute(() -> check(checked + 1, index + STEP));
              } else {
                result.complete(false);
              }
            });
  }

  private Optional<Walk.Stop> stopAt(long index) {
    int list = 0;
    long number = index;
    while (number >= passed.get(list)) {
      number -= passed.get(list++);
    }
    return walks.get(list).stopAt(number);
  }
}
