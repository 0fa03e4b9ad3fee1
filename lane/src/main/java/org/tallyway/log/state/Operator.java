package org.tallyway.log.state;

import static java.util.stream.Collectors.toUnmodifiableMap;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.tallyway.protocol.crypto.Domain;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signable;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.runtime.store.Settings;

/** The operator's secrets, as this node has them. Any thread may use it. */
public final class Operator {
  private final Genesis genesis;
  private final List<String> foundingBanks;
  private final Set<PublicKey> missed = ConcurrentHashMap.newKeySet();
  private volatile Map<PublicKey, SigningKey> signingKeys = Map.of();
  private volatile Settings firstSettings = Settings.NONE;
  private volatile Banks banks = new Banks(Map.of(), Map.of());
  private volatile Set<String> mirrors = Set.of();

  /** Of a deployment that was founded with these banks. */
  public Operator(Genesis genesis, List<SigningKey> signingKeys, Map<String, BankKey> bankKeys) {
    this(genesis, signingKeys, bankKeys, bankKeys.keySet());
  }

  public Operator(
      Genesis genesis,
      List<SigningKey> signingKeys,
      Map<String, BankKey> bankKeys,
      Collection<String> foundingBanks) {
    this.genesis = genesis;
    this.foundingBanks = foundingBanks.stream().sorted().toList();
    update(signingKeys, bankKeys);
  }

  /** The founding one comes first, since it is the only one that a rotation never makes new. */
  public List<SigningKey> signingKeys() {
    PublicKey founding = genesis.operator().signingKey();
    return signingKeys.values().stream()
        .sorted(
            Comparator.comparing((SigningKey key) -> !key.publicKey().equals(founding))
                .thenComparing(key -> key.publicKey().base64()))
        .toList();
  }

  /**
   * Each opens the lane's keys for amounts: any signing key, or all the founding banks' keys
   * together, whose holder can read those banks' decisions anyway.
   */
  public List<Hash> secrets() {
    List<Hash> ofBanks =
        foundingBanks.stream()
            .flatMap(bank -> bankKey(bank).stream())
            .map(BankKey::secret)
            .toList();
    Optional<Hash> joined =
        ofBanks.stream()
            .reduce((all, next) -> Domain.KEY.hmac(all, next.raw()))
            .filter(_ -> ofBanks.size() == foundingBanks.size());
    return Stream.concat(signingKeys().stream().map(SigningKey::seed), joined.stream()).toList();
  }

  /** Takes in a rotation. Old signing keys are needed to repeat old receipts. */
  public void update(List<SigningKey> signing, Map<String, BankKey> bankKeys) {
    updateSigningKeys(signing);
    updateBanks(bankKeys);
  }

  public void updateSigningKeys(List<SigningKey> signing) {
    Map<PublicKey, SigningKey> prepared = signingKeys;
    signingKeys =
        signing.stream()
            .collect(
                toUnmodifiableMap(
                    SigningKey::publicKey,
                    key -> prepared.getOrDefault(key.publicKey(), key),
                    (first, _) -> first));
  }

  /** With every bank open. */
  public void updateBanks(Map<String, BankKey> bankKeys) {
    updateBanks(new Banks(bankKeys, Map.of()));
  }

  public void updateBanks(Banks now) {
    banks = now;
  }

  /** Call it before those banks get their keys. */
  public void updateMirrors(Set<String> names) {
    mirrors = names;
  }

  /** Whether the bank only records what an old system has done. */
  public boolean isMirror(String bank) {
    return mirrors.contains(bank);
  }

  /** They reach each lane with its first banks, so it takes no decision without them. */
  public void foundWith(Settings settings) {
    firstSettings = settings;
  }

  public Settings firstSettings() {
    return firstSettings;
  }

  public Banks banksNow() {
    return banks;
  }

  public Genesis genesis() {
    return genesis;
  }

  public Optional<BankKey> bankKey(String bank) {
    return banks.key(bank);
  }

  /** The banks' names, sorted. */
  public List<String> banks() {
    return banks.keys().keySet().stream().sorted().toList();
  }

  /** The signing keys held, in base64 and sorted. */
  public List<String> publicKeys() {
    return signingKeys.keySet().stream().map(PublicKey::base64).sorted().toList();
  }

  public boolean holds(PublicKey key) {
    return signingKeys.containsKey(key);
  }

  public Optional<SigningKey> signingKey(PublicKey key) {
    return Optional.ofNullable(signingKeys.get(key));
  }

  /** Empty if this node lacks the key. */
  public <T extends Signable> Optional<Signed<T>> sign(T message, PublicKey key) {
    SigningKey own = signingKeys.get(key);
    if (own == null) {
      missed.add(key);
      return Optional.empty();
    }
    return Optional.of(Signed.sign(message, genesis, own));
  }

  /** Whether this node has had to sign with a key that it still lacks. */
  public boolean missesKey() {
    return !missed.stream().allMatch(this::holds);
  }
}
