import java.util.stream.LongStream;
import java.util.SplittableRandom;
import java.nio.file.Path;
import org.tallyway.log.ids.IdKey;
import java.util.List;
import org.tallyway.log.ids.IdIndex;
import java.time.Duration;
import org.tallyway.log.ids.StoredIds;
import org.tallyway.runtime.store.KeyValue;
import java.util.Optional;
import org.tallyway.runtime.store.RocksKeyValue;
import module java.base;
import org.tallyway.log.ids.*;
import org.tallyway.runtime.store.*;

/** The young log's cost in release 0.2.1, measured as Tiers does. Run it against that release's jar. */
void main(String[] args) {
  KeyValue index = RocksKeyValue.open(Path.of(args[0]), RocksKeyValue.Memory.LARGE);
  var ids = new StoredIds(index, 0);
  var loop = new IdIndex(ids, 1 << 17);
  long count = Long.parseLong(args[1]);
  for (long slot = 0; slot < count; slot += 250) {
    List<IdKey> batch = LongStream.range(slot, slot + 250).mapToObj(SplittableRandom::new)
        .map(random -> new IdKey(random.nextLong(), random.nextLong())).toList();
    if (args[2].equals("leader") && ids.find(batch, slot).stream().anyMatch(Optional::isPresent)) {
      throw new AssertionError("a wrong answer");
    }
    loop.expect(batch);
    for (int i = 0; i < 250; i++) {
      loop.claim(batch.get(i), slot + i, slot + 1);
    }
    ids.add(slot, batch);
    ids.completedBelow(slot + 250);
    if (slot % 1_000_000 == 0) {
      ids.writeOut();
      index.flush();
    }
  }
  Duration cpu = ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  System.out.printf("%s: %.2f us%n", args[2], cpu.toNanos() / 1e3 / count);
}
