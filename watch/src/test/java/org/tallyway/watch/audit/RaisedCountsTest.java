package org.tallyway.watch.audit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallyway.archive.Notes;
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
      var notes = new Notes(new MemoryKeyValue());
      var raised = new RaisedCounts(new ClaimedGaps(notes, 2));
      Function<Hash, Optional<CountProof>> proofs = tag -> Optional.of(proof(before, tag));

      for (int i = 0; i < 10; i++) {
        Hash tag = tags.get(random.nextInt(tags.size()));
        var claimed = new Latest(1 + random.nextInt(8), 0);
        raised.gaps().concede(new Gap(tag, 0, claimed.count()));
        counts.merge(tag, claimed, (old, other) -> old.count() > other.count() ? old : other);
        assertTrue(raised.root(before.root(), proofs).isPresent());
      }

      BareCounts after = sealed(counts);
      for (RaisedCounts each : List.of(raised, new RaisedCounts(new ClaimedGaps(notes, 2)))) {
        assertEquals(Optional.of(after.root()), each.root(before.root(), proofs));
        for (Hash tag : tags) {
          assertEquals(Optional.of(proof(after, tag)), each.prove(proof(before, tag), proofs));
        }
      }
    }
  }

  @Test
  void workThatIsBrokenOffIsNotDoneAgainAndAChangeCostsOnlyItsPath() {
    var random = new Random(1);
    var raised = new RaisedCounts(new ClaimedGaps(new Notes(new MemoryKeyValue()), 2));
    var claimed = new HashMap<Hash, Latest>();
    for (int i = 0; i < 1000; i++) {
      Hash tag = Hash.random(random);
      raised.gaps().concede(new Gap(tag, 0, 1));
      claimed.put(tag, new Latest(1, 0));
    }
    BareCounts empty = sealed(Map.of());
    for (int task = 0; task < 25; task++) {
      var _ = raised.root(empty.root(), fewProofs(empty));
    }
    assertEquals(Optional.of(sealed(claimed).root()), raised.root(empty.root(), fewProofs(empty)));

    Map<Hash, Latest> one = Map.of(Hash.random(random), new Latest(1, 0));
    BareCounts next = sealed(one);
    claimed.putAll(one);

    assertEquals(Optional.of(sealed(claimed).root()), raised.root(next.root(), fewProofs(next)));
  }

  private static Function<Hash, Optional<CountProof>> fewProofs(BareCounts counts) {
    var left = new AtomicInteger(64);
    return tag -> left.getAndDecrement() > 0 ? Optional.of(proof(counts, tag)) : Optional.empty();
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
