package org.tallyway.log.query;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.client.payout.EventPage;
import org.tallyway.log.lanes.Leaders;
import org.tallyway.log.lanes.WorkingLanes;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.http.Problem;

/**
 * Joins the lanes' events into pages of the feed. A cursor has a place for each lane. Any thread
 * may ask. A future fails only with a {@link Problem}.
 */
public final class Feed {
  /** At 55,000 events a second, such a page leaves a reader 180 ms to fetch and store it. */
  public static final int MOST_EVENTS = 10_000;

  private static final Duration PAUSE = Duration.ofMillis(100);

  /**
   * What a caller wants.
   *
   * @param after a cursor, {@link EventPage#NOW}, or nothing for the feed's start
   * @param lane the only one to read, if any. The cursor's other places stay as they are.
   * @param limit is shared by the lanes, but each may give one event
   * @param patience how long to wait for the first event
   */
  public record Wish(Optional<String> after, OptionalInt lane, int limit, Duration patience) {}

  private final Questions questions;
  private final WorkingLanes working;
  private final Leaders leaders;

  Feed(Questions questions, WorkingLanes working, Leaders leaders) {
    this.questions = questions;
    this.working = working;
    this.leaders = leaders;
  }

  /** The JSON of an {@link EventPage}. */
  public CompletableFuture<byte[]> page(Wish wish, BooleanSupplier abandoned) {
    boolean atEnd = wish.after().equals(Optional.of(EventPage.NOW));
    List<FeedPlace> seen =
        placesIn(wish.after().filter(text -> !atEnd && !text.isEmpty()).orElse("0"));
    long deadline = leaders.loop().nanoTime() + wish.patience().toNanos();
    BooleanSupplier mayWait =
        () -> leaders.loop().nanoTime() - deadline < 0 && !abandoned.getAsBoolean();
    return lanesKnown(Math.max(seen.size(), wish.lane().orElse(0) + 1))
        .thenCompose(
            lanes -> {
              if (wish.lane().orElse(0) >= lanes) {
                throw Problem.badRequest("'lane' must be below " + lanes + ".");
              }
              if (seen.stream().skip(lanes).anyMatch(place -> place.seen() > 0)) {
                throw Questions.badCursor();
              }
              var reading = new Reading(wish, seen.stream().limit(lanes).toList(), atEnd, mayWait);
              reading.poll();
              return reading.page;
            });
  }

  private static List<FeedPlace> placesIn(String cursor) {
    String[] places = cursor.split("\\.", -1);
    if (places.length > Genesis.MAX_LANES) {
      throw Questions.badCursor();
    }
    return Stream.of(places)
        .map(text -> FeedPlace.parse(text).orElseThrow(Questions::badCursor))
        .toList();
  }

  /**
   * How many lanes there are. Before a cursor is called false for naming more, the first lane is
   * asked: this node may have missed an amendment, but no lane takes an id until that one cedes.
   */
  CompletableFuture<Integer> lanesKnown(int named) {
    return named <= working.added()
        ? CompletableFuture.completedFuture(working.added())
        : ask(0, Optional.of(FeedPlace.START), 0).thenApply(_ -> working.added());
  }

  private CompletableFuture<FeedPart> ask(int lane, Optional<FeedPlace> after, int limit) {
    return questions
        .call(
            lane,
            LaneFeed.EVENTS,
            new FeedPart.Question(after, limit),
            reply -> Decoder.parse(reply, FeedPart::decode))
        .thenApply(
            part -> {
              working.atLeast(part.cededBelow());
              if (part.verdict() == FeedPart.Verdict.KEY_MISSING) {
                throw Questions.keyMissing();
              }
              return part;
            });
  }

  /** One caller's wait for a page. */
  private final class Reading {
    final CompletableFuture<byte[]> page = new CompletableFuture<>();
    final Wish wish;
    final List<FeedPlace> places;
    final boolean atEnd;
    final BooleanSupplier mayWait;

    Reading(Wish wish, List<FeedPlace> cursor, boolean atEnd, BooleanSupplier mayWait) {
      this.wish = wish;
      places = new ArrayList<>(cursor);
      this.atEnd = atEnd;
      this.mayWait = mayWait;
    }

    void poll() {
      while (places.size() < Math.max(working.count(), wish.lane().orElse(0) + 1)) {
        places.add(FeedPlace.START);
      }
      List<Integer> lanes =
          (wish.lane().isPresent() ? wish.lane().stream() : IntStream.range(0, places.size()))
              .boxed()
              .toList();
      int share = Math.max(1, wish.limit() / lanes.size());
      List<CompletableFuture<FeedPart>> replies =
          lanes.stream()
              .map(lane -> ask(lane, Optional.of(places.get(lane)).filter(_ -> !atEnd), share))
              .toList();
      var _ =
          Questions.all(replies)
              .whenComplete((_, failure) -> take(lanes, replies, Optional.ofNullable(failure)));
    }

    /** A lane with no leader holds up no other lane's events. */
    void take(
        List<Integer> lanes,
        List<CompletableFuture<FeedPart>> replies,
        Optional<Throwable> failure) {
      List<FeedPart> parts =
          replies.stream()
              .filter(reply -> !reply.isCompletedExceptionally())
              .map(CompletableFuture::join)
              .toList();
      List<byte[]> events =
          parts.stream().map(part -> part.events().array()).filter(its -> its.length > 0).toList();
      if (parts.stream().anyMatch(part -> part.verdict() == FeedPart.Verdict.BEYOND_END)) {
        page.completeExceptionally(Questions.badCursor());
      } else if (events.isEmpty() && !atEnd && mayWait.getAsBoolean()) {
        leaders.loop().schedule(PAUSE, this::poll);
      } else if (events.isEmpty() && failure.isPresent()) {
        page.completeExceptionally(failure.get());
      } else {
        for (int i = 0; i < lanes.size(); i++) {
          if (!replies.get(i).isCompletedExceptionally()) {
            places.set(lanes.get(i), replies.get(i).join().next());
          }
        }
        page.complete(json(events));
      }
    }

    /** A cursor has nothing that JSON would escape. */
    byte[] json(List<byte[]> events) {
      String next = places.stream().map(FeedPlace::text).collect(Collectors.joining("."));
      byte[] head = "{\"events\":[".getBytes(US_ASCII);
      byte[] tail =
          ("],\"next\":\"" + next + "\",\"lanes\":" + working.count() + "}").getBytes(US_ASCII);
      var out =
          new Encoder(
              head.length + events.stream().mapToInt(its -> its.length + 1).sum() + tail.length);
      out.raw(head);
      for (byte[] part : events) {
        (out.size() == head.length ? out : out.u8(',')).raw(part);
      }
      return out.raw(tail).toArray();
    }
  }
}
