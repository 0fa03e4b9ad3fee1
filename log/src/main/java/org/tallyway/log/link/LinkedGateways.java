package org.tallyway.log.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.protocol.crypto.Sha256;
import org.tallyway.runtime.Loop;

/**
 * Decides which gateway gets new work, and when one loses what it has. No timeout tells a busy
 * gateway from a frozen one, or a slow gateway from a slow ledger. So work moves only on evidence:
 * a later frame has passed through another gateway, or this one answers nothing while another does.
 * Used on one loop.
 */
final class LinkedGateways {
  /**
   * The gateways that share the work. Hundreds would each run cold code, and make claims so small
   * that their number buries the ledger (journal/bugs/many-gateways-bury-the-ledger.md).
   */
  private static final int AT_WORK = 7;

  /** Cold gateways that share a machine fall silent together, and must not draw in ever more. */
  private static final int MOST_AT_WORK = 2 * AT_WORK;

  /** These are kept warm. Whichever of three sites leads, those at work are then among them. */
  private static final int TEAM = 24;

  /** For so long after a gateway at work was late or silent, no row is spared for warming. */
  private static final long UNSETTLED_NANOS = Duration.ofSeconds(2).toNanos();

  /** A gateway with this many rows to take leaves the next frame to another. */
  private static final int BUSY_ROWS = 128;

  /** The work is likely to be among these. With hundreds, a start would take as many handshakes. */
  private static final int MOST_KEPT_OPEN = 32;

  private static final Duration REVIEW = Duration.ofMillis(25);

  /** Once a cash-out has waited so long to be taken, the next try other gateways. */
  private static final long LATE_NANOS = Duration.ofMillis(250).toNanos();

  private static final long BEHIND_UNTIL_SHUNNED_NANOS = Duration.ofMillis(100).toNanos();
  private static final long BEHIND_UNTIL_LEFT_NANOS = Duration.ofMillis(400).toNanos();
  private static final long LEAST_SILENCE_NANOS = Duration.ofMillis(350).toNanos();

  /** What a row may cost a cold gateway on a crowded machine, which then answers no probe. */
  private static final long COLD_ROW_NANOS = Duration.ofMillis(1).toNanos();

  private static final long LONGEST_SILENCE_NANOS = Duration.ofSeconds(3).toNanos();

  /** In times that the overtaking frame took. When all gateways are slow, none gains by a move. */
  private static final int SLACK = 2;

  private static final long SPREADING_NANOS = Duration.ofSeconds(5).toNanos();

  /** A gateway is near if it is at most this much further than the nearest that is fit. */
  private static final long NEAR_NANOS = Duration.ofMillis(8).toNanos();

  /** Work slows a gateway's answers, so one that has work stays near within this much more. */
  private static final long NEAR_WHEN_BUSY_NANOS = Duration.ofMillis(12).toNanos();

  private static final long MEASURING_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int MEASURED_AT_ONCE = 10;

  /** The latest sent of the frames of cash-outs that a gateway has taken. */
  private record Passage(LinkedGateway gateway, long sentAt, long tookNanos) {}

  private final Loop loop;
  private final GatewayLink.Clients clients;
  private List<URI> urls = List.of();
  private List<LinkedGateway> all = List.of();

  /** Those that have requests or have failed, even if they are no longer listed. */
  private final Set<LinkedGateway> reviewed = new LinkedHashSet<>();

  private final Map<LinkedGateway, Passage> passages = new LinkedHashMap<>();
  private boolean reviewing;
  private long reviewedAt;
  private long spreadUntil;
  private long calmFrom;
  private long measuredAt;
  private int measuringTurn;
  private int turn;

  /** The lane of the last frame. Each lane begins at another gateway. */
  private int first;

  LinkedGateways(Loop loop, GatewayLink.Clients clients) {
    this.loop = loop;
    this.clients = clients;
    spreadUntil = loop.nanoTime();
    calmFrom = spreadUntil;
    measuredAt = spreadUntil - MEASURING_NANOS;
  }

  long nanoTime() {
    return loop.nanoTime();
  }

  List<LinkedGateway> all() {
    return all;
  }

  /** What is known of a gateway that stays on the list is kept. */
  void follow(List<URI> listed) {
    if (listed.equals(urls)) {
      return;
    }
    Map<URI, LinkedGateway> known = new HashMap<>();
    all.forEach(gateway -> known.put(gateway.url(), gateway));
    urls = listed;
    all = mixed(listed).stream().map(url -> known.computeIfAbsent(url, this::link)).toList();
    passages.keySet().retainAll(all);
  }

  /**
   * A long list may name one site's gateways first, so its machines take turns, in an order that
   * every replica works out alike and that an added gateway hardly changes.
   */
  private static List<URI> mixed(List<URI> listed) {
    if (listed.size() <= TEAM) {
      return listed;
    }
    record Seat(URI url, int onHost, long lot) {}
    Map<String, Integer> onHost = new HashMap<>();
    List<Seat> seats = new ArrayList<>();
    for (URI url : listed) {
      String host = String.valueOf(url.getHost());
      long lot = Sha256.of(host.getBytes(UTF_8)).w0();
      seats.add(new Seat(url, onHost.merge(host, 1, Integer::sum), lot));
    }
    seats.sort(Comparator.comparingInt(Seat::onHost).thenComparingLong(Seat::lot));
    return seats.stream().map(Seat::url).toList();
  }

  /** The gateways that any leader of the lane turns to first. */
  List<LinkedGateway> team() {
    return IntStream.range(0, Math.min(TEAM, all.size()))
        .mapToObj(place -> all.get((first + place) % all.size()))
        .toList();
  }

  /** Those of the team that do not answer at once get no work until they do. */
  void callRoll() {
    team().forEach(LinkedGateway::call);
  }

  boolean isCalm() {
    return loop.nanoTime() - calmFrom >= 0;
  }

  private LinkedGateway link(URI url) {
    var gateway = new LinkedGateway(url, loop, clients, this::review);
    gateway.keepOpen(() -> all.subList(0, Math.min(all.size(), MOST_KEPT_OPEN)).contains(gateway));
    return gateway;
  }

  /** Has the next frames go to the gateways in turn for a while. */
  void spread() {
    spreadUntil = loop.nanoTime() + SPREADING_NANOS;
  }

  void beginAt(int lane) {
    first = lane;
  }

  /**
   * The first few of the allowed gateways that are up and near. Another joins them for each that is
   * full or silent, but not for one that is only late, since the ledger is as likely to be the
   * cause.
   */
  List<LinkedGateway> atWork(Predicate<LinkedGateway> allowed) {
    List<LinkedGateway> present = firstOf(roster(its -> !its.isAbsent() && allowed.test(its)));
    return present.isEmpty() ? firstOf(roster(allowed)) : present;
  }

  /**
   * Those of the team that are allowed and have not failed, and others only if they are few.
   * Slowness brings in none: it would be cold, and so slower, and its compiler would slow its
   * neighbours in turn (journal/a-cut-site.md).
   */
  private List<LinkedGateway> roster(Predicate<LinkedGateway> allowed) {
    List<LinkedGateway> roster = new ArrayList<>(Math.min(TEAM, all.size()));
    for (int i = 0; i < all.size() && (i < TEAM || roster.size() < MOST_AT_WORK); i++) {
      LinkedGateway gateway = all.get((first + i) % all.size());
      if (gateway.isReady() && allowed.test(gateway)) {
        roster.add(gateway);
      }
    }
    return roster;
  }

  private List<LinkedGateway> firstOf(List<LinkedGateway> roster) {
    long nearest = nearestOf(roster);
    List<LinkedGateway> working = new ArrayList<>();
    int able = 0;
    int tried = 0;
    for (int i = 0;
        i < roster.size() && able < AT_WORK && (tried < MOST_AT_WORK || working.isEmpty());
        i++) {
      LinkedGateway gateway = roster.get(i);
      if (isNear(gateway, i, nearest)) {
        tried++;
        if (gateway.isUp()) {
          working.add(gateway);
          able += gateway.isFull() ? 0 : 1;
        }
      }
    }
    if (working.stream().noneMatch(this::keepsUp)) {
      distant(roster, working).filter(this::hasJustPassed).findFirst().ifPresent(working::add);
    }
    return working;
  }

  /**
   * The distant gateway that should have the next frame of cash-outs, if none of these keeps up.
   * Only a frame that passes elsewhere can show that it is not the ledger, and one is enough.
   */
  Optional<LinkedGateway> forTrial(List<LinkedGateway> working) {
    if (working.stream().anyMatch(this::keepsUp)) {
      return Optional.empty();
    }
    List<LinkedGateway> distant = distant(roster(_ -> true), working).toList();
    return distant.stream().anyMatch(its -> !its.awaited.isEmpty())
        ? Optional.empty()
        : distant.stream().filter(LinkedGateway::hasJustAnswered).findFirst();
  }

  private Stream<LinkedGateway> distant(List<LinkedGateway> roster, List<LinkedGateway> working) {
    long nearest = nearestOf(roster);
    return roster.stream()
        .filter(its -> its.roundTripNanos() - nearest > NEAR_NANOS)
        .filter(its -> its.isFit() && !its.isAbsent() && !working.contains(its));
  }

  private boolean hasJustPassed(LinkedGateway gateway) {
    Passage last = passages.get(gateway);
    return last != null && loop.nanoTime() - last.sentAt() < LATE_NANOS;
  }

  private static long nearestOf(List<LinkedGateway> roster) {
    long nearest = Long.MAX_VALUE;
    for (LinkedGateway gateway : roster) {
      long nanos = gateway.roundTripNanos();
      if (nanos > 0 && nanos < nearest && gateway.isFit()) {
        nearest = nanos;
      }
    }
    return nearest;
  }

  /** Of those that are not measured yet, only the first few may be near, or each would be tried. */
  private static boolean isNear(LinkedGateway gateway, int place, long nearest) {
    if (nearest == Long.MAX_VALUE) {
      return true;
    }
    long slack = NEAR_NANOS + (gateway.open > 0 && !gateway.inReserve ? NEAR_WHEN_BUSY_NANOS : 0);
    return gateway.roundTripNanos() == 0
        ? place < AT_WORK
        : gateway.roundTripNanos() - nearest <= slack;
  }

  /** The first that is not busy, so that under a light load the others sleep. Else the idlest. */
  LinkedGateway forFrame(List<LinkedGateway> working) {
    measure();
    boolean spreading = loop.nanoTime() - spreadUntil < 0;
    LinkedGateway best = null;
    for (LinkedGateway gateway : working) {
      if (!spreading && keepsUp(gateway) && gateway.untaken < BUSY_ROWS) {
        return gateway;
      }
      if (best == null || load(gateway, spreading) < load(best, spreading)) {
        best = gateway;
      }
    }
    return best == null ? inTurn(all) : best;
  }

  /** One that lags counts as busy, so it still gets work once the others are busier. */
  private long load(LinkedGateway gateway, boolean spreading) {
    long rows = spreading ? gateway.open : gateway.untaken;
    return keepsUp(gateway) ? rows : 2 * (rows + BUSY_ROWS);
  }

  LinkedGateway forQuestion() {
    measure();
    List<LinkedGateway> working = atWork(_ -> true);
    List<LinkedGateway> prompt = working.stream().filter(this::keepsUp).toList();
    return inTurn(!prompt.isEmpty() ? prompt : working.isEmpty() ? all : working);
  }

  LinkedGateway inTurn(List<LinkedGateway> some) {
    return some.get(Math.floorMod(turn++, some.size()));
  }

  boolean anyUpBut(LinkedGateway gateway) {
    return all.stream().anyMatch(other -> other.isUp() && !other.equals(gateway));
  }

  private boolean keepsUp(LinkedGateway gateway) {
    return gateway.isFit() && !isLate(gateway);
  }

  private boolean isLate(LinkedGateway gateway) {
    return !gateway.awaited.isEmpty()
        && loop.nanoTime() - gateway.awaited.getFirst().sentAt() >= LATE_NANOS;
  }

  private void measure() {
    if (all.size() > 1 && loop.nanoTime() - measuredAt >= MEASURING_NANOS) {
      measuredAt = loop.nanoTime();
      List<LinkedGateway> roster = roster(_ -> true);
      for (int i = 0; i < Math.min(MEASURED_AT_ONCE, roster.size()); i++) {
        measuringTurn = (measuringTurn + 1) % roster.size();
        roster.get(measuringTurn).probe(true);
      }
    }
  }

  /** A gateway has taken all the cash-outs of a request, and turned none away. */
  void passed(LinkedGateway gateway, long sentAt) {
    long took = loop.nanoTime() - sentAt;
    passages.put(gateway, new Passage(gateway, sentAt, took));
    if (gateway.isShunned()) {
      overtaking(gateway, sentAt - LATE_NANOS)
          .ifPresent(quickest -> gateway.passedWhileShunned(took < SLACK * quickest.tookNanos()));
    }
  }

  private void review(LinkedGateway gateway) {
    reviewed.add(gateway);
    if (!reviewing) {
      reviewing = true;
      reviewedAt = loop.nanoTime();
      loop.schedule(REVIEW, this::reviewAll);
    }
  }

  private void reviewAll() {
    // After a pause of this process, answers may lie unread.
    long elapsed = Math.min(loop.nanoTime() - reviewedAt, 2 * REVIEW.toNanos());
    reviewedAt = loop.nanoTime();
    for (LinkedGateway gateway : List.copyOf(reviewed)) {
      gateway.review(elapsed);
      if (gateway.untaken > Reserves.BULK_ROWS && (isLate(gateway) || !gateway.isUp())) {
        calmFrom = reviewedAt + UNSETTLED_NANOS;
      }
      judgeSilence(gateway);
      judgeLag(gateway, elapsed);
    }
    reviewed.removeIf(its -> its.requestsOut() == 0 && (!its.needsReview() || !all.contains(its)));
    reviewing = !reviewed.isEmpty();
    if (reviewing) {
      loop.schedule(REVIEW, this::reviewAll);
    }
  }

  /** A gateway that answers nothing loses all that it has. It has longer if it may be busy. */
  private void judgeSilence(LinkedGateway gateway) {
    long silence = gateway.silentNanos();
    if (silence < LEAST_SILENCE_NANOS || gateway.requestsOut() == 0 || !anyUpBut(gateway)) {
      return;
    }
    long ifBusy = Math.min(gateway.untaken * COLD_ROW_NANOS, LONGEST_SILENCE_NANOS);
    long more =
        overtaking(gateway, loop.nanoTime() - silence)
            .map(passage -> SLACK * passage.tookNanos())
            .orElse(ifBusy);
    if (silence >= (LEAST_SILENCE_NANOS + more) << gateway.doublings()) {
      gateway.leave();
    }
  }

  /**
   * A gateway that is overtaken becomes the last choice. If it takes no cash-out at all, as when it
   * is cut off from the ledger, it also loses those that it has not taken.
   */
  private void judgeLag(LinkedGateway gateway, long elapsed) {
    boolean lost = false;
    for (FrameRequest request : List.copyOf(gateway.awaited)) {
      Passage passage = overtaking(gateway, request.sentAt()).orElse(null);
      if (passage == null) {
        break;
      }
      long behind = request.fellBehind(elapsed) - SLACK * passage.tookNanos();
      if (behind >= BEHIND_UNTIL_SHUNNED_NANOS) {
        gateway.shun();
      }
      // Once the oldest is given up, the later ones that were overtaken would only follow it.
      lost |=
          behind >= BEHIND_UNTIL_LEFT_NANOS << gateway.doublings()
              && loop.nanoTime() - gateway.tookAt >= BEHIND_UNTIL_LEFT_NANOS;
      if (lost) {
        request.giveUpUntaken();
      }
    }
    if (lost) {
      gateway.lostWork();
    }
  }

  /** The quickest passage through another gateway of a frame that was sent after this time. */
  private Optional<Passage> overtaking(LinkedGateway gateway, long sentAt) {
    return passages.values().stream()
        .filter(passage -> !passage.gateway().equals(gateway) && passage.sentAt() - sentAt > 0)
        .min(Comparator.comparingLong(Passage::tookNanos));
  }
}
