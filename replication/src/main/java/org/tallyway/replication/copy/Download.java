package org.tallyway.replication.copy;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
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
  private static final int CHUNKS_IN_FLIGHT = 8;

  /** An export may have to flush the donor's machine first. */
  private static final Duration OFFER_TIMEOUT = Duration.ofSeconds(60);

  private static final Duration CHUNK_TIMEOUT = Duration.ofSeconds(10);

  private final World world;
  private final CopyProtocol protocol;
  private final RpcPeer donor;
  private final Path target;
  private final Counter copied;
  private final Consumer<Optional<String>> done;
  private CopyProtocol.Offer offer = new CopyProtocol.Offer(0, List.of());
  private int item;
  private long offset;
  private int inFlight;
  private long nextChunkNanos;
  private boolean throttled;
  private boolean finished;

  /**
   * @param done told on the bulk loop why the copy failed, or nothing once it is whole and durable
   */
  Download(
      World world,
      CopyProtocol protocol,
      RpcPeer donor,
      Path target,
      Consumer<Optional<String>> done) {
    this.world = world;
    this.protocol = protocol;
    this.donor = donor;
    this.target = target;
    this.done = done;
    copied = world.metrics().counter("tallyway_raft_copied_bytes_total", "State copied from peers");
  }

  void start(long neededCommand) {
    call(
        protocol.offer(),
        new CopyProtocol.Need(neededCommand),
        OFFER_TIMEOUT,
        answer -> {
          offer = Decoder.parse(answer, CopyProtocol.Offer::decode);
          var files = new IncomingFiles(target, world.disk(), offer.items());
          nextChunkNanos = world.bulkLoop().nanoTime();
          onMover(files::create, () -> requestMore(files));
        });
  }

  private void requestMore(IncomingFiles files) {
    while (!finished && !throttled && inFlight < CHUNKS_IN_FLIGHT && item < offer.items().size()) {
      long left = offer.items().get(item).size() - offset;
      long wait = nextChunkNanos - world.bulkLoop().nanoTime();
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
                  requestMore(files);
                });
      } else {
        request(
            files,
            new CopyProtocol.Chunk(
                offer.id(), item, offset, (int) Math.min(left, CopyProtocol.CHUNK_BYTES)));
      }
    }
    if (!finished && inFlight == 0 && item == offer.items().size()) {
      onMover(files::makeDurable, () -> finish(Optional.empty()));
    }
  }

  private void request(IncomingFiles files, CopyProtocol.Chunk chunk) {
    inFlight++;
    offset += chunk.length();
    long cost = TimeUnit.SECONDS.toNanos(chunk.length()) / world.tuning().copyBytesPerSecond();
    nextChunkNanos = Math.max(nextChunkNanos + cost, world.bulkLoop().nanoTime());
    call(
        protocol.read(),
        chunk,
        CHUNK_TIMEOUT,
        answer -> {
          if (answer.length != chunk.length() + Integer.BYTES
              || ByteBuffer.wrap(answer).getInt(chunk.length()) != chunk.checksum(answer)) {
            throw new InvalidException("a chunk failed its checksum");
          }
          onMover(
              () -> files.write(chunk, answer),
              () -> {
                inFlight--;
                copied.add(chunk.length());
                requestMore(files);
              });
        });
  }

  private void call(RpcMethod method, Wire question, Duration timeout, Consumer<byte[]> answered) {
    donor.call(
        method,
        question.toBytes(),
        timeout,
        result -> {
          try {
            switch (result) {
              case RpcResult.Reply(byte[] body) -> {
                if (!finished) {
                  answered.accept(body);
                }
              }
              case RpcResult.NotDone(String why) -> finish(Optional.of(why));
              case RpcResult.Unknown(String why) -> finish(Optional.of(why));
            }
          } catch (InvalidException e) {
            finish(Optional.of(String.valueOf(e.getMessage())));
          }
        });
  }

  private void onMover(FileWork.Task work, Runnable then) {
    world
        .mover()
        .execute(
            () -> {
              FileWork.orHalt("store a peer's state", work);
              world.bulkLoop().execute(then);
            });
  }

  private void finish(Optional<String> failure) {
    if (!finished) {
      finished = true;
      donor.send(protocol.release(), new byte[0]);
      done.accept(failure);
    }
  }
}
