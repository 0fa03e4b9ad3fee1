package org.tallyway.cli.reconcile;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import org.tallyway.cli.shell.Network;
import org.tallyway.cli.shell.Target;
import org.tallyway.client.gateway.InTurn;
import org.tallyway.client.log.LockedKeys;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Request;

/**
 * Reads the log's locked keys a page at a time. They only ever explain a line, so a lane that does
 * not give them costs vaguer findings, and is not asked again.
 */
final class LoggedKeys {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final IntFunction<InTurn> nodesOfLane;
  private final Map<Integer, InTurn> lanes = new HashMap<>();
  private final Set<Integer> silent = new HashSet<>();
  private SlotId first = SlotId.FIRST;
  private List<Hash> keys = List.of();

  LoggedKeys(IntFunction<InTurn> nodesOfLane) {
    this.nodesOfLane = nodesOfLane;
  }

  static LoggedKeys at(Target target, Network network) {
    String token = target.token(Token.GATEWAY);
    return new LoggedKeys(
        lane -> {
          Trust trust = lane < target.trust().lanes() ? target.trust() : target.currentTrust();
          return new InTurn(
              network.http(), trust.group(Role.LOG, lane).stream().map(Node::url).toList(), token);
        });
  }

  Optional<Hash> of(SlotId slot) {
    if (held(slot).isEmpty() && !silent.contains(slot.lane())) {
      String path = LockedKeys.path(slot);
      try {
        keys =
            LockedKeys.read(
                    lanes
                        .computeIfAbsent(slot.lane(), nodesOfLane::apply)
                        .ask(node -> Request.get(node, path, TIMEOUT), "No log node answers."))
                .keys();
        first = slot;
      } catch (Problem refused) {
        silent.add(slot.lane());
      }
    }
    return held(slot);
  }

  boolean someLaneWasSilent() {
    return !silent.isEmpty();
  }

  private Optional<Hash> held(SlotId slot) {
    long place = slot.slot() - first.slot();
    return slot.lane() == first.lane() && place >= 0 && place < keys.size()
        ? Optional.of(keys.get((int) place))
        : Optional.empty();
  }
}
