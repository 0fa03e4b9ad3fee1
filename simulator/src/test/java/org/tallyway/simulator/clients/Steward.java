package org.tallyway.simulator.clients;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.time.Duration;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.tallyway.gateway.doubt.DoubtPage;
import org.tallyway.gateway.doubt.Ruling;
import org.tallyway.ledgerapi.Return;
import org.tallyway.ledgerapi.ShardState;
import org.tallyway.protocol.board.LaneStatus;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.simulator.Journal;
import org.tallyway.simulator.Promise;
import org.tallyway.simulator.checks.Referee;
import org.tallyway.simulator.cluster.Cluster;
import org.tallyway.simulator.cluster.Host;
import org.tallyway.spend.AttemptNumber;

/**
 * The payment side's person, who follows the manual when a shard stops: resumes it, and then rules
 * on what it forgot from the bank's and the engine's records. A shard that needs this without cause
 * is a breach.
 */
public final class Steward {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  /** By now every transfer that the lost ledger granted has reached its bank, or never will. */
  private static final Duration IN_TRANSIT = Duration.ofSeconds(7);

  /** Watches that have their disks are heard long before this. */
  private static final Duration WAIT_BEFORE_FORCE = Duration.ofSeconds(8);

  private static final Pattern WENT_IN_A_FILE = Pattern.compile("went in the file ([\\w-]+)");

  private final Cluster cluster;
  private final Journal journal;
  private final Referee referee;
  private final Consumer<Runnable> askAboutFreezes;
  private final BiPredicate<String, String> hasFiled;
  private final Loop loop;
  private final HttpClient http;
  private final Set<SlotId> settledFromStatement = new HashSet<>();

  /** The shards that an order has stopped, until they serve again. */
  private final Set<Integer> forced = new HashSet<>();

  private long startedAt;
  private boolean ruling;

  /**
   * @param askAboutFreezes runs its argument if whoever may freeze misses no freeze
   * @param hasFiled whether a file with a message id was ever made with a reference in it
   */
  public Steward(
      Cluster cluster,
      Journal journal,
      Referee referee,
      Consumer<Runnable> askAboutFreezes,
      BiPredicate<String, String> hasFiled) {
    this.hasFiled = hasFiled;
    this.askAboutFreezes = askAboutFreezes;
    this.cluster = cluster;
    this.journal = journal;
    this.referee = referee;
    loop = cluster.newLoop();
    http = cluster.http("steward", loop);
  }

  /** Call once the faults have stopped. */
  public void start() {
    startedAt = loop.nanoTime();
    loop.every(PERIOD, () -> hosts(Role.LEDGER).forEach(this::lookAt));
  }

  private void lookAt(Host replica) {
    if (replica.leads()) {
      send(
          Request.get(replica.node().url(), ShardState.PATH, PERIOD),
          answer ->
              ShardState.read(answer)
                  .ifPresent(
                      state -> {
                        consider(replica, state, answer.has(ShardState.STILL_SINCE));
                        if (state == ShardState.SERVING) {
                          forced.remove(replica.node().group());
                          seeTo(replica, ShardState.Doubts.read(answer));
                        }
                      }));
    }
  }

  private void seeTo(Host leader, ShardState.Doubts doubts) {
    if (doubts.cancellations()) {
      journal.count("a shard may lack cancellations");
      referee.transfers.noteLostCancellations();
    }
    if (doubts.freezes()) {
      journal.note("a shard may lack freezes", leader);
      URI node = leader.node().url();
      askAboutFreezes.accept(
          () ->
              send(
                  Request.post(node, ShardState.FREEZES_CHECKED_PATH, Json.object(_ -> {}), PERIOD),
                  _ -> {}));
    }
  }

  private void consider(Host leader, ShardState state, boolean still) {
    if (state == ShardState.ROLLED_BACK) {
      journal.check(
          forced.contains(leader.node().group()) || leader.wasRolledBack(),
          Promise.PROGRESS,
          () -> leader + " stopped with no rollback");
      if (still) {
        resume(leader);
      }
    } else if (state == ShardState.WAITING
        && loop.nanoTime() - startedAt > WAIT_BEFORE_FORCE.toNanos()
        && hosts(Role.WATCH).stream().allMatch(Host::hasLostADisk)) {
      // The first order only stops it.
      forced.add(leader.node().group());
      resume(leader);
    } else if (state == ShardState.SERVING && ruling) {
      send(Request.get(leader.node().url(), "/health", PERIOD), its -> vouchIfAsked(leader, its));
    }
  }

  /** A shard that has no mark on the board cannot tell that it lost no return. */
  private void vouchIfAsked(Host leader, JsonValue health) {
    if (health.has("concerns")
        && health.list("concerns", JsonValue::text).stream()
            .anyMatch(concern -> concern.contains("--returns-recorded"))) {
      journal.note("vouched for the returns", leader);
      send(
          Request.post(
              leader.node().url(), ShardState.RETURNS_RECORDED_PATH, Json.object(_ -> {}), PERIOD),
          _ -> {});
    }
  }

  private void resume(Host leader) {
    journal.note("resumed a shard", leader);
    List<Long> reserved =
        referee.board.newest().lanes().stream().map(LaneStatus::reservedWindows).toList();
    referee.transfers.noteResumption(reserved);
    byte[] order =
        Json.object(
            out ->
                Json.writeList(
                    out, "reserved_windows", reserved, (list, count) -> list.writeNumber(count)));
    send(Request.post(leader.node().url(), ShardState.RESUME_PATH, order, PERIOD), _ -> {});
    settledFromStatement.clear();
    if (!ruling) {
      ruling = true;
      loop.schedule(IN_TRANSIT, () -> loop.every(PERIOD, this::ruleOnAll));
    }
  }

  /** The list comes first, or the statement would take every paid doubt off it unseen. */
  private void ruleOnAll() {
    Node gateway = hosts(Role.GATEWAY).getFirst().node();
    send(
        Request.get(gateway.url(), "/v1/doubts", PERIOD),
        page -> {
          DoubtPage.read(page).doubts().stream()
              .filter(listed -> listed.doubt().isForgotten())
              .forEach(listed -> rule(gateway, listed));
          settleFromStatement(gateway);
        });
  }

  /**
   * A payment that nobody presents again is in no list of doubts, and only its bank knows of it.
   */
  private void settleFromStatement(Node gateway) {
    String forgotten = HexFormat.of().toHexDigits(AttemptNumber.FORGOTTEN.bits());
    for (SlotId slot : referee.transfers.booked()) {
      if (!settledFromStatement.contains(slot)) {
        rule(gateway, slot, forgotten, Ruling.EXECUTED, _ -> settledFromStatement.add(slot));
      }
    }
  }

  private void rule(Node gateway, DoubtPage.Listed listed) {
    SlotId slot = listed.doubt().slot();
    Optional<Return> word = referee.wages.returnOf(slot).filter(_ -> listed.doubt().cameBack());
    if (word.isPresent()) {
      journal.note("confirmed a return", listed.reference());
      String path = "/v1/returns/" + slot.lane() + "/" + slot.slot();
      send(
          Request.post(gateway.url(), path, Json.object(word.get()::writeFields), PERIOD), _ -> {});
      return;
    }
    Ruling outcome = referee.transfers.ruleOn(listed.reference());
    journal.note("ruled " + outcome, listed.reference());
    rule(gateway, listed.doubt().slot(), listed.attempt(), outcome, _ -> {});
  }

  private void rule(
      Node gateway, SlotId slot, String attempt, Ruling outcome, Consumer<JsonValue> answered) {
    byte[] body =
        Json.object(
            out -> {
              out.writeStringField("attempt", attempt);
              out.writeStringField("outcome", Codes.of(outcome));
            });

    String path = "/v1/doubts/" + slot.lane() + "/" + slot.slot();
    http.send(
        Request.post(gateway.url(), path, body, PERIOD),
        result -> {
          if (result instanceof HttpResult.Answered(Response response)) {
            if (response.status() == 200) {
              answered.accept(Json.parse(response.body()));
            } else if (outcome == Ruling.NOT_EXECUTED) {
              Matcher refusal = WENT_IN_A_FILE.matcher(new String(response.body(), UTF_8));
              if (refusal.find() && isLostIn(refusal.group(1), slot)) {
                ruleLost(gateway, path, attempt);
              }
            }
          }
        });
  }

  /** The refusal is checked against the files themselves, and the bank is asked once more. */
  private boolean isLostIn(String messageId, SlotId slot) {
    String reference = slot.reference(cluster.deployment().genesis());
    boolean filed = hasFiled.test(messageId, reference);
    journal.check(
        filed, Promise.PROGRESS, () -> reference + " was falsely said to be in " + messageId);
    return filed && referee.transfers.ruleOn(reference) == Ruling.NOT_EXECUTED;
  }

  /** What has left in a file is never freed, so the refusal asks for this if the bank lacks it. */
  private void ruleLost(Node gateway, String path, String attempt) {
    journal.note("ruled a forgotten transfer lost", path);
    byte[] body =
        Json.object(
            out -> {
              out.writeStringField("attempt", attempt);
              out.writeStringField("outcome", Codes.of(Ruling.REJECTED));
              out.writeBooleanField(Ruling.OVERRULE_BANK, true);
            });
    send(Request.post(gateway.url(), path, body, PERIOD), _ -> {});
  }

  private void send(Request request, Consumer<JsonValue> answered) {
    http.send(
        request,
        result -> {
          if (result instanceof HttpResult.Answered(Response response)
              && response.status() == 200) {
            answered.accept(Json.parse(response.body()));
          }
        });
  }

  private List<Host> hosts(Role role) {
    return cluster.hosts().stream().filter(host -> host.node().role() == role).toList();
  }
}
