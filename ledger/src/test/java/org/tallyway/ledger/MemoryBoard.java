package org.tallyway.ledger;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.tallyway.client.board.marks.AttestedMark;
import org.tallyway.client.board.marks.GroupMark;
import org.tallyway.client.board.marks.HeldMark;
import org.tallyway.client.board.marks.MarkCall;
import org.tallyway.client.board.marks.MarkSubject;
import org.tallyway.ledgerapi.FoundingCall;
import org.tallyway.ledgerapi.NoteCall;
import org.tallyway.ledgerapi.NoteKeeper;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.rpc.RpcRequest;
import org.tallyway.testkit.MemoryDirectory;
import org.tallyway.testkit.SimulatedNetwork;

/** Seven board nodes with one memory. They confirm every founding, and keep marks if told to. */
final class MemoryBoard {
  static final List<String> NAMES =
      IntStream.range(0, Genesis.PARTIES).mapToObj(number -> "board-" + number).toList();

  private static final Duration BLOCK = Duration.ofMillis(100);

  private final Loop loop;
  private final Map<MarkSubject, GroupMark> marks = new HashMap<>();
  private final Map<String, Bytes> offers = new HashMap<>();
  private final Map<String, NoteKeeper> keepers = new HashMap<>();

  /** Each node's notes. */
  final Map<String, MemoryDirectory> disks = new HashMap<>();

  /** Each answers a call about notes as it likes. */
  final Map<String, Function<NoteCall, Bytes>> liars = new HashMap<>();

  /** They do not answer about notes. */
  final Set<String> slow = new HashSet<>();

  /** These callers get no answer about blocks. */
  final Set<String> unanswered = new HashSet<>();

  /** How long each sync of a note takes. */
  Duration sync = Duration.ZERO;

  int noteCalls;
  boolean keepsMarks;
  int writes;

  /** Until then it answers every call, and takes no mark. */
  long behindUntil = Long.MIN_VALUE;

  MemoryBoard(SimulatedNetwork network, Loop loop, boolean keepsMarks) {
    this.loop = loop;
    this.keepsMarks = keepsMarks;
    for (String node : NAMES) {
      Rpc rpc = network.attach(node, Role.BOARD);
      rpc.serve(MarkCall.METHOD, loop, this::take);
      startOn(node, new MemoryDirectory());
      rpc.serve(NoteCall.METHOD, loop, request -> takeNote(node, request));
      rpc.serve(
          FoundingCall.METHOD,
          loop,
          request -> {
            Hash id = Decoder.parse(request.body(), FoundingCall::decode).founding().id();
            request.reply(FoundingCall.REPLY.toBytes(Optional.of(id)));
          });
    }
  }

  void startOn(String node, MemoryDirectory disk) {
    disks.put(node, disk);
    keepers.put(node, new NoteKeeper(loop, syncerOf(disk), disk::open, (_, _) -> true));
  }

  /** Runs one task at a time, and is slow only for those that write. */
  private Executor syncerOf(MemoryDirectory disk) {
    var tasks = new ArrayDeque<Runnable>();
    return task -> {
      tasks.add(task);
      if (tasks.size() == 1) {
        loop.schedule(sync, () -> runAll(tasks, disk));
      }
    };
  }

  private void runAll(ArrayDeque<Runnable> tasks, MemoryDirectory disk) {
    long before = sizeOf(disk);
    tasks.remove().run();
    if (!tasks.isEmpty()) {
      loop.schedule(sizeOf(disk) == before ? Duration.ZERO : sync, () -> runAll(tasks, disk));
    }
  }

  private static long sizeOf(MemoryDirectory disk) {
    return disk.names().stream().mapToLong(name -> disk.open(name).size()).sum();
  }

  /** The last that the node was offered. */
  Bytes noteOf(String node) {
    return requireNonNull(offers.get(node));
  }

  private void takeNote(String node, RpcRequest request) {
    noteCalls++;
    NoteCall call = Decoder.parse(request.body(), NoteCall::decode);
    offers.put(node, call.offered());
    Function<NoteCall, Bytes> liar = liars.get(node);
    if (liar != null) {
      request.reply(liar.apply(call).array());
    } else if (!slow.contains(node)) {
      requireNonNull(keepers.get(node)).answer(request);
    }
  }

  private void take(RpcRequest request) {
    if (unanswered.contains(request.caller())) {
      return;
    }
    MarkCall call = Decoder.parse(request.body(), MarkCall::decode);
    Runnable answer =
        () -> {
          call.offered().map(AttestedMark::mark).ifPresent(this::keep);
          request.reply(new MarkCall.Reply(held(call.subject()), Optional.empty()).toBytes());
        };
    loop.schedule(call.offered().isPresent() ? BLOCK : Duration.ZERO, answer);
  }

  private void keep(GroupMark offered) {
    if (loop.nanoTime() >= behindUntil && held(offered.subject()).yieldsTo(offered)) {
      marks.put(offered.subject(), offered);
      writes++;
    }
  }

  private HeldMark held(MarkSubject subject) {
    return keepsMarks
        ? new HeldMark(true, Optional.ofNullable(marks.get(subject)))
        : HeldMark.NOT_KEPT;
  }
}
