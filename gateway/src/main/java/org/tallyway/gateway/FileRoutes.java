package org.tallyway.gateway;

import com.fasterxml.jackson.core.JsonGenerator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.tallyway.gateway.bank.iso.Fetched;
import org.tallyway.gateway.bank.iso.FileBank;
import org.tallyway.gateway.bank.iso.Upload;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.http.Routes.Access;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/**
 * The calls about a bank's files. The transport's do not take the gateways' token, since the
 * operator holds that, and could take a file and never send it.
 *
 * @param banks gives the adapter on {@code loop} of a bank that takes files
 */
record FileRoutes(Loop loop, Function<String, Optional<FileBank>> banks) {
  private static final String MESSAGE_ID = "message_id";
  private static final String UPLOAD = "upload";

  void addTo(Routes routes) {
    routes.post("/v1/banks/{bank}/fetch", Access.FETCH, this::fetch);
    routes.post("/v1/banks/{bank}/fetched", Access.FETCH, this::confirm);
    routes.get("/v1/banks/{bank}/files/{file}", Access.TOKEN, this::contents);
  }

  private void contents(Exchange call) {
    String messageId = String.valueOf(call.parameter("file"));
    at(call, bank -> bank.referencesIn(messageId, found -> call.respond(listOf(found))));
  }

  private static Response listOf(List<String> references) {
    return references.isEmpty()
        ? Problem.unavailable("This gateway's directory does not list that file.").response()
        : Response.json(
            out -> Json.writeList(out, "references", references, JsonGenerator::writeString));
  }

  private void fetch(Exchange call) {
    at(call, bank -> bank.fetch(fetched -> call.respond(responseTo(fetched))));
  }

  private static Response responseTo(Fetched fetched) {
    return switch (fetched) {
      case Fetched.File(String messageId, String xml) ->
          Response.json(
              out -> {
                out.writeStringField(MESSAGE_ID, messageId);
                out.writeStringField("xml", xml);
              });
      case Fetched.Nothing _ -> Response.json(_ -> {});
      case Fetched.Unavailable(String why) -> Problem.unavailable(why).response();
    };
  }

  private void confirm(Exchange call) {
    JsonValue body = call.json().only(Set.of(MESSAGE_ID, UPLOAD));
    String messageId = body.text(MESSAGE_ID);
    Upload upload = body.has(UPLOAD) ? Codes.read(body, UPLOAD, Upload.values()) : Upload.DONE;
    at(
        call,
        bank -> bank.confirmFetched(messageId, upload, told -> call.respond(responseTo(told))));
  }

  private static Response responseTo(Fetched.Confirmed told) {
    return told == Fetched.Confirmed.NOT_RECORDED
        ? Problem.unavailable("This gateway's directory shows no hand-over of that file.")
            .response()
        : Response.json(
            out -> {
              out.writeBooleanField("reported", told == Fetched.Confirmed.REPORTED);
              if (told == Fetched.Confirmed.RULED_ON) {
                out.writeBooleanField("ruled_on", true);
              }
            });
  }

  private void at(Exchange call, Consumer<FileBank> work) {
    FileBank bank =
        banks
            .apply(String.valueOf(call.parameter("bank")))
            .orElseThrow(() -> Problem.unavailable("This gateway sends that bank no files."));
    loop.execute(() -> work.accept(bank));
  }
}
