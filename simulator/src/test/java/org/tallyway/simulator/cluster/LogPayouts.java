package org.tallyway.simulator.cluster;

import java.time.Instant;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.tallyway.client.engine.Endpoints;
import org.tallyway.ledgerapi.FrameAnswer;
import org.tallyway.log.book.Calendar;
import org.tallyway.log.book.PayoutRules;
import org.tallyway.log.link.GatewayLink;
import org.tallyway.log.link.Gateways;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.state.Operator;
import org.tallyway.protocol.receipt.BatchFrame;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;

/** A simulated log node's way to the gateways, on which the onlooker sees each receipt. */
final class LogPayouts {
  private LogPayouts() {}

  static PayoutWorld of(Life life, Operator operator, Executor readers) {
    Endpoints.Service listed = Endpoints.of(life.deployment.trust(), "", "").gateways();
    var gateways =
        new Gateways(
            () -> listed,
            loop -> {
              HttpClient http = overheard(life.http(loop), life.cluster.onlooker);
              return new GatewayLink.Clients(
                  life.platform.forPayments(http, true), life.platform.forPayments(http, false));
            });
    Calendar calendar = () -> Instant.EPOCH.plusNanos(life.cluster.clock.nanoTime());
    return new PayoutWorld(
        operator,
        new PayoutRules(calendar, life.sizes.firstTry(), life.cluster.taps.payoutMaxAge()),
        gateways,
        life.newLoop(),
        life.newLoop(),
        readers,
        readers,
        life.newWorker(),
        life.sizes.payoutsInHand());
  }

  private static HttpClient overheard(HttpClient client, Onlooker onlooker) {
    return new HttpClient() {
      @Override
      public void send(Request request, Consumer<HttpResult> done) {
        overhear(request);
        client.send(request, done);
      }

      @Override
      public void send(
          Request request,
          BooleanSupplier wanted,
          Consumer<Response> parts,
          Consumer<HttpResult> done) {
        overhear(request);
        client.send(request, wanted, parts, done);
      }

      private void overhear(Request request) {
        if (request.path().equals(FrameAnswer.PATH)) {
          for (BatchFrame frame : BatchFrame.parseAll(request.body())) {
            frame.toPay().stream().mapToObj(frame::receipt).forEach(onlooker::carried);
          }
        }
      }

      @Override
      public Loop loop() {
        return client.loop();
      }

      @Override
      public void close() {}
    };
  }
}
