package org.tallyway.migrate;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.tallyway.board.assembly.chain.Storage;
import org.tallyway.board.rules.Execution;
import org.tallyway.board.state.BoardStore;
import org.tallyway.board.state.Head;
import org.tallyway.board.state.MissingRecordException;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Level;
import org.tallyway.replication.StateMachine;
import org.tallyway.runtime.Halt;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.KeyValue;

/**
 * The board under Raft, at the first level. A command is a block, and its result is whether the
 * block counted.
 */
final class BoardMachine implements StateMachine<Boolean> {
  private static final System.Logger LOG = System.getLogger(BoardMachine.class.getName());

  private final Genesis genesis;
  private final Storage storage;
  private final Executor disk;
  private final KeyValue files;
  private final BoardStore store;
  private final BiConsumer<Head, byte[]> onBlock;

  BoardMachine(
      Genesis genesis,
      Storage storage,
      Path directory,
      Executor disk,
      BiConsumer<Head, byte[]> onBlock) {
    this.genesis = genesis;
    this.storage = storage;
    this.disk = disk;
    this.onBlock = onBlock;
    files = repairable(() -> storage.open(directory));
    try {
      store = repairable(() -> new BoardStore(files, genesis));
    } catch (RuntimeException unreadable) {
      files.close();
      throw unreadable;
    }
  }

  BoardStore store() {
    return store;
  }

  @Override
  public long appliedIndex() {
    return store.appliedIndex();
  }

  @Override
  public Boolean apply(long index, byte[] command) {
    if (store.head().level() >= Level.SECOND) {
      // The blocks after the one that raised the level are not Raft's to order.
      store.commit(store.at(store.head()), store.head(), index);
      return false;
    }
    // Passing over a block that newer nodes run would leave this one with a different state.
    Halt.check(
        command.length == 0 || command[0] <= Level.NEWEST,
        "a block has a newer format; upgrade this node");
    try {
      repairable(() -> Execution.run(store, command, index, genesis));
    } catch (InvalidException notTheNextBlock) {
      LOG.log(System.Logger.Level.WARNING, "Ignored a command: {0}", notTheNextBlock.getMessage());
      store.commit(store.at(store.head()), store.head(), index);
      return false;
    }
    onBlock.accept(store.head(), command);
    return true;
  }

  @Override
  public CompletableFuture<Void> persist() {
    return inBackground(files::flush);
  }

  @Override
  public CompletableFuture<Void> export(Path target) {
    return inBackground(() -> storage.export(files, target));
  }

  @Override
  public void close() {
    files.close();
  }

  private CompletableFuture<Void> inBackground(Runnable work) {
    return CompletableFuture.runAsync(
        () ->
            repairable(
                () -> {
                  work.run();
                  return true;
                }),
        disk);
  }

  private static <T> T repairable(Supplier<T> work) {
    try {
      return work.get();
    } catch (MissingRecordException damage) {
      throw new DamagedException(String.valueOf(damage.getMessage()), damage);
    }
  }
}
