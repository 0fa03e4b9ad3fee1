package org.tallyway.ledger.store;

import java.util.ArrayList;
import java.util.List;
import org.tallyway.ledgerapi.Return;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * All that a bank's list of returns has said of one payment. Gateways repeat that list for ever, so
 * only a word that is not among these may overrule an undo.
 *
 * @param mayLackSome whether the bank had spoken before its words were kept, and nobody has undone
 *     a return since
 * @param wholes the most whole returns that the list has been seen to hold, alike or not
 * @param parts the same for parts
 */
record ListedWords(List<Word> words, boolean mayLackSome, int wholes, int parts) implements Wire {
  /** A bank that makes up a new id for each reading of its list must not fill the disk. */
  static final int MOST_WORDS = 1000;

  /**
   * An empty code or id may be any, since one return is not always told with both.
   *
   * @param minor zero for a whole return
   */
  record Word(long minor, String code, String id) implements Wire {
    static Word of(Return.Extent extent, String code, String id) {
      return new Word(extent instanceof Return.Part part ? part.minor() : 0, code, id);
    }

    /** A bank's ids decide, if it gives them. It may correct the code of one return. */
    boolean mayBe(Word other) {
      boolean bothNamed = !id.isEmpty() && !other.id.isEmpty();
      boolean codesFit =
          code.isEmpty() || other.code.isEmpty() || code.equalsIgnoreCase(other.code);
      return minor == other.minor && (bothNamed ? id.equals(other.id) : codesFit);
    }

    Word filledFrom(Word other) {
      return new Word(minor, code.isEmpty() ? other.code : code, id.isEmpty() ? other.id : id);
    }

    @Override
    public void encode(Encoder out) {
      out.number(minor).text(code).text(id);
    }

    static Word decode(Decoder in) {
      return new Word(
          in.number(), in.text(PaymentReport.MAX_CODE_BYTES), in.text(Return.Part.MAX_ID_BYTES));
    }
  }

  /** Begins from the most that the bank has said so far, in whatever words. */
  static ListedWords from(MoneyBack.Told told) {
    List<Word> words =
        told.whole()
            ? List.of(Word.of(Return.WHOLE, "", ""))
            : told.parts().stream().map(part -> Word.of(part, "", "")).toList();
    return new ListedWords(words, !words.isEmpty(), told.whole() ? 1 : 0, told.parts().size());
  }

  /** Whether no undo so far can have been meant for this word. */
  boolean isNew(Return said, Return.Listing listing) {
    Word word = Word.of(said.extent(), said.bankCode(), listing.id());
    return words.stream().noneMatch(word::mayBe)
        && words.size() < MOST_WORDS
        && !(mayLackSome && listing.foundAtStart());
  }

  /** Whether it is surely an item that has been heard before. Two may say just the same. */
  boolean isRepeat(Return said, Return.Listing listing) {
    Word word = Word.of(said.extent(), said.bankCode(), listing.id());
    boolean hasKnownPlace = listing.earlier() < (word.minor() == 0 ? wholes : parts);
    return words.stream()
        .filter(word::mayBe)
        .anyMatch(heard -> hasKnownPlace || !(heard.id().isEmpty() || word.id().isEmpty()));
  }

  ListedWords counting(Return said, Return.Listing listing) {
    int count = listing.earlier() + 1;
    return said.extent() instanceof Return.Part
        ? new ListedWords(words, mayLackSome, wholes, Math.max(parts, count))
        : new ListedWords(words, mayLackSome, Math.max(wholes, count), parts);
  }

  ListedWords with(Return said, String id) {
    Word word = Word.of(said.extent(), said.bankCode(), id);
    List<Word> alike = words.stream().filter(word::mayBe).toList();
    var all = new ArrayList<>(words);
    if (alike.isEmpty() && all.size() < MOST_WORDS) {
      all.add(word);
    } else if (alike.size() == 1) {
      all.set(all.indexOf(alike.getFirst()), alike.getFirst().filledFrom(word));
    }
    return new ListedWords(List.copyOf(all), mayLackSome, wholes, parts);
  }

  /** An undo covers the words that have been heard, and no others. */
  ListedWords undone() {
    return new ListedWords(words, false, wholes, parts);
  }

  @Override
  public void encode(Encoder out) {
    out.list(words).bool(mayLackSome).number(wholes).number(parts);
  }

  static ListedWords decode(Decoder in) {
    return new ListedWords(
        in.list(in.remaining(), Word::decode),
        in.bool(),
        in.number(Integer.MAX_VALUE),
        in.number(Integer.MAX_VALUE));
  }
}
