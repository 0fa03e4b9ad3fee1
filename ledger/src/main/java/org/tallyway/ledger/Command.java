package org.tallyway.ledger;

import java.util.List;
import java.util.random.RandomGenerator;
import org.tallyway.ledger.store.BankRegister;
import org.tallyway.ledgerapi.LedgerWire;
import org.tallyway.ledgerapi.Seen;
import org.tallyway.protocol.decision.RecordCipher;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** One call that changes the ledger, as it stands in the Raft log: the caller's own bytes. */
record Command(Type type, byte[] body) implements Wire {
  enum Type {
    PRESENT,
    /** Written by release 0.2.0 only. */
    SETTLE_DESPITE_BAR,
    BEGIN_CHECK,
    FINISH_CHECK,
    /** The leader's own: the group's origin. */
    FOUND,

    BEGIN_ERA,
    NOTE_WITNESSED,
    JUDGE_MARK,
    RESUME,
    /** Written by release 0.2.0 only. */
    UNNUMBERED_RETURN,
    /** Written by releases 0.2.0 and 0.2.1 only, like the next. */
    LINK,
    EARMARK,
    /** Now only ever empty, as a {@link #barrier}. */
    WITHDRAW,
    /** Written by release 0.2.0 only. */
    SHARE_DESPITE_BAR,
    /** Written by release 0.2.0 only. Grounds now come with their settlement. */
    EXPLAIN,
    /** Written by older releases only. */
    FOLLOW_MAP,
    RETURN,
    /** The leader's own, once, on a shard that release 0.2.0 recorded returns in. */
    NUMBER_RETURNS,
    DEPART,
    /** Written by older releases only, which made no fact of a late acceptance. */
    SILENT_EXECUTE_LATE,
    /** Written by release 0.2.1 only. */
    BARE_ENROL,
    /** The leader's own. */
    ROSTER,
    SETTLE,
    SHARE,
    /** Like {@link #SILENT_EXECUTE_LATE}. */
    SILENT_RETELL,
    /** The leader's own, ahead of all else while an older release's earmarks stand. */
    ORPHAN_EARMARKS,
    ENROL,
    DISOWN,
    PARK,
    UNPARK,
    RETURNS_READ,
    /**
     * Whether a rollback may have lost returns: the leader's own, or a person's word that none is
     * missing.
     */
    DOUBT_RETURNS,
    /** The leader's own, with its time. */
    CLOSE_FACTS,
    FREEZES,
    RECORD_ACT,
    /** Written by releases up to 0.4.0 only. */
    DOUBT_FREEZES,
    /** The leader's own: the map after an amendment. */
    TAKE_MAP,
    /** Holds another command. See {@link #withAmountsHidden}. */
    ENCRYPTED,
    RECALL,
    TAKE_BACK,
    EXECUTE_LATE,
    RETELL,
    /** The leader's own, as its era begins. */
    BEGIN_ORDERS,
    /** The leader's own, before it resumes: links that a watch has given back. */
    STAGE_ORDERS,
    /** The leader's own, as it resumes. */
    REPLAY_ORDERS,

    /** This one and all after it are written only once the upgrade to 0.6.0 is finished. */
    BEGIN_LAST_WORDS,
    SLOT_ORDER,
    RETURN_ORDER,
    INTRODUCE,
    ENROL_IF_NEWEST,

    /** The leader's own, like the next. */
    FORGET_GATEWAYS,
    ORDERS_COPIED,
    SETTLE_AND_RETURN,

    /** The leader's own, with its time and how many links a watch has. */
    CLOSE_COPIED_FACTS
  }

  static Command beginEra(RandomGenerator random) {
    return beginEra(random.nextLong());
  }

  static Command beginEra(long id) {
    return new Command(Type.BEGIN_ERA, new Encoder().u8(VERSION).i64(id).toArray());
  }

  static Command enrolIfNewest(BankRegister.Entry entry, Seen seen) {
    return new Command(
        Type.ENROL_IF_NEWEST, new Encoder().u8(VERSION).put(entry).put(seen).toArray());
  }

  static Command beginOrders() {
    return new Command(Type.BEGIN_ORDERS, LedgerWire.DONE.encode(true));
  }

  static Command doubtReturns(boolean doubted) {
    return new Command(Type.DOUBT_RETURNS, LedgerWire.YES_OR_NO.encode(doubted));
  }

  static Command closeFacts(long utcMs) {
    return new Command(Type.CLOSE_FACTS, new Encoder().u8(VERSION).i64(utcMs).toArray());
  }

  static Command ordersCopied(long links) {
    return new Command(Type.ORDERS_COPIED, new Encoder().u8(VERSION).i64(links).toArray());
  }

  static Command closeFacts(long utcMs, long linksCopied) {
    return new Command(
        Type.CLOSE_COPIED_FACTS, new Encoder().u8(VERSION).i64(utcMs).i64(linksCopied).toArray());
  }

  static Command numberReturns() {
    return new Command(Type.NUMBER_RETURNS, LedgerWire.DONE.encode(true));
  }

  static Command orphanEarmarks() {
    return new Command(Type.ORPHAN_EARMARKS, LedgerWire.DONE.encode(true));
  }

  /** A command that changes nothing, for something to wait behind. */
  static Command barrier() {
    return new Command(Type.WITHDRAW, LedgerWire.SLOTS.encode(List.of()));
  }

  static byte[] join(List<Command> commands) {
    int size = commands.stream().mapToInt(Command::size).sum();
    return new Encoder(size + Long.BYTES).u8(VERSION).list(commands).toArray();
  }

  static List<Command> split(byte[] entry) {
    return Decoder.parse(entry, in -> in.list(entry.length, Command::decode));
  }

  /** The command as a disk may have it. */
  Command withAmountsHidden(RecordCipher cipher) {
    return type == Type.RETURN
            || type == Type.RETURN_ORDER
            || type == Type.SETTLE_AND_RETURN
            || type == Type.RECORD_ACT
        ? new Command(Type.ENCRYPTED, cipher.encrypt(0, RecordCipher.padded(toBytes())))
        : this;
  }

  /** The command inside an encrypted one. Every replica has the same key, and so reads it alike. */
  Command decrypted(RecordCipher cipher) {
    return Decoder.parse(RecordCipher.unpadded(cipher.decrypt(0, body)), Command::decode);
  }

  int size() {
    return body.length + Long.BYTES;
  }

  @Override
  public void encode(Encoder out) {
    out.choice(type).bytes(body);
  }

  private static Command decode(Decoder in) {
    return new Command(in.choice(Type.values()), in.bytes(in.remaining()).array());
  }
}
