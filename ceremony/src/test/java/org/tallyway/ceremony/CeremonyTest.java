package org.tallyway.ceremony;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.runtime.config.Authority;
import org.tallyway.runtime.config.ConfigException;
import org.tallyway.runtime.config.Credentials;
import org.tallyway.runtime.config.Identity;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.config.WatchTeam;

@SuppressWarnings("NullAway.Init")
class CeremonyTest {
  private static final Terms TERMS = Terms.standard(Timing.DEFAULT);
  private static final List<Path> MARKED = new ArrayList<>();

  @TempDir static Path directory;
  private static Trust trust;

  @BeforeAll
  static void found() {
    List<Seat> seats =
        Stream.concat(
                IntStream.range(0, 7)
                    .mapToObj(i -> "board-%d=board%d.example:7000".formatted(i, i)),
                Stream.of(
                    "log-0-a=127.0.0.1:7100",
                    "ledger-0-a=127.0.0.1:7300",
                    "gateway-0=127.0.0.1:7500",
                    "watch-0=127.0.0.1:7020",
                    "watch-1=127.0.0.1:7021",
                    "bank=127.0.0.1:7030"))
            .map(Seat::parse)
            .toList();
    trust = Rehearsal.run(directory, seats, TERMS, MARKED::add);
  }

  @Test
  void cardsInAnyOrderGiveTheSameTrustFile() {
    assertThat(Founding.derive(cards().reversed(), TERMS)).isEqualTo(trust);
    assertThat(Trust.read(directory.resolve("trust.json"))).isEqualTo(trust);
  }

  @Test
  void onlyAddressesOnLoopbackGoWithoutTls() {
    assertThat(trust.nodes()).allMatch(node -> node.https() == (node.role() == Role.BOARD));
    assertRefused(
        () ->
            afterEditing(
                party("operator").trust(),
                text -> text.replace("https:", "http:"),
                () -> config("log-0-a")),
        "nodes[",
        "https off loopback");
    assertRefused(
        () ->
            editSettings("log-0-a", text -> text.replaceFirst("\\{", "{\"listen\": \"0.0.0.0\",")),
        "node.json: listen",
        "plain HTTP");
  }

  @Test
  void onlyFoundingReplicasMayStartANewGroup() {
    assertThat(MARKED).hasSize(9);
    assertRefused(
        () -> Joining.join(party("party-0"), trust, trust.fingerprint(), List.of(), MARKED::add),
        "already joined");
  }

  @Test
  void joiningRefusesAnotherFingerprintAnEditedFileAndAMissingCard(@TempDir Path other) {
    PartyDirectory stranger = new PartyDirectory(other);
    Card card =
        NewParty.create(
            stranger, "party-0", List.of(Seat.parse("board-0=elsewhere:7000")), List.of());
    Trust edited =
        trust.withNodes(trust.nodes().stream().filter(node -> node.role() != Role.BANK).toList());

    assertRefused(() -> Founding.check(trust, "00", cards().getFirst()), "--fingerprint");
    assertRefused(() -> Founding.check(edited, trust.fingerprint(), cards().getFirst()), "changed");
    assertRefused(
        () ->
            Founding.check(
                trust.retiring("party-1", Long.MAX_VALUE), trust.fingerprint(), cards().getFirst()),
        "changed");
    assertRefused(() -> Founding.check(trust, trust.fingerprint(), card), "this party's card");
  }

  @Test
  void theOperatorRunsNoOtherRole(@TempDir Path other) {
    List<Seat> seats = List.of(Seat.parse("log-0-a=a:1"), Seat.parse("watch-0=a:3"));
    assertRefused(
        () -> NewParty.create(new PartyDirectory(other), "acme", seats, List.of()), "nothing else");
    assertThat(other).isEmptyDirectory();
  }

  @Test
  void aWatchsPartsHaveItsKeyAndTakeTheLanesInTurn(@TempDir Path other) {
    var files = new PartyDirectory(other);
    List<Seat> seats =
        Stream.of("watch-u=a:1", "watch-u-part-1=b:1", "watch-u-2=c:1").map(Seat::parse).toList();
    assertRefused(
        () -> NewParty.create(files, "guild", seats.reversed(), List.of()), "Name watch-u first");
    assertThat(other).isEmptyDirectory();

    List<Node> nodes = NewParty.create(files, "guild", seats, List.of()).nodes();
    Rules.checkNodes(nodes);
    Trust with = trust.withMore(nodes);
    assertThat(
            IntStream.range(0, 3)
                .mapToObj(lane -> WatchTeam.holder(nodes.get(1), lane, with).name()))
        .containsExactly("watch-u", "watch-u-part-1", "watch-u");
    assertThat(WatchTeam.of(nodes.getLast(), with).processes()).containsExactly(nodes.getLast());
    assertThat(nodes.stream().map(node -> WatchTeam.of(node, with).lanesUntil(node, 2)))
        .as("the lanes that a log may have, if each process has room for two")
        .containsExactly(4, 5, 2);

    Node impostor = seats.get(1).node("union", nodes.getFirst().key());
    assertRefused(() -> Rules.checkNodes(List.of(nodes.getFirst(), impostor)), "given twice");
  }

  @Test
  void aBoardNeedsSevenParties() {
    List<Card> six =
        cards().stream().filter(card -> !card.party().name().equals("party-3")).toList();
    assertRefused(() -> Founding.derive(six, TERMS), "6 board nodes");
  }

  @Test
  void everyLaneAndShardOfARealDeploymentNeedsThreeReplicas() {
    assertRefused(
        () -> requireEnoughWith("log-0-b", "ledger-0-b", "ledger-0-c"), "log group 0 has only 2");
    assertRefused(() -> requireEnoughWith("log-0-b", "log-0-c"), "ledger group 0 has only 1");
    assertRefused(
        () -> requireEnoughWith("log-0-b", "log-0-c", "ledger-0-b", "ledger-0-c", "log-1-a"),
        "log group 1 has only 1");
    assertThatCode(() -> requireEnoughWith("log-0-b", "log-0-c", "ledger-0-b", "ledger-0-c"))
        .doesNotThrowAnyException();
  }

  private static void requireEnoughWith(String... moreReplicas) {
    Stream<Node> more =
        Stream.of(moreReplicas).map(name -> Seat.parse(name + "=a.example:7000").node("a", null));
    Founding.requireEnoughReplicas(
        trust.withNodes(Stream.concat(trust.nodes().stream(), more).toList()));
  }

  @Test
  void aCertificateCountsOnlyForItsOwnPartysNamesAndRoles() {
    assertThat(trust.identify(config("log-0-a").credentials().certificate()))
        .contains(new Identity("log-0-a", Role.LOG, "operator"));
    assertThat(identifies("payments", "gateway-9", "payments")).isTrue();

    assertThat(identifies("operator", "gateway-9", "operator")).isFalse();
    assertThat(identifies("operator", "gateway-9", "payments")).isFalse();
    assertThat(identifies("party-0", "board-1", "party-0")).isFalse();
    assertThat(identifies("party-0", "board-1", "party-1")).isFalse();
    assertThat(identifies("party-0", "board-7", "party-0")).isFalse();
    assertThat(identifies("union", "watch-0", "union")).isFalse();
  }

  @Test
  void everyFileButTheCardsAndTrustIsClosedToOtherUsers() throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        boolean open = file.endsWith("card.json") || file.endsWith("trust.json");
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
            .as("%s", file)
            .isEqualTo(open ? "rw-r--r--" : "rw-------");
      }
    }
  }

  @Test
  void aLogNodeStartsWithoutTheFirstSigningKey(@TempDir Path aside) throws IOException {
    var config = config("log-0-a");
    String name = trust.genesis().operator().signingKey().point().hex() + ".key";
    Path first = config.files().signingKeys().resolve(name);
    Files.move(first, aside.resolve(name));
    try {
      assertThat(config.signingKeys()).isEmpty();
    } finally {
      Files.move(aside.resolve(name), first);
    }
  }

  @Test
  void eachRoleFindsItsSecrets() {
    assertThat(config("board-2").nodeKey().publicKey())
        .isEqualTo(trust.genesis().parties().get(2).key());
    assertThat(config("log-0-a").signingKeys().getFirst().publicKey())
        .isEqualTo(trust.genesis().operator().signingKey());
    assertThat(config("gateway-0").bankKeys()).hasSize(14).isEqualTo(config("log-0-a").bankKeys());
    assertThat(config("ledger-0-a").pinnedWatches()).containsExactlyElementsOf(trust.watchKeys());
    assertThat(config("watch-1").accountKey().publicKey())
        .isEqualTo(trust.genesis().account("union").orElseThrow().key());
  }

  @Test
  void aDamagedOrSwappedKeyIsRefused() throws IOException {
    Path key = party("operator").bankKey("bank-1");
    String another = Files.readString(party("operator").bankKey("bank-2"));
    ThrowingCallable read = () -> config("log-0-a").bankKeys();

    assertRefused(() -> afterEditing(key, _ -> another, read), "bank-1.key", "not the key");
    assertRefused(
        () -> afterEditing(key, text -> text.replaceFirst("= .", "= !"), read), "damaged");
    assertRefused(() -> afterEditing(key, text -> text.replace("key 1", "key 2"), read), "Upgrade");
  }

  @Test
  void aTrustFileThatGivesAPartyAnotherRoleIsRefusedThoughItsFingerprintIsRight() {
    PartyDirectory payments = party("payments");
    List<ThrowingCallable> uses =
        List.of(
            () -> config("ledger-0-a"),
            () -> Joining.addNodes(payments, List.of(Seat.parse("gateway-1=127.0.0.1:7501"))),
            () -> Joining.renewCertificates(payments));
    for (ThrowingCallable use : uses) {
      assertRefused(
          () ->
              afterEditing(
                  payments.trust(),
                  text -> text.replaceFirst("\"log\"\\s*]", "\"log\", \"gateway\"]"),
                  use),
          "their roles",
          "pin.json");
    }
  }

  @Test
  void loopbackGetsAPublicRateForEachNodeOnIt() {
    assertThat(config("watch-0").publicRequestsPerSecond()).isEqualTo(6 * 5000);
    assertThat(config("board-0").publicRequestsPerSecond()).isEqualTo(5000);
  }

  @Test
  void aLimitThatIsMisspeltForeignOrOutOfRangeIsRefused() {
    assertRefused(
        () -> setLimit("payment_in_hand", 5), "limits.payment_in_hand", "payments_in_hand");
    assertRefused(() -> setLimit("disk_reserve_bytes", 5), "a gateway node has no such limit");
    assertRefused(() -> setLimit("public_requests_per_s", 0), "must be from 1");
  }

  @Test
  void aLimitOfTheFirstReleaseStillOpensAndIsNotOffered() throws Throwable {
    setLimit("poll_us", 50);
    setLimit("background_processors", 2);
    assertThatThrownBy(() -> setLimit("loop", 5))
        .hasMessageContaining("Use one of")
        .hasMessageNotContainingAny("poll_us", "background_processors");
  }

  private void setLimit(String key, long value) throws Throwable {
    editSettings("gateway-0", text -> text.replace("{ }", "{\"" + key + "\": " + value + "}"));
  }

  @Test
  void aConfigErrorNamesTheKey() {
    assertRefused(
        () -> editSettings("gateway-0", text -> text.replace("\"limits\"", "\"limit\"")), "limit");
    assertRefused(
        () -> editSettings("gateway-0", text -> text.replaceFirst("false", "\"no\"")),
        "banks[0].wait_for_seal");
    assertRefused(
        () -> editSettings("gateway-0", text -> text.replace("\"data/gateway-0\"", "null")),
        "data_dir",
        "missing");
    assertRefused(
        () -> editSettings("gateway-0", text -> text.replaceFirst(": 1", ": 2")),
        "version",
        "Upgrade");
    assertRefused(() -> editSettings("gateway-0", text -> text.replaceFirst(",", "")), "line 3");
  }

  private static boolean identifies(String issuer, String name, String claimedParty) {
    Node node = Seat.parse(name + "=somewhere:7000").node(claimedParty, null);
    Authority authority = new Authority(Credentials.read(party(issuer).authority()));
    return trust.identify(authority.issue(node).certificate()).isPresent();
  }

  private static void assertRefused(ThrowingCallable action, String... words) {
    assertThatThrownBy(action).isInstanceOf(ConfigException.class).hasMessageContainingAll(words);
  }

  private static void editSettings(String node, UnaryOperator<String> edit) throws Throwable {
    afterEditing(config(node).files().settings(node), edit, () -> config(node));
  }

  private static void afterEditing(Path file, UnaryOperator<String> edit, ThrowingCallable action)
      throws Throwable {
    String original = Files.readString(file);
    Files.writeString(file, edit.apply(original));
    try {
      action.call();
    } finally {
      Files.writeString(file, original);
    }
  }

  private static NodeConfig config(String node) {
    return NodeConfig.load(party(trust.node(node).orElseThrow().party()), node);
  }

  private static PartyDirectory party(String name) {
    return PartyDirectory.within(directory, name);
  }

  private static List<Card> cards() {
    return PartyDirectory.all(directory).stream().map(files -> Card.read(files.card())).toList();
  }
}
