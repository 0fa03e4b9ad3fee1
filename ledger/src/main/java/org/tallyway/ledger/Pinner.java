package org.tallyway.ledger;

import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.tallyway.ledgerapi.LedgerMethods;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.statement.Pinning;
import org.tallyway.protocol.statement.WatchWord;
import org.tallyway.runtime.NodeContext;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.RpcRequest;

/** Gives each pinned watch the {@link Pinning} by which a worker can tell that it is one. */
record Pinner(NodeContext node, SigningKey accountKey, Predicate<PublicKey> pinned) {
  /** A watch of 0.2.0 asks once a minute. The second minute is for a clock that is slow. */
  private static final Duration LIFE = Duration.ofMinutes(2);

  static void serve(NodeContext node, Predicate<PublicKey> pinned) {
    NodeConfig config = node.config();
    if (Files.exists(config.files().accountKey())) {
      var pinner = new Pinner(node, config.accountKey(), pinned);
      node.rpc().serve(LedgerMethods.PINNING, node.loop(), pinner::answer);
    } else if (config.trust().nodes(Role.WATCH).stream()
        .filter(watch -> !watch.party().equals(config.self().party()))
        .map(Node::publicKey)
        .anyMatch(config.pinnedWatches()::contains)) {
      node.reportConcerns(
          () ->
              List.of(
                  "The ledger has no keys/account.key, so workers take no outcomes from other parties' pinned watches. Copy the payment side's to each ledger node, and restart it."));
    }
  }

  static Pinning pinning(PublicKey watch, long nowUtcMs) {
    return new Pinning(watch, nowUtcMs + LIFE.toMillis());
  }

  private void answer(RpcRequest request) {
    long nowUtcMs = node.loop().utcMillis();
    node.trust()
        .node(request.caller())
        .map(Node::publicKey)
        .filter(pinned)
        .map(key -> WatchWord.sign(pinning(key, nowUtcMs), node.trust().genesis(), accountKey))
        .ifPresentOrElse(
            word -> request.reply(word.toBytes()),
            () -> request.decline("the payment side has not pinned this watch"));
  }
}
