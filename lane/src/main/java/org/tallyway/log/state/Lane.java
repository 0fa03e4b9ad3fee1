package org.tallyway.log.state;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallyway.archive.Archive;
import org.tallyway.archive.pack.ColdRead;
import org.tallyway.log.book.AmountCipher;
import org.tallyway.log.book.AmountKeys;
import org.tallyway.log.book.Book;
import org.tallyway.log.book.StoredBook;
import org.tallyway.log.clearing.Stops;
import org.tallyway.log.store.LaneStore;
import org.tallyway.log.store.LaneStores;
import org.tallyway.replication.Outcome;
import org.tallyway.replication.Replica;
import org.tallyway.replication.Replication;
import org.tallyway.replication.StateMachine;
import org.tallyway.runtime.Halt;
import org.tallyway.runtime.Loop;

/** This node's replica of one lane, whose machine is replaced when its files are repaired. */
public final class Lane {

  /** A store forgets the flaws that a failed rebuild has met once it is opened again. */
  private static final Duration TIME_TO_MEND = Duration.ofSeconds(30);

  /** How the lane stands with the board, which only its windows' keeper knows. */
  public interface Guard {
    /** See {@link Lane#isWhole}. Any thread. */
    boolean isWhole();

    /** See {@link Lane#whenLasting}. On the loop. */
    CompletableFuture<Boolean> whenLasting(LaneMachine machine);
  }

  private final int number;
  private final Loop loop;

  private final Replica<List<Fate>> replica;
  private volatile @Nullable LaneMachine newest;
  private volatile Cession formerCession = Cession.NONE;
  private volatile Runnable onSeal = () -> {};
  private volatile Runnable onLeading = () -> {};
  private volatile Optional<Guard> guard = Optional.empty();

  /** {@code recentIds}, a power of two, is how many of the newest ids are kept in memory. */
  public Lane(
      int number,
      Operator operator,
      Loop loop,
      Replication replication,
      LaneStores stores,
      int recentIds) {
    this.number = number;
    this.loop = loop;

    replica =
        replication.open(
            new StateMachine.Factory<List<Fate>>() {
              @Override
              public CompletableFuture<?> prepare(Path directory) {
                return stores.prepare(directory);
              }

              @Override
              public LaneMachine open(Path directory) {
                return machineOn(stores.open(directory), operator, recentIds);
              }
            },
            new Replica.Listener() {
              @Override
              public void leadershipGained() {
                onLeading.run();
              }
            });
  }

  private LaneMachine machineOn(LaneStore store, Operator operator, int recentIds) {
    store.listen(() -> loop.execute(() -> onSeal.run()), this::reportDamage, this::reportFlaw);
    int foundingLanes = operator.genesis().lanes();
    var machine =
        new LaneMachine(
            store, recentIds, number < foundingLanes ? foundingLanes : 0, operator::secrets);
    formerCession = cession();
    newest = machine;
    loop.execute(() -> reportOpening(store));
    return machine;
  }

  private void reportOpening(LaneStore store) {
    // A flaw that is mended at once is still counted, so that someone checks the disk.
    store
        .archive()
        .mended()
        .ifPresent(
            damage -> {
              replica.reportFlaw(damage);
              replica.reportMended();
            });
    if (store.hasDamageAside()) {
      replica.reportFlaw("a part of an index cannot be read");
    }
  }

  public int number() {
    return number;
  }

  /** See {@link AmountKeys#shared}. Any thread. */
  public Optional<AmountCipher> amountCipher() {
    return machine().flatMap(machine -> machine.store().amountKeys().shared());
  }

  public Replica<List<Fate>> replica() {
    return replica;
  }

  /** Until it has one, the lane is not whole. */
  public void guardWith(Guard keeper) {
    guard = Optional.of(keeper);
  }

  /**
   * Whether the board has been heard, and shows no work on the lane that this replica lacks. A lane
   * that is not whole may be on old disks, so it must decide nothing. Any thread.
   */
  public boolean isWhole() {
    return guard.filter(Guard::isWhole).isPresent();
  }

  /** Whether this replica may act and speak for the lane. Any thread. */
  public boolean leadsWhole() {
    return replica.leading() && isWhole();
  }

  /**
   * The way to change the book or the terms. It takes nothing unless the lane is whole, since that
   * would come before all that a catch-up has yet to put back. On the loop.
   */
  public CompletableFuture<Outcome<List<Fate>>> submit(byte[] command) {
    return isWhole()
        ? replica.submit(command)
        : CompletableFuture.completedFuture(new Outcome.NotLeader<>(Optional.empty()));
  }

  /** The same for {@link Replica#submitInOrder}. */
  public CompletableFuture<Boolean> submitInOrder(List<byte[]> commands) {
    return isWhole() ? replica.submitInOrder(commands) : CompletableFuture.completedFuture(false);
  }

  /**
   * Completes on the loop with whether all that this leader has applied may be told: a lane that is
   * restored from before it will catch up, or stay stopped. Any thread.
   */
  public CompletableFuture<Boolean> whenLasting() {
    return CompletableFuture.completedFuture(true).thenComposeAsync(this::whenLastingIf, loop);
  }

  /** The same for all that any leader has applied. */
  public CompletableFuture<Boolean> whenCurrentAndLasting() {
    return CompletableFuture.completedFuture(replica)
        .thenComposeAsync(Replica::awaitCurrent, loop)
        .thenComposeAsync(this::whenLastingIf, loop);
  }

  private CompletableFuture<Boolean> whenLastingIf(boolean current) {
    return machine()
        .filter(_ -> current && isWhole())
        .flatMap(machine -> guard.map(keeper -> keeper.whenLasting(machine)))
        .orElse(CompletableFuture.completedFuture(false));
  }

  /** Empty while the replica is catching up or being repaired. Any thread. */
  public Optional<LaneMachine> machine() {
    return replica.serving() ? Optional.ofNullable(newest) : Optional.empty();
  }

  /**
   * The store, while the replica serves or lacks counts. Catching up may wait for those counts, and
   * they for entries. Use it only to put checked history back. It may be closed. Any thread.
   */
  public Optional<LaneStore> storeToMend() {
    return Optional.ofNullable(newest)
        .map(LaneMachine::store)
        .filter(store -> replica.serving() || store.archive().repair().lacksCounts());
  }

  /** The widest that this replica has seen, even while a repair has set it back. Any thread. */
  public Cession cession() {
    LaneMachine machine = newest;
    return machine == null ? formerCession : formerCession.orWider(machine.cession());
  }

  /**
   * Reads the book as of every command applied so far, and then the store, on {@code reader}. The
   * answer is empty if this replica cannot read its files now. Any thread.
   */
  public <T, U> CompletableFuture<Optional<U>> consult(
      Function<Book, T> query, BiFunction<LaneStore, T, U> read, Executor reader) {
    return ask(store -> store.consult(query), read, reader);
  }

  /** The same for a caller's question, which must keep no writer from its work. */
  public <T, U> CompletableFuture<Optional<U>> readBook(
      Function<StoredBook, T> query, BiFunction<LaneStore, T, U> read, Executor reader) {
    return ask(store -> store.readBook(query, reader), read, reader);
  }

  private <T, U> CompletableFuture<Optional<U>> ask(
      Function<LaneStore, CompletableFuture<Optional<T>>> query,
      BiFunction<LaneStore, T, U> read,
      Executor reader) {
    var answer = new CompletableFuture<Optional<U>>();
    Consumer<LaneStore> asking =
        store ->
            query
                .apply(store)
                .thenAccept(
                    found ->
                        reader.execute(
                            () ->
                                readOrReport(
                                        () ->
                                            found.flatMap(
                                                value ->
                                                    store.read(() -> read.apply(store, value))),
                                        reader)
                                    .thenAccept(answer::complete)));
    loop.execute(
        () ->
            machine()
                .map(LaneMachine::store)
                .ifPresentOrElse(asking, () -> answer.complete(Optional.empty())));
    return answer;
  }

  /**
   * A read that meets a bug halts nothing, since each later leader would meet the same payout. A
   * failing disk or a lack of memory does.
   */
  private static <U> CompletableFuture<Optional<U>> readOrReport(
      Supplier<Optional<U>> read, Executor reader) {
    return CompletableFuture.completedFuture(read)
        .thenCompose(its -> ColdRead.RECEIPTS.run(its, reader))
        .exceptionally(
            thrown -> {
              Throwable failure =
                  thrown instanceof CompletionException ? thrown.getCause() : thrown;
              if (failure instanceof Error || failure instanceof UncheckedIOException) {
                throw Halt.because("a read of the lane failed", failure);
              }
              System.getLogger(Lane.class.getName())
                  .log(System.Logger.Level.ERROR, "A read of the lane failed.", failure);
              return Optional.empty();
            });
  }

  /** The machine's archive, on the same terms. */
  public Optional<Archive> archive() {
    return machine().map(machine -> machine.store().archive());
  }

  /** The archive that was opened last, even while the replica is not serving. It may be closed. */
  public Optional<Archive> newestArchive() {
    return Optional.ofNullable(newest).map(machine -> machine.store().archive());
  }

  /**
   * The first slot that this replica's log cannot have filled, even if all of it is committed.
   * Empty if its files cannot tell. On the loop.
   */
  public CompletableFuture<Optional<Long>> slotAfterLog() {
    LaneMachine machine = newest;
    if (machine == null) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    long applied = machine.nextSlot();
    return replica
        .unapplied()
        .thenApply(tail -> tail.map(commands -> SlotBound.after(applied, commands)));
  }

  /** The terms of the machine that was opened last, even while the replica is not serving. */
  public Optional<Terms> newestTerms() {
    return Optional.ofNullable(newest).map(LaneMachine::terms);
  }

  /** Its stops, on the same terms. */
  public Optional<Stops> newestStops() {
    return Optional.ofNullable(newest).map(machine -> machine.clearing().stops());
  }

  /** How many accounts have a sealed entry, or 0 while there is no machine. */
  public long accounts() {
    return archive().map(Archive::subjects).orElse(0L);
  }

  /** See {@link LaneStore#isImpaired}. It holds until the files have been replaced. Any thread. */
  public boolean isImpaired() {
    LaneMachine machine = newest;
    return machine != null && machine.store().isImpaired();
  }

  /** See {@link LaneStore#giveUpIfImpaired}. Any thread. */
  public void giveUpIfImpaired() {
    Optional.ofNullable(newest).ifPresent(machine -> machine.store().giveUpIfImpaired());
  }

  /**
   * Has a serving replica go on from its durable point, with damage set aside. If that cannot help,
   * it first rebuilds its index of ids. On the loop.
   */
  public void reopen() {
    machine()
        .ifPresent(
            machine -> {
              if (machine.store().needsNewIndex()) {
                machine
                    .rebuildIndex()
                    .ifPresent(
                        done ->
                            done.thenAcceptAsync(
                                rebuilt ->
                                    loop.schedule(
                                        rebuilt ? Duration.ZERO : TIME_TO_MEND,
                                        () -> reopen(machine)),
                                loop));
              } else {
                reopen(machine);
              }
            });
  }

  private void reopen(LaneMachine impaired) {
    if (machine().filter(impaired::equals).isPresent()) {
      impaired.store().setDamageAside();
      replica.reopen();
    }
  }

  /** Has this replica's files replaced by a peer's. Any thread. */
  public void reportDamage(String detail) {
    replica.reportDamage(detail);
  }

  /** Says that a read of history failed its checksum. The replica goes on sealing. Any thread. */
  public void reportFlaw(String detail) {
    replica.reportFlaw(detail);
  }

  /** Sets what runs on the loop whenever this replica has begun to lead. */
  public void onLeading(Runnable listener) {
    onLeading = listener;
  }

  /** Sets what runs on the loop whenever this replica has computed a seal. */
  public void onSeal(Runnable listener) {
    onSeal = listener;
  }
}
