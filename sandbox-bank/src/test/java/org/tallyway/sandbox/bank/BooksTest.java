package org.tallyway.sandbox.bank;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallyway.testkit.MemoryAppendFile;
import org.tallyway.testkit.MemoryKeyValue;

class BooksTest {
  private MemoryAppendFile journal = new MemoryAppendFile();
  private MemoryKeyValue index = new MemoryKeyValue();
  private Books books = new Books(journal, index, Runnable::run);

  @Test
  void aPaymentSentTwiceIsPaidTwice() {
    assertThat(send(7, 8)).containsExactly(Verdict.EXECUTED);
    assertThat(send(7, 8)).containsExactly(Verdict.EXECUTED);
    assertThat(books.executions(0, 10)).hasSize(2);
  }

  @Test
  void onlyAFenceBarsAnAttemptAndItCannotUndoOne() {
    assertThat(ask(1, false)).isEqualTo(Verdict.NOT_SEEN);
    assertThat(ask(2, true)).isEqualTo(Verdict.FENCED);
    assertThat(send(1, 3)).containsExactly(Verdict.EXECUTED, Verdict.FENCED);
    assertThat(ask(1, true)).isEqualTo(Verdict.EXECUTED);
  }

  @Test
  void everyAnswerOutlivesAPowerLoss() {
    var random = new SplittableRandom(3);
    int sent = 0;
    for (int life = 1; life <= 6; life++) {
      assertThat(ask(1_000_000 + life, true)).isEqualTo(Verdict.FENCED);
      for (int request = 0; request < 20; request++, sent += 700) {
        send(sent, sent + 700);
      }
      journal = journal.afterCrash(random);
      index = index.afterCrash(random);
      books = new Books(journal, index, Runnable::run);

      assertThat(books.executionCount()).isEqualTo(sent);
      assertThat(send(1_000_001, 1_000_001 + life)).containsOnly(Verdict.FENCED);
      int some = random.nextInt(sent - 2);
      assertThat(ask(some, true)).isEqualTo(Verdict.EXECUTED);
      assertThat(books.executions(some, 2).stream().map(Line::attempt))
          .containsExactly(attempt(some), attempt(some + 1));
      assertThat(books.executions(sent, 2)).isEmpty();
    }
  }

  @Test
  void aKeyIsActedOnOnceHoweverLongAgoItWasFirstSeen() {
    var random = new SplittableRandom(5);
    var instruction = new Instruction("id", "pay", 1, "EUR", "bank-0", "A1");
    // They lie in more groups than have a filter, and are enough to be saved.
    int[] keys = random.ints(0, 3_000_000).distinct().limit(40_000).toArray();
    for (int pass = 1; pass <= 3; pass++) {
      var verdicts = new ArrayList<Verdict>();
      for (int key : keys) {
        books.handOverUnlessSeen(new Books.HandOver(attempt(key), instruction), verdicts::add);
      }
      assertThat(verdicts).hasSize(keys.length).containsOnly(Verdict.EXECUTED);
      assertThat(books.executionCount()).isEqualTo(keys.length);
      if (pass == 2) {
        books = new Books(journal.afterCrash(random), index.afterCrash(random), Runnable::run);
      }
    }
  }

  private List<Verdict> send(int from, int to) {
    var instruction = new Instruction("id", "pay", 1, "EUR", "bank-0", "A1");
    var verdicts = new ArrayList<Verdict>();
    books.handOver(
        IntStream.range(from, to)
            .mapToObj(n -> new Books.HandOver(attempt(n), instruction))
            .toList(),
        verdicts::addAll);
    return verdicts;
  }

  private Verdict ask(int number, boolean fence) {
    var verdicts = new ArrayList<Verdict>();
    books.enquire(List.of(attempt(number)), fence, verdicts::addAll);
    return verdicts.getFirst();
  }

  private static AttemptId attempt(int number) {
    return new AttemptId("TW000000-0-" + number, number * 0x9E3779B97F4A7C15L);
  }
}
