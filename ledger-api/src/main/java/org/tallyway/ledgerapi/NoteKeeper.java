package org.tallyway.ledgerapi;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.rpc.RpcRequest;
import org.tallyway.runtime.store.AppendFile;

/**
 * A board node's side of a {@link NoteCall}. It needs no other node, and no block. Calls that
 * gather during a sync share the next.
 */
public final class NoteKeeper implements AutoCloseable {
  /** Named as a witness's files are, so that a restore leaves old notes out too. */
  public static final String DIRECTORY = Witness.FILE_PREFIX + "notes";

  private static final long LONGEST_RECORD_BYTES = NoteCall.MAX_NOTE_BYTES + 24;

  /**
   * @param serial counts this node's notes, so that it finds the last
   */
  private record Kept(long serial, Bytes note) implements Wire {
    static Kept decode(Decoder in) {
      return new Kept(in.number(), in.bytes(NoteCall.MAX_NOTE_BYTES));
    }

    @Override
    public void encode(Encoder out) {
      out.number(serial).bytes(note);
    }
  }

  private final class Shard {
    final MarkFiles<Kept> disk;
    Kept last;
    boolean unsynced;

    Shard(int number) {
      disk =
          new MarkFiles<>(
              files.apply(number + "-a"),
              files.apply(number + "-b"),
              Kept::decode,
              Comparator.comparingLong(Kept::serial),
              LONGEST_RECORD_BYTES);
      last = disk.latest().orElse(new Kept(0, NoteCall.NONE));
    }
  }

  private record Asked(NoteCall call, RpcRequest request) {}

  private final Loop loop;
  private final Executor syncer;
  private final Function<String, AppendFile> files;
  private final BiPredicate<String, Integer> isOfShard;
  private final Map<Integer, Shard> shards = new HashMap<>();
  private final Queue<Asked> waiting = new ConcurrentLinkedQueue<>();
  private boolean closed;

  /**
   * @param files opens one by its name, and is called on {@code syncer}
   * @param isOfShard whether a node is a replica of a shard
   */
  public NoteKeeper(
      Loop loop,
      Executor syncer,
      Function<String, AppendFile> files,
      BiPredicate<String, Integer> isOfShard) {
    this.loop = loop;
    this.syncer = syncer;
    this.files = files;
    this.isOfShard = isOfShard;
  }

  /** On the loop. */
  public void answer(RpcRequest request) {
    NoteCall call;
    try {
      call = Decoder.parse(request.body(), NoteCall::decode);
    } catch (InvalidException malformed) {
      request.decline(malformed.getMessage());
      return;
    }
    if (isOfShard.test(request.caller(), call.shard())) {
      waiting.add(new Asked(call, request));
      syncer.execute(this::answerWaiting);
    } else {
      request.decline("only a replica of that shard may ask for its note");
    }
  }

  /** Blocks. */
  @Override
  public synchronized void close() {
    closed = true;
    shards.values().forEach(shard -> shard.disk.close());
    shards.clear();
  }

  private synchronized void answerWaiting() {
    var answers = new ArrayList<Runnable>();
    for (int left = waiting.size(); left > 0; left--) {
      answers.add(swap(waiting.remove()));
    }
    for (Shard shard : shards.values()) {
      if (shard.unsynced) {
        shard.disk.keep(shard.last);
        shard.unsynced = false;
      }
    }
    if (!answers.isEmpty()) {
      loop.execute(() -> answers.forEach(Runnable::run));
    }
  }

  /** Gives the answer, which must wait for the sync. */
  private Runnable swap(Asked asked) {
    if (closed) {
      return () -> asked.request().decline("this node is stopping");
    }
    NoteCall call = asked.call();
    Shard shard = shards.computeIfAbsent(call.shard(), Shard::new);
    if (shard.last.note().equals(call.seen()) && !call.offered().equals(call.seen())) {
      shard.last = new Kept(shard.last.serial() + 1, call.offered());
      shard.unsynced = true;
    }
    byte[] held = shard.last.note().array();
    return () -> asked.request().reply(held);
  }
}
