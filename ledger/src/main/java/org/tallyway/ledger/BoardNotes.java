package org.tallyway.ledger;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.ledger.store.History;
import org.tallyway.ledgerapi.Mark;
import org.tallyway.ledgerapi.NoteCall;
import org.tallyway.ledgerapi.Overlap;
import org.tallyway.protocol.decision.RecordCipher;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.runtime.rpc.RpcResult;

/**
 * The notes of a shard's mark that each board node keeps by itself, without a block. A leader
 * replaces only a note that it has read and that its own history covers, or its own last offer,
 * which a far node may not have answered yet. Notes are encrypted, so a node that lies can hide
 * one, and cannot invent one. See journal/notes-beside-the-blocks.md and ledger/model/notes.py. On
 * the replica's loop.
 */
final class BoardNotes {
  /** With the four that a cold shard asks, these share three: a liar, an old disk and one more. */
  private static final int ENOUGH = 6;

  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final long PAUSE_NANOS = Duration.ofMillis(100).toNanos();
  private static final long RENEWAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** While blocks keep up, a note serves only a node that has lost its last, or had none. */
  private static final long QUIET_NANOS = Duration.ofSeconds(10).toNanos();

  /** Blocks renew the lease every second, so with less than this left they are late. */
  private static final Duration LOW_LEASE = Lease.LENGTH.minusSeconds(3);

  /** Which of the notes that its history covers a leader may replace. */
  enum Replacing {
    ANY,

    /** Until the block has been read, since that may void a resumption. */
    OF_THIS_GENERATION,

    /**
     * Until a block has recorded a resumption. Another copy may have renewed its lease on any note
     * of an earlier generation that did not stand still.
     */
    ALSO_THE_STILL
  }

  /**
   * @param note the one that is offered, unless the call only reads
   */
  private record Asked(NoteCall call, Optional<MarkNote> note, long at) {
    long index() {
      return note.map(its -> its.mark().index()).orElse(0L);
    }
  }

  private record Offer(MarkNote note, Bytes encrypted) {}

  private static final class Keeper {
    final RpcPeer link;
    final Overlap overlap = new Overlap();

    /** The calls that it has yet to answer, in their order. */
    final List<Asked> out = new ArrayList<>();

    boolean failed;
    long askedAt;
    long restsUntil;

    /** When it was first asked after its last answer. */
    @Nullable Long owesSince;

    /** Null until it has answered. */
    @Nullable Bytes held;

    /** Empty unless what it holds was written by this shard. */
    Optional<MarkNote> note = Optional.empty();

    /** Of the last mark that it took from this leader, or zero; and when that was offered. */
    long takenIndex;

    long takenOfferedAt;

    Keeper(RpcPeer link, long now) {
      this.link = link;
      restsUntil = now;
    }
  }

  private final int shard;
  private final Ledger.World world;
  private final Loop loop;
  private final RecordCipher cipher;
  private final Lease lease;
  private final Stillness stillness;
  private final Runnable answered;
  private List<Keeper> keepers = List.of();
  private List<String> names = List.of();
  private long takenByEnough;
  private long takenByMost;
  private long wanted;

  BoardNotes(
      Ledger.Shard shard, Ledger.World world, Lease lease, Stillness stillness, Runnable answered) {
    this.stillness = stillness;
    this.shard = shard.number();
    this.world = world;
    this.lease = lease;
    this.answered = answered;
    loop = world.loop();
    cipher = shard.cipher().forKind("notes " + shard.number());
  }

  void forget() {
    keepers.forEach(keeper -> keeper.link.close());
    keepers = List.of();
    names = List.of();
    takenByEnough = 0;
    takenByMost = 0;
  }

  /** A node with no note may have lost its disk, so it counts only towards a larger number. */
  boolean areRead() {
    return read().count() >= Genesis.QUORUM
        || keepers.stream().filter(keeper -> keeper.held != null).count() >= ENOUGH;
  }

  /** Whether a node has seen more than this replica holds. It is asked with each request. */
  boolean object(History own) {
    for (Keeper keeper : keepers) {
      if (keeper.note.isPresent() && !own.covers(keeper.note.get().mark())) {
        return true;
      }
    }
    return false;
  }

  Stream<MarkNote> read() {
    return keepers.stream().flatMap(keeper -> keeper.note.stream());
  }

  /** The last of this leader's entries that every later cold shard is sure to hear of, or zero. */
  long index() {
    return takenByEnough;
  }

  /** The last that a cold shard hears of from at least one node that took it, or zero. */
  long indexAtMost() {
    return takenByMost;
  }

  /** Whether so many nodes have this leader's entry that no rival can gather enough notes. */
  boolean barRivalsBy(long index) {
    return indexAt(Genesis.QUORUM) >= index;
  }

  /** Whether a note that was offered now would soon be taken by enough. */
  boolean areTaken() {
    return takers() >= ENOUGH;
  }

  boolean areTakenByMost() {
    return takers() >= Genesis.QUORUM;
  }

  /** Whether so many nodes have long owed an answer that no grant can leave. */
  boolean areSilentFor(long nanos) {
    long now = loop.nanoTime();
    return keepers.stream()
            .filter(its -> its.owesSince != null && now - its.owesSince > nanos)
            .count()
        > Genesis.PARTIES - Genesis.QUORUM;
  }

  private long takers() {
    return keepers.stream().filter(keeper -> keeper.takenIndex > 0 && !keeper.failed).count();
  }

  /** When the last mark that enough nodes took was offered. */
  Optional<Long> lastOfferTaken() {
    long now = loop.nanoTime();
    return greatest(ENOUGH, keeper -> keeper.takenOfferedAt - now).map(ago -> now + ago);
  }

  /**
   * Call it often on a leader.
   *
   * @param sure the latest mark that may be given out, if any may
   * @param wantedIndex an entry for which somebody waits for the board, or zero
   */
  void review(
      History own,
      Optional<Mark> sure,
      Function<Mark, MarkNote> noteOf,
      long wantedIndex,
      Replacing replacing) {
    followSeats();
    long now = loop.nanoTime();
    long period = lease.left().compareTo(LOW_LEASE) < 0 ? RENEWAL_NANOS : QUIET_NANOS;
    wanted = wantedIndex;
    Offer offer = null;
    for (Keeper keeper : keepers) {
      if (now - keeper.restsUntil < 0) {
        continue;
      }
      Bytes held = keeper.held;
      if (held == null || (own.isRolledBack() && now - keeper.askedAt >= RENEWAL_NANOS)) {
        if (keeper.out.isEmpty()) {
          ask(keeper, new Asked(NoteCall.toRead(shard), Optional.empty(), now));
        }
      } else if (sure.isPresent()
          && isDue(keeper, Math.min(sure.get().index(), wantedIndex), period, now)
          && mayReplace(keeper, own, sure.get())
          && isAmong(replacing, keeper, held, own)) {
        if (offer == null) {
          MarkNote note = noteOf.apply(sure.get());
          offer = new Offer(note, encrypted(note));
        }
        Bytes seen = keeper.out.isEmpty() ? held : keeper.out.getLast().call().offered();
        var call = new NoteCall(shard, seen, offer.encrypted());
        ask(keeper, new Asked(call, Optional.of(offer.note()), now));
      }
    }
  }

  private static boolean isDue(Keeper keeper, long index, long period, long now) {
    if (keeper.out.isEmpty()) {
      return keeper.takenIndex == 0
          || keeper.takenIndex < index
          || now - keeper.takenOfferedAt >= period;
    }
    Asked last = keeper.out.getLast();
    return !keeper.failed
        && last.note().isPresent()
        && last.index() < index
        && keeper.out.size() < keeper.overlap.room();
  }

  private static boolean mayReplace(Keeper keeper, History own, Mark next) {
    return keeper.note.stream()
        .map(MarkNote::mark)
        .allMatch(
            held ->
                own.covers(held)
                    && (held.generation() < next.generation() || held.index() <= next.index()));
  }

  private boolean isAmong(Replacing replacing, Keeper keeper, Bytes held, History own) {
    return replacing == Replacing.ANY
        || keeper.note.filter(its -> its.mark().generation() == own.generation()).isPresent()
        || (replacing == Replacing.ALSO_THE_STILL
            && stillness.noteStoodStill(keeper.link.node(), held));
  }

  /** What a node that keeps its seat has said is kept, since it may show a rollback. */
  private void followSeats() {
    List<String> seated = world.board().get();
    if (!seated.equals(names)) {
      List<Keeper> before = keepers;
      List<String> namesBefore = names;
      names = List.copyOf(seated);
      keepers =
          names.stream()
              .map(
                  name ->
                      namesBefore.contains(name)
                          ? before.get(namesBefore.indexOf(name))
                          : new Keeper(world.rpc().connect(name, loop), loop.nanoTime()))
              .toList();
      before.stream().filter(old -> !keepers.contains(old)).forEach(old -> old.link.close());
    }
  }

  private void ask(Keeper keeper, Asked asked) {
    keeper.out.add(asked);
    keeper.askedAt = asked.at();
    if (keeper.owesSince == null) {
      keeper.owesSince = asked.at();
    }
    keeper.link.call(
        NoteCall.METHOD,
        asked.call().toBytes(),
        TIMEOUT,
        result -> {
          if (keepers.contains(keeper) && keeper.out.contains(asked)) {
            // An answer outdates any to an earlier call.
            keeper.out.subList(0, keeper.out.indexOf(asked) + 1).clear();
            heard(keeper, asked, result);
          }
        });
  }

  private void heard(Keeper keeper, Asked asked, RpcResult result) {
    long now = loop.nanoTime();
    boolean older = result.equals(RpcResult.NotDone.UNKNOWN_METHOD);
    if (older || result instanceof RpcResult.Reply) {
      keeper.owesSince = keeper.out.isEmpty() ? null : now;
    }
    if (!(result instanceof RpcResult.Reply(byte[] body))
        || body.length > NoteCall.MAX_NOTE_BYTES) {
      keeper.failed = true;
      keeper.restsUntil = now + (older ? RENEWAL_NANOS : PAUSE_NANOS);
      return;
    }
    Bytes held = Bytes.wrap(body);
    boolean taken = asked.note().isPresent() && held.equals(asked.call().offered());
    keeper.overlap.noteRoundTrip(now - asked.at());
    keeper.held = held;
    stillness.sawNote(keeper.link.node(), held, asked.at());
    keeper.note = taken ? asked.note() : decrypted(held);
    keeper.failed = asked.note().isPresent() && !taken;
    if (keeper.failed) {
      // Or a liar that takes nothing would be asked without end.
      keeper.restsUntil = now + PAUSE_NANOS;
    }
    if (!taken || take(keeper, asked)) {
      answered.run();
    }
  }

  /** Says whether anything may follow from it. Of a round's seven answers, most change nothing. */
  private boolean take(Keeper keeper, Asked asked) {
    boolean renews = keeper.takenIndex == 0 || keeper.takenIndex == asked.index();
    keeper.takenIndex = asked.index();
    keeper.takenOfferedAt = asked.at();
    long before = takenByEnough + takenByMost;
    takenByEnough = Math.max(takenByEnough, indexAt(ENOUGH));
    takenByMost = Math.max(takenByMost, indexAt(Genesis.QUORUM));
    long offered = keeper.out.isEmpty() ? asked.index() : keeper.out.getLast().index();
    return renews || takenByEnough + takenByMost > before || offered < wanted;
  }

  private long indexAt(int nodes) {
    return greatest(nodes, keeper -> keeper.takenIndex).orElse(0L);
  }

  /** The greatest value that so many of the nodes which have taken a mark reach. */
  private Optional<Long> greatest(int nodes, ToLongFunction<Keeper> value) {
    long[] values = new long[keepers.size()];
    int count = 0;
    for (Keeper keeper : keepers) {
      if (keeper.takenIndex > 0) {
        values[count++] = value.applyAsLong(keeper);
      }
    }
    Arrays.sort(values, 0, count);
    return count < nodes ? Optional.empty() : Optional.of(values[count - nodes]);
  }

  /** No two are alike, so that a reader sees each renewal of the lease, even an idle shard's. */
  private Bytes encrypted(MarkNote note) {
    byte[] text = new Encoder().u8(Wire.VERSION).i64(world.random().nextLong()).put(note).toArray();
    return Bytes.wrap(cipher.encrypt(0, text));
  }

  private Optional<MarkNote> decrypted(Bytes held) {
    try {
      return held.equals(NoteCall.NONE)
          ? Optional.empty()
          : Optional.of(Decoder.parse(cipher.decrypt(0, held.array()), BoardNotes::decode));
    } catch (InvalidException invented) {
      return Optional.empty();
    }
  }

  private static MarkNote decode(Decoder in) {
    var _ = in.i64();
    return MarkNote.decode(in);
  }
}
