package org.tallyway.replication.copy;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.replication.world.World;
import org.tallyway.runtime.metrics.Counter;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.runtime.rpc.RpcResult;
import org.tallyway.runtime.store.FileWork;

/** One attempt to copy one peer's files. Its state lives on the bulk loop. */
final class Download {
  private static final Duration OFFER_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration OFFER_POLL = Duration.ofMillis(20);
  private static final Duration CHUNK_TIMEOUT = Duration.ofSeconds(4);

  /** A broken connection should not cost the gigabytes that are already here. */
  private static final int ATTEMPTS = 4;

  private static final Duration RETRY_PAUSE = Duration.ofMillis(250);

  private final World world;
  private final CopyProtocol protocol;
  private final RpcPeer donor;

  /** The first is {@link #donor}, and the others are this download's own. */
  private final List<RpcPeer> connections = new ArrayList<>();

  private final Path target;
  private final Counter copied;
  private final Consumer<Optional<String>> done;
  private final CopyProtocol.Need need;
  private List<CopyProtocol.Item> items = List.of();
  private int item;
  private long offset;
  private long chunks;
  private boolean throttled;
  private boolean finished;

  /**
   * @param done told on the bulk loop why the copy failed, or nothing once it is whole and durable
   */
  Download(
      World world,
      CopyProtocol protocol,
      RpcPeer donor,
      CopyProtocol.Need need,
      Path target,
      Consumer<Optional<String>> done) {
    this.need = need;
    this.world = world;
    this.protocol = protocol;
    this.donor = donor;
    connections.add(donor);
    this.target = target;
    this.done = done;
    copied = world.metrics().counter("tallyway_raft_copied_bytes_total", "State copied from peers");
  }

  void start() {
    call(
        donor,
        protocol.offer(),
        need,
        OFFER_TIMEOUT,
        1,
        answer -> {
          items = Decoder.parse(answer, CopyProtocol.Offer::decode).items();
          if (items.isEmpty()) {
            world.bulkLoop().schedule(OFFER_POLL, this::start);
            return;
          }
          var files = new IncomingFiles(target, world.disk(), items);
          var pace =
              new CopyPace(
                  world.tuning().copyBytesPerSecond(),
                  items.stream().mapToLong(CopyProtocol.Item::size).sum(),
                  world.bulkLoop().nanoTime());
          onMover(files::create, () -> requestMore(files, pace));
        });
  }

  private void requestMore(IncomingFiles files, CopyPace pace) {
    while (!finished && !throttled && pace.hasRoom() && item < items.size()) {
      long left = items.get(item).size() - offset;
      long wait = pace.waitNanos(world.bulkLoop().nanoTime());
      if (left == 0) {
        item++;
        offset = 0;
      } else if (wait > 0) {
        throttled = true;
        world
            .bulkLoop()
            .schedule(
                Duration.ofNanos(wait),
                () -> {
                  throttled = false;
                  requestMore(files, pace);
                });
      } else {
        request(
            files,
            pace,
            new CopyProtocol.Chunk(
                need.id(), item, offset, (int) Math.min(left, CopyProtocol.CHUNK_BYTES)));
      }
    }
    if (!finished && pace.isIdle() && item == items.size()) {
      onMover(files::makeDurable, () -> finish(Optional.empty()));
    }
  }

  private void request(IncomingFiles files, CopyPace pace, CopyProtocol.Chunk chunk) {
    offset += chunk.length();
    long askedNanos = world.bulkLoop().nanoTime();
    pace.noteAsked(chunk.length(), askedNanos);
    while (connections.size() < pace.connections()) {
      connections.add(world.rpc().connect(donor.node(), world.bulkLoop()));
    }
    call(
        connections.get((int) (chunks++ % pace.connections())),
        protocol.read(),
        chunk,
        CHUNK_TIMEOUT,
        ATTEMPTS,
        answer -> {
          if (answer.length != chunk.length() + Integer.BYTES
              || ByteBuffer.wrap(answer).getInt(chunk.length()) != chunk.checksum(answer)) {
            throw new InvalidException("a chunk failed its checksum");
          }
          Runnable stored =
              () -> {
                pace.noteStored(chunk.length(), world.bulkLoop().nanoTime() - askedNanos);
                copied.add(chunk.length());
                requestMore(files, pace);
              };
          onMover(
              () ->
                  files.write(
                      chunk, answer, world.keeper(), () -> world.bulkLoop().execute(stored)));
        });
  }

  private void call(
      RpcPeer over,
      RpcMethod method,
      Wire question,
      Duration timeout,
      int attempts,
      Consumer<byte[]> answered) {
    over.call(
        method,
        question.toBytes(),
        timeout,
        result -> {
          if (finished) {
            return;
          }
          Optional<String> failure = take(result, answered);
          if (failure.isPresent() && attempts > 1) {
            world
                .bulkLoop()
                .schedule(
                    RETRY_PAUSE,
                    () -> call(over, method, question, timeout, attempts - 1, answered));
          } else if (failure.isPresent()) {
            finish(failure);
          }
        });
  }

  /** Passes an answer on, or says why there is no good one. */
  private static Optional<String> take(RpcResult result, Consumer<byte[]> answered) {
    try {
      return switch (result) {
        case RpcResult.Reply(byte[] body) -> {
          answered.accept(body);
          yield Optional.empty();
        }
        case RpcResult.NotDone(String why) -> Optional.of(why);
        case RpcResult.Unknown(String why) -> Optional.of(why);
      };
    } catch (InvalidException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  private void onMover(FileWork.Task work, Runnable then) {
    onMover(
        () -> {
          work.run();
          world.bulkLoop().execute(then);
        });
  }

  private void onMover(FileWork.Task work) {
    world.mover().execute(() -> FileWork.orHalt("store a peer's state", work));
  }

  private void finish(Optional<String> failure) {
    if (!finished) {
      finished = true;
      connections.stream().skip(1).forEach(RpcPeer::close);
      donor.send(protocol.release(), new byte[0]);
      done.accept(failure);
    }
  }
}
