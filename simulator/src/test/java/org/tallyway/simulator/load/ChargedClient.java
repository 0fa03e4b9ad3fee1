package org.tallyway.simulator.load;

import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.Request;

/** Charges a node for each request that it makes. */
final class ChargedClient extends AmendingClient {
  private final Meter meter;

  ChargedClient(Meter meter, HttpClient inner) {
    super(inner);
    this.meter = meter;
  }

  @Override
  Request leaving(Request request) {
    String route = request.path().replaceAll("\\?.*|(?<=/)[0-9]+", "");
    meter.charge(Work.NODE_CALL, route, 1, Work.BYTE, request.body().length);
    return request;
  }
}
