package org.tallyway.ceremony;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.protocol.amendment.Change;
import org.tallyway.protocol.amendment.Enacted;
import org.tallyway.protocol.amendment.Seats;
import org.tallyway.protocol.amendment.SignedAmendment;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.config.Authority;
import org.tallyway.runtime.config.ConfigException;
import org.tallyway.runtime.config.Countersigned;
import org.tallyway.runtime.config.Credentials;
import org.tallyway.runtime.config.JsonFiles;
import org.tallyway.runtime.config.KeyFiles;
import org.tallyway.runtime.config.Listing;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.PrivateFiles;
import org.tallyway.runtime.config.Retirement;
import org.tallyway.runtime.config.Retirements;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.SavedAmendments;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.config.Vetting;

/** What signers and endorsers refuse, and what an enacted amendment does to a trust file. */
class AmendingTest {
  @TempDir Path directory;
  private final List<Path> marked = new ArrayList<>();
  private Trust trust;

  @BeforeEach
  void found() {
    trust = foundIn(directory);
  }

  static Trust foundIn(Path directory) {
    Stream<String> board =
        IntStream.range(0, 7).mapToObj(i -> "board-%d=board%d.example:7000".formatted(i, i));
    Stream<String> others =
        Stream.of(
            "log-0-a=log.example:7100",
            "ledger-0-a=pay.example:7300",
            "gateway-0=pay.example:7500",
            "watch-0=pay.example:7020",
            "watch-1=union.example:7020");
    return Rehearsal.run(
        directory,
        Stream.concat(board, others).map(Seat::parse).toList(),
        Terms.standard(Timing.DEFAULT),
        _ -> {});
  }

  @Test
  void aTrustFileKeepsItsAmendmentsAndTakesEachOnce() {
    Enacted bank = enacted(Proposal.addBank(party("banks"), "bank-14"));
    Trust amended = trust.amendedBy(List.of(bank));
    Path file = directory.resolve("amended.json");
    PrivateFiles.publish(file, JsonFiles.text(amended));

    assertThat(Trust.read(file)).isEqualTo(amended).isEqualTo(amended.amendedBy(List.of(bank)));
    assertThat(amended.bankNames()).endsWith("bank-14").hasSize(15);
    assertThat(JsonFiles.text(trust)).doesNotContain("amendments");
  }

  @Test
  void aNodeStartsWithWhatItLearntThoughItsTrustFileIsOld() {
    Trust amended = trust.amendedBy(List.of(enacted(replacement("party-3", "newcomer"))));
    SavedAmendments.save(party("operator"), "log-0-a", amended.charter());

    Trust loaded = NodeConfig.load(party("operator"), "log-0-a").trust();

    assertThat(loaded).isEqualTo(amended);
    assertThat(loaded.nodes(Role.BOARD).get(3).name()).isEqualTo("board-new");
    assertThat(loaded.party("party-3")).isEmpty();
  }

  @Test
  void aBoardNodeThatHasLearntOfItsReplacementStillStarts() {
    Trust amended = trust.amendedBy(List.of(enacted(replacement("party-3", "newcomer"))));
    SavedAmendments.save(party("party-3"), "board-3", amended.charter());

    assertThat(NodeConfig.load(party("party-3"), "board-3").trust()).isEqualTo(trust);
  }

  @Test
  void aLogNodeStartsWithoutAnAddedBanksKeyButNotWithoutAFoundingOne() throws IOException {
    trust = trust.amendedBy(List.of(enacted(Proposal.addBank(party("banks"), "bank-14"))));
    NodeConfig log = NodeConfig.load(party("operator"), "log-0-a").with(trust);
    assertThat(log.bankKeys()).hasSize(14);
    Files.copy(party("banks").bankKey("bank-13"), party("operator").bankKey("bank-14"));
    assertThat(log.bankKeys()).as("with a wrong key").doesNotContainKey("bank-14");
    Files.delete(party("operator").bankKey("bank-3"));
    assertThatThrownBy(log::bankKeys).hasMessageContaining("bank-3");
  }

  /** Without it, a node that has no signing key could not read its lane's amounts. */
  @Test
  void aFoundingBanksKeyIsStillNeededOnceThatBankWasRetiredAndAddedAgain() throws IOException {
    trust = trust.amendedBy(List.of(enacted(Proposal.of(new Change.RetireBank("bank-3")))));
    trust = trust.amendedBy(List.of(enacted(Proposal.addBank(party("banks"), "bank-3"))));
    Files.delete(party("operator").bankKey("bank-3"));

    NodeConfig log = NodeConfig.load(party("operator"), "log-0-a").with(trust);

    assertThatThrownBy(log::bankKeys).hasMessageContaining("bank-3");
  }

  @Test
  void theOperatorAloneCannotAddABank() {
    var bare = Countersigned.bare(Proposal.addBank(party("banks"), "bank-14").numbered(trust, 0));
    Countersigned byOperator = Signing.sign(bare, trust, party("operator").root());
    assertThatThrownBy(() -> Vetting.checkApprovals(trust, byOperator))
        .hasMessage("payments has not signed it");
    assertThat(Signing.sign(byOperator, trust, party("union").root())).isEqualTo(byOperator);
    assertThat(Signing.lacking(Signing.sign(byOperator, trust, party("payments").root()), trust))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"watch-0", "ledger-0-a"})
  void aNodesPackCannotSignForItsParty(String node) throws IOException {
    var pack = new PartyDirectory(directory.resolve("pack"));
    Packing.pack(NodeConfig.load(party("payments"), node), pack, data -> data.resolve("none"));
    Countersigned byOperator = signedBy("operator", retiring("bank-3"));
    assertThatThrownBy(() -> Signing.sign(byOperator, trust, pack.root()))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("offline");

    // As a program of the thief's own would sign.
    SignedAmendment approved =
        byOperator
            .signed()
            .approvedBy("payments", KeyFiles.signingKey(pack.accountKey()), trust.genesis());
    var ofTheNode = new Authority(NodeConfig.load(pack, node).credentials());
    for (Countersigned forged :
        List.of(
            Countersigned.bare(approved),
            Countersigned.bare(approved).countersignedBy(ofTheNode, trust),
            Countersigned.bare(approved).countersignedBy(Joining.authority(party("union")), trust),
            signedBy("payments", retiring("bank-4")).with(approved))) {
      assertThatThrownBy(() -> Vetting.checkApprovals(trust, forged))
          .hasMessageContaining("payments has not signed it with its offline authority");
      assertThat(Signing.lacking(forged, trust)).contains("payments");
    }
  }

  @Test
  void copiesThatWereSignedApartArePutTogetherWithTheirCountersignatures() {
    List<Path> copies = List.of(directory.resolve("one.json"), directory.resolve("other.json"));
    AmendmentFile.write(copies.getFirst(), signedBy("operator", retiring("bank-3")), trust);
    AmendmentFile.write(copies.getLast(), signedBy("payments", retiring("bank-3")), trust);

    assertThat(Signing.signers(AmendmentFile.read(copies, trust), trust))
        .containsExactly("operator", "payments");
  }

  private Countersigned retiring(String bank) {
    return Countersigned.bare(Proposal.of(new Change.RetireBank(bank)).numbered(trust, 0));
  }

  private Countersigned signedBy(String party, Countersigned amendment) {
    return Signing.sign(amendment, trust, party(party).root());
  }

  @Test
  void aRetiredBankComesBackOnlyWithItsOldKey() {
    trust = trust.amendedBy(List.of(enacted(Proposal.of(new Change.RetireBank("bank-3")))));
    assertThat(trust.openBankNames()).doesNotContain("bank-3");
    assertRefused(Proposal.addBank(party("union"), "bank-3"), "only with the key that it had");
    assertThat(
            trust
                .amendedBy(List.of(enacted(Proposal.addBank(party("banks"), "bank-3"))))
                .openBankNames())
        .contains("bank-3")
        .hasSize(14);
  }

  @Test
  void aNewLaneIsMarkedAsNewOnlyOnce() {
    List<Seat> lane = List.of(Seat.parse("log-1-a=log.example:7110"));
    Joining.addGroups(party("operator"), lane, marked::add);
    Trust listed = Joining.addGroups(party("operator"), lane, marked::add);

    assertThat(marked).hasSize(1);
    assertThat(listed.lanes()).isEqualTo(1);
    Trust grown = trust.amendedBy(List.of(enacted(Proposal.addGroups(listed, Role.LOG))));
    assertThat(grown.lanes()).isEqualTo(2);
    assertThat(grown.nodes()).isEqualTo(listed.nodes());
    assertThatThrownBy(
            () ->
                Joining.addGroups(
                    party("operator"),
                    List.of(Seat.parse("log-0-b=log.example:7120")),
                    marked::add))
        .hasMessageContaining("has its founders already");
  }

  @Test
  void anOlderFileThatIsMergedTakesNoLaneAway() {
    Path older = directory.resolve("trust.json");
    Trust listed =
        Joining.addGroups(
            party("operator"), List.of(Seat.parse("log-1-a=log.example:7110")), _ -> {});
    Trust grown = trust.amendedBy(List.of(enacted(Proposal.addGroups(listed, Role.LOG))));
    PrivateFiles.publish(party("payments").trust(), JsonFiles.text(grown));
    assertThat(Merging.merge(party("payments"), older, "operator")).isEqualTo(grown);
  }

  @Test
  void aMoveIsNotMergedWhileAnAmendmentThatIsYetToBeFetchedWouldUndoIt() {
    List<Enacted> published = List.of(enacted(Proposal.listNodes(trust, "payments", List.of())));
    Trust fetched = trust.amendedBy(published);
    Path theirs = party("payments").trust();
    PrivateFiles.publish(theirs, JsonFiles.text(fetched));
    assertThat(Merging.merge(party("operator"), theirs, "payments")).as("no move").isEqualTo(trust);
    Node moved = node("gateway-0=pay.example:7999", "payments");
    List<Node> nodes =
        fetched.nodes().stream()
            .map(each -> each.name().equals(moved.name()) ? moved : each)
            .toList();
    PrivateFiles.publish(theirs, JsonFiles.text(fetched.withNodes(nodes)));

    assertThatThrownBy(() -> Merging.merge(party("operator"), theirs, "payments"))
        .hasMessageContaining("amend fetch");

    PrivateFiles.publish(party("operator").trust(), JsonFiles.text(fetched));
    assertThat(Merging.merge(party("operator"), theirs, "payments").amendedBy(published).nodes())
        .contains(moved);
  }

  @Test
  void aGatewayThatIsPublishedAsGoneIsNobodysPeerUntilItIsListedAgain() {
    Node gateway = node("gateway-1=pay.example:7510", "payments");
    Trust listed = Joining.addNodes(party("payments"), List.of(Seat.of(gateway)));
    X509Certificate held = certificateOf("payments", "gateway-1");
    assertThat(trust.identify(held)).as("before others list it").isPresent();

    trust =
        trust.amendedBy(
            List.of(enacted(Proposal.listNodes(trust, "payments", List.of("gateway-1")))));

    assertThat(trust.identify(held)).isEmpty();
    assertThat(trust.withNodes(listed.nodes()).identify(held)).isPresent();
  }

  @Test
  void retiredCertificatesStayRetiredThroughMergesAndAmendments() throws InterruptedException {
    X509Certificate stolen = certificateOf("payments", "gateway-0");
    X509Certificate anothers = certificateOf("operator", "log-0-a");
    // A certificate's start is in whole seconds.
    Thread.sleep(1_100);
    Joining.renewCertificates(party("payments"));
    Retiring.olderCertificates(party("payments").root());
    Trust merged = Merging.merge(party("operator"), party("payments").trust(), "payments");
    PrivateFiles.publish(party("operator").trust(), JsonFiles.text(merged));
    Trust later =
        Merging.merge(party("operator"), directory.resolve("trust.json"), "payments")
            .amendedBy(List.of(enacted(Proposal.addBank(party("banks"), "bank-14"))));

    for (Trust each : List.of(Trust.read(party("payments").trust()), merged, later)) {
      assertThat(each.identify(stolen)).isEmpty();
      assertThat(each.identify(certificateOf("payments", "gateway-0"))).isPresent();
      assertThat(each.identify(anothers)).isPresent();
    }
    assertThat(
            Merging.merge(party("union"), party("payments").trust(), "operator").identify(stolen))
        .as("on another party's word")
        .isPresent();
    assertThat(JsonFiles.text(trust)).doesNotContain("certificates_from");
  }

  @Test
  void aPublishedRetirementCountsOnlyUnderItsPartysAuthorityAndOutlastsARestart()
      throws InterruptedException {
    X509Certificate stolen = certificateOf("payments", "gateway-0");
    Retiring.olderCertificates(party("payments").root());
    Retirements older = Retiring.signed(party("payments").root());
    Thread.sleep(1_100);
    Joining.renewCertificates(party("payments"));
    Retiring.olderCertificates(party("payments").root());
    Retirements published = Retirements.parse(Retiring.signed(party("payments").root()).toJson());
    Retirement sound = published.retirements().getFirst();
    long tomorrow = Instant.now().getEpochSecond() + 86_400;

    for (Retirement forged :
        List.of(
            new Retirement("operator", sound.certificatesFrom(), sound.signature()),
            new Retirement("nobody", sound.certificatesFrom(), sound.signature()),
            new Retirement("payments", sound.certificatesFrom() + 1, sound.signature()),
            new Retirement("payments", sound.certificatesFrom(), "?"),
            Retirement.sign(
                "payments", Joining.authority(party("union")), trust.retiring("payments", 1)),
            Retirement.sign(
                "payments",
                Joining.authority(party("payments")),
                trust.retiring("payments", tomorrow)))) {
      assertThat(Retirements.NONE.with(Retirements.of(List.of(forged)), trust))
          .isEqualTo(Retirements.NONE);
    }
    Retirements.NONE.with(published, trust).with(older, trust).save(party("operator"), "log-0-a");

    Trust restarted = NodeConfig.load(party("operator"), "log-0-a").trust();
    assertThat(restarted.identify(stolen)).isEmpty();
    assertThat(restarted.identify(certificateOf("payments", "gateway-0"))).isPresent();
  }

  @Test
  void aRehearsalsOwnTrustFileRetiresCertificatesToo() {
    Retiring.olderCertificates(directory);

    assertThat(Trust.read(directory.resolve("trust.json")))
        .isEqualTo(Trust.read(party("payments").trust()))
        .isNotEqualTo(trust);
  }

  @Test
  void noCertificateIsIssuedThatIsRetiredAlready() {
    X509Certificate working = certificateOf("payments", "gateway-0");
    long underAFastClock = Credentials.startOf(working) + 86_400;
    PrivateFiles.publish(
        party("payments").trust(), JsonFiles.text(trust.retiring("payments", underAFastClock)));

    assertThatThrownBy(() -> Joining.renewCertificates(party("payments")))
        .hasMessageContaining("fast clock");
    assertThat(certificateOf("payments", "gateway-0")).isEqualTo(working);
  }

  @Test
  void aTrustFileWithAnAddressThatLacksItsPortIsRefused() {
    Path file = directory.resolve("edited.json");
    PrivateFiles.publish(
        file, JsonFiles.text(trust).replace("https://pay.example:7300", "https://pay.example"));

    assertThatThrownBy(() -> Trust.read(file)).hasMessageContaining("needs a host and a port");
  }

  private X509Certificate certificateOf(String party, String node) {
    return Credentials.read(party(party).credentials(node)).certificate();
  }

  @Test
  void aPartyListsOnlyWhatIsItsOwn() {
    assertRefused(
        listing("operator", node("gateway-9=log.example:7500", "operator")),
        "not for operator to run");
    assertRefused(
        listing("payments", node("gateway-9=log.example:7100", "payments")),
        "another node's address");
    assertRefused(
        listing("payments", node("ledger-1-a=pay.example:7310", "payments")), "has not been added");
    String pinnedKey = trust.node("watch-0").orElseThrow().key();
    assertRefused(
        listing("union", Seat.parse("watch-0-part-1=union.example:7040").node("union", pinnedKey)),
        "key of another party's node");
    assertRefused(Proposal.listNodes(trust, "operator", List.of("gateway-0")), "may remove only");
    assertRefused(Proposal.listNodes(trust, "union", List.of("watch-1")), "may remove only");

    Node moved = node("gateway-0=other.example:7500", "payments");
    assertThat(trust.amendedBy(List.of(enacted(listing("payments", moved)))).nodes(Role.GATEWAY))
        .containsExactly(moved);
  }

  @Test
  void fiveBoardPartiesCannotTakeThePaymentSidesPlace() {
    Proposal usurping = replacement("party-3", "payments");
    assertRefused(usurping, "keeps the authority that it has");

    SignedAmendment forced =
        SignedAmendment.propose(0, 0, usurping.change(), usurping.listing().toBytes());
    Trust after = trust.amendedBy(List.of(new Enacted(bySeats(forced), 9, List.of(0L))));
    assertThat(after.party("payments").orElseThrow().authority())
        .isEqualTo(trust.party("payments").orElseThrow().authority());
  }

  @Test
  void aNodeListedAtTheNewcomersAddressBlocksNoReplacement() {
    squat("new.example:7000");

    assertThat(replacement("party-3", "newcomer").numbered(trust, 0).change())
        .isInstanceOf(Change.ReplaceParty.class);
  }

  @Test
  void anAddressThatASeatSharesWithASquatterBlocksNoOtherNode() {
    squat("new.example:7000");
    trust = trust.amendedBy(List.of(enacted(replacement("party-3", "newcomer"))));
    PartyDirectory operator = party("operator");
    PrivateFiles.publish(operator.trust(), JsonFiles.text(trust));
    PrivateFiles.publish(party("payments").trust(), JsonFiles.text(trust));

    Joining.addGroups(operator, List.of(Seat.parse("log-1-a=log.example:7110")), _ -> {});

    assertThat(Merging.merge(party("payments"), operator.trust(), "operator").node("log-1-a"))
        .isPresent();
    assertThatThrownBy(
            () ->
                Joining.addGroups(
                    operator, List.of(Seat.parse("log-2-a=new.example:7000")), _ -> {}))
        .hasMessageContaining("given twice");
  }

  @Test
  void aNodeListedAtANewLanesAddressDoesNotBlockIt() {
    squat("log.example:7110");
    PrivateFiles.publish(party("operator").trust(), JsonFiles.text(trust));
    Proposal lane =
        Proposal.addGroups(
            Joining.addGroups(
                party("operator"), List.of(Seat.parse("log-1-a=log.example:7110")), _ -> {}),
            Role.LOG);

    trust = trust.amendedBy(List.of(enacted(lane)));

    assertThat(
            Stream.of("log-1-a", "watch-1")
                .map(name -> trust.node(name).orElseThrow().url().toString()))
        .containsExactly("https://log-1-a@log.example:7110", "https://watch-1@log.example:7110");
    assertThat(JsonFiles.text(trust)).as("older readers know no names in URLs").doesNotContain("@");
  }

  @Test
  void aSquatterBlocksNoOtherPartysListButCannotMoveInOnAnAgreedAddress() {
    squat("pay.example:7399");
    Node gateway = Seat.parse("gateway-9=pay.example:7399").node("payments", null);
    trust = trust.amendedBy(List.of(enacted(listing("payments", gateway))));
    assertThat(trust.node("gateway-9")).isPresent();

    String founded = trust.node("log-0-a").orElseThrow().httpAddress().toString();
    assertThatThrownBy(() -> squat(founded)).hasMessageContaining("another node's address");
  }

  private void squat(String address) {
    Node moved =
        Seat.parse("watch-1=" + address).node("union", trust.node("watch-1").orElseThrow().key());
    trust = trust.amendedBy(List.of(enacted(listing("union", moved))));
  }

  private Proposal replacement(String outgoing, String incoming) {
    Card card =
        NewParty.create(
            new PartyDirectory(directory.resolve("incoming")),
            incoming,
            List.of(Seat.parse("board-new=new.example:7000")),
            List.of());
    return Proposal.replaceParty(trust, outgoing, card);
  }

  private static Proposal listing(String party, Node node) {
    return new Proposal(new Change.ListNodes(party), Listing.of(List.of(node)));
  }

  private static Node node(String seat, String party) {
    return Seat.parse(seat).node(party, null);
  }

  private Enacted enacted(Proposal proposal) {
    return new Enacted(
        bySeats(
            Signing.sign(Countersigned.bare(proposal.numbered(trust, 0)), trust, directory)
                .signed()),
        9,
        List.of(0L));
  }

  private SignedAmendment bySeats(SignedAmendment amendment) {
    SignedAmendment signed = amendment;
    for (int seat = 0; seat < Seats.TO_REPLACE; seat++) {
      signed =
          signed.signedBySeat(
              seat,
              KeyFiles.signingKey(party("party-" + seat).nodeKey("board-" + seat)),
              trust.genesis());
    }
    return signed;
  }

  private void assertRefused(Proposal proposal, String why) {
    assertThatThrownBy(() -> proposal.numbered(trust, 0))
        .isInstanceOf(InvalidException.class)
        .hasMessageContaining(why);
  }

  private PartyDirectory party(String name) {
    return PartyDirectory.within(directory, name);
  }
}
