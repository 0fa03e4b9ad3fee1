package org.tallyway.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.window.Seal;
import org.tallyway.testkit.MemoryDirectory;
import org.tallyway.testkit.MemoryKeyValue;

class ExpectedEntriesTest {
  private static final Executor OWN_THREAD = Thread.ofPlatform().daemon()::start;

  /** The larger run is shared among threads. */
  @ParameterizedTest
  @ValueSource(ints = {100, 2000})
  void aWriterThatCatchesUpReadsNoAccountAgain(int accounts) throws InterruptedException {
    List<Hash> tags =
        IntStream.range(0, accounts)
            .mapToObj(i -> new Hash((500L * i) << (Long.SIZE - CountsTree.DEPTH), 0, 0, 0))
            .toList();
    var directory = new MemoryDirectory();
    var index = new MemoryKeyValue();
    var lane = new TestLane(Archive.open(0, directory, index, Runnable::run), 1);
    lane.append(tags);
    var _ = lane.seal();
    lane.archive.persist(new byte[0]).join();
    var reads = new BucketReads();
    Archive mirror = Archive.open(0, reads.in(directory.copy()), index.afterCrash(), OWN_THREAD);
    lane.append(tags);
    Seal sealed = lane.seal();
    List<RawEntry> entries = lane.entriesIn(1).stream().map(RawEntry::of).toList();
    var hasRead = new Semaphore(0);
    var mayGoOn = new Semaphore(0);
    reads.afterNext(
        () -> {
          hasRead.release();
          mayGoOn.acquireUninterruptibly();
        });

    mirror.expect(entries, mirror.nextSlot());
    hasRead.acquire();
    Thread writer = Thread.ofPlatform().start(() -> mirror.append(entries));
    while (writer.isAlive() && writer.getState() != Thread.State.BLOCKED) {
      Thread.sleep(1);
    }
    mayGoOn.release();
    writer.join();

    assertThat(mirror.closeWindow().join()).isEqualTo(sealed);
    assertThat(reads.count).hasValue(accounts);
  }
}
