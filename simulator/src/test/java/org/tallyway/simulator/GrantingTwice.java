package org.tallyway.simulator;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tallyway.ledgerapi.LedgerMethods;
import org.tallyway.ledgerapi.LedgerWire;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.spend.Presentation;
import org.tallyway.spend.SlotState;

/**
 * A ledger that grants a slot to everyone who shows its receipt. The log presents each receipt a
 * second time, which a sound ledger would answer harmlessly.
 */
final class GrantingTwice implements Simulation.Defect {
  private static final Duration LATER = Duration.ofMillis(200);

  private final Map<List<SlotId>, byte[]> grants = new HashMap<>();

  @Override
  public HttpClient http(String host, HttpClient client) {
    return DefectsTest.around(
        client,
        (request, done) -> {
          client.send(request, done);
          if (host.startsWith("log") && DefectsTest.pays(request)) {
            client.loop().schedule(LATER, () -> client.send(request, _ -> {}));
          }
        });
  }

  @Override
  public Rpc rpc(String host, Rpc rpc) {
    return new ReplyTap(
        rpc,
        (method, request, reply) ->
            method.equals(LedgerMethods.PRESENT) ? repeated(request, reply) : reply);
  }

  private byte[] repeated(byte[] request, byte[] reply) {
    List<Presentation> presented =
        LedgerWire.BUNDLES.decode(request).stream()
            .flatMap(bundle -> bundle.presentations().stream())
            .toList();
    if (!presented.stream().allMatch(each -> each.intent() instanceof Presentation.Claim)) {
      return reply;
    }
    List<SlotId> slots = presented.stream().map(Presentation::slot).toList();
    if (reply.length > 0
        && LedgerWire.STATES.decode(reply).getFirst() instanceof SlotState.Granted) {
      grants.put(slots, reply);
    }
    return grants.getOrDefault(slots, reply);
  }
}
