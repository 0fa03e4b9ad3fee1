package org.tallyway.log.callers;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.tallyway.log.callers.NamedCallers.Stored;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.LaneMachine;
import org.tallyway.log.state.Terms;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.replication.Outcome;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcRequest;
import org.tallyway.runtime.store.Settings;

/**
 * Has lane 0's leader add new tokens one at a time. Settings merge in any order, and so could not
 * keep two tokens from getting one name.
 */
final class TokenRegistrar {
  private static final RpcMethod ADD = RpcMethod.of("log.tokens.add", Role.LOG);
  private static final int FIRST_LANE = 0;

  private final Controls.Parts parts;

  /** Used on the replica's loop. */
  private boolean adding;

  TokenRegistrar(Controls.Parts parts) {
    this.parts = parts;
    parts
        .leaders()
        .serve(
            ADD,
            request -> {
              Stored wanted = Decoder.parse(request.body(), Stored::decode);
              parts.replicaLoop().execute(() -> consider(wanted, request));
            });
  }

  /**
   * Gives false if another valid token has its name, and nothing if its fate is unknown. It is safe
   * to repeat.
   */
  CompletableFuture<Optional<Boolean>> add(Stored token) {
    return Controls.ask(parts.leaders(), FIRST_LANE, ADD, token.toBytes(), Decoder::bool);
  }

  /** A leader has applied all that earlier ones committed, and a deposed one commits nothing. */
  private void consider(Stored wanted, RpcRequest request) {
    Lane lane = parts.lane();
    Optional<LaneMachine> machine = lane.machine().filter(_ -> lane.leadsWhole());
    if (adding || machine.isEmpty()) {
      request.decline("this node does not lead, or is adding another token");
    } else if (isTaken(wanted, machine.get().terms().settings())) {
      request.reply(answer(false));
    } else {
      adding = true;
      lane.submit(new Command.Agree(Terms.NONE.with(wanted.asSetting())).toBytes())
          .thenAccept(
              outcome -> {
                adding = false;
                request.reply(outcome instanceof Outcome.Applied ? answer(true) : new byte[0]);
              });
    }
  }

  private boolean isTaken(Stored wanted, Settings all) {
    return all.under(NamedCallers.PREFIX).values(Stored::decode).stream()
        .filter(other -> !other.secretsHash().equals(wanted.secretsHash()))
        .map(Stored::token)
        .anyMatch(
            other ->
                other.isValidAt(wanted.token().createdAtMs())
                    && other.name().equalsIgnoreCase(wanted.token().name()));
  }

  private static byte[] answer(boolean added) {
    return ((Wire) out -> out.bool(added)).toBytes();
  }
}
