package org.tallyway.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.BitSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class ProcessorSplitTest {
  @AutoClose private final ExecutorService payer = Executors.newSingleThreadExecutor();
  @AutoClose private final ExecutorService sealer = Executors.newSingleThreadExecutor();
  private final BitSet all = LinuxThreads.processorsOf(LinuxThreads.current());
  private final ProcessorSplit split = new ProcessorSplit(1);
  private int paying;
  private int sealing;

  @BeforeEach
  void splitOneProcessorOff() throws Exception {
    assumeTrue(all.cardinality() > 1);
    paying = payer.submit(LinuxThreads::current).get();
    sealing = sealer.submit(LinuxThreads::current).get();
    payer.submit(ProcessorSplit::notePaying).get();
    split.review(paying, sealing);
  }

  @Test
  void aPayingThreadSharesNoProcessorWithTheOthers() {
    int first = all.nextSetBit(0);
    assertThat(LinuxThreads.processorsOf(sealing).stream()).containsExactly(first);
    assertThat(LinuxThreads.processorsOf(paying).stream())
        .containsExactlyElementsOf(all.stream().skip(1).boxed().toList());
  }

  @Test
  void busyBackgroundWorkGetsEveryProcessorUntilItIsDone() throws Exception {
    long enough = LinuxThreads.wantedNanos(sealing) + 2 * ProcessorSplit.PERIOD.toNanos();
    sealer
        .submit(
            () -> {
              while (LinuxThreads.wantedNanos(sealing) < enough) {
                Thread.onSpinWait();
              }
            })
        .get();
    split.review(paying, sealing);
    assertThat(LinuxThreads.processorsOf(sealing)).isEqualTo(all);

    split.review(paying, sealing);
    assertThat(LinuxThreads.processorsOf(sealing).cardinality()).isEqualTo(1);
  }

  @Test
  void aThreadThatHasEndedIsPassedOver() {
    payer.close();
    split.review(paying, sealing);
    assertThat(LinuxThreads.processorsOf(sealing).cardinality()).isEqualTo(1);
  }
}
