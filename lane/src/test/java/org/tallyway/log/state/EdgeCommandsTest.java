package org.tallyway.log.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallyway.archive.Archive;
import org.tallyway.archive.Salvage;
import org.tallyway.log.book.AmountCipher;
import org.tallyway.log.book.BatchStanding;
import org.tallyway.log.book.Handling;
import org.tallyway.log.book.Stamp;
import org.tallyway.log.clearing.Amount;
import org.tallyway.log.clearing.ClearingCommand;
import org.tallyway.log.ids.IdKey;
import org.tallyway.log.ids.IdSizes;
import org.tallyway.log.ids.IdWorld;
import org.tallyway.log.ids.RowMarks;
import org.tallyway.log.store.Bookkeeper;
import org.tallyway.log.store.LaneStore;
import org.tallyway.objects.LocalFolder;
import org.tallyway.objects.StoredObjects;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.payment.Run;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.store.DiskDirectory;
import org.tallyway.runtime.store.RocksKeyValue;
import org.tallyway.testkit.EdgeValues;

/**
 * A lane's commands are its leader's own, and carry what callers, gateways and other lanes have
 * said. None may halt a replica, or leave it a disk that it cannot open.
 */
class EdgeCommandsTest {
  private static final int SEEDS = Integer.getInteger("tallyway.edge.seeds", 40);
  private static final int COMMANDS = 200;
  private static final SigningKey KEY = SigningKey.generate(new SplittableRandom(1));
  private static final Body BODY =
      new Body(Hash.ZERO, Bytes.wrap(new byte[Body.SALT_BYTES]), Bytes.wrap(new byte[1]));

  private final Set<Class<?>> taken = new HashSet<>();
  private Object last = "";

  @Test
  void noCommandsHaltAReplica(@TempDir Path directory) throws IOException {
    Map<String, String> halts = new TreeMap<>();
    for (int seed = 0; seed < SEEDS; seed++) {
      Path own = Files.createDirectory(directory.resolve("seed-" + seed));
      LaneMachine machine = open(own.resolve("live"));
      try {
        run(machine, new SplittableRandom(seed));
        awaited(machine.persist());
        machine.close();
        open(own.resolve("live")).close();
      } catch (RuntimeException | AssertionError halt) {
        Throwable cause = halt.getCause() == null ? halt : halt.getCause();
        halts.putIfAbsent(
            cause
                + " "
                + Stream.of(cause.getStackTrace())
                    .limit(7)
                    .map(f -> f.getFileName() + ":" + f.getLineNumber())
                    .toList(),
            "seed " + seed + ", " + last.getClass().getSimpleName());
        machine.abandon();
      }
    }

    assertThat(halts).isEmpty();
    assertThat(taken).containsAll(kindsOf(Command.class).toList());
  }

  private static void awaited(CompletableFuture<?> step) {
    var _ = step.orTimeout(20, java.util.concurrent.TimeUnit.SECONDS).join();
  }

  private static Stream<Class<?>> kindsOf(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses()).flatMap(EdgeCommandsTest::kindsOf)
        : Stream.of(type);
  }

  private void run(LaneMachine machine, SplittableRandom random) {
    var window = new ReservedWindow(0, 0, Hash.ZERO, KEY.publicKey(), 1, 0, 0);
    long index = 0;
    for (Command first :
        List.of(
            new Command.BeginJournal(Hash.ZERO),
            new Command.Agree(Terms.NONE.with(machine.keysToOffer(List.of(KEY)))),
            new Command.Steer(List.of(window), 0, Grant.NONE))) {
      machine.apply(++index, first.toBytes());
    }
    EdgeValues edges = edgesFor(machine, random);
    List<Class<?>> all = kindsOf(Command.class).toList();
    // A few kinds at a time get further than all at once.
    List<Class<?>> kinds =
        Stream.concat(
                Stream.of(Command.IssueTracked.class),
                Stream.<Class<?>>generate(() -> edges.oneOf(all)).limit(6))
            .toList();
    for (int tries = 0; tries < COMMANDS; tries++) {
      byte[] bytes;
      try {
        var command = (Command) edges.of(edges.oneOf(kinds));
        bytes = command.toBytes();
        machine.check(bytes);
        last = command;
      } catch (InvalidException unwritable) {
        continue;
      }
      awaited(machine.prepare(bytes));
      machine.apply(++index, bytes);
      taken.add(last.getClass());
    }
  }

  private static EdgeValues edgesFor(LaneMachine machine, SplittableRandom random) {
    var edges = new EdgeValues(random);
    AmountCipher cipher = machine.store().amountKeys().shared().orElseThrow();
    edges.making(PublicKey.class, KEY::publicKey);
    edges.making(Body.class, () -> BODY);
    // The leader's own clock gives these, and no caller.
    edges.making(Stamp.class, () -> Stamp.at(edges.oneOf(List.of(0L, 1L, 1L << 42))));
    edges.making(IdKey.class, () -> IdKey.of(Hash.random(random)));
    edges.making(RowMarks.class, RowMarks::new);
    edges.making(Terms.class, () -> Terms.NONE.with("a", edges.of(BankTerms.class)));
    edges.making(Run.class, () -> new Run(0, edges.number()));
    edges.making(
        Command.Issue.class,
        () ->
            new Command.Issue(0, machine.store().ids().completeBelow(), edges.listOf(Draft.class)));
    edges.making(
        Command.Bar.class,
        () -> new Command.Bar(machine.store().ids().completeBelow(), edges.listOf(IdKey.class)));
    edges.making(
        Command.IssueTracked.class,
        () -> {
          Command.Issue issue = edges.of(Command.Issue.class);
          int count = issue.drafts().size();
          List<Amount> amounts =
              Stream.generate(
                      () -> new Amount("EUR", Math.clamp(edges.number(), 1, Decoder.MAX_NUMBER)))
                  .limit(count)
                  .toList();
          return new Command.IssueTracked(
              issue,
              edges.of(Stamp.class),
              Stream.generate(() -> edges.of(Handling.class)).limit(count).toList(),
              cipher.encrypt(out -> out.put(Hash.ZERO).list(amounts)));
        });
    edges.making(
        Command.Encrypted.class,
        () -> {
          Command.ForBook news = edges.of(Command.ForBook.class);
          machine.check(news.toBytes());
          return Command.Encrypted.of(news, cipher);
        });
    edges.making(
        Command.Restore.Run.class,
        () ->
            new Command.Restore.Run(
                machine.nextSlot(),
                edges.of(Stamp.class),
                List.of(edges.of(Draft.class)),
                List.of(edges.of(Handling.class))));
    edges.making(
        ClearingCommand.class,
        () ->
            random.nextBoolean()
                ? new ClearingCommand.Turn(
                    machine.clearing().turns(), "a", edges.of(BatchStanding.class))
                : ClearingCommand.Release.of(
                    machine.clearing().steps(),
                    edges.number(),
                    Stream.generate(
                            () ->
                                new ClearingCommand.Release.Row(
                                    edges.number(),
                                    "a",
                                    new Amount(
                                        "EUR", Math.clamp(edges.number(), 1, Decoder.MAX_NUMBER)),
                                    random.nextBoolean()))
                        .limit(2)
                        .toList(),
                    cipher));
    edges.making(Command.Steer.class, () -> new Command.Steer(List.of(), 0, edges.of(Grant.class)));
    return edges;
  }

  private static LaneMachine open(Path directory) {
    var store =
        new LaneStore(
            Salvage.IndexPlace.onDisk(directory.resolve(LaneStore.IDS), RocksKeyValue.Memory.SMALL),
            new IdWorld(
                0,
                IdSizes.USUAL,
                new DiskDirectory(directory.resolve(LaneStore.FINGERPRINTS)),
                StoredObjects.localOnly(
                    LocalFolder.open(directory.resolveSibling(LocalFolder.NAME))),
                Runnable::run),
            new DiskDirectory(directory.resolve(LaneStore.JOURNAL)),
            sealers -> Archive.openOnDisk(0, directory.resolve(LaneStore.ARCHIVE), sealers),
            Bookkeeper::of,
            new LaneStore.Writers(
                Runnable::run, Runnable::run, Runnable::run, Runnable::run, Runnable::run));
    return new LaneMachine(store, 64, 1, () -> List.of(KEY.seed()));
  }
}
