package org.tallyway.cli.board;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Target;
import org.tallyway.client.log.LogAdmin;
import org.tallyway.client.log.SlotRun;
import org.tallyway.log.node.WriteOffRoutes;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.store.Act;

/** One lane's side of a write-off. Its calls block, and go to whichever node leads the lane. */
final class LaneWriteOff {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final Duration GLANCE = Duration.ofSeconds(3);
  static final Duration PAUSE = Duration.ofMillis(500);

  /**
   * What all replicas have lost, and what was written off before.
   *
   * @param watchWasSilent whether a watch that may have what is lost did not answer
   */
  record Losses(List<SlotRun> lost, List<SlotRun> writtenOff, boolean watchWasSilent) {
    static long entriesIn(List<SlotRun> runs) {
      return runs.stream().mapToLong(SlotRun::count).sum();
    }

    List<SlotRun> all() {
      return Stream.concat(writtenOff.stream(), lost.stream()).toList();
    }
  }

  final int lane;
  private final HttpClient http;
  private final List<URI> nodes;
  private final Supplier<String> token;
  private long survey = newName();

  LaneWriteOff(int lane, HttpClient http, List<URI> nodes, Supplier<String> token) {
    this.lane = lane;
    this.http = http;
    this.nodes = nodes;
    this.token = token;
  }

  static List<LaneWriteOff> ofEachLane(BoardSession board, Target target)
      throws InterruptedException {
    int inForce = board.funds().status().lanes().size();
    Map<Integer, List<URI>> byLane =
        board.trust().nodes(Role.LOG).stream()
            .collect(
                Collectors.groupingBy(
                    Node::group, TreeMap::new, Collectors.mapping(Node::url, Collectors.toList())));
    return byLane.entrySet().stream()
        .filter(each -> each.getKey() < inForce)
        .map(
            each ->
                new LaneWriteOff(
                    each.getKey(), board.http(), each.getValue(), () -> target.token(Token.LOG)))
        .toList();
  }

  private static long newName() {
    return ThreadLocalRandom.current().nextLong(Decoder.MAX_NUMBER);
  }

  /** Waits as long as the lane needs, and says what for. */
  Losses survey(OptionalLong fromWindow, Consumer<String> waiting) throws InterruptedException {
    while (true) {
      Response reply = post(WriteOffRoutes.SURVEY_PATH, out -> writeSurvey(out, fromWindow));
      if (reply.status() == 409 && Problem.from(reply).reason().equals(WriteOffRoutes.DIFFERING)) {
        survey = newName();
      } else {
        JsonValue json = bodyOf(reply);
        if (!json.has("waiting")) {
          return new Losses(
              json.list("lost", SlotRun::read),
              json.list("written_off", SlotRun::read),
              json.bool(WriteOffRoutes.WATCH_SILENT));
        }
        waiting.accept(json.text("waiting"));
      }
      Thread.sleep(PAUSE);
    }
  }

  /** Records what the last survey found. */
  void confirm(OptionalLong fromWindow, long entries, boolean withoutSilentWatches, String reason)
      throws InterruptedException {
    var _ =
        bodyOf(
            post(
                WriteOffRoutes.PATH,
                out -> {
                  writeSurvey(out, fromWindow);
                  out.writeNumberField("entries", entries);
                  out.writeBooleanField(
                      WriteOffRoutes.WITHOUT_SILENT_WATCHES, withoutSilentWatches);
                  out.writeStringField(Act.REASON, reason);
                }));
  }

  void supply(Collection<PublicPart> receipts) throws InterruptedException {
    for (List<PublicPart> some :
        receipts.stream().gather(Gatherers.windowFixed(WriteOffRoutes.MAX_RECEIPTS)).toList()) {
      var _ =
          bodyOf(
              post(
                  WriteOffRoutes.RECEIPTS_PATH,
                  out ->
                      Json.writeList(
                          out, "receipts", some, (to, part) -> to.writeString(part.format()))));
    }
  }

  /** Empty if the lane has no leader that answers. It needs no token. */
  Optional<Boolean> isSearching() {
    return state().map(json -> json.bool("searching"));
  }

  /** Whether it has found lost entries in an object that are not written off. */
  boolean hasFoundMore() {
    return state()
        .filter(json -> json.has(WriteOffRoutes.MORE_LOST) && json.bool(WriteOffRoutes.MORE_LOST))
        .isPresent();
  }

  /** None if the lane has no leader that answers. */
  List<SlotRun> writtenOff() {
    return LogAdmin.writtenOff(http, nodes);
  }

  private Optional<JsonValue> state() {
    return askOnce(node -> Request.get(node, WriteOffRoutes.PATH, GLANCE))
        .filter(reply -> reply.status() == 200)
        .map(reply -> Json.parse(reply.body()));
  }

  /** One for each lost entry whose leaf the lane can prove. */
  Collection<PublicPart> provenReceipts() throws InterruptedException {
    Map<Long, PublicPart> bySlot = new TreeMap<>();
    for (OptionalLong cursor = OptionalLong.of(0); cursor.isPresent(); ) {
      String path = WriteOffRoutes.RECEIPTS_PATH + "?cursor=" + cursor.getAsLong();
      JsonValue page = bodyOf(ask(node -> Request.get(node, path, REQUEST_TIMEOUT)));
      page.list("receipts", each -> PublicPart.parse(each.text()))
          .forEach(part -> bySlot.put(part.slot(), part));
      cursor = page.has("next") ? OptionalLong.of(page.number("next")) : OptionalLong.empty();
    }
    return bySlot.values();
  }

  private void writeSurvey(JsonGenerator out, OptionalLong fromWindow) throws IOException {
    out.writeNumberField("survey", survey);
    if (fromWindow.isPresent()) {
      out.writeNumberField("from_window", fromWindow.getAsLong());
    }
  }

  private Response post(String path, Json.Fields fields) throws InterruptedException {
    byte[] body = Json.object(fields);
    return ask(node -> Request.post(node, path, body, REQUEST_TIMEOUT));
  }

  private Response ask(Function<URI, Request> request) throws InterruptedException {
    long began = System.nanoTime();
    do {
      Optional<Response> reply = askOnce(node -> request.apply(node).withToken(token.get()));
      if (reply.isPresent()) {
        return reply.get();
      }
      Thread.sleep(PAUSE);
    } while (System.nanoTime() - began < PATIENCE.toNanos());
    throw new Failure(
        Exit.UNKNOWN,
        "lane " + lane + " is out of reach, or has no leader",
        "Check `tallyway status`, then run the command again.");
  }

  private Optional<Response> askOnce(Function<URI, Request> request) {
    for (URI node : nodes) {
      if (http.send(request.apply(node)).join() instanceof HttpResult.Answered(Response reply)
          && reply.status() < 500) {
        return Optional.of(reply);
      }
    }
    return Optional.empty();
  }

  private JsonValue bodyOf(Response reply) {
    if (reply.status() != 200) {
      throw new Failure(
          reply.status() == 409 ? Exit.REFUSED : Exit.USAGE,
          "lane %d answered HTTP %d: %s"
              .formatted(lane, reply.status(), Problem.from(reply).detail()),
          reply.status() == 409
              ? "Run the command again."
              : "Check that --dir or --token-file gives the log's token.");
    }
    return Json.parse(reply.body());
  }
}
