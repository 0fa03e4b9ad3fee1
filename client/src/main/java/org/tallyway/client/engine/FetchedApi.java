package org.tallyway.client.engine;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.tallyway.client.archive.SlotList;
import org.tallyway.client.gateway.FileState;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.json.JsonValue;

/** Asks any gateway whether some slots' transfers have left in a bank's file. */
record FetchedApi(Route gateways, String token) implements ListApi<SlotId, FileState> {
  private static final long PAUSE_MILLIS = 250;

  @Override
  public Route routeOf(SlotId slot) {
    return gateways;
  }

  @Override
  public List<Route> routes() {
    return List.of(gateways);
  }

  @Override
  public Request request(URI server, List<SlotId> slots, Duration timeout) {
    byte[] body = SlotList.json(slots);
    return Request.post(server, "/v1/payments/departures", body, timeout).withToken(token);
  }

  @Override
  public FileState read(JsonValue result) {
    return Codes.read(result, "file", FileState.values());
  }

  @Override
  public Optional<Again> judge(SlotId slot, FileState state, Server from) {
    return state == FileState.UNKNOWN
        ? Optional.of(new Again(Codes.of(state), PAUSE_MILLIS, false))
        : Optional.empty();
  }

  @Override
  public String toString() {
    return "FetchedApi";
  }
}
