package org.tallyway.client.statement;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.client.Patience;
import org.tallyway.protocol.amendment.Charter;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.decision.Passbook;
import org.tallyway.protocol.statement.CensusRequest;
import org.tallyway.protocol.wire.InvalidException;

/**
 * Fetches and verifies an account's whole history, over all lanes, holding a few pages of each in
 * memory. It trusts no server: what one hides or falsifies is asked of the next. It blocks.
 */
public final class StatementFetcher {
  private static final Duration RETRY_PAUSE = Duration.ofMillis(50);

  /**
   * How long convictions are read while ever more are unread. An operator that has lost its bond
   * can add them for nothing, and without end.
   */
  private static final Duration CONVICTIONS_PATIENCE = Duration.ofSeconds(10);

  /** They are all held in memory, so a longer list gets no more time. */
  private static final long MOST_CONVICTIONS_AWAITED = 100_000;

  /**
   * Where one lane's history can be had.
   *
   * @param watches asked first
   * @param lastResort asked only for what no server gives
   */
  public record Sources(
      List<HistorySource> watches, List<HistorySource> logs, Optional<HistorySource> lastResort) {
    List<HistorySource> servers() {
      return Stream.concat(watches.stream(), logs.stream()).toList();
    }
  }

  private record Counted(CertifiedCount count, HistorySource by) {
    long windows() {
      return count.windows();
    }

    int lane() {
      return count.window().lane();
    }
  }

  private record Head(StatementEntry entry, OutcomeFetcher rest) {}

  private final Charter charter;
  private final Passbook passbook;
  private final List<Sources> lanes;
  private final Witnesses witnesses;
  private final Duration patience;

  /**
   * Takes no watch's word, so every outcome is unknown, and at best the verdict {@link
   * Verdict#matchesCount}.
   */
  public StatementFetcher(
      Charter charter, Passbook passbook, List<Sources> lanes, Duration patience) {
    this(charter, passbook, lanes, Witnesses.NONE, patience);
  }

  /**
   * @param patience how long servers get to catch up with the board
   */
  public StatementFetcher(
      Charter charter,
      Passbook passbook,
      List<Sources> lanes,
      Witnesses witnesses,
      Duration patience) {
    this.witnesses = witnesses;
    this.charter = charter;
    this.passbook = passbook;
    this.lanes = lanes;
    this.patience = patience;
  }

  /** A certificate that the servers have caught up with, for when the board is out of reach. */
  public Optional<Certificate> certificateFromServers() {
    return IntStream.range(0, Math.min(lanes.size(), charter.lanes()))
        .mapToObj(lane -> askServers(lane, Long.MAX_VALUE, charter::verifyCurrent))
        .flatMap(Optional::stream)
        .map(counted -> counted.count().certificate())
        .min(Comparator.comparingLong(certificate -> certificate.status().height()));
  }

  /**
   * Streams the statement to {@code sink}. It speaks of the moment of {@code board}. It is complete
   * only if this fetcher has sources for every lane that has a seal, and there is no conviction.
   */
  public Verdict fetch(Certificate board, StatementSink sink) throws IOException {
    return fetch(board, ConvictionSource.NONE, sink);
  }

  /** The same, with the board's convictions. */
  public Verdict fetch(Certificate board, ConvictionSource convictions, StatementSink sink)
      throws IOException {
    Moment moment = Moment.now(charter, board);
    List<Integer> unanswered = new ArrayList<>();
    List<Counted> counts = counts(moment, unanswered::add);
    var history =
        new AccountHistory(moment, _ -> witnesses.keys(), passbook.tag(), proofsOf(counts));
    unanswered.forEach(lane -> history.couldNotFetch(lane, 1));
    sink.begin(history);
    merge(readers(history, counts), sink);
    // They come last, since one may have come about meanwhile, as from a demand for an entry.
    readConvictions(convictions, history);
    if (history.unreadConvictions() > 0) {
      new RelevantConvictionsFetch(history, witnesses.watches(), patience)
          .completeFrom(convictions);
    }
    Verdict verdict = history.verdict(history.watched());
    sink.end(verdict);
    return verdict;
  }

  /** A count for each lane, and then for each further lane that those counts show. */
  private List<Counted> counts(Moment moment, Consumer<Integer> unanswered) {
    long deadlineNanos = Patience.deadline(System.nanoTime(), patience);
    Status board = moment.board().status();
    List<Counted> counts = new ArrayList<>();
    Set<Integer> asked = new HashSet<>();
    while (true) {
      Optional<Integer> next =
          AccountHistory.lanesToCount(board, proofsOf(counts)).stream()
              .filter(lane -> lane < lanes.size() && !asked.contains(lane))
              .findFirst();
      if (next.isEmpty()) {
        return counts;
      }
      int lane = next.get();
      asked.add(lane);
      Optional<Counted> found =
          count(lane, AccountHistory.windowsToCount(board, lane), deadlineNanos, moment::verify);
      found.ifPresent(counted -> moment.note(counted.count().certificate()));
      found.ifPresentOrElse(counts::add, () -> unanswered.accept(lane));
    }
  }

  private static List<CertifiedCount> proofsOf(List<Counted> counts) {
    return counts.stream().map(Counted::count).toList();
  }

  private void readConvictions(ConvictionSource source, AccountHistory history) {
    long deadlineNanos = System.nanoTime() + CONVICTIONS_PATIENCE.toNanos();
    long read = 0;
    long fewestUnread = Long.MAX_VALUE;
    while ((history.unreadConvictions() > 0 || read == 0)
        && System.nanoTime() - deadlineNanos < 0) {
      List<CertifiedConviction> page = source.from(read);
      if (page.isEmpty()) {
        return;
      }
      try {
        page.forEach(history::accept);
      } catch (InvalidException falsePage) {
        return;
      }
      read += page.size();
      long unread = history.unreadConvictions();
      if (unread < fewestUnread && read + unread <= MOST_CONVICTIONS_AWAITED) {
        fewestUnread = unread;
        deadlineNanos = System.nanoTime() + CONVICTIONS_PATIENCE.toNanos();
      }
    }
  }

  private static void merge(List<OutcomeFetcher> readers, StatementSink sink) throws IOException {
    var heads = new PriorityQueue<Head>(Comparator.comparing(Head::entry, StatementEntry.ORDER));
    Consumer<OutcomeFetcher> advance =
        reader -> reader.next().ifPresent(entry -> heads.add(new Head(entry, reader)));
    readers.forEach(advance);
    for (Head head = heads.poll(); head != null; head = heads.poll()) {
      sink.entry(head.entry());
      advance.accept(head.rest());
    }
  }

  private List<OutcomeFetcher> readers(AccountHistory history, List<Counted> counts) {
    List<CensusPoll> polls =
        counts.stream().map(counted -> poll(counted.lane(), counted.windows())).toList();
    Status board = history.board().status();
    Map<Integer, CensusPoll> ofStale = new TreeMap<>();
    for (int lane : AccountHistory.lanesToCount(board, List.of())) {
      if (history.countedWindows(lane) < board.lane(lane).sealedWindows()) {
        ofStale.put(lane, poll(lane, board.lane(lane).sealedWindows()));
      }
    }
    Map<AccountWitness, Integer> failures = new HashMap<>();
    List<OutcomeFetcher> readers = new ArrayList<>();
    for (int i = 0; i < counts.size(); i++) {
      List<CensusPoll.Reply> censuses = polls.get(i).replies();
      censuses.stream()
          .map(CensusPoll.Reply::word)
          .filter(word -> witnesses.keys().watches().contains(word.watch()))
          .forEach(history::accept);
      LaneReader entries = reader(history, counts.get(i), censuses);
      CensusPoll later = ofStale.remove(counts.get(i).lane());
      readers.add(
          later == null
              ? new OutcomeFetcher(entries::next, history, censuses, failures)
              : beyondCount(entries::next, counts.get(i).lane(), later, history, failures));
    }
    ofStale.forEach(
        (lane, poll) -> readers.add(beyondCount(Optional::empty, lane, poll, history, failures)));
    return readers;
  }

  /** Reads what a lane's count spans, and then what the watches list of its later windows. */
  private OutcomeFetcher beyondCount(
      Supplier<Optional<StatementEntry>> counted,
      int lane,
      CensusPoll poll,
      AccountHistory history,
      Map<AccountWitness, Integer> failures) {
    List<CensusPoll.Reply> watches = poll.replies();
    if (!watches.isEmpty() && history.countedWindows(lane) == 0) {
      history.wasAnsweredAfterAll(lane);
    }
    var later = new AtomicReference<CensusReader>();
    Supplier<Optional<StatementEntry>> entries =
        () -> {
          if (later.get() == null) {
            Optional<StatementEntry> next = counted.get();
            if (next.isPresent()) {
              return next;
            }
            later.set(
                CensusReader.ofWindows(
                    watches,
                    history.countedWindows(lane),
                    history.board().status().lane(lane).sealedWindows(),
                    history.nextOrdinal(lane),
                    offered -> LaneReader.accept(offered, lane, history, passbook)));
          }
          return Objects.requireNonNull(later.get()).next();
        };
    return new OutcomeFetcher(entries, history, watches, failures);
  }

  /** Any watch is heard, since the leaves that it points to prove themselves. */
  private CensusPoll poll(int lane, long windows) {
    var request = CensusRequest.of(lane, windows);
    return new CensusPoll(
        request,
        witnesses.watches(),
        word ->
            word.message().lane() == request.lane()
                && word.message().windows() <= request.windows()
                && word.message().tag().equals(passbook.tag())
                && word.signed().isSignedBy(word.watch(), charter.genesis()),
        patience);
  }

  private LaneReader reader(
      AccountHistory history, Counted counted, List<CensusPoll.Reply> censuses) {
    Sources sources = lanes.get(counted.count().window().lane());
    List<HistorySource> inOrder = new ArrayList<>(sources.servers());
    // The server that gave the count is known to be up and up to date.
    if (inOrder.remove(counted.by())) {
      inOrder.addFirst(counted.by());
    }
    sources.lastResort().ifPresent(inOrder::add);
    return new LaneReader(
        history,
        passbook,
        counted.count(),
        inOrder,
        censuses,
        censuses.isEmpty() ? sources.watches() : List.of());
  }

  private Optional<Counted> count(
      int lane, long sealedWindows, long deadlineNanos, Function<Certificate, Status> verify) {
    Optional<Counted> best = askServers(lane, sealedWindows, verify);
    while (!covers(best, sealedWindows) && System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(RETRY_PAUSE.toNanos());
      best = newer(best, askServers(lane, sealedWindows, verify));
    }
    if (!covers(best, sealedWindows)) {
      best =
          newer(best, lanes.get(lane).lastResort().flatMap(its -> ask(its, lane, verify).join()));
    }
    return best;
  }

  /** Asks all at once, so that a silent one costs nothing, and takes the first that will do. */
  private Optional<Counted> askServers(
      int lane, long sealedWindows, Function<Certificate, Status> verify) {
    var replies = new LinkedBlockingQueue<Optional<Counted>>();
    List<HistorySource> servers = lanes.get(lane).servers();
    for (HistorySource server : servers) {
      var _ = ask(server, lane, verify).thenAccept(replies::add);
    }
    Optional<Counted> best = Optional.empty();
    try {
      for (int i = 0; i < servers.size() && !covers(best, sealedWindows); i++) {
        best = newer(best, replies.take());
      }
    } catch (InterruptedException stop) {
      Thread.currentThread().interrupt();
      throw new CompletionException(stop);
    }
    return best;
  }

  private CompletableFuture<Optional<Counted>> ask(
      HistorySource source, int lane, Function<Certificate, Status> verify) {
    return source
        .count()
        .thenApply(
            reply ->
                reply
                    .filter(count -> isTrue(count, lane, verify))
                    .map(count -> new Counted(count, source)));
  }

  private boolean isTrue(CertifiedCount count, int lane, Function<Certificate, Status> verify) {
    try {
      AccountHistory.check(count, lane, passbook.tag(), verify.apply(count.certificate()));
      return true;
    } catch (InvalidException falseCount) {
      return false;
    }
  }

  private static boolean covers(Optional<Counted> count, long sealedWindows) {
    return count.filter(counted -> counted.windows() >= sealedWindows).isPresent();
  }

  private static Optional<Counted> newer(Optional<Counted> one, Optional<Counted> other) {
    return Stream.concat(one.stream(), other.stream())
        .max(Comparator.comparingLong(Counted::windows));
  }
}
