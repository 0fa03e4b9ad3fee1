package org.tallyway.records;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.tallyway.client.records.BatchPage;
import org.tallyway.client.records.Coverage;
import org.tallyway.client.records.DatedOutcome;
import org.tallyway.client.records.Gaps;
import org.tallyway.client.records.OpenList;
import org.tallyway.client.records.OpenPage;
import org.tallyway.records.BatchTable.Start;
import org.tallyway.runtime.http.Problem;

/** Answers what is owed, what is held, and which batches there were. Calls block. */
record WorkLists(Answers answers) {
  private static final long JOIN_PATIENCE_NANOS = Duration.ofSeconds(3).toNanos();
  private static final int MOST_PAYMENTS_NAMED = 10;
  private static final Pattern OPEN_CURSOR = Pattern.compile("([0-9]{1,15})\\.(.*)");
  private static final Pattern BATCH_CURSOR = Pattern.compile("([0-9]{1,15})-(.+)");

  /** The later pages are of the same moment as the first, which the cursor holds. */
  OpenPage open(OpenList list, long asOfMs, Optional<String> after, int limit) {
    Optional<Matcher> cursor = after.map(text -> parts(OPEN_CURSOR, text));
    long toMs = cursor.map(its -> Long.parseLong(its.group(1))).orElse(asOfMs);
    RowKey from = cursor.map(its -> RowKey.ofCursor(its.group(2))).orElse(RowKey.firstAt(0));
    if (toMs > asOfMs) {
      throw notACursor();
    }
    OpenItems items = answers.lanes().items();
    return answers
        .lanes()
        .readClosed(
            toMs,
            (all, reached) -> {
              if (cursor.isPresent() && !reached.closed()) {
                throw notACursor();
              }
              long untilMs = reached.until().toEpochMilli();
              record Read(List<Open> open, List<OpenPage.Balance> balances) {}
              Read read =
                  items.readJoined(
                      all.size(),
                      System.nanoTime() + JOIN_PATIENCE_NANOS,
                      () ->
                          new Read(
                              untilMs == 0
                                  ? List.of()
                                  : items.openAt(list, untilMs - 1, from, limit + 1).stream()
                                      .map(found -> read(items, found, untilMs - 1))
                                      .toList(),
                              items.balancesBefore(list, untilMs)));
              return new OpenPage(
                  read.open().stream().limit(limit).map(each -> item(all, each, untilMs)).toList(),
                  read.balances(),
                  read.open().stream()
                      .skip(limit)
                      .findFirst()
                      .map(next -> untilMs + "." + next.place().cursor()),
                  new Coverage(reached.until(), untilMs == asOfMs),
                  gaps(all, 0, untilMs));
            });
  }

  private record Open(RowKey place, Linked item, List<Brief> mayBePaidBy) {}

  private static Open read(OpenItems items, SpanTable.Found found, long atMs) {
    Linked item = items.get(found.item());
    return new Open(found.place(), item, items.mayHavePaid(item, atMs, MOST_PAYMENTS_NAMED));
  }

  private OpenPage.Item item(List<LaneIndex> all, Open open, long untilMs) {
    RowKey place = open.place();
    Linked.Step step = open.item().stepAt(untilMs - 1);
    DatedOutcome state = open.item().stateAt(untilMs - 1);
    return new OpenPage.Item(
        answers.standing(place.lane(), all.get(place.lane()).decisionOfRow(place.number()), state),
        step.restMinor(),
        step.underWayMinor(),
        step.mayBePaidMinor(),
        open.mayBePaidBy().stream()
            .map(each -> all.get(each.lane()).decisionOfRow(each.slot()).decision().id())
            .toList(),
        place.atMs());
  }

  /** Those whose first decision was logged in a period, newest first. */
  BatchPage batches(long fromMs, long toMs, Optional<String> after, int limit) {
    Start below =
        after
            .map(text -> parts(BATCH_CURSOR, text))
            .map(its -> new Start(Long.parseLong(its.group(1)), its.group(2)))
            .filter(cursor -> cursor.atMs() < toMs)
            .orElse(new Start(toMs, ""));
    return answers
        .lanes()
        .readCurrent(
            (all, until) -> {
              long firstMs = Math.max(fromMs, listedFromMs(all));
              List<Start> found =
                  all.stream()
                      .flatMap(
                          lane ->
                              lane
                                  .batches()
                                  .newest(below, firstMs, limit + 1, its -> isFirst(all, its))
                                  .stream())
                      .distinct()
                      .sorted(Start.ORDER.reversed())
                      .toList();
              return new BatchPage(
                  found.stream().limit(limit).map(start -> batch(all, start)).toList(),
                  Optional.of(found)
                      .filter(some -> some.size() > limit)
                      .map(some -> some.get(limit - 1))
                      .map(last -> last.atMs() + "-" + last.name()),
                  until,
                  gaps(all, fromMs, until.toEpochMilli()));
            });
  }

  private static boolean isFirst(List<LaneIndex> all, Start start) {
    return all.stream()
        .flatMap(lane -> lane.batches().get(start.name()).stream())
        .allMatch(part -> part.startMs() >= start.atMs());
  }

  private static BatchPage.Batch batch(List<LaneIndex> all, Start start) {
    var sums = new Sums();
    all.forEach(lane -> lane.batches().get(start.name()).ifPresent(part -> sums.add(part.sums())));
    return new BatchPage.Batch(start.name(), start.atMs(), sums.lines());
  }

  private static long listedFromMs(List<LaneIndex> all) {
    return all.stream().mapToLong(LaneIndex::listedFromMs).max().orElse(0);
  }

  /** A loss would hide these lists for ever if it refused them, as it does a period. */
  private static Gaps gaps(List<LaneIndex> all, long fromMs, long untilMs) {
    return new Gaps(
        Optional.of(listedFromMs(all)).filter(time -> time > fromMs).map(Instant::ofEpochMilli),
        all.stream().anyMatch(lane -> !lane.losses().rowsIn(fromMs, untilMs).isEmpty()));
  }

  private static Matcher parts(Pattern form, String cursor) {
    Matcher parts = form.matcher(cursor);
    if (!parts.matches()) {
      throw notACursor();
    }
    return parts;
  }

  private static Problem notACursor() {
    return Problem.badRequest("'after' must be the 'next' of an earlier answer to this question.");
  }
}
