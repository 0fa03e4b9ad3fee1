package org.tallyway.log.node;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.tallyway.log.callers.Acts;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.Terms;
import org.tallyway.objects.PlaceReport;
import org.tallyway.objects.StorePlan;
import org.tallyway.objects.StoreUrl;
import org.tallyway.objects.StoredObjects;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.store.Act;

/**
 * Shows and changes where the log keeps its objects, and has this node follow that. The plan is
 * part of the lane's {@link Terms}, so lane 0 orders the changes and the other lanes copy them.
 */
public final class ObjectStoreRoutes {
  public static final String PATH = "/v1/object-stores";

  private static final Duration FOLLOW_PERIOD = Duration.ofMillis(100);

  private final Lane lane;
  private final Loop replicaLoop;
  private final StoredObjects objects;
  private volatile StorePlan plan = StorePlan.NONE;

  private ObjectStoreRoutes(Lane lane, Loop replicaLoop, StoredObjects objects) {
    this.lane = lane;
    this.replicaLoop = replicaLoop;
    this.objects = objects;
  }

  public static ObjectStoreRoutes start(Lane lane, Loop replicaLoop, StoredObjects objects) {
    var routes = new ObjectStoreRoutes(lane, replicaLoop, objects);
    objects.reviewPlanWith(() -> CompletableFuture.runAsync(routes::follow, replicaLoop));
    replicaLoop.execute(routes::follow);
    replicaLoop.every(FOLLOW_PERIOD, routes::follow);
    return routes;
  }

  /** A replica that is repaired goes back to older terms for a while, and the plan must not. */
  private void follow() {
    String leader = lane.replica().leader().orElse("");
    objects.shareUploadsWith(
        lane.replica().voters().stream().filter(name -> !name.equals(leader)).sorted().toList());
    lane.newestTerms()
        .ifPresent(
            terms -> {
              plan = plan.orNewer(terms.stores());
              objects.follow(plan);
            });
  }

  public void addTo(Routes routes, Acts acts) {
    routes.on(replicaLoop).get(PATH, Routes.Access.MANAGE, this::show);
    routes.on(replicaLoop).post(PATH, Routes.Access.MANAGE, call -> change(call, acts));
  }

  private void change(Exchange exchange, Acts acts) {
    JsonValue asked =
        exchange.json().only(Set.of("version", "stores", "drop_local_copies", Act.REASON));
    List<StoreUrl> stores = asked.list("stores", url -> StoreUrl.parse(url.text()));
    long assumed = asked.number("version");
    follow();
    StorePlan next = plan.changedTo(stores, asked.bool("drop_local_copies"));
    if (lane.number() != 0 || !lane.replica().leading()) {
      throw Problem.unavailable("Only the leader of lane 0 takes this. Ask another log node.");
    }
    if (assumed != plan.version() && !next.equals(plan)) {
      throw outdated();
    }
    acts.record(
            exchange.caller(),
            "set_object_stores",
            Act.reason(asked.get(Act.REASON)),
            out -> writeChoice(out, next))
        .thenComposeAsync(
            _ -> lane.submit(new Command.Agree(Terms.NONE.with(next)).toBytes()), replicaLoop)
        .thenCompose(_ -> lane.whenLasting())
        .whenCompleteAsync(
            (lasts, _) -> confirm(exchange, next, Boolean.TRUE.equals(lasts)), replicaLoop);
  }

  private void confirm(Exchange exchange, StorePlan wanted, boolean lasts) {
    follow();
    if (lasts && plan.equals(wanted) && lane.replica().leading()) {
      respond(exchange, objects.report());
    } else {
      exchange.respond(
          Problem.unavailable("The change is not confirmed. Send it again.").response());
    }
  }

  private static Problem outdated() {
    return new Problem(409, "outdated", "The stores have been changed since that version.");
  }

  /** A replica that is behind has short lists, and would find that it lacks nothing. */
  private void show(Exchange exchange) {
    follow();
    if (!isCurrent()) {
      respond(exchange, List.of());
      return;
    }
    StorePlan checked = plan;
    objects
        .check()
        .thenAcceptAsync(
            places -> respond(exchange, isCurrent() && checked.equals(plan) ? places : List.of()),
            replicaLoop);
  }

  private boolean isCurrent() {
    return lane.replica().serving() && lane.replica().inTouch() && lane.isWhole();
  }

  private void respond(Exchange exchange, List<PlaceReport> places) {
    exchange.respond(
        Response.json(
            json -> {
              json.writeNumberField("version", plan.version());
              writeChoice(json, plan);
              writeUrls(json, "former", plan.former());
              json.writeArrayFieldStart("places");
              for (PlaceReport place : places) {
                json.writeStartObject();
                json.writeStringField("place", place.place());
                json.writeNumberField("lacking", place.lacking());
                if (place.failure().isPresent()) {
                  json.writeStringField("failure", place.failure().get());
                }
                json.writeEndObject();
              }
              json.writeEndArray();
            }));
  }

  /** The fields that an operator chooses. */
  public static void writeChoice(JsonGenerator json, StorePlan plan) throws IOException {
    writeUrls(json, "stores", plan.stores());
    json.writeBooleanField("drop_local_copies", plan.dropLocalCopies());
  }

  private static void writeUrls(JsonGenerator json, String field, List<StoreUrl> urls)
      throws IOException {
    json.writeFieldName(field);
    json.writeArray(urls.stream().map(StoreUrl::toString).toArray(String[]::new), 0, urls.size());
  }
}
