package org.tallyway.archive.pack;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.tallyway.archive.loss.Loss;
import org.tallyway.objects.ObjectWriter;
import org.tallyway.objects.Search;
import org.tallyway.objects.StoredObjects;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.store.ObjectId;
import org.tallyway.runtime.store.ObjectRead;

/**
 * One try at putting an object together block by block: from this node's copy, the stores, the
 * other replicas and the watches' entries. What is then left is lost. It keeps what it has got, so
 * a bad block costs no other. See journal/lost-objects.md.
 */
public final class ObjectRepair {
  /** A quarter of the requests that a store may have at once for demands. */
  private static final int BLOCKS_AT_ONCE = 32;

  /** What the watches have of a block. Its future never fails. */
  public interface Refill {
    /** Empty if each has answered that it lacks some of its entries, or is {@link #isUnsure}. */
    CompletableFuture<Optional<Bytes>> of(BlockSpan block);

    /** Whether one may have a block that it has not given. */
    boolean isUnsure();
  }

  /**
   * @param lacking the blocks that nobody has given, and that are not written off
   * @param mayBeElsewhere whether a store or a replica that may have one of them has not answered
   * @param remade the line to record, once all else of an object with written-off blocks is sound
   */
  public record Result(
      List<BlockSpan> lacking,
      boolean mayBeElsewhere,
      boolean watchWasSilent,
      Optional<Loss.Remade> remade) {
    public static final Result UNKNOWN = new Result(List.of(), true, false, Optional.empty());
    private static final Result SOUND = new Result(List.of(), false, false, Optional.empty());
  }

  private final BadObjects owner;
  private final StoredObjects objects;
  private final int number;
  private final ObjectRow row;
  private final List<ObjectId> copies;
  private final List<BlockSpan> blocks;
  private final Optional<BlockSpan> unread;

  /**
   * @param unread the block that could not be read, unless more is known to be wrong
   */
  ObjectRepair(
      BadObjects owner,
      int number,
      ObjectRow row,
      List<ObjectId> copies,
      List<BlockSpan> blocks,
      Optional<BlockSpan> unread) {
    this.owner = owner;
    this.number = number;
    this.row = row;
    this.copies = copies;
    this.blocks = blocks;
    this.unread = unread;
    objects = owner.home.objects();
  }

  /** Call it on a thread that may wait for the disk. The future fails only on a bug. */
  public CompletableFuture<Result> run(Refill watches) {
    return unread
        .map(this::canBeRead)
        .orElse(completedFuture(false))
        .thenCompose(
            readable -> {
              if (readable) {
                owner.noteSound(number);
                return completedFuture(Result.SOUND);
              }
              return new Pass(watches, blocks.stream().anyMatch(this::isWrittenOff)).run();
            });
  }

  /** After most failed reads, a store or a peer has only been away. */
  private CompletableFuture<Boolean> canBeRead(BlockSpan block) {
    return objects
        .read(
            copies.getFirst(),
            block.row().offset(),
            block.row().length(),
            bytes -> {
              InvalidException.require(block.fits(bytes), "a block has changed");
              return true;
            })
        .thenApply(ObjectRead.Found.class::isInstance);
  }

  private boolean isWrittenOff(BlockSpan block) {
    return owner.writtenOff.hasBlock(block.firstSlot());
  }

  private Optional<byte[]> onDisk(ObjectId copy, BlockSpan block) {
    return objects.local().read(copy, block.row().offset(), block.row().length())
            instanceof ObjectRead.Found<byte[]>(var bytes)
        ? Optional.of(bytes)
        : Optional.empty();
  }

  private CompletableFuture<Search> search(BlockSpan block) {
    Optional<Bytes> own =
        copies.stream()
            .flatMap(copy -> onDisk(copy, block).filter(block::fits).stream())
            .findFirst()
            .map(Bytes::wrap);
    CompletableFuture<Search> search = completedFuture(new Search(own, false, false));
    for (ObjectId copy : copies) {
      search =
          search.thenCompose(
              soFar ->
                  soFar.found().isPresent() || isWrittenOff(block)
                      ? completedFuture(soFar)
                      : objects
                          .search(copy, block.row().offset(), block.row().length(), block::fits)
                          .thenApply(soFar::or));
    }
    return search;
  }

  /** Goes through the blocks in order. Its steps run on workers, one at a time. */
  private final class Pass {
    private final Refill watches;
    private final Optional<ObjectWriter> copy;
    private final boolean hasRoom = objects.hasRoomFor(row.size());
    private final List<BlockSpan> lacking = new ArrayList<>();
    private boolean mayBeElsewhere;
    private boolean hasGained;
    private boolean hasZeros;
    private boolean awaitsStore;

    /** A lost object is looked at again and again, so a pass writes only once it has cause. */
    Pass(Refill watches, boolean writes) {
      this.watches = watches;
      copy = writes && hasRoom ? Optional.of(objects.local().create()) : Optional.empty();
    }

    CompletableFuture<Result> run() {
      owner.readAlsoFrom(number, copy);
      return from(0)
          .thenApply(_ -> mustWrite() ? Optional.<Result>empty() : Optional.of(conclude()))
          .whenComplete(
              (_, _) -> {
                owner.readAlsoFrom(number, Optional.empty());
                copy.ifPresent(ObjectWriter::close);
              })
          .thenCompose(
              result ->
                  result
                      .map(CompletableFuture::completedFuture)
                      .orElseGet(() -> new Pass(watches, true).run()));
    }

    private boolean mustWrite() {
      return hasGained && copy.isEmpty() && hasRoom;
    }

    private CompletableFuture<Void> from(int first) {
      if (first >= blocks.size() || awaitsStore || mustWrite()) {
        return completedFuture(null);
      }
      CompletableFuture<Void> taken = completedFuture(null);
      for (BlockSpan block :
          blocks.subList(first, Math.min(blocks.size(), first + BLOCKS_AT_ONCE))) {
        CompletableFuture<Search> search = search(block);
        taken =
            taken
                .thenCompose(_ -> search)
                .thenComposeAsync(ended -> take(block, ended), objects.workers());
      }
      return taken.thenComposeAsync(_ -> from(first + BLOCKS_AT_ONCE), objects.workers());
    }

    private CompletableFuture<Void> take(BlockSpan block, Search search) {
      if (awaitsStore || mustWrite()) {
        return completedFuture(null);
      } else if (isWrittenOff(block)) {
        hasZeros = true;
        write(new byte[block.row().length()]);
        return completedFuture(null);
      } else if (search.found().isPresent()) {
        keep(block, search.found().get());
        return completedFuture(null);
      } else if (search.storeWasSilent() && copies.stream().noneMatch(objects.local()::has)) {
        // A store that is down is no loss, and no reason to copy its objects from a watch.
        awaitsStore = true;
        return completedFuture(null);
      }
      return watches
          .of(block)
          .thenAcceptAsync(
              rebuilt ->
                  rebuilt.ifPresentOrElse(its -> keep(block, its), () -> lack(block, search)),
              objects.workers());
    }

    private void keep(BlockSpan block, Bytes bytes) {
      hasGained |= onDisk(copies.getFirst(), block).filter(block::fits).isEmpty();
      write(bytes.array());
    }

    private void lack(BlockSpan block, Search search) {
      lacking.add(block);
      mayBeElsewhere |= search.storeWasSilent() || search.peerWasSilent();
      write(onDisk(copies.getFirst(), block).orElseGet(() -> new byte[block.row().length()]));
    }

    private void write(byte[] bytes) {
      copy.ifPresent(file -> file.write(bytes));
    }

    private Result conclude() {
      ObjectId listed = copies.getFirst();
      if (awaitsStore) {
        return Result.UNKNOWN;
      } else if (!lacking.isEmpty()) {
        owner.noteBad(number);
        copy.filter(_ -> hasGained).ifPresent(file -> file.finishAsDamagedCopyOf(listed));
        return new Result(
            List.copyOf(lacking), mayBeElsewhere, watches.isUnsure(), Optional.empty());
      }
      Optional<Hash> made = copy.map(file -> file.finish(listed.name()).hash());
      boolean isAwaited =
          owner.writtenOff.windowsToRemake().stream()
              .anyMatch(window -> window >= row.firstWindow() && window < row.endWindow());
      Optional<Loss.Remade> remade =
          made.filter(hash -> hasZeros && (isAwaited || !hash.equals(listed.hash())))
              .map(
                  hash -> new Loss.Remade(row.firstWindow(), row.endWindow(), listed.hash(), hash));
      if (remade.isEmpty() && (made.isPresent() || !hasGained)) {
        owner.noteSound(number);
      }
      return new Result(List.of(), false, false, remade);
    }
  }
}
