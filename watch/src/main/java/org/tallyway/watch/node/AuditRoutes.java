package org.tallyway.watch.node;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.client.watch.HttpWatch;
import org.tallyway.objects.StoredObjects;
import org.tallyway.protocol.board.Fork;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.window.Vouch;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.http.SharedAnswer;
import org.tallyway.runtime.json.Json;
import org.tallyway.watch.Watch;
import org.tallyway.watch.audit.LaneReport;
import org.tallyway.watch.audit.LaneWatch;

/** The audit's progress and vouches, and the route by which a person clears a stop. */
public final class AuditRoutes {
  private static final Logger LOG = System.getLogger(AuditRoutes.class.getName());

  /** Beyond this many, a request that shows no pass is answered at once. */
  private static final int MAX_WAITING = 8192;

  private record Waiting(long knownWindows, Loop.Timer timeout) {}

  private final Watch watch;
  private final StoredObjects objects;
  private final Genesis genesis;
  private final PublicKey key;
  private final Loop loop;
  private final Teammates teammates;
  private final View ofOwnLanes;
  private final View ofAllLanes;

  public AuditRoutes(
      Watch watch,
      StoredObjects objects,
      Teammates teammates,
      Genesis genesis,
      PublicKey key,
      Loop loop) {
    this.watch = watch;
    this.objects = objects;
    this.teammates = teammates;
    this.genesis = genesis;
    this.key = key;
    this.loop = loop;
    ofOwnLanes = new View(lane -> watch.lane(lane).map(LaneWatch::report));
    ofAllLanes = new View(lane -> Optional.of(furthestReportOn(lane)));
    watch.onReport(ofOwnLanes::release);
    watch.onReport(ofAllLanes::release);
    loop.execute(() -> teammates.onReport(ofAllLanes::release));
  }

  public void addTo(Routes routes) {
    routes
        .on(loop)
        .taking("after", HttpWatch.PROCESSES)
        .get(HttpWatch.AUDIT_PATH, Routes.Access.PUBLIC, this::audit);
    routes.on(loop).post(HttpWatch.CLEAR_PATH, Routes.Access.ADMIN, this::clear);
  }

  private void audit(Exchange exchange) {
    boolean followsAll = exchange.number(HttpWatch.PROCESSES, 1) > teammates.count();
    (followsAll ? ofOwnLanes : ofAllLanes).audit(exchange);
  }

  private LaneReport furthestReportOn(int lane) {
    return Stream.concat(
            watch.lane(lane).map(LaneWatch::report).stream(), teammates.reportsOn(lane))
        .max(Comparator.comparingLong(LaneReport::auditedWindows))
        .orElse(LaneReport.UNHEARD);
  }

  /** A report on some of the lanes, and those who wait for it to change. */
  private final class View {
    private final IntFunction<Optional<LaneReport>> reportOn;
    private final SharedAnswer shared = new SharedAnswer(loop, () -> report(reports()));
    private final Map<Exchange, Waiting> waiting = new LinkedHashMap<>();

    View(IntFunction<Optional<LaneReport>> reportOn) {
      this.reportOn = reportOn;
    }

    private Map<Integer, LaneReport> reports() {
      var reports = new TreeMap<Integer, LaneReport>();
      IntStream.range(0, watch.laneCount())
          .forEach(lane -> reportOn.apply(lane).ifPresent(report -> reports.put(lane, report)));
      return reports;
    }

    void audit(Exchange exchange) {
      long known = exchange.number("after", -1);
      // Gateways follow any change, since a watch that mirrors afresh starts again from nothing.
      if (known != LaneReport.windowsIn(reports().values())
          || (waiting.size() >= MAX_WAITING && !exchange.requester().known())) {
        answer(exchange);
        return;
      }
      Loop.Timer timeout =
          loop.schedule(
              HttpWatch.LONG_POLL,
              () -> {
                waiting.remove(exchange);
                answer(exchange);
              });
      waiting.put(exchange, new Waiting(known, timeout));
    }

    /** A hold may be waiting for a gateway's answer. The public's is made once for all who ask. */
    private void answer(Exchange exchange) {
      if (exchange.requester().known()) {
        exchange.respond(report(reports()));
      } else {
        shared.accept(exchange);
      }
    }

    void release() {
      long windows = LaneReport.windowsIn(reports().values());
      List<Exchange> due =
          waiting.entrySet().stream()
              .filter(each -> each.getValue().knownWindows() != windows || watch.alarm().isRaised())
              .map(Map.Entry::getKey)
              .toList();
      if (!due.isEmpty()) {
        Response report = report(reports());
        for (Exchange exchange : due) {
          Objects.requireNonNull(waiting.remove(exchange)).timeout().cancel();
          exchange.respond(report);
        }
      }
    }
  }

  private void clear(Exchange exchange) {
    var _ =
        watch
            .clear()
            .whenComplete(
                (stopped, failure) -> {
                  if (failure != null) {
                    exchange.respond(
                        Problem.unavailable("The mirror is damaged. Try again.").response());
                    return;
                  }
                  if (stopped) {
                    LOG.log(Level.WARNING, "A person has cleared this watch's stop.");
                  }
                  exchange.respond(
                      Response.json(out -> out.writeBooleanField("was_stopped", stopped)));
                });
  }

  private Response report(Map<Integer, LaneReport> lanes) {
    return Response.json(
        out -> {
          out.writeStringField("key", key.base64());
          out.writeArrayFieldStart("lanes");
          for (Map.Entry<Integer, LaneReport> lane : lanes.entrySet()) {
            out.writeStartObject();
            writeLane(out, lane.getKey(), lane.getValue());
            out.writeEndObject();
          }
          out.writeEndArray();
          Optional<Fork> fork = watch.alarm().fork();
          if (fork.isPresent()) {
            writeFork(out, fork.get());
          }
        });
  }

  private void writeLane(JsonGenerator out, int lane, LaneReport report) throws IOException {
    out.writeNumberField("lane", lane);
    out.writeNumberField("audited_windows", report.auditedWindows());
    out.writeNumberField("mirrored_windows", report.mirroredWindows());
    out.writeBooleanField("lacks_entries", report.lacksEntries() || objects.needsPeers());
    out.writeBooleanField("lacks_objects", objects.needsPeers());
    out.writeBooleanField("counts_differ", report.countsDiffer());
    out.writeNumberField("counts_from", report.countsFrom());
    out.writeBooleanField("hears_board", watch.boardNow().isPresent());
    out.writeBooleanField("delivers", watch.lane(lane).isPresent());
    Optional<Status> board = watch.boardStatus().filter(status -> lane < status.lanes().size());
    if (board.isPresent()) {
      out.writeNumberField("sealed_windows", board.get().lane(lane).sealedWindows());
      out.writeNumberField("lag_ms", report.lagMs(board.get()));
    }
    if (report.stoppedAt().isPresent()) {
      out.writeNumberField("stopped_at_window", report.stoppedAt().getAsLong());
    }
    if (report.vouch().isPresent()) {
      writeVouch(out, report.vouch().get());
    }
  }

  private static void writeVouch(JsonGenerator out, Signed<Vouch> signed) throws IOException {
    Vouch vouch = signed.message();
    out.writeObjectFieldStart("vouch");
    out.writeNumberField("window", vouch.window());
    out.writeStringField("root", vouch.root().base64());
    out.writeStringField("counts_root", vouch.countsRoot().base64());
    Json.writeList(
        out,
        "excluded",
        vouch.excluded(),
        (each, span) -> each.writeArray(new long[] {span.first(), span.last()}, 0, 2));
    out.writeBinaryField("signed", signed.toBytes());
    out.writeEndObject();
  }

  private void writeFork(JsonGenerator out, Fork fork) throws IOException {
    out.writeObjectFieldStart("fork");
    out.writeNumberField("height", fork.first().status().height());
    Json.writeList(
        out, "double_signers", fork.doubleSignerNames(genesis), JsonGenerator::writeString);
    Json.writeList(
        out,
        "certificates",
        List.of(fork.first(), fork.second()),
        (each, certificate) -> each.writeBinary(certificate.toBytes()));
    if (!fork.records().isEmpty()) {
      Json.writeList(
          out, "records", fork.records(), (each, record) -> each.writeBinary(record.toBytes()));
    }
    out.writeEndObject();
  }
}
