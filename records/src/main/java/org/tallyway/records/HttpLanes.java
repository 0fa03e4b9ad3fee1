package org.tallyway.records;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.tallyway.client.records.LanePage;
import org.tallyway.client.records.LoggedDecision;
import org.tallyway.client.records.Query;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.JsonFiles;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.metrics.FreeDisk;

/** Reads the lanes over HTTP, each from a follower while it has one. */
final class HttpLanes {
  private static final long STAY_WITH_LEADER_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long TRUST_AGE_NANOS = Duration.ofMinutes(1).toNanos();

  private final HttpClient http;
  private final Supplier<String> token;
  private final FreeDisk disk;
  private volatile Trust trust;

  HttpLanes(Trust first, Loop loop, Supplier<String> token, FreeDisk disk) {
    this.disk = disk;
    this.token = token;
    trust = first;
    http = HttpClient.open(loop, HttpClient.Settings.forNodes(() -> trust));
  }

  LaneSource source(int lane) {
    return new Source(lane);
  }

  private final class Source implements LaneSource {
    private final int lane;
    private final AtomicInteger turn = new AtomicInteger();

    /** Apart, since a short answer between two pages says nothing of how long those take. */
    private final PageTimeout forPages = new PageTimeout();

    private final PageTimeout forOthers = new PageTimeout();
    private long leftLeaderNanos = System.nanoTime() - STAY_WITH_LEADER_NANOS;
    private long trustNanos = System.nanoTime() - TRUST_AGE_NANOS;

    Source(int lane) {
      this.lane = lane;
    }

    @Override
    public LanePage page(LanePage.Place from, boolean advance) {
      // A log node on the same disk needs its reserve to seal.
      if (disk.bytes() < FreeDisk.USUAL_RESERVE_BYTES) {
        throw Problem.unavailable(
            "The index's disk is nearly full. Make room, or lower keep_months.");
      }
      Query query =
          new Query(LanePage.PATH)
              .with("lane", lane)
              .with("slot", from.slot())
              .with("events", from.events())
              .with("advance", advance ? 1 : 0);
      LanePage page = get(query, forPages, LanePage::decode);
      long now = System.nanoTime();
      // Log nodes follow the board's amendments, which add lanes and replace replicas.
      if (lane == 0 && (page.lanes() > trust.lanes() || now - trustNanos >= TRUST_AGE_NANOS)) {
        Trust newer =
            JsonFiles.parse(
                "the log's trust file",
                get(new Query(LanePage.TRUST_PATH), forOthers),
                Trust.class,
                "Run one release on the log and its index.");
        trust = newer.lanes() >= trust.lanes() ? newer : trust;
        trustNanos = now;
      }
      if (page.fromLeader() && now - leftLeaderNanos >= STAY_WITH_LEADER_NANOS) {
        leftLeaderNanos = now;
        turn.incrementAndGet();
      }
      return page;
    }

    @Override
    public List<LoggedDecision> decisions(long slot) {
      return get(
          new Query(LanePage.DECISIONS_PATH).with("lane", lane).with("slot", slot),
          forOthers,
          in -> in.list(in.remaining(), LoggedDecision::decode));
    }

    private <T> T get(Query query, PageTimeout timeout, Function<Decoder, T> read) {
      try {
        return Decoder.parse(get(query, timeout), read);
      } catch (InvalidException garbled) {
        throw Problem.unavailable(
            "Its answer cannot be read. Run one release on the log and its index.");
      }
    }

    private byte[] get(Query query, PageTimeout timeout) {
      List<Node> replicas = trust.group(Role.LOG, lane);
      if (replicas.isEmpty()) {
        throw Problem.unavailable("Its nodes are not known yet.");
      }
      Node node = replicas.get(Math.floorMod(turn.get(), replicas.size()));
      long began = System.nanoTime();
      HttpResult result =
          http.send(Request.get(node.url(), query.text(), timeout.next()).withToken(token.get()))
              .join();
      if (result instanceof HttpResult.Answered(Response response) && response.status() == 200) {
        timeout.answeredAfter(Duration.ofNanos(System.nanoTime() - began));
        return response.body();
      }
      turn.incrementAndGet();
      if (result instanceof HttpResult.Unknown) {
        timeout.missed();
      }
      throw Problem.unavailable(
          result instanceof HttpResult.Answered(Response response)
              ? node.name() + " says: " + Problem.from(response).detail()
              : node.name() + " does not answer.");
    }
  }
}
