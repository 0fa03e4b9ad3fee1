package org.tallyway.log.callers;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.tallyway.client.control.NamedToken;
import org.tallyway.log.callers.NamedCallers.Stored;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.LaneMachine;
import org.tallyway.log.state.Terms;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.replication.Outcome;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcRequest;
import org.tallyway.runtime.store.Settings;

/**
 * Has lane 0's leader add new tokens one at a time. Settings merge in any order, and so could not
 * keep two tokens from getting one name. It thus knows of every token, and can sweep the ended
 * ones.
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
   * Gives the lane's tokens, or none if another valid token has its name. It is empty if its fate
   * is unknown, and safe to repeat.
   */
  CompletableFuture<Optional<Settings>> add(Stored token) {
    return Controls.ask(parts.leaders(), FIRST_LANE, ADD, token.toBytes(), Settings::decode);
  }

  /** A leader has applied all that earlier ones committed, and a deposed one commits nothing. */
  private void consider(Stored wanted, RpcRequest request) {
    Lane lane = parts.lane();
    Optional<LaneMachine> machine = lane.machine().filter(_ -> lane.leadsWhole());
    if (adding || machine.isEmpty()) {
      request.decline("this node does not lead, or is adding another token");
    } else if (isTaken(wanted, machine.get().terms().settings())) {
      request.reply(Settings.NONE.toBytes());
    } else {
      adding = true;
      lane.submit(
              new Command.Agree(Terms.NONE.with(newsOf(wanted, machine.get().terms().settings())))
                  .toBytes())
          .thenAccept(
              outcome -> {
                adding = false;
                request.reply(
                    outcome instanceof Outcome.Applied
                        ? machine.get().terms().settings().under(NamedCallers.PREFIX).toBytes()
                        : new byte[0]);
              });
    }
  }

  private boolean isTaken(Stored wanted, Settings all) {
    return NamedCallers.in(all).stream()
        .filter(other -> !other.secretsHash().equals(wanted.secretsHash()))
        .map(Stored::token)
        .anyMatch(
            other ->
                other.isValidAt(wanted.token().createdAtMs())
                    && other.name().equalsIgnoreCase(wanted.token().name()));
  }

  private static Settings newsOf(Stored wanted, Settings all) {
    if (all.get(wanted.key()).isPresent()) {
      return Settings.NONE;
    }
    NamedToken token = wanted.token();
    long nowMs = token.createdAtMs();
    List<Stored> others = NamedCallers.in(all);
    List<String> valid =
        others.stream().filter(each -> each.token().isValidAt(nowMs)).map(Stored::key).toList();
    List<String> ended =
        others.stream()
            .filter(each -> !each.token().isValidAt(nowMs))
            .sorted(Comparator.comparingLong(each -> each.token().endsAtMs()))
            .map(Stored::key)
            .toList();
    long afterBansMs = Math.max(nowMs, NamedCallers.bannedThroughMs(token.name(), all) + 1);
    Settings sweep = all.sweeping(NamedCallers.PREFIX, valid, ended);
    return sweep.with(
        new Stored(wanted.secretsHash(), token.createdAt(afterBansMs)).newsTo(all.with(sweep)));
  }
}
