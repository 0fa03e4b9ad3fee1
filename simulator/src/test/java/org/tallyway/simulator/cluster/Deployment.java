package org.tallyway.simulator.cluster;

import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.amendment.Enacted;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.KnownSignatures;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.decision.AccountForm;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Passbook;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.simulator.Dice;

/** The keys, nodes and banks of one run. The deadlines are the real ones. */
public final class Deployment {
  public static final long BOND = 1_000_000;
  public static final String UNION = "union";
  public static final String USUAL_BANK = "bank-usual";

  /** Takes a payment only once it is sealed. */
  public static final String PATIENT_BANK = "bank-patient";

  /** Cannot bar an attempt, so a lost request stays in doubt until a person settles it. */
  public static final String UNFENCED_BANK = "bank-unfenced";

  public static final List<String> BANKS = List.of(USUAL_BANK, PATIENT_BANK, UNFENCED_BANK);

  /** All runs share the keys, since preparing one takes longer than a simulated second. */
  public static final List<SigningKey> SIGNING_KEYS = keys("signing", 4);

  public static final SigningKey OPERATOR_KEY = keys("operator", 1).getFirst();
  public static final SigningKey UNION_KEY = keys(UNION, 1).getFirst();

  public static final List<SigningKey> BOARD_KEYS = keys("board", Genesis.PARTIES);

  /** For the nodes that take over seats, in turn. */
  public static final List<SigningKey> SUCCESSOR_KEYS = keys("successor", 2);

  private static final List<SigningKey> WATCH_KEYS = keys("watch", 3);
  public static final int USUAL_WATCHES = 2;
  private static final int GATEWAYS = 3;
  private static final int PORT = 1;

  private final int replicas;
  private Trust trust;
  private final boolean keyed;
  private final Map<String, SigningKey> nodeKeys = new HashMap<>();
  private final List<String> banks = new ArrayList<>(BANKS);
  private final Map<String, BankKey> bankKeys = new TreeMap<>();

  public Deployment(Dice dice) {
    this(dice, false);
  }

  /**
   * @param keyed whether the usual bank has idempotency keys that last a day, in place of fences
   */
  public Deployment(Dice dice, boolean keyed) {
    this(dice, keyed, USUAL_WATCHES);
  }

  /** With up to three watches, all of them pinned. */
  public Deployment(Dice dice, boolean keyed, int watches) {
    this.keyed = keyed;
    var genesis =
        new Genesis(
            IntStream.range(0, Genesis.PARTIES)
                .mapToObj(i -> new Genesis.Party("party-" + i, BOARD_KEYS.get(i).publicKey()))
                .toList(),
            List.of(
                new Genesis.Account("operator", OPERATOR_KEY.publicKey(), 100 * BOND),
                new Genesis.Account(UNION, UNION_KEY.publicKey(), 0)),
            new Genesis.Operator("operator", SIGNING_KEYS.getFirst().publicKey(), BOND),
            dice.oneIn(3) ? 2 : 1,
            dice.oneIn(3) ? 2 : 1,
            Timing.DEFAULT,
            Hash.random(dice.random()));
    replicas = dice.oneIn(5) ? 5 : 3;
    var nodes = new ArrayList<Node>();
    addKeyed(nodes, Role.BOARD, BOARD_KEYS);
    addKeyed(nodes, Role.WATCH, WATCH_KEYS.subList(0, watches));
    addGroups(nodes, Role.LOG, genesis.lanes(), replicas);
    addGroups(nodes, Role.LEDGER, genesis.shards(), replicas);
    addGroups(nodes, Role.GATEWAY, 1, GATEWAYS);
    addGroups(nodes, Role.BANK, 1, 1);
    BANKS.forEach(
        bank ->
            bankKeys.put(bank, new BankKey(Hash.random(dice.random()), AccountForm.ALPHANUMERIC)));
    trust = new Trust(1, genesis.fingerprint().hex(), genesis, List.of(), nodes, List.of(), null);
  }

  /** With every amendment so far. A node knows only what its {@link Host} has heard. */
  public Trust trust() {
    return trust;
  }

  public void amend(Enacted enacted) {
    trust = trust.amendedBy(List.of(enacted));
  }

  /** The nodes that a role lacks in order to have that many lanes or shards. */
  public List<Node> nodesToGrow(Role role, int groups) {
    var nodes = new ArrayList<Node>();
    addGroups(nodes, role, groups, replicas);
    nodes.removeAll(trust.nodes());
    return nodes;
  }

  /** A board node with that one of the {@link #SUCCESSOR_KEYS}. */
  public Node successor(int number) {
    String name = "board-" + (Genesis.PARTIES + number);
    nodeKeys.put(name, SUCCESSOR_KEYS.get(number));
    return node(name, Role.BOARD, 0, SUCCESSOR_KEYS.get(number).publicKey().base64());
  }

  /** One that the sandbox bank does not play, so a run's {@link Taps} must give its adapter. */
  public void addBank(String name, Dice dice) {
    banks.add(name);
    bankKeys.put(name, new BankKey(Hash.random(dice.random()), AccountForm.ALPHANUMERIC));
  }

  List<String> banks() {
    return banks;
  }

  public Genesis genesis() {
    return trust.genesis();
  }

  public List<String> names(Role role, int group) {
    return trust.group(role, group).stream().map(Node::name).toList();
  }

  public URI bankUrl() {
    return trust.nodes(Role.BANK).getFirst().url();
  }

  /** The watches, and then the lane's log nodes. */
  public List<URI> archives(int lane) {
    return Stream.concat(trust.nodes(Role.WATCH).stream(), trust.group(Role.LOG, lane).stream())
        .map(Node::url)
        .toList();
  }

  public Passbook passbook(Decision decision) {
    return bankKey(decision.bank()).passbook(decision.account());
  }

  BankKey bankKey(String bank) {
    return Objects.requireNonNull(bankKeys.get(bank));
  }

  Map<String, BankKey> bankKeys() {
    return bankKeys;
  }

  public SigningKey keyOf(Node node) {
    return Objects.requireNonNull(nodeKeys.get(node.name()));
  }

  private void addKeyed(List<Node> nodes, Role role, List<SigningKey> keys) {
    for (int i = 0; i < keys.size(); i++) {
      String name = role.label() + "-" + i;
      nodeKeys.put(name, keys.get(i));
      nodes.add(node(name, role, 0, keys.get(i).publicKey().base64()));
    }
  }

  private static void addGroups(List<Node> nodes, Role role, int groups, int size) {
    for (int group = 0; group < groups; group++) {
      for (int i = 0; i < size; i++) {
        nodes.add(node(role.label() + "-" + group + "-" + i, role, group, null));
      }
    }
  }

  private static Node node(String name, Role role, int group, @Nullable String key) {
    var address = new Address(name, PORT);
    return new Node(
        name, role, group, role.label(), address.url(), role.replicated() ? address : null, key);
  }

  private static List<SigningKey> keys(String purpose, int count) {
    var random = new SplittableRandom(purpose.hashCode());
    return Stream.generate(() -> KnownSignatures.key(Hash.random(random))).limit(count).toList();
  }

  public boolean hasKeys(String bank) {
    return keyed && bank.equals(USUAL_BANK);
  }
}
