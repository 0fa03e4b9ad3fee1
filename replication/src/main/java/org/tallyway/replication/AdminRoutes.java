package org.tallyway.replication;

import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.tallyway.replication.model.Members;
import org.tallyway.replication.model.Progress;
import org.tallyway.runtime.config.Names;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/** The HTTP routes by which a node's own party changes its group, or forces a recovery. */
public final class AdminRoutes {
  public static final String MEMBERS = "/v1/group/members";
  public static final String ADD = "/v1/group/add";
  public static final String REMOVE = "/v1/group/remove";
  public static final String RECOVER = "/v1/group/recover";

  private final Supplier<Optional<Administration>> admin;

  public AdminRoutes(Supplier<Optional<Administration>> admin) {
    this.admin = admin;
  }

  /** Reads the answer to any of the POST routes. */
  public static Progress readProgress(byte[] body) {
    JsonValue json = Json.parse(body);
    return new Progress(Codes.read(json, "status", Progress.Stage.values()), json.text("detail"));
  }

  /** Reads the answer to {@link #MEMBERS}. */
  public static Members readMembers(byte[] body) {
    JsonValue json = Json.parse(body);
    return new Members(
        json.list("voters", JsonValue::text), json.list("learners", JsonValue::text));
  }

  public void addTo(Routes routes) {
    routes.get(MEMBERS, Routes.Access.ADMIN, this::members);
    routes.post(
        ADD,
        Routes.Access.ADMIN,
        call -> admin().add(node(call), progress -> respond(call, progress)));
    routes.post(
        REMOVE,
        Routes.Access.ADMIN,
        call -> admin().remove(node(call), progress -> respond(call, progress)));
    routes.post(
        RECOVER,
        Routes.Access.ADMIN,
        call -> respond(call, admin().recover(call.json().only(Set.of("force")).bool("force"))));
  }

  private void members(Exchange call) {
    Members members = admin().members();
    call.respond(
        Response.json(
            out -> {
              Json.writeList(
                  out, "voters", members.voters(), (list, name) -> list.writeString(name));
              Json.writeList(
                  out, "learners", members.learners(), (list, name) -> list.writeString(name));
            }));
  }

  private Administration admin() {
    return admin.get().orElseThrow(() -> Problem.unavailable("The replica is still opening."));
  }

  private static String node(Exchange call) {
    String name = call.json().only(Set.of("node")).text("node");
    try {
      return Names.require(name);
    } catch (IllegalArgumentException e) {
      throw Problem.badRequest("'node' must be the name of a node.");
    }
  }

  private static void respond(Exchange call, Progress progress) {
    call.respond(
        Response.json(
            out -> {
              out.writeStringField("status", Codes.of(progress.stage()));
              out.writeStringField("detail", progress.detail());
            }));
  }
}
