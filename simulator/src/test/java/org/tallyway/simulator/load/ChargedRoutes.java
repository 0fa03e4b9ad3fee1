package org.tallyway.simulator.load;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.tallyway.runtime.http.Caller;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.Routes;

/** Serves each route on several ports, and charges for each request. */
record ChargedRoutes(Meter meter, List<Routes> ports) implements Routes {
  @Override
  public void add(String method, String path, Access access, Consumer<Exchange> handler) {
    Consumer<Exchange> charge = call -> charge(method + " " + path, call);
    ports.forEach(port -> port.add(method, path, access, charge.andThen(handler)));
  }

  private void charge(String route, Exchange call) {
    String rows = call.header(EngineClient.ROWS_HEADER);
    if (rows == null) {
      meter.charge(Work.NODE_CALL, route, 1, Work.BYTE, call.body().length);
    } else {
      meter.charge(Work.ENGINE_CALL, route, 1);
      meter.charge(Work.ROW, route, Integer.parseInt(rows));
    }
  }

  @Override
  public void recognise(Function<String, Optional<Caller>> namedCallers) {
    ports.forEach(port -> port.recognise(namedCallers));
  }
}
