package org.tallyway.simulator.cheats;

import java.util.List;
import org.tallyway.protocol.archive.EntryPage;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.simulator.Dice;
import org.tallyway.simulator.Journal;

/** The misdeeds that rest on a size which an honest log never reaches. */
final class Outsizes {
  /** As many as a watch has places for. */
  private static final int SKIPS = 256;

  /** One kind of misdeed. */
  enum Kind {
    FILL_A_BUCKET,
    CROWD_A_BUCKET,
    CROWD_A_BUCKET_UNCOUNTED,
    SKIPS_BEFORE_A_WITHHELD_PAGE,
    COUNT_FAR_TOO_HIGH
  }

  private final Books books;
  private final Dice dice;
  private final Journal journal;
  private final List<Hash> accounts;

  Outsizes(Books books, Dice dice, Journal journal, List<Hash> accounts) {
    this.books = books;
    this.dice = dice;
    this.journal = journal;
    this.accounts = accounts;
  }

  /** Does one of them, and says whether that must cost the bond. */
  boolean commit() {
    Kind kind = dice.oneOf(List.of(Kind.values()));
    journal.note("misdeed " + kind, "window " + books.openWindow());
    return commit(kind, dice.oneOf(accounts));
  }

  boolean commit(Kind kind, Hash victim) {
    switch (kind) {
      case FILL_A_BUCKET -> fill(victim, CountsTree.MAX_BUCKET_ROWS);
      case CROWD_A_BUCKET -> crowd(victim);
      case CROWD_A_BUCKET_UNCOUNTED -> books.falseCounts.put(crowd(victim), 0L);
      case SKIPS_BEFORE_A_WITHHELD_PAGE -> skipAndWithhold();
      case COUNT_FAR_TOO_HIGH ->
          books.falseCounts.put(victim, books.highest(victim) + 1_000_000_000_000L);
    }
    return kind != Kind.FILL_A_BUCKET;
  }

  /** Gives the tag that overfills the bucket. */
  private Hash crowd(Hash victim) {
    fill(victim, CountsTree.MAX_BUCKET_ROWS);
    return books.put(beside(victim), 1).tag();
  }

  void fill(Hash victim, int rows) {
    while (books.rowsBeside(victim) < rows) {
      books.put(beside(victim), 1);
    }
  }

  private Hash beside(Hash tag) {
    return new Hash(tag.w0(), dice.random().nextLong(), dice.random().nextLong(), 0);
  }

  private void skipAndWithhold() {
    for (int skip = 0; skip < SKIPS; skip++) {
      books.put(Hash.random(dice.random()), 2);
    }
    Hash filler = Hash.random(dice.random());
    for (int ordinal = 1; ordinal <= EntryPage.MAX_ENTRIES - SKIPS; ordinal++) {
      books.put(filler, ordinal);
    }
    books.withhold(books.put(Hash.random(dice.random()), 1));
  }
}
