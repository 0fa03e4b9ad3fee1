package org.tallyway.gateway.bank.iso;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tallyway.gateway.bank.iso.Waiting.Part;

/**
 * Decides when the released files in {@code waiting} are joined into fewer, and which. Any gateway
 * may do it for all, so one that dies strands nothing. Ages go by the share's clock. Calls block.
 */
final class Gathering {
  static final String FOLDER = "waiting";

  /** A draft that nobody has touched for this long was left by a gateway that died or is paused. */
  static final Duration ABANDONED = Duration.ofSeconds(5);

  private static final int MAX_TRANSFERS = 1000;

  /** Long enough for the parts of one request to arrive. */
  private static final Duration SHORTEST_WAIT = Duration.ofMillis(500);

  /** Someone may have paid by hand what was this overdue when a gateway first saw it. */
  private static final Duration STALE = Duration.ofMinutes(10);

  /** Leaves the worker to other tasks while the ledger is silent. */
  static final Duration RETRY = Duration.ofSeconds(3);

  private final Share share;
  private final Waiting waiting;
  private final Duration period;
  private final Records records;
  private final StuckFiles stuck;
  private final Joining.Tools tools;
  private final Set<String> seenInTime = new HashSet<>();
  private final ArrayDeque<List<Part>> planned = new ArrayDeque<>();
  private @Nullable Joining joining;
  private @Nullable Instant failedAt;

  Gathering(Share share, Duration period, Joining.Tools tools) {
    this.share = share;
    waiting = new Waiting(share.resolve(FOLDER));
    this.period = period;
    records = tools.records();
    stuck = tools.stuck();
    this.tools = tools;
  }

  /** Whether a lot waits for others. If not, it goes straight to the outbox. */
  boolean takes(List<Credit> credits) {
    return !period.isZero() && credits.size() < MAX_TRANSFERS;
  }

  void add(String released, List<Credit> credits) throws IOException {
    records.moveDraft(released, waiting.placeFor(released, credits, share.clock().instant()));
  }

  /**
   * Sends all that waits if a period has passed since that was last done, and else only full files.
   *
   * @param now the calendar time, which dates a file
   * @param inTime false once the rest must be left to the next call
   */
  void sendWhatIsDue(Instant now, BooleanSupplier inTime) throws IOException {
    if (joining == null && planned.isEmpty()) {
      plan();
    }
    sendPlanned(now, inTime);
  }

  /**
   * Finishes the file that it has begun, and keeps the others waiting without their going stale.
   */
  void pause(Instant now, BooleanSupplier inTime) throws IOException {
    planned.clear();
    noteThoseInTime(waiting.parts(), share.clock().instant());
    sendPlanned(now, inTime);
  }

  /** Sends at once the parts that were ready before, and says whether any has gone. */
  boolean sendTakenBack(Instant now, BooleanSupplier inTime) throws IOException {
    List<Part> parts =
        waiting.parts().stream().filter(part -> records.wasTakenBack(part.messageId())).toList();
    if (parts.isEmpty() || !inTime.getAsBoolean()) {
      return false;
    }
    if (joining == null && planned.isEmpty()) {
      noteThoseInTime(parts, share.clock().instant());
      freeAmong(parts, false).ifPresent(free -> planByCurrency(free, true));
    }
    sendPlanned(now, inTime);
    return parts.stream().anyMatch(part -> Files.notExists(part.file()));
  }

  private void sendPlanned(Instant now, BooleanSupplier inTime) throws IOException {
    while (joining != null || !planned.isEmpty()) {
      Joining current =
          joining == null ? new Joining(tools, planned.removeFirst(), this::isStale) : joining;
      joining = null;
      switch (current.advance(now, inTime)) {
        case UNFINISHED -> {
          joining = current;
          return;
        }
        case DONE -> {}
        case FAILED -> {
          planned.clear();
          failedAt = share.clock().instant();
        }
      }
    }
  }

  private void plan() throws IOException {
    List<Part> parts = waiting.parts();
    seenInTime.retainAll(parts.stream().map(Part::messageId).collect(Collectors.toSet()));
    if (parts.isEmpty()) {
      failedAt = null;
      return;
    }
    Instant now = share.clock().instant();
    noteThoseInTime(parts, now);
    if (failedAt != null && !hasPassed(RETRY, failedAt, now)) {
      return;
    }
    boolean due = failedAt != null || isDue(parts.getFirst(), now);
    if (!due && parts.stream().mapToInt(Part::count).sum() <= MAX_TRANSFERS) {
      return;
    }
    List<Part> free = freeAmong(parts, due).orElse(null);
    if (free == null) {
      return;
    }
    failedAt = null;
    if (due && !free.isEmpty()) {
      Files.setLastModifiedTime(Files.write(lastSent(), new byte[0]), FileTime.from(now));
    }
    planByCurrency(free, due);
  }

  private void noteThoseInTime(List<Part> parts, Instant now) {
    parts.stream()
        .filter(part -> part.made().plus(period).plus(STALE).isAfter(now))
        .forEach(part -> seenInTime.add(part.messageId()));
  }

  /** Empty while another gateway joins any. */
  private Optional<List<Part>> freeAmong(List<Part> parts, boolean stuckToo) throws IOException {
    Instant now = share.clock().instant();
    var free = new ArrayList<Part>();
    for (Part part : parts) {
      switch (standingOf(part, now)) {
        case BEING_JOINED -> {
          return Optional.empty();
        }
        case FREE -> {
          if (stuckToo || !stuck.has(part.messageId())) {
            free.add(part);
          }
        }
        case OUT -> {}
      }
    }
    return Optional.of(free);
  }

  private void planByCurrency(List<Part> parts, boolean all) {
    parts.stream()
        .collect(Collectors.groupingBy(Part::currency, TreeMap::new, Collectors.toList()))
        .values()
        .forEach(ofCurrency -> planFiles(ofCurrency, all));
  }

  private void planFiles(List<Part> parts, boolean all) {
    int first = 0;
    int count = 0;
    for (int i = 0; i < parts.size(); i++) {
      count += parts.get(i).count();
      if (count > MAX_TRANSFERS && i > first) {
        planned.add(parts.subList(first, i));
        first = i;
        count = parts.get(i).count();
      }
    }
    if (all) {
      planned.add(parts.subList(first, parts.size()));
    }
  }

  private enum Standing {
    FREE,
    /** Another gateway is at the same work, and two would only get in each other's way. */
    BEING_JOINED,
    OUT
  }

  /** It clears up after a gateway that stopped halfway. */
  private Standing standingOf(Part part, Instant now) throws IOException {
    try {
      String joined = records.joinedInto(part.messageId()).orElse(null);
      if (joined == null) {
        return Standing.FREE;
      }
      if (!joined.equals(Records.NO_FILE)) {
        if (!records.isReleased(joined) && !hasPassed(ABANDONED, records.touchedAt(joined), now)) {
          return Standing.BEING_JOINED;
        }
        if (!records.release(joined, false)) {
          return Standing.FREE;
        }
      }
      Files.deleteIfExists(part.file());
    } catch (IOException unreadable) {
      stuck.add(part.messageId(), part.file(), Joining.unreadable(unreadable));
    }
    return Standing.OUT;
  }

  private boolean isStale(Part part) {
    return !seenInTime.contains(part.messageId());
  }

  private boolean isDue(Part oldest, Instant now) throws IOException {
    Optional<Instant> last =
        Files.exists(lastSent())
            ? Optional.of(Files.getLastModifiedTime(lastSent()).toInstant())
            : Optional.empty();
    return hasPassed(SHORTEST_WAIT, oldest.made(), now)
        && last.map(sent -> hasPassed(period, sent, now)).orElse(true);
  }

  /** Even a share's clock can be set back, so a time that lies far ahead holds nothing up. */
  static boolean hasPassed(Duration time, Instant since, Instant now) {
    return Duration.between(since, now).abs().compareTo(time) >= 0;
  }

  private Path lastSent() {
    return waiting.folder().resolve(".last-sent");
  }
}
