package org.tallyway.board.rules;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.Optional;
import org.tallyway.board.state.BoardState;
import org.tallyway.ledgerapi.ShardFounding;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.genesis.Genesis;

/**
 * Each ledger shard is founded once. The item has no signature: a party backs its block only if a
 * ledger has asked that party too.
 */
record FoundingRules(BoardState state, Genesis genesis) {
  Ruling check(ShardFounding founding) {
    require(founding.shard() < state.amendments().shards(genesis), "there is no such shard");
    Optional<Hash> first = state.foundingOf(founding.shard());
    if (first.isPresent()) {
      require(first.get().equals(founding.id()), "the shard has been founded before");
      return Ruling.REPEATED;
    }
    return new Ruling.Accepted(() -> state.keepFounding(founding.shard(), founding.id()));
  }
}
