package org.tallyway.log.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.tallyway.archive.loss.Loss;
import org.tallyway.archive.loss.WrittenOff;
import org.tallyway.client.log.SlotRun;
import org.tallyway.log.callers.Acts;
import org.tallyway.log.recovery.WriteOffs;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.store.Act;

/** The steps of {@code tallyway write-off}. Each is for one lane, and only its leader answers. */
public record WriteOffRoutes(int lane, WriteOffs writeOffs, Acts acts) {
  public static final String PATH = "/v1/write-off";
  public static final String SURVEY_PATH = PATH + "/survey";
  public static final String RECEIPTS_PATH = PATH + "/receipts";
  public static final String DIFFERING = "replicas_differ";
  public static final String MORE_LOST = "more_lost";
  public static final String WATCH_SILENT = "watch_silent";
  public static final String WITHOUT_SILENT_WATCHES = "without_silent_watches";
  public static final int MAX_RECEIPTS = 1000;

  void addTo(Routes routes) {
    Routes own = routes.on(writeOffs.loop());
    own.get(PATH, Routes.Access.PUBLIC, call -> asLeader(call, record -> show(call, record)));
    own.post(PATH, Routes.Access.MANAGE, this::confirm);
    own.post(SURVEY_PATH, Routes.Access.MANAGE, this::survey);
    own.post(RECEIPTS_PATH, Routes.Access.MANAGE, this::supply);
    own.taking("cursor").get(RECEIPTS_PATH, Routes.Access.MANAGE, this::listReceipts);
  }

  private void asLeader(Exchange call, Consumer<WrittenOff> then) {
    call.after(
        writeOffs.current(), record -> then.accept(record.orElseThrow(WriteOffRoutes::noLeader)));
  }

  private static Problem noLeader() {
    return Problem.unavailable(
        "Only the lane's leader takes this. Ask its other nodes, or try again.");
  }

  private void show(Exchange call, WrittenOff record) {
    call.respond(
        Response.json(
            out -> {
              out.writeNumberField("lane", lane);
              out.writeBooleanField("searching", record.isSearching());
              out.writeBooleanField(MORE_LOST, writeOffs.hasFoundMore(record));
              Json.writeList(out, "written_off", WriteOffs.runsIn(record.runs()), SlotRun::write);
            }));
  }

  private void survey(Exchange call) {
    WriteOffs.Survey survey = surveyIn(call.json().only(Set.of("survey", "from_window")));
    asLeader(
        call,
        record ->
            call.after(
                writeOffs.survey(survey),
                findings -> call.respond(Response.json(fieldsOf(findings, record)))));
  }

  private Json.Fields fieldsOf(WriteOffs.Findings findings, WrittenOff record) {
    return switch (findings) {
      case WriteOffs.Findings.Waiting(String detail) ->
          out -> out.writeStringField("waiting", detail);
      case WriteOffs.Findings.Differing _ ->
          throw new Problem(
              409, DIFFERING, "The replicas have not lost the same entries. Begin another survey.");
      case WriteOffs.Findings.TooEarly(long window) ->
          throw new Problem(
              409,
              "outdated",
              "Entries of window %d are lost in an object. They can be written off only after `tallyway upgrade finish`."
                  .formatted(window));
      case WriteOffs.Findings.Agreed(List<Loss> lines, boolean watchWasSilent) ->
          out -> {
            out.writeBooleanField(WATCH_SILENT, watchWasSilent);
            Json.writeList(out, "lost", WriteOffs.runsIn(lines), SlotRun::write);
            Json.writeList(out, "written_off", WriteOffs.runsIn(record.runs()), SlotRun::write);
          };
    };
  }

  private void confirm(Exchange call) {
    JsonValue asked =
        call.json()
            .only(Set.of("survey", "from_window", "entries", WITHOUT_SILENT_WATCHES, Act.REASON));
    WriteOffs.Survey survey = surveyIn(asked);
    long entries = asked.number("entries");
    boolean needsEveryWatch =
        !asked.has(WITHOUT_SILENT_WATCHES) || !asked.bool(WITHOUT_SILENT_WATCHES);
    String reason = Act.reason(asked.get(Act.REASON));
    asLeader(
        call,
        _ ->
            call.after(
                writeOffs.survey(survey),
                findings -> {
                  if (!(findings
                          instanceof WriteOffs.Findings.Agreed(List<Loss> lines, boolean silent))
                      || WriteOffs.runsIn(lines).stream().mapToLong(SlotRun::count).sum()
                          != entries) {
                    throw new Problem(
                        409, "outdated", "That survey has not ended with that many lost entries.");
                  }
                  if (silent && needsEveryWatch) {
                    throw new Problem(
                        409, WATCH_SILENT, "A watch that may have these entries did not answer.");
                  }
                  record(call, reason, entries, lines);
                }));
  }

  private void supply(Exchange call) {
    List<PublicPart> parts =
        call.json()
            .only(Set.of("receipts"))
            .list("receipts", each -> Receipt.publicPartOf(each.text()));
    InvalidException.require(
        parts.size() <= MAX_RECEIPTS, "receipts may hold at most " + MAX_RECEIPTS);
    asLeader(
        call,
        record -> {
          if (parts.stream().anyMatch(part -> part.lane() != lane || !record.has(part.slot()))) {
            throw new Problem(
                409,
                "not_written_off",
                "A receipt is for no entry that this lane has written off.");
          }
          List<Loss> news =
              parts.stream()
                  .filter(part -> !record.leaf(part.slot()).equals(Optional.of(part.leafBytes())))
                  .<Loss>map(Loss.Receipt::new)
                  .toList();
          call.after(writeOffs.record(news), lasts -> recorded(call, lasts));
        });
  }

  private void record(Exchange call, String reason, long entries, List<Loss> lines) {
    CompletableFuture<?> act =
        entries == 0
            ? completedFuture(true)
            : acts.record(
                call.caller(),
                "write_off",
                reason,
                out -> {
                  out.writeNumberField("lane", lane);
                  out.writeNumberField("entries", entries);
                });
    call.after(
        act.thenComposeAsync(_ -> writeOffs.record(lines), writeOffs.loop()),
        lasts -> recorded(call, lasts));
  }

  private void recorded(Exchange call, boolean lasts) {
    if (!lasts) {
      throw Problem.unavailable("That is not confirmed. Send it again.");
    }
    asLeader(call, record -> show(call, record));
  }

  private void listReceipts(Exchange call) {
    long cursor = call.number("cursor", 0);
    asLeader(
        call,
        _ ->
            call.after(
                writeOffs.provenReceipts(cursor),
                read -> {
                  WriteOffs.Receipts page = read.orElseThrow(WriteOffRoutes::noLeader);
                  call.respond(
                      Response.json(
                          out -> {
                            Json.writeList(
                                out,
                                "receipts",
                                page.parts(),
                                (to, part) -> to.writeString(part.format()));
                            if (page.next().isPresent()) {
                              out.writeNumberField("next", page.next().get());
                            }
                          }));
                }));
  }

  private static WriteOffs.Survey surveyIn(JsonValue asked) {
    long from = asked.has("from_window") ? asked.number("from_window") : Windows.MAX_WINDOW;
    return new WriteOffs.Survey(asked.number("survey"), Math.min(from, Windows.MAX_WINDOW));
  }
}
