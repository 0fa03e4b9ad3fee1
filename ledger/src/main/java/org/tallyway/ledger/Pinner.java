package org.tallyway.ledger;

import java.time.Duration;
import java.util.function.Predicate;
import org.tallyway.ledgerapi.LedgerMethods;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.statement.Pinning;
import org.tallyway.protocol.statement.WatchWord;
import org.tallyway.runtime.NodeContext;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.rpc.RpcRequest;

/** Gives each pinned watch the {@link Pinning} by which a worker can tell that it is one. */
record Pinner(NodeContext node, SigningKey accountKey, Predicate<PublicKey> pinned) {
  /** It outlasts many failed renewals, and a clock that is slow. */
  private static final Duration LIFE = Duration.ofMinutes(2);

  static void serve(NodeContext node, Predicate<PublicKey> pinned) {
    var pinner = new Pinner(node, node.config().accountKey(), pinned);
    node.rpc().serve(LedgerMethods.PINNING, node.loop(), pinner::answer);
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
