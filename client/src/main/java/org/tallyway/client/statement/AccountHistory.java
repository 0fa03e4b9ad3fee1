package org.tallyway.client.statement;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.evidence.Conviction;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.statement.Census;
import org.tallyway.protocol.statement.LaneHistory;
import org.tallyway.protocol.statement.Outcomes;
import org.tallyway.protocol.statement.RelevantConvictions;
import org.tallyway.protocol.statement.Signers;
import org.tallyway.protocol.statement.WatchWord;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.wire.InvalidException;

/**
 * Checks one account's entries in all lanes against the sealed counts. It keeps only their slots. A
 * fetched statement and a saved one pass through the same checks.
 *
 * <p>An operator can keep a lane's count from being proved. The entries beyond the newest count
 * that is to be had are then taken on their own proofs, and the lane stays stale.
 */
public final class AccountHistory {
  private final Moment moment;
  private final Hash tag;
  private final Function<WatchWord<?>, Signers> signersFor;
  private final Totals totals = new Totals();
  private final Map<Long, CertifiedConviction> convictions = new TreeMap<>();
  private final Map<Integer, Long> unfetchedFrom = new TreeMap<>();
  private final Map<Integer, Lane> lanes = new TreeMap<>();
  private final Map<Integer, Listed> listed = new TreeMap<>();
  private final BrokenReceipts brokenReceipts = new BrokenReceipts();
  private Optional<WatchWord<RelevantConvictions>> relevant = Optional.empty();
  private long entries;
  private long later;
  private long unreadable;
  private long uncounted;
  private long misnumbered;

  /** One lane's entries so far, whether or not its count spans them. */
  private static final class Listed {
    final RisingSlots slots = new RisingSlots();
    @Nullable Certificate lastVerified;
    long highestOrdinal;
  }

  private static final class Lane {
    final CertifiedCount count;
    final LaneHistory history;
    final List<WatchWord<Census>> censuses = new ArrayList<>();
    final Set<WatchWord<Census>> cutShort = new HashSet<>();

    /** How many entries have come from the windows that the count spans. */
    long leaves;

    Lane(CertifiedCount count, LaneHistory history) {
      this.count = count;
      this.history = history;
    }

    boolean isConfirmedBy(WatchWord<Census> word) {
      return word.message().windows() == count.windows() && word.message().leaves() == leaves;
    }

    /** Whether this watch may be the honest one, and know of a leaf that is not listed. */
    boolean isDoubtedBy(WatchWord<Census> word) {
      return word.message().windows() < count.windows()
          || (word.message().leaves() > leaves && cutShort.contains(word));
    }

    /** A doubt outweighs any watch that agrees. A count that its watch cannot back does not. */
    Optional<WatchWord<Census>> bestCensus() {
      return censuses.stream()
          .filter(this::isDoubtedBy)
          .findFirst()
          .or(() -> censuses.stream().filter(this::isConfirmedBy).findFirst())
          .or(() -> censuses.stream().findFirst());
    }
  }

  /** Refuses a false certificate or count, and two counts for one lane. */
  AccountHistory(
      Moment moment,
      Function<WatchWord<?>, Signers> signersFor,
      Hash tag,
      List<CertifiedCount> counts) {
    this.moment = moment;
    this.signersFor = signersFor;
    this.tag = tag;
    for (CertifiedCount count : counts) {
      int lane = count.window().lane();
      require(!lanes.containsKey(lane), "a lane is counted twice");
      lanes.put(lane, new Lane(count, check(count, lane, tag, moment.note(count.certificate()))));
    }
  }

  /** Refuses a count that is not under its verified status, or is about another account or lane. */
  static LaneHistory check(CertifiedCount count, int lane, Hash tag, Status status) {
    return new LaneHistory(tag, lane, status, Optional.of(count.count()));
  }

  /**
   * The lanes that a statement must count: every one in which its certificate, or that of any of
   * its counts, shows a seal.
   */
  static List<Integer> lanesToCount(Status board, List<CertifiedCount> counts) {
    return Stream.concat(
            Stream.of(board), counts.stream().map(count -> count.certificate().status()))
        .flatMap(
            status ->
                IntStream.range(0, status.lanes().size())
                    .filter(lane -> status.lane(lane).sealedWindows() > 0)
                    .boxed())
        .distinct()
        .sorted()
        .toList();
  }

  /** How many windows the count of one of those lanes must cover. */
  static long windowsToCount(Status board, int lane) {
    return Math.max(1, sealedWindows(board, lane));
  }

  static long sealedWindows(Status status, int lane) {
    return lane < status.lanes().size() ? status.lane(lane).sealedWindows() : 0;
  }

  Genesis genesis() {
    return moment.genesis();
  }

  public Hash tag() {
    return tag;
  }

  Certificate board() {
    return moment.board();
  }

  /** The count of each lane that has one. */
  public List<CertifiedCount> counts() {
    return lanes.values().stream().map(lane -> lane.count).toList();
  }

  /**
   * Takes a lane's next entry, or refuses it and stays as it was.
   *
   * @param key the key to try on its body
   */
  StatementEntry accept(CertifiedEntry proof, Optional<Hash> key) {
    WindowRecord window = proof.entry().window();
    Listed lane = listedIn(window.lane());
    if (!proof.certificate().equals(lane.lastVerified)) {
      moment.verify(proof.certificate());
    }
    // Kept even if equal, so that the rest of its page compares by identity.
    lane.lastVerified = proof.certificate();
    Leaf leaf = proof.leaf();
    require(leaf.slot() > lane.slots.last(), "the entry is repeated or out of order");
    boolean counted = true;
    if (window.window() < countedWindows(window.lane())) {
      counted = holdAgainstCount(proof, counted(window.lane()));
    } else {
      require(
          window.window() < sealedWindows(board().status(), window.lane()),
          "the entry is not among those counted");
      verifyAlone(proof);
    }
    Optional<StatementEntry.Opened> opened =
        key.flatMap(its -> open(leaf, proof.entry().body(), its));
    lane.slots.add(leaf.slot());
    boolean reused = leaf.ordinal() <= lane.highestOrdinal;
    lane.highestOrdinal = Math.max(lane.highestOrdinal, leaf.ordinal());
    entries++;
    later += window.window() < sealedWindows(board().status(), window.lane()) ? 0 : 1;
    misnumbered += reused ? 1 : 0;
    unreadable += opened.isEmpty() ? 1 : 0;
    uncounted += counted ? 0 : 1;
    var entry =
        new StatementEntry(
            proof, leaf, opened, counted, reused, PaymentOutcome.UNKNOWN, Optional.empty());
    brokenReceipts.compareWith(entry);
    return entry;
  }

  /** Says whether the count takes the entry in. */
  private boolean holdAgainstCount(CertifiedEntry proof, Lane lane) {
    long ordinal = proof.leaf().ordinal();
    boolean counted = ordinal <= lane.history.count();
    if (counted && ordinal >= lane.history.nextOrdinal()) {
      lane.history.accept(proof.entry(), proof.certificate().status());
    } else {
      verifyAlone(proof);
      lane.history.found(ordinal);
    }
    lane.leaves++;
    return counted;
  }

  private void verifyAlone(CertifiedEntry proof) {
    Status status = proof.certificate().status();
    if (proof.leaf().standsForMalformed()) {
      // Nobody owes its body, and the leaf alone shows the offence.
      proof.entry().sealed().verify(status);
    } else {
      proof.entry().verify(status);
    }
    require(proof.leaf().tag().equals(tag), "the entry is not among those counted");
  }

  /** Takes a census, or refuses one that is false or about something else. */
  void accept(WatchWord<Census> word) {
    Census census = word.verify(signersFor.apply(word).watches(), genesis());
    Lane lane = counted(census.lane());
    require(
        census.tag().equals(tag) && census.windows() <= lane.count.windows(),
        "the census is about another account or a later seal");
    lane.censuses.add(word);
  }

  /** Notes that a watch fell silent before it had listed the leaves of its census. */
  void fellSilent(WatchWord<Census> word) {
    counted(word.message().lane()).cutShort.add(word);
  }

  /** Takes a receipt that is said to be broken, before any entry. Refuses a false one. */
  void acceptBroken(Receipt receipt) {
    PublicPart part = receipt.publicPart();
    part.checkSignature(moment.latest().keys().keyFor(part.lane(), part.window()), genesis());
    require(part.leaf().tag().equals(tag), "a receipt is about another account");
    var _ = receipt.open();
    brokenReceipts.add(receipt);
  }

  private boolean wouldList(PublicPart part) {
    return part.window() < countedWindows(part.lane())
        && counted(part.lane()).history.gaps().isEmpty();
  }

  /** Notes that no server answered for a lane's entries from that ordinal on. */
  void couldNotFetch(int lane, long firstOrdinal) {
    unfetchedFrom.put(lane, firstOrdinal);
  }

  /** Notes that a watch has answered for a lane for which nobody gave a count. */
  void wasAnsweredAfterAll(int lane) {
    unfetchedFrom.remove(lane);
  }

  /** Takes a conviction, whomever it concerns, or refuses one that is false or repeated. */
  void accept(CertifiedConviction conviction) {
    require(!convictions.containsKey(conviction.proven().index()), "a conviction is repeated");
    Conviction.verify(conviction.proven(), conviction.certificate().status(), genesis());
    moment.note(conviction.certificate());
    convictions.put(conviction.proven().index(), conviction);
  }

  boolean holdsConviction(long index) {
    return convictions.containsKey(index);
  }

  /** How many convictions the newest certificate of this statement shows. */
  long knownConvictions() {
    return moment.latest().convictions().size();
  }

  /** Refuses a word that is false or about another account. */
  RelevantConvictions verify(WatchWord<RelevantConvictions> word) {
    RelevantConvictions said = word.verify(signersFor.apply(word).watches(), genesis());
    require(said.tag().equals(tag), "the word on convictions is about another account");
    return said;
  }

  /**
   * Lets a watch's word stand for the convictions that the statement lacks. Refuses one that is
   * older than the statement or a count, or names a conviction that the statement does not hold.
   */
  void acceptRelevant(WatchWord<RelevantConvictions> word) {
    RelevantConvictions said = verify(word);
    require(
        Stream.concat(Stream.of(board()), counts().stream().map(CertifiedCount::certificate))
            .allMatch(
                certificate -> certificate.status().convictions().size() <= said.convictions()),
        "the word on convictions is too old");
    require(
        said.indexes().stream().allMatch(this::holdsConviction),
        "a conviction that a watch names is missing");
    relevant = Optional.of(word);
  }

  /** How many convictions a certificate of this statement shows, and nothing in it accounts for. */
  long unreadConvictions() {
    return relevant.isPresent() ? 0 : Math.max(0, knownConvictions() - convictions.size());
  }

  private boolean isConcernedBy(CertifiedConviction conviction, boolean citedAlone) {
    return conviction.names(tag)
        || (citedAlone ? conviction.cited() : conviction.heldUp())
            .filter(held -> listedIn(held.lane()).slots.anyAmong(held.first(), held.count()))
            .isPresent();
  }

  /** Refuses outcomes that are false, old or about another lane. */
  void check(WatchWord<Outcomes> word, int lane) {
    long sealedUtcMs = lanes.containsKey(lane) ? counted(lane).count.window().sealedUtcMs() : 0;
    Outcomes outcomes =
        signersFor.apply(word).verify(word, board().status(), sealedUtcMs, genesis());
    require(outcomes.lane() == lane, "the outcomes are about another lane");
  }

  /** Gives an accepted entry its outcome, from a word that has been checked, and adds it up. */
  StatementEntry tell(StatementEntry entry, Optional<WatchWord<Outcomes>> word) {
    StatementEntry told = word.map(entry::with).orElse(entry);
    totals.add(told);
    return told;
  }

  /** The lowest ordinal that may follow a lane's entries so far in an honest log. */
  long nextOrdinal(int lane) {
    return listedIn(lane).highestOrdinal + 1;
  }

  private Listed listedIn(int lane) {
    return listed.computeIfAbsent(lane, _ -> new Listed());
  }

  private Lane counted(int number) {
    Lane lane = lanes.get(number);
    if (lane == null) {
      throw new InvalidException("lane " + number + " has no count");
    }
    return lane;
  }

  private static Optional<StatementEntry.Opened> open(Leaf leaf, Body body, Hash key) {
    try {
      if (leaf.standsForMalformed()) {
        leaf.checkBody(body);
      }
      return Optional.of(new StatementEntry.Opened(key, body.with(key).decrypt()));
    } catch (InvalidException sealedUnreadable) {
      return Optional.empty();
    }
  }

  /** How the entries so far compare with the watches' counts. */
  Verdict.Watched watched() {
    List<WatchWord<Census>> censuses = new ArrayList<>();
    List<Integer> unconfirmed = new ArrayList<>();
    List<Integer> unwatched = new ArrayList<>();
    lanes.forEach(
        (number, lane) -> {
          Optional<WatchWord<Census>> best = lane.bestCensus();
          best.ifPresentOrElse(censuses::add, () -> unwatched.add(number));
          best.filter(word -> !lane.isConfirmedBy(word)).ifPresent(_ -> unconfirmed.add(number));
        });
    return new Verdict.Watched(censuses, unconfirmed, unwatched, false);
  }

  /** The verdict if no more entries or convictions come. */
  Verdict verdict(Verdict.Watched watched) {
    return verdict(watched, totals);
  }

  Verdict verdict(Verdict.Watched watched, Totals sums) {
    return verdict(watched, sums, false);
  }

  /**
   * The same, as a file that lists so many offences has it: see {@link CertifiedConviction#cited}.
   */
  Verdict verdictAsSaved(Verdict.Watched watched, int offences) {
    Verdict today = verdict(watched);
    return today.offences().size() == offences ? today : verdict(watched, totals, true);
  }

  private Verdict verdict(Verdict.Watched watched, Totals sums, boolean citedAlone) {
    Status status = board().status();
    List<Integer> stale =
        lanesToCount(status, counts()).stream()
            .filter(lane -> countedWindows(lane) < windowsToCount(status, lane))
            .toList();
    // A count may be newer than the certificate, which alone says what lanes there were.
    long asOfMs =
        counts().stream()
            .mapToLong(count -> count.window().sealedUtcMs())
            .reduce(status.utcMs(), Math::min);
    List<Verdict.Missing> missing = new ArrayList<>();
    List<Verdict.Unfetched> unfetched = new ArrayList<>();
    lanes.forEach(
        (number, lane) -> {
          long from = unfetchedFrom.getOrDefault(number, Long.MAX_VALUE);
          for (LaneHistory.Gap gap : lane.history.gaps()) {
            if (gap.first() < from) {
              missing.add(new Verdict.Missing(number, gap.first(), Math.min(gap.last(), from - 1)));
            }
          }
        });
    unfetchedFrom.forEach(
        (lane, from) -> {
          if (lanes.containsKey(lane)
              ? counted(lane).history.gaps().stream().anyMatch(gap -> gap.last() >= from)
              : stale.contains(lane)) {
            unfetched.add(new Verdict.Unfetched(lane, from));
          }
        });
    Map<Boolean, List<CertifiedConviction>> concerning =
        convictions.values().stream()
            .collect(Collectors.partitioningBy(each -> isConcernedBy(each, citedAlone)));
    return new Verdict(
        Instant.ofEpochMilli(asOfMs),
        status,
        entries,
        later,
        missing,
        unfetched,
        stale,
        unreadable,
        uncounted,
        misnumbered,
        watched,
        new Verdict.Convictions(
            moment.latest(),
            concerning.getOrDefault(true, List.of()),
            concerning.getOrDefault(false, List.of()),
            unreadConvictions(),
            relevant),
        brokenReceipts.proven(this::wouldList),
        moment.signedByLeavers(),
        sums.rows(),
        sums.heldAtMost(
            missing.isEmpty() && unfetched.isEmpty() && stale.isEmpty() && unreadable == 0));
  }

  /** How many of a lane's windows its count spans, or 0 without one. */
  long countedWindows(int number) {
    Lane lane = lanes.get(number);
    return lane == null ? 0 : lane.count.windows();
  }
}
