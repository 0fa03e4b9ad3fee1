package org.tallyway.replication.copy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.replication.machine.Applier;
import org.tallyway.replication.machine.StateDirectories;
import org.tallyway.replication.model.Anchor;
import org.tallyway.replication.world.Seat;
import org.tallyway.replication.world.World;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcRequest;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.runtime.store.FileWork;

/** Lends this node's files to peers. Its state lives on the bulk loop. */
public final class Donor {
  /** An export holds disk space, so one that nobody reads is dropped. */
  private static final Duration IDLE_LIMIT = Duration.ofMinutes(1);

  private static final class Loan {
    final long id;

    /** Not named after the id, since a late request can ask again for one that was released. */
    final Path root;

    /** Empty until the export is made. */
    List<CopyProtocol.Item> items = List.of();

    @Nullable String refusal;
    boolean used = true;

    Loan(long id, Path root) {
      this.root = root;
      this.id = id;
    }
  }

  private final Seat seat;
  private final World world;
  private final StateDirectories directories;
  private final Applier<?> applier;
  private final Predicate<Anchor> accept;
  private final Map<String, Loan> loans = new TreeMap<>();
  private long exports;

  /**
   * @param accept takes a copier's committed prefix, on the replica's loop, and says whether this
   *     node's state is sure to be of the same history
   */
  public Donor(
      Seat seat,
      World world,
      StateDirectories directories,
      Applier<?> applier,
      Predicate<Anchor> accept) {
    this.accept = accept;
    this.seat = seat;
    this.world = world;
    this.directories = directories;
    this.applier = applier;
  }

  public void start() {
    var protocol = CopyProtocol.of(seat.role());
    serve(protocol.offer(), request -> offer(request, false));
    serve(protocol.offerAny(), request -> offer(request, true));
    serve(protocol.read(), this::read);
    serve(protocol.release(), request -> release(request.caller()));
    world.bulkLoop().every(IDLE_LIMIT, this::releaseIdle);
  }

  private void serve(RpcMethod method, Consumer<RpcRequest> handler) {
    world
        .rpc()
        .serve(
            method,
            world.bulkLoop(),
            request -> {
              if (seat.lists(request.caller())) {
                handler.accept(request);
              } else {
                request.decline("the caller is not of this group");
              }
            });
  }

  private void offer(RpcRequest request, boolean evenFlawed) {
    var need = Decoder.parse(request.body(), CopyProtocol.Need::decode);
    Loan loan = loans.get(request.caller());
    if (loan == null || loan.id != need.id()) {
      release(request.caller());
      loan = new Loan(need.id(), directories.export(++exports));
      loans.put(request.caller(), loan);
      export(loan, need.prefix(), evenFlawed);
    }
    loan.used = true;
    if (loan.refusal == null) {
      request.reply(new CopyProtocol.Offer(loan.items).toBytes());
    } else {
      request.decline(loan.refusal);
    }
  }

  private void export(Loan loan, Anchor prefix, boolean evenFlawed) {
    Path root = loan.root;
    world
        .mover()
        .execute(
            () -> {
              FileWork.orHalt("create " + root, () -> Files.createDirectories(root));
              world
                  .loop()
                  .execute(
                      () -> {
                        if (accept.test(prefix) && (evenFlawed || applier.flaw().isEmpty())) {
                          applier.export(
                              root, prefix.lastCommand(), worked -> exported(loan, worked));
                        } else {
                          exported(loan, false);
                        }
                      });
            });
  }

  private void exported(Loan loan, boolean worked) {
    world
        .mover()
        .execute(
            () -> {
              List<CopyProtocol.Item> items = new ArrayList<>();
              FileWork.orHalt("list an export", () -> list(loan.root, items));
              world
                  .bulkLoop()
                  .execute(
                      () -> {
                        loan.items = items;
                        loan.refusal =
                            worked ? null : "its own state is damaged, too old or not yet admitted";
                        if (!loans.containsValue(loan)) {
                          delete(loan.root);
                        }
                      });
            });
  }

  private static void list(Path root, List<CopyProtocol.Item> items) throws IOException {
    for (Path path : FileTrees.walk(root)) {
      boolean directory = Files.isDirectory(path);
      items.add(
          new CopyProtocol.Item(
              root.relativize(path).toString(), directory, directory ? 0 : Files.size(path)));
    }
  }

  private void read(RpcRequest request) {
    var chunk = Decoder.parse(request.body(), CopyProtocol.Chunk::decode);
    Loan loan = loans.get(request.caller());
    if (loan == null || loan.id != chunk.offer() || chunk.item() >= loan.items.size()) {
      request.decline("the offer has lapsed");
      return;
    }
    loan.used = true;
    Path file = loan.root.resolve(loan.items.get(chunk.item()).name());
    world.mover().execute(() -> answer(request, file, chunk));
  }

  private static void answer(RpcRequest request, Path file, CopyProtocol.Chunk chunk) {
    ByteBuffer answer = ByteBuffer.allocate(chunk.length() + Integer.BYTES);
    try {
      if (FileWork.read(file, chunk.offset(), answer.slice(0, chunk.length())).remaining()
          < chunk.length()) {
        throw new IOException("it has shrunk");
      }
      request.reply(answer.putInt(chunk.length(), chunk.checksum(answer.array())).array());
    } catch (IOException e) {
      request.decline("it could not read " + file.getFileName() + ": " + e.getMessage());
    }
  }

  private void releaseIdle() {
    for (var loan : List.copyOf(loans.entrySet())) {
      if (loan.getValue().used) {
        loan.getValue().used = false;
      } else {
        release(loan.getKey());
      }
    }
  }

  private void release(String borrower) {
    Loan loan = loans.remove(borrower);
    // An export that is still being made is deleted when it is done.
    if (loan != null && !loan.items.isEmpty()) {
      delete(loan.root);
    }
  }

  private void delete(Path root) {
    world.mover().execute(() -> FileWork.orHalt("delete an export", () -> FileTrees.delete(root)));
  }
}
