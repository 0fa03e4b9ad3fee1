package org.tallyway.sandbox.bank;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.tallyway.runtime.Health;
import org.tallyway.runtime.NodeContext;
import org.tallyway.runtime.RunningNode;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.store.AppendFile;
import org.tallyway.runtime.store.DiskAppendFile;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.runtime.store.RocksKeyValue;

/** Runs all the sandbox's banks as one process. */
public final class BankNode {

  private BankNode() {}

  public static RunningNode start(NodeContext context) {
    NodeConfig config = context.config();
    Path data = config.dataDir();
    try {
      Files.createDirectories(data);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    AppendFile journal = DiskAppendFile.openJournal(data.resolve("journal"));
    AppendFile returns = DiskAppendFile.openJournal(data.resolve("returns"));
    KeyValue index = RocksKeyValue.open(data.resolve("index"));
    Executor clerk = context.newWorker("bank-clerk");
    var books = new Books(journal, index, clerk);
    context
        .metrics()
        .gauge(
            "tallyway_bank_transfers",
            "Transfers executed, repeats included.",
            () -> (double) books.executionCount());

    var loops = new ArrayList<>(List.of(context.loop()));
    while (loops.size() < context.frontLoops()) {
      loops.add(context.newLoop("bank-" + loops.size()));
    }
    var routes =
        new BankRoutes(
            config.trust().bankNames(), books, returns, context.newWorker("bank-reader"));
    context.onTrustChange(trust -> trust.bankNames().forEach(routes::open));
    context.trust().bankNames().forEach(routes::open);
    context.serveHttp(Token.SANDBOX, () -> new Health(true, false), routes::addTo, loops);
    return () -> {
      CompletableFuture.runAsync(
              () -> {
                index.close();
                journal.close();
                returns.close();
              },
              clerk)
          .join();
    };
  }
}
