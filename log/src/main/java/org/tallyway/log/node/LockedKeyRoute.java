package org.tallyway.log.node;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.tallyway.client.log.LockedKeys;
import org.tallyway.log.book.StoredHandlings;
import org.tallyway.log.state.Lane;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;

/**
 * Gives the payment side the keys to decisions, each locked with its bank's key. It asks for the
 * gateways' token, so that a bank's key alone still opens only the accounts that its holder knows.
 */
public record LockedKeyRoute(Lane lane, Executor readers) {
  public void addTo(Routes routes) {
    routes.taking("lane", "slot").get(LockedKeys.PATH, Routes.Access.GATEWAY, this::give);
  }

  static long slotIn(Lane lane, Exchange call) {
    long slot = call.number("slot");
    if (call.number("lane") != lane.number()) {
      throw Problem.badRequest("This node holds only lane " + lane.number() + ".");
    }
    return slot;
  }

  private void give(Exchange call) {
    long from = slotIn(lane, call);
    // Asking the book makes it write out what it still holds in memory.
    lane.readBook(_ -> true, (store, _) -> read(store, from), readers)
        .thenAccept(
            keys ->
                call.respond(
                    keys.map(found -> Response.json(found::writeFields))
                        .orElseGet(
                            () ->
                                Problem.unavailable("This node cannot read its files.")
                                    .response())));
  }

  private static LockedKeys read(LaneStore store, long from) {
    List<Hash> keys = new ArrayList<>();
    Optional<StoredHandlings.Span> span = store.handlings().around(from);
    for (long slot = from; span.isPresent() && keys.size() < LockedKeys.IN_PAGE; ) {
      keys.add(span.get().handling(slot++).lockedKey());
      span = span.get().holds(slot) ? span : store.handlings().around(slot);
    }
    return new LockedKeys(keys);
  }
}
