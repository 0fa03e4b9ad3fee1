package org.tallyway.watch.audit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.tallyway.archive.Notes;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.window.Vouch;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.testkit.MemoryKeyValue;

class FindingsTest {
  private static final int WINDOWS = 60;

  private final Notes notes = new Notes(new MemoryKeyValue());

  @Test
  void aWindowIsExcludedForAsLongAsOneReasonIsLeftThoughTheFindingsAreStoredAtEachStep() {
    for (int seed = 0; seed < 100; seed++) {
      var random = new Random(seed);
      var findings = new Findings();
      Set<Long> expected = new TreeSet<>();
      for (long window = 0; window < WINDOWS; window++) {
        if (failsForGood(findings, window, random)) {
          expected.add(window);
        }
        Optional<SearchStep> search =
            Optional.of(new SearchStep(window, Hash.ZERO, 3)).filter(_ -> random.nextBoolean());
        findings.searchFrom(search);
        Findings stored = Findings.read(findings.toBytes());
        assertEquals(search, stored.search());
        assertEquals(findings.firstAwaitingGaps(), stored.firstAwaitingGaps());
        assertEquals(findings.lacksAny(), stored.lacksAny());
        findings = stored;
      }

      assertEquals(List.copyOf(expected), windowsIn(findings.excludedUpTo(WINDOWS)), "" + seed);
    }
  }

  @Test
  void skipsCrowdOutNoReuseAndEachStaysExcludedUntilItsOwnCaseEnds() {
    var findings = new Findings();
    var reuse = new Suspect(Suspect.Flaw.REUSED_ORDINAL, 1, 0);
    findings.suspect(reuse, notes);
    for (long window = 1; window <= 600; window++) {
      findings.suspect(skipIn(window), notes);
    }

    Set<Long> left = LongStream.rangeClosed(1, 600).boxed().collect(Collectors.toSet());
    while (findings.suspects().size() > 1) {
      assertTrue(findings.suspects().contains(reuse));
      assertTrue(windowsIn(findings.excludedUpTo(600)).containsAll(left));
      Suspect skip = findings.suspects().get(1);
      assertTrue(left.remove(skip.window()));
      findings.excuse(skip);
      findings = Findings.read(findings.toBytes());
      findings.admitWaiting(notes, _ -> false);
    }

    assertEquals(Set.of(), left);
    assertEquals(List.of(new Vouch.Span(0, 0)), findings.excludedUpTo(600));
  }

  @Test
  void thoseThatWaitGetPastALostBondsAndPastAdjournedCases() {
    var findings = new Findings();
    LongStream.rangeClosed(1, 1000).forEach(window -> findings.suspect(skipIn(window), notes));

    findings.makeWay(List.of(skipIn(1)), notes);
    findings.admitWaiting(notes, window -> window < 1000);

    assertTrue(findings.suspects().contains(skipIn(1000)));
    assertEquals(List.of(new Vouch.Span(1, 1000)), findings.excludedUpTo(1000));
  }

  @Test
  void theFindingsOfEarlierReleasesOpen() {
    var span = new Vouch.Span(2, 3);
    var step = new SearchStep(3, Hash.ZERO, 7);
    var out =
        new Encoder().u8(1).number(5).bool(false).list(List.of(span)).list(List.of(skipIn(2)));

    Findings findings = Findings.read(out.number(1).put(step).toArray());

    assertEquals(List.of(span), findings.excludedUpTo(4));
    assertEquals(1, findings.suspects().getFirst().skipped());
    assertEquals(1, findings.wholeWindows());
    assertEquals(Optional.of(step), findings.search());
  }

  private boolean failsForGood(Findings findings, long window, Random random) {
    boolean isWrong = random.nextBoolean();
    findings.checked(!isWrong);
    boolean skips = random.nextBoolean();
    if (skips) {
      findings.suspect(skipIn(window), notes);
    }
    boolean lacks = random.nextInt(40) == 0;
    if (lacks) {
      findings.lacksEntries(window);
    }
    if (isWrong && random.nextBoolean()) {
      findings.acquit(window);
      isWrong = random.nextBoolean();
      if (isWrong) {
        findings.awaitGaps(window);
      }
    }
    if (skips && random.nextBoolean()) {
      findings.excuse(skipIn(window));
      skips = false;
    } else if (skips && random.nextBoolean()) {
      findings.judged(skipIn(window));
    }
    return isWrong || skips || lacks;
  }

  private static Suspect skipIn(long window) {
    long slot = Windows.firstSlot(window);
    return new Suspect(Suspect.Flaw.SKIPPED_ORDINAL, slot, slot);
  }

  private static List<Long> windowsIn(List<Vouch.Span> spans) {
    return spans.stream()
        .flatMapToLong(span -> LongStream.rangeClosed(span.first(), span.last()))
        .boxed()
        .toList();
  }
}
