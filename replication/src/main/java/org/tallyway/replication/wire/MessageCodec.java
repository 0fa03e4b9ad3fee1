package org.tallyway.replication.wire;

import java.util.List;
import java.util.Optional;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.replication.model.Anchor;
import org.tallyway.replication.model.Entry;
import org.tallyway.replication.model.Eras;
import org.tallyway.replication.model.Members;
import org.tallyway.replication.model.Position;
import org.tallyway.replication.model.Run;

/**
 * Messages as bytes: a version, a kind, then the fields in order. What concerns eras comes last,
 * since a board's older nodes neither read nor write it.
 */
public final class MessageCodec {
  private static final int VERSION = 1;
  private static final int USUAL_BYTES = 64;

  /** The ordinal is the number on the wire, so new kinds go last. */
  private enum Kind {
    APPEND,
    JUMP,
    ACK,
    REJECT,
    ASK_VOTE,
    VOTE,
    TAKE_OVER,
    ROLL_CALL,
    REPORT,
    ASK_CURRENT,
    CURRENT,
    ASK_LIFE,
    LIFE,
    ASK_UNREPLACED,
    UNREPLACED,
    VOTE_COMING,
    ASK_ENTRIES,
    ENTRIES,
    ASK_COMPARE,
    ASK_DIGEST,
    DIGEST,
    BUSY
  }

  private static final Kind[] KINDS = Kind.values();

  private MessageCodec() {}

  public static byte[] encode(Message message) {
    int entryBytes =
        message instanceof Message.Append append ? Entry.totalBytes(append.entries()) : 0;
    Encoder out = new Encoder(USUAL_BYTES + entryBytes).u8(VERSION);
    switch (message) {
      case Message.Append append ->
          out.choice(Kind.APPEND)
              .i32(append.term())
              .number(append.serial())
              .put(append.previous())
              .number(append.commit())
              .number(append.heldByAll())
              .bool(append.urgent())
              .list(append.entries())
              .i32(append.previous().era());
      case Message.Jump(int term, long serial, Anchor anchor) ->
          anchor.encodeTail(out.choice(Kind.JUMP).i32(term).number(serial).put(anchor));
      case Message.Ack ack ->
          out.choice(Kind.ACK)
              .i32(ack.term())
              .number(ack.serial())
              .number(ack.index())
              .i64(ack.boot())
              .bool(ack.admitted())
              .bool(ack.whole());
      case Message.Reject(int term, long serial, long hint) ->
          out.choice(Kind.REJECT).i32(term).number(serial).i64(hint);
      case Message.AskVote ask -> {
        out.choice(Kind.ASK_VOTE)
            .i32(ask.term())
            .put(ask.last())
            .bool(ask.trial())
            .bool(ask.sticky())
            .bool(ask.join().isPresent());
        ask.join().ifPresent(out::put);
        out.put(ask.eras());
      }
      case Message.Vote(int term, boolean trial, boolean granted, Optional<Entry> claim) ->
          out.choice(Kind.VOTE).i32(term).bool(trial).bool(granted).optional(claim);
      case Message.VoteComing(int term) -> out.choice(Kind.VOTE_COMING).i32(term);
      case Message.Busy(int term) -> out.choice(Kind.BUSY).i32(term);
      case Message.TakeOver(int term, Position last) ->
          out.choice(Kind.TAKE_OVER).i32(term).put(last);
      case Message.RollCall(long nonce, Optional<Entry> claim, int fence) ->
          out.choice(Kind.ROLL_CALL).i64(nonce).optional(claim).i32(fence);
      case Message.AskEntries(Position after) -> after.encodeWithEra(out.choice(Kind.ASK_ENTRIES));
      case Message.Entries(Run run) -> out.choice(Kind.ENTRIES).put(run);
      case Message.Report report ->
          out.choice(Kind.REPORT)
              .i64(report.nonce())
              .i64(report.boot())
              .i32(report.term())
              .put(report.last())
              .i64(report.rosterIndex())
              .list(report.roster(), Encoder::text)
              .put(report.eras())
              .number(report.commit())
              .i64(report.newestRosterIndex())
              .put(report.lostEnd())
              .choice(report.willing());
      case Message.AskCompare _ -> out.choice(Kind.ASK_COMPARE);
      case Message.AskDigest(long index) -> out.choice(Kind.ASK_DIGEST).number(index);
      case Message.Digest(long index, Hash digest, boolean proven) ->
          out.choice(Kind.DIGEST).number(index).put(digest).bool(proven);
      case Message.AskCurrent(long nonce) -> out.choice(Kind.ASK_CURRENT).i64(nonce);
      case Message.Current(long nonce, long index) ->
          out.choice(Kind.CURRENT).i64(nonce).number(index);
      case Message.AskLife(long nonce) -> out.choice(Kind.ASK_LIFE).i64(nonce);
      case Message.Life(long nonce, long boot) -> out.choice(Kind.LIFE).i64(nonce).i64(boot);
      case Message.AskUnreplaced(long boot) -> out.choice(Kind.ASK_UNREPLACED).i64(boot);
      case Message.Unreplaced word ->
          out.choice(Kind.UNREPLACED)
              .i64(word.boot())
              .number(word.membersIndex())
              .list(word.voters(), Encoder::text);
    }
    return out.toArray();
  }

  /**
   * @throws InvalidException if the bytes are malformed or of another version
   */
  public static Message decode(byte[] bytes) {
    var in = new Decoder(bytes);
    int version = in.u8();
    if (version != VERSION) {
      throw new InvalidException(
          "it speaks version %d of replication, and this release speaks %d"
              .formatted(version, VERSION));
    }
    return switch (in.choice(KINDS)) {
      case APPEND -> decodeAppend(in);
      case JUMP -> new Message.Jump(in.i32(), in.number(), Anchor.decode(in).withTail(in));
      case ACK ->
          new Message.Ack(in.i32(), in.number(), in.number(), in.i64(), in.bool(), in.bool());
      case REJECT -> new Message.Reject(in.i32(), in.number(), in.i64());
      case ASK_VOTE ->
          new Message.AskVote(
              in.i32(),
              Position.decode(in),
              in.bool(),
              in.bool(),
              in.optional(Entry::decode),
              decodeEras(in));
      case VOTE -> new Message.Vote(in.i32(), in.bool(), in.bool(), decodeClaim(in));
      case VOTE_COMING -> new Message.VoteComing(in.i32());
      case BUSY -> new Message.Busy(in.i32());
      case TAKE_OVER -> new Message.TakeOver(in.i32(), Position.decode(in));
      case ROLL_CALL ->
          new Message.RollCall(in.i64(), decodeClaim(in), in.remaining() == 0 ? 0 : in.i32());
      case ASK_ENTRIES -> new Message.AskEntries(Position.decodeWithEra(in));
      case ENTRIES -> new Message.Entries(Run.decode(in));
      case REPORT ->
          new Message.Report(
              in.i64(),
              in.i64(),
              in.i32(),
              Position.decode(in),
              in.i64(),
              Members.decodeNames(in),
              decodeEras(in),
              in.remaining() == 0 ? 0 : in.number(),
              in.remaining() == 0 ? 0 : in.i64(),
              in.remaining() == 0 ? Position.START : Position.decode(in),
              in.remaining() == 0 ? Message.Willing.NO : in.choice(Message.Willing.values()));
      case ASK_COMPARE -> new Message.AskCompare();
      case ASK_DIGEST -> new Message.AskDigest(in.number());
      case DIGEST -> new Message.Digest(in.number(), Hash.decode(in), in.bool());
      case ASK_CURRENT -> new Message.AskCurrent(in.i64());
      case CURRENT -> new Message.Current(in.i64(), in.number());
      case ASK_LIFE -> new Message.AskLife(in.i64());
      case LIFE -> new Message.Life(in.i64(), in.i64());
      case ASK_UNREPLACED -> new Message.AskUnreplaced(in.i64());
      case UNREPLACED -> new Message.Unreplaced(in.i64(), in.number(), Members.decodeNames(in));
    };
  }

  private static Message.Append decodeAppend(Decoder in) {
    int term = in.i32();
    long serial = in.number();
    Position place = Position.decode(in);
    long commit = in.number();
    long heldByAll = in.number();
    boolean urgent = in.bool();
    List<Entry> entries = in.list(Integer.MAX_VALUE, Entry::decode);
    int era = in.remaining() == 0 ? Eras.UNNAMED : in.i32();
    var previous = new Position(place.term(), place.index(), era);
    return new Message.Append(term, serial, previous, commit, heldByAll, urgent, entries);
  }

  private static Optional<Entry> decodeClaim(Decoder in) {
    return in.remaining() == 0 ? Optional.empty() : in.optional(Entry::decode);
  }

  private static Eras decodeEras(Decoder in) {
    return in.remaining() == 0 ? Eras.NONE : Eras.decode(in);
  }
}
