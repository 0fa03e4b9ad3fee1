package org.tallyway.log.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.tallyway.archive.Archive;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.StatusFeed;
import org.tallyway.client.watch.WatchCover;
import org.tallyway.log.LogCore;
import org.tallyway.log.recovery.WriteOffs;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.runtime.NodeContext;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.HttpClient;

/**
 * Keeps a lane's last replicas running after SIGTERM for as long as no watch could answer demands
 * in their place. Only SIGKILL ends that, as a service manager sends it after its own time limit.
 * Used on the thread that stops the node.
 */
final class LastToAnswer {
  private static final Duration PAUSE = Duration.ofMillis(100);

  /** A watch is a moment behind the last seal. */
  private static final Duration BEFORE_WARNING = Duration.ofSeconds(3);

  /** After this it is worth asking whether the board still runs. */
  private static final Duration BOARDS_SILENCE = Duration.ofSeconds(1);

  /** For a board whose nodes run, and so may only be changing their leader. */
  private static final Duration BOARDS_LONG_SILENCE = Duration.ofSeconds(10);

  private static final Duration CONNECTING = Duration.ofSeconds(1);

  private static final String LEAVING =
      "WARNING: The board has been silent for 10 s, so this node stops, though no watch was seen that can answer this lane's demands. Start a watch or the lane before the board goes on.";

  private static final String WARNING =
      "WARNING: No watch was seen that can answer this lane's demands, so this node goes on running, since one demand could take the bond. It stops once a watch can, or a replica has started again. SIGKILL stops it at that risk.";

  private final NodeContext context;
  private final LogCore core;
  private final BoardApi board;
  private final HttpClient http;

  LastToAnswer(NodeContext context, LogCore core, BoardApi board, HttpClient http) {
    this.context = context;
    this.core = core;
    this.board = board;
    this.http = http;
  }

  /** Blocks. */
  void stayWhileNeeded() {
    long began = System.nanoTime();
    long probeAt = began;
    boolean warned = false;
    CompletableFuture<Boolean> covered = completedFuture(false);
    for (Optional<Status> status = need(BOARDS_LONG_SILENCE);
        status.isPresent();
        status = need(BOARDS_LONG_SILENCE)) {
      // So a deployment that is stopped all at once is not held up.
      if (need(BOARDS_SILENCE).isEmpty() && System.nanoTime() - probeAt >= 0) {
        if (!boardRuns()) {
          return;
        }
        probeAt = System.nanoTime() + BOARDS_SILENCE.toNanos();
      }
      if (covered.isDone()) {
        if (covered.join()) {
          return;
        }
        covered = ask(status.get());
      }
      if (!warned && System.nanoTime() - began >= BEFORE_WARNING.toNanos()) {
        warned = true;
        // The logger's own shutdown hook has closed it by now.
        System.err.println(WARNING);
      }
      LockSupport.parkNanos(PAUSE.toNanos());
    }
    if (warned && need(StatusFeed.UNKNOWN_AGE).isPresent()) {
      System.err.println(LEAVING);
    }
  }

  /** Whether a quorum of its nodes takes connections, as even a stalled one does. */
  private boolean boardRuns() {
    List<CompletableFuture<Boolean>> tries =
        context.trust().nodes(Role.BOARD).stream()
            .map(
                node ->
                    CompletableFuture.supplyAsync(
                        () -> listens(node.peerAddress()), Thread::startVirtualThread))
            .toList();
    return tries.stream().filter(CompletableFuture::join).count() >= Genesis.QUORUM;
  }

  private static boolean listens(Address address) {
    try (var socket = new Socket()) {
      socket.connect(
          new InetSocketAddress(address.host(), address.port()), (int) CONNECTING.toMillis());
      return true;
    } catch (IOException unreachable) {
      return false;
    }
  }

  private Optional<Status> need(Duration silence) {
    return CompletableFuture.supplyAsync(
            () -> core.safeStop().statusIfLastToAnswer(silence), context.loop())
        .join();
  }

  /** On a thread of its own, since it may wait for a board that has just gone. */
  private CompletableFuture<Boolean> ask(Status status) {
    return CompletableFuture.supplyAsync(() -> isCovered(status), Thread::startVirtualThread)
        .exceptionally(_ -> false);
  }

  private boolean isCovered(Status status) {
    Archive archive = core.lane().archive().orElseThrow();
    var lane =
        new WatchCover.Need(
            archive.lane(),
            OptionalLong.of(archive.countsFrom()),
            () -> WriteOffs.runsIn(archive.writtenOff().runs()));
    return new WatchCover(board, status).uncovered(List.of(lane), context.trust(), http).isEmpty();
  }
}
