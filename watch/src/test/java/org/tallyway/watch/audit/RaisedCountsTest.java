package org.tallyway.watch.audit;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallyway.archive.counts.BareCounts;
import org.tallyway.archive.counts.Latest;
import org.tallyway.protocol.counts.CountProof;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.testkit.MemoryDirectory;
import org.tallyway.testkit.MemoryKeyValue;

class RaisedCountsTest {
  @Test
  void theyAreTheCountsOfAMapThatHoldsTheHigherOfEach() {
    for (int seed = 0; seed < 20; seed++) {
      var random = new Random(seed);
      // Eight neighbouring buckets, so that the tags share rows and paths.
      List<Hash> tags =
          Stream.generate(() -> new Hash((long) random.nextInt(8) << 44, random.nextLong(), 0, 0))
              .limit(20)
              .toList();
      var counts = new HashMap<Hash, Latest>();
      tags.subList(0, 12).forEach(tag -> counts.put(tag, new Latest(1 + random.nextInt(5), 0)));
      BareCounts before = sealed(counts);
      var raised = new RaisedCounts(before.root());

      for (int i = 0; i < 10; i++) {
        Hash tag = tags.get(random.nextInt(tags.size()));
        var claimed = new Latest(1 + random.nextInt(8), 0);
        raised.raise(proof(before, tag), claimed.count());
        counts.merge(tag, claimed, (old, other) -> old.count() > other.count() ? old : other);
      }

      BareCounts after = sealed(counts);
      assertEquals(after.root(), raised.root());
      tags.forEach(tag -> assertEquals(proof(after, tag), raised.prove(proof(before, tag))));
    }
  }

  private static BareCounts sealed(Map<Hash, Latest> accounts) {
    var counts = new BareCounts(new MemoryDirectory(), new MemoryKeyValue());
    counts.seal(0, accounts);
    return counts;
  }

  private static CountProof proof(BareCounts counts, Hash tag) {
    return counts.prove(tag, 0, counts.root()).orElseThrow();
  }
}
