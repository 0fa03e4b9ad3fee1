package org.tallyway.board.serve;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.tallyway.board.block.WriteKind;
import org.tallyway.ledgerapi.FoundingCall;
import org.tallyway.ledgerapi.ShardFounding;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;

/**
 * Tells a ledger which founding the board holds for its shard, and takes the first.
 *
 * @param onRequest is told of each founding that a ledger asks for and the board could take
 */
public record FoundingService(
    Genesis genesis, Desk desk, Relay relay, Consumer<ShardFounding> onRequest) {
  public void addTo(Peers peers) {
    peers.serve(
        FoundingCall.METHOD,
        true,
        request -> desk.take(Priority.LEDGER, request.body().length, () -> handle(request.body())));
  }

  private CompletableFuture<byte[]> handle(byte[] body) {
    FoundingCall call = Decoder.parse(body, FoundingCall::decode);
    return desk.recent(Priority.LEDGER, 0)
        .thenApply(
            visit -> {
              Optional<Hash> held = visit.state().foundingOf(call.founding().shard());
              if (held.isEmpty()
                  && call.mayRecord()
                  && call.founding().shard() < visit.state().amendments().shards(genesis)) {
                onRequest.accept(call.founding());
                relay.offerIfLeading(visit, WriteKind.FOUNDINGS, call.founding());
              }
              return FoundingCall.REPLY.toBytes(held);
            });
  }
}
