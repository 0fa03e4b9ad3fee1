package org.tallyway.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.tallyway.runtime.store.DamagedException;

class SideBySideTest {
  @Test
  void damageIsThrownAsItselfOnceTheOtherPartsHaveEnded() {
    var damage = new DamagedException("a checksum is wrong");
    var ended = new AtomicBoolean();
    List<Supplier<Boolean>> parts =
        List.of(
            () -> {
              throw damage;
            },
            () -> ended.getAndSet(true));

    assertThatThrownBy(() -> SideBySide.run(parts, task -> Thread.ofPlatform().start(task)))
        .isSameAs(damage);
    assertThat(ended).isTrue();
  }
}
