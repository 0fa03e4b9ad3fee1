package org.tallyway.board.follow;

import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.tallyway.client.amend.NodeReadiness;
import org.tallyway.client.amend.Recollection;
import org.tallyway.client.board.TrustFeed;
import org.tallyway.protocol.amendment.Enacted;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.NodeContext;
import org.tallyway.runtime.config.ConfigException;
import org.tallyway.runtime.config.Retirements;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.RequestQueue;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.http.SharedAnswer;

/** Joins a {@link TrustFeed} to a running node. */
public final class AmendmentFollower {
  /** At least 5 s, in which a roll call can end with the seats as they are known. */
  private static final int FAILURES_PER_RECALL = 10;

  private AmendmentFollower() {}

  /**
   * Has a node learn of each amendment and retirement, and say how far it is. Call it before the
   * node serves.
   */
  public static void keepInformed(NodeContext node) {
    Loop loop = node.newLoop("amendments");
    HttpClient http = node.httpClient(loop);
    var feed = new TrustFeed(node.trust(), loop, node::trust, http);
    if (node.config().role() == Role.BOARD) {
      recallSeats(feed, node::trust, http, reseated -> node.learn(reseated.charter()));
    }
    feed.onChange(amended -> node.learn(amended.charter()));
    feed.onRetirement(
        heard -> {
          var _ = node.learn(heard);
        });
    feed.dozeWhile(node::isDozing);
    feed.poll();
    Supplier<Response> readiness =
        () ->
            Response.json(
                200,
                new NodeReadiness.Following(
                        node.trust().charter().amendments().size(),
                        node.bankKeyChecks(),
                        node.canServe())
                    .toJson());
    node.addRoutes(
        routes ->
            routes.get(
                NodeReadiness.PATH, Routes.Access.PUBLIC, new SharedAnswer(loop, readiness)));
    if (node.config().role() == Role.BOARD) {
      serveSaved(node);
      serveRetirements(node);
    }
  }

  /**
   * A board node that missed a change of seats cannot check what the new node has signed. After a
   * power cut the others wait for it, so no certificate would ever tell it.
   */
  public static void recallSeats(
      TrustFeed feed, Supplier<Trust> known, HttpClient http, Consumer<Trust> learn) {
    feed.onFailure(
        failures -> {
          if (failures % FAILURES_PER_RECALL == 0) {
            var _ =
                Recollection.upToSeatChange(known.get(), http)
                    .thenAccept(found -> found.ifPresent(learn));
          }
        });
  }

  private static void serveSaved(NodeContext node) {
    var queue = new RequestQueue(node.newWorker("saved-amendments"), 1);
    Consumer<Exchange> saved =
        exchange -> {
          Optional<Enacted> found =
              node.trust().charter().amendments().stream()
                  .skip(exchange.number("place", 0))
                  .findFirst();
          exchange.respond(Response.json(200, Recollection.toJson(found)));
        };
    node.addRoutes(
        routes ->
            routes
                .taking("place")
                .get(Recollection.PATH, Routes.Access.PUBLIC, queue.running(saved)));
  }

  /** Signatures are checked here first, so that forgeries do not keep the node from its files. */
  private static void serveRetirements(NodeContext node) {
    var queue = new RequestQueue(node.newWorker("retirements"), 1);
    Consumer<Exchange> take =
        exchange -> {
          try {
            Retirements all =
                node.retirements().with(Retirements.parse(exchange.body()), node.trust());
            Retirements held = all.equals(node.retirements()) ? all : node.learn(all).join();
            exchange.respond(Response.json(200, held.toJson()));
          } catch (ConfigException malformed) {
            exchange.respond(Problem.badRequest(String.valueOf(malformed.getMessage())).response());
          }
        };
    Consumer<Exchange> give =
        exchange -> exchange.respond(Response.json(200, node.retirements().toJson()));
    node.addRoutes(
        routes -> {
          routes.post(Retirements.PATH, Routes.Access.PUBLIC, queue.running(take));
          routes.get(Retirements.PATH, Routes.Access.PUBLIC, queue.running(give));
        });
  }
}
