package org.tallyway.simulator.cheats;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.tallyway.board.block.WriteKind;
import org.tallyway.board.lead.Chain;
import org.tallyway.board.serve.LoneBoard;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.DemandAnswer;
import org.tallyway.protocol.board.PartySignature;
import org.tallyway.protocol.complaint.Complaint;
import org.tallyway.protocol.complaint.ComplaintItem;
import org.tallyway.protocol.counts.CountsPage;
import org.tallyway.protocol.demand.Answer;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.demand.Filing;
import org.tallyway.protocol.demand.OpenDemand;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.simulator.Journal;

/** Gives every answer that could save the operator's bond, and delivers what it can. */
final class Defence {
  /** What it does about a demand for an entry that it withholds. */
  enum WhenAsked {
    NOTHING,
    SHOWS_THE_LEAF,
    GIVES_THE_ENTRY
  }

  private static final long LAST_MOMENT_MS = 3_000;

  boolean answersLate;
  WhenAsked whenAsked = WhenAsked.NOTHING;

  private final Chain chain;
  private final LoneBoard board;
  private final Books books;
  private final Journal journal;
  private long newestDeadlineMs;

  Defence(Chain chain, LoneBoard board, Books books, Journal journal) {
    this.journal = journal;
    this.chain = chain;
    this.board = board;
    this.books = books;
    board.counts =
        name ->
            Optional.of(books.counts(name.window()).page(name.index()))
                .filter(page -> isReadable(page, CountsPage::decode));
  }

  /** Call it about once a second. */
  void act() {
    for (OpenDemand open :
        chain.store.openDemands(0, BoardApi.MAX_ITEMS, chain.status()).demands()) {
      if (open.deadlineMs() > newestDeadlineMs) {
        newestDeadlineMs = open.deadlineMs();
        journal.note(
            "a demand",
            open.demand() instanceof Demand.Inclusion(PublicPart part)
                ? "for the leaf in " + part.slot()
                : open.demand());
      }
      if (!answersLate
          || open.demand() instanceof Demand.Inclusion
          || open.deadlineMs() - chain.status().timeMs() <= LAST_MOMENT_MS) {
        answer(open)
            .ifPresent(
                answer ->
                    board.offer(WriteKind.ANSWERS, new DemandAnswer(open.demand().id(), answer)));
      }
    }
    chain.state().reach(0, chain.cast.genesis.timing()).report().open().forEach(this::deliver);
  }

  /** Demands its own leaf, so that the entry's window pays for it. */
  void show(long slot) {
    books.shown.add(slot);
    board.offer(
        WriteKind.DEMANDS, Filing.ofReceipt(books.receipt(Leaf.at(books.at(slot).leaf(), slot))));
  }

  private Optional<Answer> answer(OpenDemand open) {
    return switch (open.demand()) {
      case Demand.Inclusion(PublicPart part) -> Optional.of(leaf(part.slot()));
      case Demand.Range range -> range(range);
      case Demand.NthEntry asked ->
          Optional.of(count(asked))
              .filter(count -> count.answers(open) && isReadable(count, Answer::decode))
              .or(() -> entry(asked))
              .or(() -> entryAfter(asked));
    };
  }

  /** The board here takes objects, and a real one only what it can read. */
  static boolean isReadable(Wire value, Function<Decoder, ?> decode) {
    try {
      var _ = Decoder.parse(value.toBytes(), decode);
      return true;
    } catch (InvalidException unreadable) {
      return false;
    }
  }

  private Answer count(Demand.NthEntry asked) {
    long window = asked.namedSeal().orElse(chain.status().lane(0).sealedWindows() - 1);
    return new Answer.Count(0, window, books.counts(window).proof(asked.tag()));
  }

  private Optional<Answer> entry(Demand.NthEntry asked) {
    long last = asked.namedSeal().orElse(chain.status().lane(0).sealedWindows() - 1);
    List<Long> slots =
        books
            .leavesOf(asked.tag())
            .filter(leaf -> leaf.ordinal() == asked.ordinal())
            .map(Leaf::slot)
            .filter(slot -> Windows.windowOf(slot) <= last)
            .toList();
    for (long slot : slots) {
      if (!books.withheld.contains(slot) || whenAsked == WhenAsked.GIVES_THE_ENTRY) {
        return Optional.of(entries(slot, 1));
      }
      if (whenAsked == WhenAsked.SHOWS_THE_LEAF) {
        show(slot);
      }
    }
    return Optional.empty();
  }

  /** A higher entry can tie a gap to a bond that has paid for its account. */
  private Optional<Answer> entryAfter(Demand.NthEntry asked) {
    long sealed = chain.status().lane(0).sealedWindows();
    return books
        .leavesOf(asked.tag())
        .filter(leaf -> leaf.ordinal() > asked.ordinal() && !books.withheld.contains(leaf.slot()))
        .filter(leaf -> Windows.windowOf(leaf.slot()) < sealed)
        .findFirst()
        .map(leaf -> entries(leaf.slot(), 1));
  }

  private Optional<Answer> range(Demand.Range range) {
    long end = range.firstSlot() + range.count();
    return books.withheld.subSet(range.firstSlot(), end).isEmpty()
        ? LongStream.range(range.firstSlot(), end)
            .filter(slot -> books.at(slot).body().isEmpty())
            .mapToObj(this::leaf)
            .findFirst()
            .or(() -> Optional.of(entries(range.firstSlot(), range.count())))
        : Optional.empty();
  }

  private Answer leaf(long slot) {
    return new Answer.Leaves(0, Windows.windowOf(slot), books.prove(slot, 1));
  }

  private Answer entries(long slot, int count) {
    return new Answer.Entries(
        0,
        Windows.windowOf(slot),
        books.prove(slot, count),
        IntStream.range(0, count).mapToObj(i -> books.at(slot + i).body().orElseThrow()).toList());
  }

  private void deliver(Complaint complaint) {
    if (books.withheld.stream().noneMatch(slot -> complaint.covers(Windows.windowOf(slot)))) {
      byte[] message = complaint.signedBytes(chain.cast.genesis);
      board.offer(
          WriteKind.COMPLAINTS,
          new ComplaintItem.Close(
              complaint,
              IntStream.range(0, Genesis.QUORUM)
                  .mapToObj(i -> new PartySignature(i, chain.cast.parties.get(i).sign(message)))
                  .toList()));
    }
  }
}
