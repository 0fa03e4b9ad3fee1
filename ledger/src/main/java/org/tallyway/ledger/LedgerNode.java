package org.tallyway.ledger;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.tallyway.client.board.marks.RosterMarks;
import org.tallyway.ledger.store.SpentDigest;
import org.tallyway.ledgerapi.AgreedPins;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.replication.CopyCheck;
import org.tallyway.replication.Replications;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.NodeContext;
import org.tallyway.runtime.RunningNode;
import org.tallyway.runtime.Standby;
import org.tallyway.runtime.config.ConfigException;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.store.Directory;
import org.tallyway.runtime.store.DiskDirectory;
import org.tallyway.runtime.store.FileWork;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.runtime.store.RocksKeyValue;

/** Runs one replica of one shard as a process. */
public final class LedgerNode {
  /** The file that {@code restore --force} leaves in a data directory, until its shard serves. */
  public static final String RESTORED_BY_FORCE = "RESTORED_BY_FORCE";

  private LedgerNode() {}

  public static RunningNode start(NodeContext context) {
    NodeConfig config = context.config();
    var pins = AgreedPins.of(context);
    Set<PublicKey> own = config.pinnedWatches();
    Path note = config.dataDir().resolve(RESTORED_BY_FORCE);
    Executor storeWorker = context.newWorker("ledger-store");
    Loop front = context.newLoop("ledger-front");
    Supplier<List<String>> board =
        () -> context.trust().nodes(Role.BOARD).stream().map(Node::name).toList();
    var ledger =
        new Ledger(
            Ledger.Shard.of(config.group(), context::trust, sharedSecret(config)),
            new Ledger.World(
                config.name(),
                context.loop(),
                front,
                context.rpc(),
                Replications.checkingCopies(
                    context,
                    context.loop(),
                    CopyCheck.STORES.digesting(LedgerNode::digestOf),
                    new RosterMarks(
                        context.loop(), context.rpc(), board, Role.LEDGER, config.group())),
                RocksKeyValue::open,
                storeWorker,
                earlyReceiptsIn(config.dataDir()),
                () ->
                    Pins.of(context.trust().nodes(Role.WATCH), own, pins::counts, pins::isRuledOut),
                board,
                new SecureRandom(),
                context.metrics()),
            Files.exists(note));
    var _ =
        ledger
            .served()
            .thenRunAsync(
                () -> FileWork.orHalt("delete " + note, () -> Files.deleteIfExists(note)),
                storeWorker);
    pins.serve(front, ledger.replica()::voters);
    Pinner.serve(context, pins::counts);
    Standby.warmUp(
        context, () -> !ledger.replica().leading(), standby -> WarmUp.run(context, standby));
    context.serveHttp(
        Token.ADMIN, ledger::health, new ShardRoutes(ledger, () -> context.trust().lanes())::addTo);
    return ledger::close;
  }

  /** The payment side's account key. The genesis names it, so every replica has the same. */
  private static Hash sharedSecret(NodeConfig config) {
    SigningKey key = config.accountKey();
    if (config
        .trust()
        .genesis()
        .account(config.trust().paymentSide())
        .filter(account -> account.key().equals(key.publicKey()))
        .isEmpty()) {
      throw new ConfigException(
          config.files().accountKey(),
          "it is not the payment side's key, under which the ledger encrypts amounts",
          "Copy it from the payment side's directory.");
    }
    return key.seed();
  }

  /** No peer has these files, so what is still readable of a damaged one is kept. */
  static Directory earlyReceiptsIn(Path dataDir) {
    return DiskDirectory.mendingHeaders(dataDir.resolve(Ledger.EARLY_RECEIPTS));
  }

  private static Hash digestOf(Path copy) {
    try (KeyValue store = RocksKeyValue.open(copy.resolve(LedgerMachine.STORE))) {
      return SpentDigest.of(store);
    }
  }
}
