package org.tallyway.watch;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.statement.CertifiedConviction;
import org.tallyway.protocol.amendment.Amendments;
import org.tallyway.protocol.amendment.Change;
import org.tallyway.protocol.amendment.Charter;
import org.tallyway.protocol.amendment.Enacted;
import org.tallyway.protocol.amendment.SignedAmendment;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.PartySignature;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Details;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.Passbook;
import org.tallyway.protocol.decision.PostalAddress;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.statement.StatementPage;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.config.Listing;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Party;
import org.tallyway.runtime.config.Role;
import org.tallyway.testkit.SimulatedClock;

/**
 * All that was true of one account at several moments, while the deployment gained two lanes, four
 * seats changed hands and the operator was convicted twice.
 */
final class PaperMoments {
  private static final int WORKER = 7;
  private static final int LANES = 3;
  private static final List<Integer> FIRST_FOUR = List.of(0, 1, 2, 3);
  private static final List<Integer> MIDDLE_FOUR = List.of(2, 3, 4, 5);

  static final Passbook PASSBOOK = PaperLog.passbook(WORKER);

  private static final Decision HOLD =
      Decision.of("hold", "w", Kind.HOLD, 6000, "EUR", "bank-0", "A7", null, null, null);
  private static final Decision RELEASE =
      new Decision(
          "release",
          "w",
          Kind.RELEASE,
          1000,
          "EUR",
          "bank-0",
          "A7",
          null,
          null,
          HOLD.id(),
          new Details(
              "id-0-0",
              new PostalAddress("Königstraße", null, "70173", "Stuttgart", null, "DE"),
              "COBADEFF",
              "week 1"));

  /** What any server could have given at one moment. A lane with no seal has no page. */
  record Snapshot(
      Certificate certificate,
      List<Optional<StatementPage>> pages,
      List<CertifiedConviction> convictions) {}

  /** One of the account's entries. */
  record Sealed(int lane, Leaf leaf, long utcMs) {}

  final PaperBoard board;
  final List<Snapshot> snapshots = new ArrayList<>();
  final List<Sealed> sealed = new ArrayList<>();

  final Sealed hold;

  /** By the four founding keys that have left: one at today's height, and one dated before. */
  final List<Certificate> forged;

  /** Knows every amendment. */
  Charter charter;

  private final Random random = new Random(1);
  private final SimulatedClock clock = new SimulatedClock();
  private final List<PaperLog> logs;
  private final List<SigningKey> seats;

  PaperMoments() {
    board = new PaperBoard(clock.newLoop(), 1, LANES, random);
    logs = IntStream.range(0, LANES).mapToObj(lane -> new PaperLog(board, lane)).toList();
    seats = new ArrayList<>(board.parties);
    charter = Charter.of(board.genesis);

    seal(0, WORKER);
    snapshot(FIRST_FOUR);
    enact(new Change.AddLanes(2), Listing.EMPTY);
    seal(0, WORKER);
    snapshot(MIDDLE_FOUR);
    seal(1, WORKER);
    seal(0, WORKER);
    snapshot(MIDDLE_FOUR);
    sealLate(0, WORKER + 1);
    seal(1, WORKER);
    snapshot(MIDDLE_FOUR);
    FIRST_FOUR.forEach(this::replace);
    enact(new Change.AddLanes(3), Listing.EMPTY);
    seal(2, WORKER);
    seal(0, WORKER, logs.getFirst().decide(WORKER, HOLD).leaf());
    hold = sealed.getLast();
    snapshot(FIRST_FOUR);
    sealLate(1, WORKER);
    seal(2, WORKER);
    seal(0, WORKER, logs.getFirst().decide(WORKER, RELEASE).leaf());
    snapshot(MIDDLE_FOUR);

    Status first = snapshots.getFirst().certificate().status();
    forged =
        List.of(
            board.signedBy(FIRST_FOUR, shown(first, board.height(), 1, Amendments.NONE)),
            board.signedBy(FIRST_FOUR, shown(first, first.height() + 1, 1, Amendments.NONE)));
  }

  /** Its address is never called. */
  static Node nodeOf(Genesis.Party party) {
    String host = party.name() + ".example";
    return new Node(
        "board-" + party.name(),
        Role.BOARD,
        0,
        party.name(),
        URI.create("https://" + host + ":1"),
        new Address(host, 2),
        party.key().base64());
  }

  private void seal(int lane, int account) {
    seal(lane, account, logs.get(lane).decide(account).leaf());
  }

  private void seal(int lane, int account, Leaf leaf) {
    logs.get(lane).seal();
    if (account == WORKER) {
      long window = board.sealedWindows(lane) - 1;
      sealed.add(new Sealed(lane, leaf, board.sealed(lane, window).sealedUtcMs()));
    }
    clock.runFor(Duration.ofSeconds(1));
  }

  private void sealLate(int lane, int account) {
    long window = board.reserve(lane).window();
    clock.runFor(Duration.ofMillis(2 * board.genesis.timing().sealMs()));
    seal(lane, account);
    board.judge(new Evidence.MissedSeal(lane, window));
  }

  private void replace(int seat) {
    SigningKey key = SigningKey.generate(random);
    var party = new Genesis.Party("newcomer-" + seat, key.publicKey());
    var card = new Party(party.name(), List.of(Role.BOARD), "");
    enact(
        new Change.ReplaceParty(seat, party),
        new Listing(1, List.of(card), List.of(nodeOf(party)), List.of()));
    seats.set(seat, key);
  }

  private void enact(Change change, Listing listing) {
    SignedAmendment signed =
        SignedAmendment.propose(charter.amendments().size(), 0, change, listing.toBytes())
            .approvedBy("operator", board.operatorKey, board.genesis);
    for (int seat = 0; seat < Genesis.PARTIES; seat++) {
      signed = signed.signedBySeat(seat, seats.get(seat), board.genesis);
    }
    int lanes = change instanceof Change.AddLanes(int grown) ? grown : charter.lanes();
    List<Long> firstWindows = IntStream.range(0, lanes).mapToObj(board::sealedWindows).toList();
    charter = charter.with(new Enacted(signed, board.height(), firstWindows));
    clock.runFor(Duration.ofSeconds(1));
  }

  private void snapshot(List<Integer> signers) {
    Status status = shown(board.status(0), board.height(), charter.lanes(), charter.summary());
    byte[] message = status.signedBytes(board.genesis);
    var certificate =
        new Certificate(
            status,
            signers.stream()
                .map(seat -> new PartySignature(seat, seats.get(seat).sign(message)))
                .toList());
    snapshots.add(
        new Snapshot(
            certificate,
            IntStream.range(0, LANES).mapToObj(lane -> page(lane, certificate)).toList(),
            board.convictions(0, BoardApi.MAX_ITEMS).join().value().stream()
                .map(proven -> new CertifiedConviction(certificate, proven))
                .toList()));
    clock.runFor(Duration.ofMinutes(1));
  }

  private Optional<StatementPage> page(int lane, Certificate certificate) {
    if (board.sealedWindows(lane) == 0) {
      return Optional.empty();
    }
    return logs.get(lane)
        .archive
        .prove(prover -> prover.statement(PASSBOOK.tag(), 1, StatementPage.MAX_ENTRIES))
        .map(page -> new StatementPage(certificate, lane, page.count(), page.entries()));
  }

  /** The paper board has every lane from the start. This shows the first few, as of now. */
  private Status shown(Status all, long height, int lanes, Amendments amendments) {
    return new Status(
        height,
        all.blockHash(),
        board.timeMs(),
        board.certificate().status().utcMs(),
        all.standing(),
        all.bondNumber(),
        all.bond(),
        all.balancesHash(),
        all.keys().withLanes(lanes),
        all.lanes().subList(0, lanes),
        all.convictions(),
        all.notices(),
        all.openDemands(),
        amendments);
  }
}
