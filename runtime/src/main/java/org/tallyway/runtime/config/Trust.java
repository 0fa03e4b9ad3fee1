package org.tallyway.runtime.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.amendment.Change;
import org.tallyway.protocol.amendment.Charter;
import org.tallyway.protocol.amendment.Enacted;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.KeySchedule;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;

/**
 * The content of {@code trust.json}: everything public about one deployment.
 *
 * @param fingerprint the genesis's, in hex, for people to compare
 * @param charter the genesis, and the amendments that the other fields already reflect
 * @param nodes board nodes come in the order of their seats
 * @param keyCertificate a board certificate, in base64, that lists signing keys since the first
 * @param certificatesFrom for a party that has retired TLS certificates, the earliest start that
 *     still counts, in seconds since 1970
 */
public record Trust(
    int version,
    String fingerprint,
    Charter charter,
    List<Party> parties,
    List<Node> nodes,
    List<KnownBank> banks,
    @Nullable String keyCertificate,
    Map<String, Long> certificatesFrom) {

  public Trust {
    certificatesFrom = Map.copyOf(certificatesFrom);
    Map<Address, Long> sharing =
        nodes.stream().collect(Collectors.groupingBy(Node::httpAddress, Collectors.counting()));
    nodes =
        nodes.stream()
            .map(
                node ->
                    sharing.getOrDefault(node.httpAddress(), 0L) > 1
                        ? node.named()
                        : node.unnamed())
            .toList();
    List<PublicKey> listed =
        nodes.stream().filter(node -> node.role() == Role.BOARD).map(Node::publicKey).toList();
    if (!charter.genesis().fingerprint().hex().equals(fingerprint)
        || !listed.equals(charter.seats().parties().stream().map(Genesis.Party::key).toList())) {
      throw new IllegalArgumentException(
          "the fingerprint or a board key is not that of the genesis");
    }
  }

  /** A deployment as it was founded. */
  public Trust(
      int version,
      String fingerprint,
      Genesis genesis,
      List<Party> parties,
      List<Node> nodes,
      List<KnownBank> banks,
      @Nullable String keyCertificate) {
    this(
        version, fingerprint, Charter.of(genesis), parties, nodes, banks, keyCertificate, Map.of());
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static Trust of(TrustFile file) {
    Charter charter = Charter.of(file.genesis());
    for (Enacted each : Objects.requireNonNullElse(file.amendments(), List.<Enacted>of())) {
      charter = charter.with(each);
    }
    return new Trust(
        file.version(),
        file.fingerprint(),
        charter,
        file.parties(),
        file.nodes(),
        file.banks(),
        file.keyCertificate(),
        Objects.requireNonNullElse(file.certificatesFrom(), Map.of()));
  }

  @JsonValue
  TrustFile asFile() {
    List<Enacted> amendments = charter.amendments().isEmpty() ? null : charter.amendments();
    return new TrustFile(
        version,
        fingerprint,
        genesis(),
        parties,
        nodes.stream().map(Node::unnamed).toList(),
        banks,
        keyCertificate,
        amendments,
        certificatesFrom.isEmpty() ? null : certificatesFrom);
  }

  public Genesis genesis() {
    return charter.genesis();
  }

  /**
   * After those of these amendments that it lacks, which must come in order. Refuses one that is
   * out of turn or not duly signed with an {@link InvalidException}.
   */
  public Trust amendedBy(List<Enacted> amendments) {
    Trust amended = this;
    for (Enacted each : amendments) {
      if (amended.charter.find(each.signed().amendment()).isEmpty()) {
        amended = Amending.apply(amended, each);
      }
    }
    return amended;
  }

  public static Trust read(Path file) {
    return JsonFiles.read(
        file,
        Trust.class,
        "Name the deployment with --dir or --trust, or start a local one with `tallyway up`.");
  }

  /** Reads another trust file of this deployment. {@code fix} is the advice if it is not one. */
  public Trust readSibling(Path file, String fix) {
    Trust other = read(file);
    if (!other.genesis().equals(genesis())) {
      throw new ConfigException(file, "it belongs to another deployment", fix);
    }
    return other;
  }

  public List<Node> nodes(Role role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  /** The members of one lane's or one shard's group. The board is group 0. */
  public List<Node> group(Role role, int group) {
    return nodes.stream().filter(node -> node.role() == role && node.group() == group).toList();
  }

  public Optional<Node> node(String name) {
    return nodes.stream().filter(node -> node.name().equals(name)).findFirst();
  }

  public Optional<Party> party(String name) {
    return parties.stream().filter(party -> party.name().equals(name)).findFirst();
  }

  public int lanes() {
    return charter.lanes();
  }

  public int shards() {
    return charter.shards();
  }

  public List<PublicKey> watchKeys() {
    return nodes(Role.WATCH).stream().map(Node::publicKey).toList();
  }

  public Optional<KnownBank> bank(String name) {
    return banks.stream().filter(bank -> bank.name().equals(name)).findFirst();
  }

  /** The same deployment after nodes were added or removed. */
  public Trust withNodes(List<Node> others) {
    return new Trust(
        version,
        fingerprint,
        charter,
        parties,
        List.copyOf(others),
        banks,
        keyCertificate,
        certificatesFrom);
  }

  /** The same deployment with further nodes, listed last. */
  public Trust withMore(List<Node> more) {
    return withNodes(Stream.concat(nodes.stream(), more.stream()).toList());
  }

  /** The same deployment, knowing the signing keys that a verified certificate lists. */
  public Trust withKeysOf(Certificate certificate) {
    return new Trust(
        version,
        fingerprint,
        charter,
        parties,
        nodes,
        banks,
        Bytes.wrap(certificate.toBytes()).base64(),
        certificatesFrom);
  }

  /** The same deployment, without a party's certificates that start before this second. */
  public Trust retiring(String party, long before) {
    Map<String, Long> from = new HashMap<>(certificatesFrom);
    from.merge(party, before, Math::max);
    return withCertificatesFrom(from);
  }

  /** The same deployment, retiring only the certificates that the other file retires too. */
  public Trust retiringOnlyWith(Trust other) {
    Map<String, Long> from = new HashMap<>(certificatesFrom);
    from.keySet().retainAll(other.certificatesFrom.keySet());
    from.replaceAll((party, own) -> Math.min(own, other.certificatesFrom.getOrDefault(party, own)));
    return withCertificatesFrom(from);
  }

  /** The same deployment, as a node sees it that has heard of no retirement. */
  public Trust retiringNone() {
    return withCertificatesFrom(Map.of());
  }

  private Trust withCertificatesFrom(Map<String, Long> from) {
    return new Trust(version, fingerprint, charter, parties, nodes, banks, keyCertificate, from);
  }

  /** The operator's signing keys as far as this file knows them. It checks the certificate. */
  public KeySchedule signingKeys() {
    if (keyCertificate == null) {
      return KeySchedule.initial(genesis());
    }
    try {
      return Decoder.parse(Bytes.fromBase64(keyCertificate).array(), Certificate::decode)
          .verify(genesis())
          .keys();
    } catch (InvalidException wrong) {
      throw new ConfigException(
          "the trust file's key_certificate",
          String.valueOf(wrong.getMessage()),
          "Run `tallyway key fetch`.");
    }
  }

  /** Every bank, the retired ones too: their decisions are still paid and proved. */
  public List<String> bankNames() {
    return banks.stream().map(KnownBank::name).toList();
  }

  /** Those that move no money, and report what an old system did. */
  public Set<String> mirrorBankNames() {
    return Set.copyOf(banks.stream().filter(KnownBank::isMirror).map(KnownBank::name).toList());
  }

  /** The banks that the deployment began with. No amendment changes this list. */
  public List<String> foundingBankNames() {
    Set<String> retired = new HashSet<>();
    List<String> founding = new ArrayList<>(bankNames());
    for (var each : charter.amendments()) {
      if (each.change() instanceof Change.RetireBank(String bank)) {
        retired.add(bank);
      } else if (each.change() instanceof Change.AddBank(String bank, _)
          && !retired.contains(bank)) {
        founding.remove(bank);
      }
    }
    return founding;
  }

  /** The banks that a new decision may name. */
  public List<String> openBankNames() {
    return bankNames().stream().filter(bank -> !charter.isRetired(bank)).toList();
  }

  /** Whether a node is of a lane or shard that is listed ahead of the amendment that adds it. */
  public boolean awaitsAmendment(Node node) {
    return (node.role() == Role.LOG && node.group() >= lanes())
        || (node.role() == Role.LEDGER && node.group() >= shards());
  }

  /**
   * Whether a node's addresses rest on nothing but a list that another party signed for itself.
   * They then keep nobody else from those addresses, or a party could block any change by getting
   * there first.
   */
  public boolean isListedOnItsOwnWord(Node node, String toParty) {
    return !node.party().equals(toParty)
        && charter.amendments().stream()
            .filter(each -> each.change().equals(new Change.ListNodes(node.party())))
            .anyMatch(each -> Listing.in(each.signed()).nodes().contains(node.unnamed()));
  }

  /** The party that runs the ledger. */
  public String paymentSide() {
    return parties.stream()
        .filter(party -> party.roles().contains(Role.LEDGER))
        .findFirst()
        .orElseThrow()
        .name();
  }

  /** The TLS trust anchors. They prove no role: ask {@link #identify} after the handshake. */
  public List<X509Certificate> authorities() {
    return parties.stream().map(Party::authorityCertificate).toList();
  }

  /**
   * Who holds this certificate, if the party it names issued it and may use that name and role. A
   * party may add nodes that are not listed here, in its own roles, except to the board. This
   * checks a signature, so ask once for each connection.
   */
  public Optional<Identity> identify(X509Certificate certificate) {
    return Identity.claimedBy(certificate.getSubjectX500Principal())
        .filter(
            claim ->
                node(claim.name())
                    .map(node -> node.role() == claim.role() && node.party().equals(claim.party()))
                    .orElse(claim.role() != Role.BOARD))
        .filter(
            claim ->
                party(claim.party())
                    .filter(party -> party.roles().contains(claim.role()))
                    .filter(party -> issued(party, certificate))
                    .isPresent())
        .filter(claim -> !hasRetired(claim, certificate));
  }

  /**
   * Whether its party has retired this certificate, or has published that this gateway is gone. A
   * replica that is published as gone may still have a vote, so its group decides about it.
   */
  public boolean hasRetired(Identity holder, X509Certificate certificate) {
    return isTooOld(holder.party(), certificate)
        || (holder.role() == Role.GATEWAY
            && node(holder.name()).isEmpty()
            && Amending.removed(charter, holder));
  }

  /** Whether the party has retired its certificates of that age. */
  public boolean isTooOld(String party, X509Certificate certificate) {
    return Credentials.startOf(certificate) < certificatesFrom.getOrDefault(party, 0L);
  }

  private static boolean issued(Party party, X509Certificate certificate) {
    try {
      certificate.verify(party.authorityCertificate().getPublicKey());
      return true;
    } catch (GeneralSecurityException e) {
      return false;
    }
  }
}
