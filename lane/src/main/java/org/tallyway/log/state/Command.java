package org.tallyway.log.state;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.tallyway.archive.loss.Loss;
import org.tallyway.log.book.AmountCipher;
import org.tallyway.log.book.AmountKeys;
import org.tallyway.log.book.Ask;
import org.tallyway.log.book.Book;
import org.tallyway.log.book.Change;
import org.tallyway.log.book.Figures;
import org.tallyway.log.book.Figures.Form;
import org.tallyway.log.book.Handling;
import org.tallyway.log.book.Listing;
import org.tallyway.log.book.Movement;
import org.tallyway.log.book.Note;
import org.tallyway.log.book.OlderSlots;
import org.tallyway.log.book.Stamp;
import org.tallyway.log.book.StoredReservations;
import org.tallyway.log.clearing.Amount;
import org.tallyway.log.clearing.ClearingCommand;
import org.tallyway.log.ids.IdKey;
import org.tallyway.log.ids.RowMarks;
import org.tallyway.log.ids.Unmarked;
import org.tallyway.protocol.board.LaneStatus;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.receipt.BatchHeader;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.window.Tenure;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Level;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Act;
import org.tallyway.runtime.store.ActList;
import org.tallyway.spend.Fact;

/** What a lane's leader replicates. Each is safe to apply twice. */
public sealed interface Command extends Wire {
  static Command decode(Decoder in) {
    return switch (in.u8()) {
      case Issue.KIND -> new Issue(in.number(), in.number(), new Drafts(in));
      case Steer.KIND ->
          new Steer(
              in.list(LaneStatus.MAX_OPEN_WINDOWS, ReservedWindow::decode),
              in.number(),
              Grant.decode(in));
      case SetPaused.KIND -> new SetPaused(in.bool());
      case SetShutdown.KIND -> new SetShutdown(in.bool());
      case BeginTenure.KIND -> new BeginTenure(Tenure.decode(in));
      case Cede.KIND -> new Cede(in.number(Genesis.MAX_LANES), in.number(Genesis.MAX_LANES));
      case Raise.KIND -> new Raise(in.number(Level.NEWEST));
      case IssueTracked.KIND -> IssueTracked.decode(in, true);
      case IssueTracked.OLD_KIND -> IssueTracked.decode(in, false);
      case AskToPay.KIND -> new AskToPay(in.number(), in.list(Integer.MAX_VALUE, Ask::decode));
      case TakeUndatedNotes.KIND ->
          new TakeUndatedNotes(in.list(Integer.MAX_VALUE, Note::decodeBare));
      case TakeNotes.KIND -> new TakeNotes(in.number(), Note.decodeAll(in));
      case TakeNotes.OLD_KIND ->
          new TakeNotes(in.number(), in.list(Integer.MAX_VALUE, Note::decode));
      case TakeReturns.KIND ->
          new TakeReturns(
              in.text(Integer.MAX_VALUE), in.text(Integer.MAX_VALUE), Change.decodeAll(in));
      case TakeFacts.KIND ->
          new TakeFacts(
              in.text(Integer.MAX_VALUE),
              in.text(Integer.MAX_VALUE),
              in.list(Integer.MAX_VALUE, Fact::decode));
      case Encrypted.KIND -> new Encrypted(new Figures(Form.ENCRYPTED, in.bytes(in.remaining())));
      case Dated.KIND -> Dated.decode(in);

      case Reserve.KIND -> new Reserve(in.list(in.remaining(), StoredReservations::decode));
      case EndReviews.KIND -> new EndReviews(Change.decodeAll(in));
      case WriteOff.KIND -> new WriteOff(Loss.decodeAll(in));
      case Relist.KIND -> new Relist(in.list(in.remaining(), Listing::decode));
      case TakeTurn.KIND ->
          new TakeTurn(in.number(), in.number(), in.optional(Decoder::number), Movement.decode(in));
      case Resume.KIND ->
          new Resume(in.number(), in.number(), in.list(in.remaining(), Decoder::number));
      case Give.KIND -> new Give(in.list(in.remaining(), Decoder::number));
      case MarkOlder.KIND -> new MarkOlder(in.number());
      case ReviewOlder.KIND ->
          new ReviewOlder(in.list(in.remaining(), Decoder::number), in.number());
      case Bar.KIND -> new Bar(in.number(), in.list(Integer.MAX_VALUE, IdKey::decode));
      case WithMarks.KIND -> WithMarks.decode(in);
      case Mark.KIND -> new Mark(in.list(Integer.MAX_VALUE, IdKey::decode), Unmarked.decode(in));
      case RecordAct.KIND -> new RecordAct(Act.decode(in));
      case CopyActs.KIND -> new CopyActs(in.number(Short.MAX_VALUE), ActList.Placed.decodeAll(in));
      case Agree.KIND -> new Agree(Terms.decode(in));
      case Restore.KIND -> new Restore(in.list(Integer.MAX_VALUE, Restore.Run::decode));
      case AdoptTenure.KIND -> new AdoptTenure(Tenure.decode(in));
      case BeginJournal.KIND -> new BeginJournal(Hash.decode(in));
      case Clear.KIND -> new Clear(ClearingCommand.decode(in));
      default -> throw new InvalidException("a log command's kind is unknown");
    };
  }

  /** A command that changes nothing but the book. The journal keeps it, to build the book again. */
  sealed interface ForBook extends Command {
    /** {@code index} is the command's place in the lane's log. */
    void enter(Book book, long index);

    /** Whether money rests on it, so that a lane must not be restored from before it unnoticed. */
    default boolean mustOutlastBackups() {
      return false;
    }

    /** Whether it tells of a part that came back, and so must be {@link Encrypted}. */
    default boolean hasPart() {
      return false;
    }
  }

  /** News for the book that no disk may show. The journal keeps it in this form. */
  record Encrypted(Figures news) implements Command {
    private static final int KIND = 57;

    public static Encrypted of(ForBook news, AmountCipher cipher) {
      return new Encrypted(cipher.encryptPadded(news.toBytes()));
    }

    ForBook open(AmountKeys keys) {
      return (ForBook) Decoder.parse(keys.readPadded(news), Command::decode);
    }

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).bytes(news.bytes());
    }
  }

  /**
   * Gives a slot to each draft whose id has none, and is not barred.
   *
   * @param usableFrom the windows before this one may no longer be used, and are closed first
   * @param absentBelow none of the ids has a slot or a bar below this one
   */
  record Issue(long usableFrom, long absentBelow, List<Draft> drafts) implements Command {
    private static final int KIND = 0;

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).number(usableFrom).number(absentBelow).list(drafts);
    }
  }

  /**
   * Bars for good each of the ids that has no slot, and is not ceded.
   *
   * @param absentBelow as for {@link Issue}
   */
  record Bar(long absentBelow, List<IdKey> ids) implements Command {
    private static final int KIND = 14;

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).number(absentBelow).list(ids);
    }
  }

  /** An {@link IssueTracked} or a {@link Bar}. Each id that it takes also leaves its marks. */
  record WithMarks(RowMarks marks, Command command) implements Command {
    private static final int KIND = 70;

    /** The bytes of such a command. Without marks they are those that were given. */
    public static byte[] around(byte[] command, RowMarks marks) {
      return marks.isEmpty()
          ? command
          : new Encoder(command.length)
              .u8(VERSION)
              .u8(KIND)
              .put(marks)
              .raw(command, 1, command.length - 1)
              .toArray();
    }

    private static WithMarks decode(Decoder in) {
      RowMarks marks = RowMarks.decode(in);
      int kind = in.at(in.position()).u8();
      InvalidException.require(
          kind == IssueTracked.KIND || kind == Bar.KIND, "only decisions and bars leave marks");
      return new WithMarks(marks, Command.decode(in));
    }

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).put(marks).put(command);
    }
  }

  /** Stores the marks of ids that the lane has already, and says what is then left without. */
  record Mark(List<IdKey> marks, Unmarked left) implements Command {
    private static final int KIND = 71;

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).list(marks).put(left);
    }
  }

  /** Adds what is newer in these terms to the lane's. */
  record Agree(Terms terms) implements Command {
    private static final int KIND = 15;

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).put(terms);
    }
  }

  /** Takes up windows that the board confirmed, closes old ones, and extends the grant. */
  record Steer(List<ReservedWindow> confirmed, long closeBelow, Grant grant) implements Command {
    private static final int KIND = 1;

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).list(confirmed).number(closeBelow).put(grant);
    }
  }

  /** While paused, the lane issues nothing and its grant does not grow. */
  record SetPaused(boolean paused) implements Command {
    private static final int KIND = 2;

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).bool(paused);
    }
  }

  /** Begins or ends a {@link Pause#FOR_SHUTDOWN}. */
  record SetShutdown(boolean begun) implements Command {
    private static final int KIND = 3;

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).bool(begun);
    }
  }

  /** Counts only if it follows the lane's last tenure. It needs the second level. */
  record BeginTenure(Tenure tenure) implements Command {
    private static final int KIND = 4;

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).put(tenure);
    }
  }

  /** Widens the lane's {@link Cession} to these lanes. It needs the second level. */
  record Cede(int from, int below) implements Command {
    private static final int KIND = 5;

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).number(from).number(below);
    }
  }

  /** Says that every member knows this level. The commands below need the second. */
  record Raise(int level) implements Command {
    private static final int KIND = 8;

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).number(level);
    }
  }

  /**
   * Issues, and enters each new decision in the book.
   *
   * @param handlings one for each draft
   * @param amounts none if no limit or batch needs them
   */
  record IssueTracked(Issue issue, Stamp stamp, List<Handling> handlings, Figures amounts)
      implements Command {
    private static final int KIND = 27;

    /** Older releases wrote no amounts. */
    private static final int OLD_KIND = 9;

    private static final int HEAD_BYTES = 72;

    /**
     * Drafts, their handlings and their amounts, each encoded one after another.
     *
     * @param salt the commitment of one of the drafts, so that equal amounts do not look alike
     */
    public record Part(int count, Encoder drafts, Encoder handlings, Encoder amounts, Hash salt) {}

    public static Figures encryptAmounts(List<Part> parts, AmountCipher cipher) {
      return parts.isEmpty()
          ? Figures.NONE
          : cipher.encrypt(
              out -> {
                out.put(parts.getFirst().salt()).number(parts.stream().mapToInt(Part::count).sum());
                parts.forEach(part -> out.raw(part.amounts()));
              });
    }

    /** Reads the content of {@code amounts}, and gives one for each handling. */
    List<Amount> readAmounts(Decoder in, Form form) {
      if (form == Form.ENCRYPTED) {
        in.skip(Hash.BYTES);
      }
      List<Amount> stated = Amount.decodeAll(in, form);
      return stated.isEmpty() ? Collections.nCopies(handlings.size(), Amount.UNSTATED) : stated;
    }

    /** The bytes of such a command, made by copying alone. */
    public static byte[] join(
        long usableFrom, long absentBelow, Stamp stamp, List<Part> parts, Figures amounts) {
      int count = 0;
      int bytes = HEAD_BYTES + amounts.bytes().length();
      for (Part part : parts) {
        count += part.count();
        bytes += part.drafts().size() + part.handlings().size();
      }
      var out = new Encoder(bytes).u8(VERSION).u8(KIND).u8(Issue.KIND);
      out.number(usableFrom).number(absentBelow).number(count);
      parts.forEach(part -> out.raw(part.drafts()));
      out.put(stamp).number(count);
      parts.forEach(part -> out.raw(part.handlings()));
      return out.put(amounts).toArray();
    }

    private static IssueTracked decode(Decoder in, boolean hasAmounts) {
      if (!(Command.decode(in) instanceof Issue issue)) {
        throw new InvalidException("only decisions can be tracked");
      }
      return new IssueTracked(
          issue,
          Stamp.decode(in),
          Handling.decodeList(in, issue.drafts().size()),
          hasAmounts ? Figures.decode(in, all -> Amount.decodeAll(all, Form.PLAIN)) : Figures.NONE);
    }

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).put(issue).put(stamp).put(Handling.list(handlings)).put(amounts);
    }
  }

  /**
   * Puts back decisions that the lane has sealed and then forgotten. A run counts only if it begins
   * at the next slot of a window in hand. It closes no window.
   */
  record Restore(List<Run> runs) implements Command {
    private static final int KIND = 16;

    /** One batch, as it was signed. {@code handlings} has one for each draft, or none. */
    public record Run(long firstSlot, Stamp stamp, List<Draft> drafts, List<Handling> handlings)
        implements Wire {
      private static Run decode(Decoder in) {
        return new Run(
            in.number(),
            Stamp.decode(in),
            in.list(BatchHeader.MAX_COUNT, Draft::decode),
            Handling.decodeList(in, BatchHeader.MAX_COUNT));
      }

      @Override
      public void encode(Encoder out) {
        out.number(firstSlot).put(stamp).list(drafts).put(Handling.list(handlings));
      }
    }

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).list(runs);
    }
  }

  /**
   * Begins a journal in place of any earlier one, at the same command on every replica. The first
   * also begins the volumes of ids.
   *
   * @param secret the key for those volumes; only the first counts
   */
  record BeginJournal(Hash secret) implements Command {
    private static final int KIND = 18;

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).put(secret);
    }
  }

  /** Puts back a forgotten tenure, once the lane again has all that came before it. */
  record AdoptTenure(Tenure tenure) implements Command {
    private static final int KIND = 17;

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).put(tenure);
    }
  }

  /** News that first moves the book's time on. See {@link Book#advanceTo}. */
  record Dated(long utcMs, ForBook news) implements ForBook {
    private static final int KIND = 39;

    private static Dated decode(Decoder in) {
      long utcMs = in.number();
      if (in.at(in.position()).u8() == KIND || !(Command.decode(in) instanceof ForBook news)) {
        throw new InvalidException("only undated news for the book can be dated");
      }
      return new Dated(utcMs, news);
    }

    @Override
    public void enter(Book book, long index) {
      book.advanceTo(utcMs);
      news.enter(book, index);
    }

    @Override
    public boolean mustOutlastBackups() {
      return news.mustOutlastBackups();
    }

    @Override
    public boolean hasPart() {
      return news.hasPart();
    }

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).number(utcMs).put(news);
    }
  }

  /**
   * For the lane's {@link org.tallyway.log.clearing.Clearing}, whose results alone reach the book
   * and the journal.
   */
  record Clear(ClearingCommand command) implements ForBook {
    private static final int KIND = 26;

    @Override
    public void enter(Book book, long index) {
      if (command instanceof ClearingCommand.Result result) {
        result.batches().stream().filter(batch -> batch.standing().hasEnded()).forEach(book::end);
        book.take(result.verdicts());
      }
    }

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).put(command);
    }
  }

  /** Makes payouts of decisions that have their slots. */
  record AskToPay(long utcMs, List<Ask> asks) implements ForBook {
    private static final int KIND = 10;

    @Override
    public void enter(Book book, long index) {
      book.ask(index, asks, utcMs);
    }

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).number(utcMs).list(asks);
    }
  }

  /** Adds a caller's order to the audit feed. */
  record RecordAct(Act act) implements ForBook {
    private static final int KIND = 21;

    @Override
    public void enter(Book book, long index) {
      book.record(index, act);
    }

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).put(act);
    }
  }

  /** Keeps the orders that a ledger shard has recorded, since its rollback would lose them. */
  record CopyActs(int shard, List<ActList.Placed> page) implements ForBook {
    private static final int KIND = 55;

    @Override
    public void enter(Book book, long index) {
      book.copyActs(index, shard, page);
    }

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).number(shard).list(page);
    }
  }

  /** Notes as format version 2 logged them. */
  record TakeUndatedNotes(List<Note> notes) implements ForBook {
    private static final int KIND = 11;

    @Override
    public void enter(Book book, long index) {
      book.takeUndated(index, notes);
    }

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).list(notes, (to, note) -> note.encodeBare(to));
    }
  }

  /** Enters news of unfinished decisions in the book. */
  record TakeNotes(long utcMs, List<Note> notes) implements ForBook {
    private static final int KIND = 20;

    /** Older releases wrote each note in full. */
    private static final int OLD_KIND = 12;

    @Override
    public void enter(Book book, long index) {
      book.take(index, notes, utcMs);
    }

    @Override
    public boolean hasPart() {
      return notes.stream().anyMatch(note -> note.remarks().returnedMinor() > 0);
    }

    @Override
    public void encode(Encoder out) {
      Note.encodeAll(out.u8(KIND).number(utcMs), notes);
    }
  }

  /** See {@link Book#takeTurn}. */
  record TakeTurn(long utcMs, long slot, Optional<Long> witness, Movement movement)
      implements ForBook {
    private static final int KIND = 59;

    @Override
    public void enter(Book book, long index) {
      book.takeTurn(
          index, slot, witness.stream().mapToLong(Long::longValue).findAny(), movement, utcMs);
    }

    @Override
    public void encode(Encoder out) {
      out.u8(KIND)
          .number(utcMs)
          .number(slot)
          .optional(witness.<Wire>map(taken -> to -> to.number(taken)))
          .put(movement);
    }
  }

  /** Enters the ledger's facts between two of its cursors. */
  record TakeFacts(String from, String to, List<Fact> facts) implements ForBook {
    private static final int KIND = 19;

    @Override
    public void enter(Book book, long index) {
      book.takeFacts(index, from, to, facts);
    }

    @Override
    public boolean hasPart() {
      return facts.stream().anyMatch(fact -> fact.detail().returnedMinor() > 0);
    }

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).text(from).text(to).list(facts);
    }
  }

  /** See {@link Book#reserve}. */
  record Reserve(List<StoredReservations> versions) implements ForBook {
    private static final int KIND = 34;

    @Override
    public void enter(Book book, long index) {
      book.reserve(index, versions);
    }

    @Override
    public boolean mustOutlastBackups() {
      return true;
    }

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).list(versions);
    }
  }

  /** See {@link Book#reviewed}. */
  record EndReviews(List<Change> standings) implements ForBook {
    private static final int KIND = 35;

    @Override
    public void enter(Book book, long index) {
      book.reviewed(index, standings);
    }

    @Override
    public boolean hasPart() {
      return standings.stream().anyMatch(Change::hasPart);
    }

    @Override
    public void encode(Encoder out) {
      Change.encodeAll(out.u8(KIND), standings);
    }
  }

  /** Adds to the record of write-offs. One with no lines only gives each replica cause to save. */
  record WriteOff(List<Loss> lines) implements ForBook {
    private static final int KIND = 80;

    @Override
    public void enter(Book book, long index) {
      book.writeOff(index, lines);
    }

    @Override
    public boolean mustOutlastBackups() {
      return !lines.isEmpty();
    }

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).list(lines);
    }
  }

  /** See {@link Book#relist}. */
  record Relist(List<Listing> listings) implements ForBook {
    private static final int KIND = 50;

    @Override
    public void enter(Book book, long index) {
      book.relist(index, listings);
    }

    @Override
    public boolean hasPart() {
      return listings.stream().map(Listing::seen).anyMatch(Change::hasPart);
    }

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).list(listings);
    }
  }

  /** See {@link OlderSlots}. A lane that loses it only marks a later slot. */
  record MarkOlder(long nextSlot) implements ForBook {
    private static final int KIND = 52;

    @Override
    public void enter(Book book, long index) {
      book.reserve(index, List.of(OlderSlots.mark(nextSlot)));
    }

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).number(nextSlot);
    }
  }

  /** See {@link Book#reviewOlder}. A lane that loses it searches again. */
  record ReviewOlder(List<Long> slots, long nextSlot) implements ForBook {
    private static final int KIND = 63;

    @Override
    public void enter(Book book, long index) {
      book.reviewOlder(index, slots, nextSlot);
    }

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).list(slots, Encoder::number).number(nextSlot);
    }
  }

  /** See {@link Book#resume}. It needs peer version 6. */
  record Resume(long utcMs, long eventsSeen, List<Long> slots) implements ForBook {
    private static final int KIND = 64;

    @Override
    public void enter(Book book, long index) {
      book.resume(index, eventsSeen, slots, utcMs);
    }

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).number(utcMs).number(eventsSeen).list(slots, Encoder::number);
    }
  }

  /** See {@link Book#give}. */
  record Give(List<Long> slots) implements ForBook {
    private static final int KIND = 51;

    @Override
    public void enter(Book book, long index) {
      book.give(index, slots);
    }

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).list(slots, Encoder::number);
    }
  }

  /** See {@link Book#takeReturns}. */
  record TakeReturns(String from, String to, List<Change> changes) implements ForBook {
    private static final int KIND = 13;

    @Override
    public void enter(Book book, long index) {
      book.takeReturns(index, from, to, changes);
    }

    @Override
    public boolean hasPart() {
      return changes.stream().anyMatch(Change::hasPart);
    }

    @Override
    public void encode(Encoder out) {
      Change.encodeAll(out.u8(KIND).text(from).text(to), changes);
    }
  }
}
