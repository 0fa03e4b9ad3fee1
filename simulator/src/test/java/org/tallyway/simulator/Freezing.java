package org.tallyway.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.control.Freeze;
import org.tallyway.client.control.NamedToken;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.simulator.cluster.Cluster;
import org.tallyway.simulator.cluster.Deployment;

/**
 * A person who freezes and lifts, and creates and revokes tokens, at any log node and again and
 * again, while the work, the faults and perhaps a growth go on.
 */
class Freezing implements Simulation.Defect {
  static final Duration RUN = Duration.ofSeconds(18);

  /** The last freeze stands while a shard that was rolled back is resumed. */
  private static final Duration LAST_FREEZE = Duration.ofSeconds(12);

  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final Duration PAUSE = Duration.ofMillis(100);

  private final boolean growing;
  private @Nullable Person person;

  Freezing(boolean growing) {
    this.growing = growing;
  }

  @Override
  public void begin(Cluster cluster, Dice dice, Journal journal) {
    if (growing) {
      (dice.oneIn(2) ? new Growth() : new LaneGrowth()).begin(cluster, dice, journal);
    }
    person = new Person(cluster, dice.split(), journal);
    person.freeze(journal.owe(Promise.PROGRESS, "the last freeze to be lifted"));
    person.createToken(journal.owe(Promise.PROGRESS, "the last revocation"));
  }

  @Override
  public void executed(String reference, String bank) {
    if (person != null) {
      person.see(reference, bank);
    }
  }

  @Override
  public void checkFreezes(Runnable noneMissing) {
    Objects.requireNonNull(person).check(noneMissing);
  }

  void underLastFreeze(Cluster cluster, Journal journal) {}

  private record Frozen(String id, String bank, List<String> alreadyGranted) {}

  private final class Person {
    private final Cluster cluster;
    private final Dice dice;
    private final Journal journal;
    private final Loop loop;
    private final HttpClient http;
    private final long endsAt;
    private final List<String> revoked = new ArrayList<>();

    /** From its answer until the first order to lift it. So with the token. */
    private @Nullable Frozen frozen;

    private @Nullable String valid;

    /** Whether a shard has said that it may have lost a freeze. */
    private boolean asked;

    Person(Cluster cluster, Dice dice, Journal journal) {
      this.cluster = cluster;
      this.dice = dice;
      this.journal = journal;
      loop = cluster.newLoop();
      http = cluster.http("person", loop);
      endsAt = loop.nanoTime() + RUN.toNanos();
      loop.every(PAUSE, this::tryTokens);
    }

    /** The same few orders recur, so that a late copy of an old one meets a newer one. */
    void freeze(Runnable done) {
      String bank = dice.oneIn(2) ? "" : dice.oneOf(Deployment.BANKS);
      String order = bank.isEmpty() ? "{'reason': 'x'}" : "{'reason': 'x', 'bank': '" + bank + "'}";
      insist(
          dice.millis(200, 2500),
          "POST",
          Freeze.PATH,
          order,
          answer -> {
            frozen =
                new Frozen(answer.text("id"), bank, answer.list("references", JsonValue::text));
            journal.note("frozen", frozen);
            boolean last = endsAt - loop.nanoTime() < RUN.toNanos() / 6;
            if (last) {
              underLastFreeze(cluster, journal);
            }
            loop.schedule(
                last ? LAST_FREEZE : dice.millis(200, 4000),
                () -> {
                  frozen = null;
                  insist(
                      Duration.ZERO,
                      "DELETE",
                      Freeze.PATH + "/" + answer.text("id"),
                      "",
                      _ -> {
                        journal.note("lifted", answer.text("id"));
                        if (last) {
                          done.run();
                        } else {
                          freeze(done);
                        }
                      });
                });
          });
    }

    /** If their freeze is lost, they keep the ledger stopped until they would have lifted it. */
    void check(Runnable noneMissing) {
      asked = true;
      insist(
          Duration.ZERO,
          "GET",
          Freeze.PATH,
          "",
          list -> {
            if (frozen == null
                || list.list("freezes", each -> each.text("id")).contains(frozen.id())) {
              noneMissing.run();
            }
          });
    }

    void see(String reference, String bank) {
      if (frozen != null && (frozen.bank().isEmpty() || frozen.bank().equals(bank))) {
        journal.count("paid under a freeze on an earlier grant");
        journal.check(
            frozen.alreadyGranted().contains(reference),
            Promise.FREEZE_HOLDS,
            () -> reference + " was paid under a freeze that did not name it");
      }
    }

    void createToken(Runnable done) {
      String name = "caller-" + revoked.size();
      String secret = NamedToken.PREFIX + Bytes.wrap(Hash.random(dice.random()).raw()).base64Url();
      insist(
          Duration.ZERO,
          "POST",
          NamedToken.PATH,
          "{'name': '%s', 'scopes': ['read'], 'token': '%s'}".formatted(name, secret),
          _ -> {
            valid = secret;
            loop.schedule(
                dice.millis(200, 4000),
                () -> {
                  valid = null;
                  insist(
                      Duration.ZERO,
                      "DELETE",
                      NamedToken.PATH + "/" + name,
                      "",
                      _ -> {
                        journal.note("revoked", name);
                        revoked.add(secret);
                        if (loop.nanoTime() < endsAt) {
                          createToken(done);
                        } else {
                          done.run();
                        }
                      });
                });
          });
    }

    private void tryTokens() {
      String good = valid;
      if (good != null) {
        tryToken(good, status -> status != 401 || !good.equals(valid));
      }
      if (!revoked.isEmpty()) {
        tryToken(dice.oneIn(2) ? revoked.getLast() : dice.oneOf(revoked), status -> status != 200);
      }
    }

    private void tryToken(String secret, IntPredicate isRight) {
      URI node = anyLog();
      http.send(
          Request.get(node, "/v1/keys", TIMEOUT).withToken(secret),
          result -> {
            if (result instanceof HttpResult.Answered(Response answer)) {
              journal.count("a token got " + answer.status());
              journal.check(
                  isRight.test(answer.status()),
                  Promise.TOKENS_HOLD,
                  () -> node + " answered " + answer.status() + " to " + secret);
            }
          });
    }

    private void insist(
        Duration wait, String method, String path, String json, Consumer<JsonValue> answered) {
      byte[] body = json.replace('\'', '"').getBytes(UTF_8);
      loop.schedule(
          wait,
          () ->
              http.send(
                  new Request(method, anyLog(), path, Map.of(), body, TIMEOUT),
                  result -> {
                    if (!(result instanceof HttpResult.Answered(Response answer))
                        || answer.status() == 503) {
                      journal.count("an order was sent again");
                      insist(PAUSE, method, path, json, answered);
                    } else if (answer.status() == 200
                        || (answer.status() == 404 && asked && path.startsWith(Freeze.PATH))) {
                      answered.accept(Json.parse(answer.body()));
                    } else {
                      journal.breach(
                          Promise.PROGRESS,
                          method + " " + path + " was refused: " + Problem.from(answer).detail());
                    }
                  }));
    }

    private URI anyLog() {
      return dice.oneOf(cluster.deployment().trust().nodes(Role.LOG)).url();
    }
  }
}
