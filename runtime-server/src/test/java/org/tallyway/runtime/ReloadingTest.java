package org.tallyway.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.ceremony.Packing;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.runtime.config.Authority;
import org.tallyway.runtime.config.ConfigException;
import org.tallyway.runtime.config.Credentials;
import org.tallyway.runtime.config.KeyFiles;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.OperatorKeys;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.PrivateFiles;
import org.tallyway.runtime.config.Trust;

/** A file that changes under a running node is checked first, and fails only itself. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@SuppressWarnings("NullAway.Init")
class ReloadingTest {
  private TestDeployment deployment;
  private NodeConfig log;

  @BeforeEach
  void found(@TempDir Path directory) {
    deployment = new TestDeployment(directory);
    log = deployment.config("log-0-a");
  }

  @AfterEach
  void stop() {
    deployment.close();
  }

  @Test
  void aFileThatCouldNotBeReadIsTriedAgainThoughItLooksTheSame(@TempDir Path directory)
      throws IOException {
    Path file = Files.writeString(directory.resolve("token"), "old");
    var reader = new AtomicReference<Supplier<String>>(() -> "old");
    var token = new Reloaded<>(file, () -> Objects.requireNonNull(reader.get()).get());
    Files.writeString(file, "newer");
    reader.set(
        () -> {
          throw new ConfigException(file, "it has another owner", "Run chown.");
        });
    token.refresh();
    assertThat(token.get()).isEqualTo("old");
    assertThat(token.problem().orElseThrow()).contains("another owner");

    reader.set(() -> "newer");
    token.refresh();

    assertThat(token.get()).isEqualTo("newer");
    assertThat(token.problem()).isEmpty();
  }

  @Test
  void whatANodeLearnsElsewhereCountsWhileItsFileIsDamaged(@TempDir Path directory)
      throws IOException {
    Path file = directory.resolve("count");
    PrivateFiles.write(file, "1");
    var count =
        new Reloaded<>(file, () -> Integer.parseInt(PrivateFiles.readSecret(file, "Restore it.")));
    Files.writeString(file, "damaged");

    count.reread(old -> old + 1);

    assertThat(count.get()).isEqualTo(2);
  }

  @Test
  void noDamageToATrustFileGetsPastItsReader() throws IOException {
    Path file = log.files().trust();
    byte[] sound = Files.readAllBytes(file);
    byte[] zeroed = sound.clone();
    Arrays.fill(zeroed, 0, 512, (byte) 0);

    for (byte[] damaged : List.of(zeroed, "[".repeat(5000).getBytes(UTF_8))) {
      Files.write(file, damaged);
      assertThatThrownBy(() -> Trust.read(file)).isInstanceOf(ConfigException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTrustFileWithADamagedKeyIsNotTakenUp(boolean ofABank)
      throws IOException, InterruptedException {
    NodeContext node = deployment.start("gateway-0");
    Trust sound = node.trust();
    Path file = node.config().files().trust();
    Supplier<Trust> unchecked = node.reloaded(file, () -> Trust.read(file));
    String key =
        ofABank
            ? sound.banks().getFirst().keyCheck()
            : Objects.requireNonNull(sound.node("watch-0").orElseThrow().key());

    PrivateFiles.publish(
        file, Files.readString(file).replace(key, key.substring(0, key.length() - 2)));
    while (unchecked.get().equals(sound)) {
      Thread.sleep(20);
    }
    // The node's own reading came first in that round, or comes in the next.
    Path later = file.resolveSibling("later");
    Supplier<Boolean> nextRound = node.reloaded(later, () -> Files.exists(later));
    Files.createFile(later);
    while (!nextRound.get()) {
      Thread.sleep(20);
    }

    assertThat(node.trust()).isEqualTo(sound);
  }

  @Test
  void aNodeTakesOnlyItsOwnCertificateWithTheKeyThatFitsIt() {
    NodeConfig ledger = deployment.config("ledger-0-a");
    Path file = ledger.files().credentials(ledger.name());
    Credentials own = ledger.credentials();
    Credentials peers = deployment.config("ledger-0-b").credentials();
    Credentials foreign = deployment.issue("operator", ledger.name());

    for (Credentials wrong :
        List.of(
            peers,
            foreign,
            new Credentials(peers.key(), own.chain()),
            new Credentials(own.key(), List.of(own.certificate(), foreign.chain().getLast())))) {
      wrong.write(file);
      assertThatThrownBy(ledger::credentials).isInstanceOf(ConfigException.class);
    }

    Credentials rotated = deployment.issue(ledger.self().party(), ledger.name());
    rotated.write(file);
    assertThat(ledger.credentials().certificate()).isEqualTo(rotated.certificate());
  }

  @Test
  void aNodeNamesItsCertificateFromAMonthBeforeItExpires() {
    Credentials own = log.credentials();
    Instant end = own.certificate().getNotAfter().toInstant();

    assertThat(own.concernAt(end.minus(Duration.ofDays(31)))).isEmpty();
    assertThat(own.concernAt(end.minus(Duration.ofDays(29))).orElseThrow()).contains("expires");
    assertThat(own.concernAt(end.plusSeconds(1)).orElseThrow()).contains("expired");
  }

  @Test
  void aCertificateCountsOnlyBetweenItsDates() {
    Credentials own = log.credentials();
    Instant start = own.certificate().getNotBefore().toInstant();

    assertThat(own.isValidAt(start.minusSeconds(1))).isFalse();
    assertThat(own.isValidAt(start)).isTrue();
    assertThat(own.isValidAt(own.certificate().getNotAfter().toInstant().plusSeconds(1))).isFalse();
  }

  @Test
  void aCertificateFromNextMonthIsNeitherPackedNorStartedWith(@TempDir Path pack) {
    new Authority(Credentials.read(log.files().authority()))
        .issue(log.self(), Instant.now().plus(Duration.ofDays(30)))
        .write(log.files().credentials(log.name()));

    assertThatThrownBy(
            () -> Packing.pack(log, new PartyDirectory(pack), data -> data.resolve("marker")))
        .hasMessageContaining("not valid until");
    assertThat(pack).isEmptyDirectory();
    assertThatThrownBy(() -> deployment.start(log.name()).rpc())
        .hasMessageContaining("not valid until");
  }

  @Test
  void oneDamagedKeyFileHoldsUpNoOther() throws IOException {
    var keys = new OperatorKeys();
    assertThat(keys.read(log)).isEmpty();
    String slipped = log.trust().bankNames().getFirst();
    BankKey before = Objects.requireNonNull(keys.banks().get(slipped));
    SigningKey first = keys.signing().getFirst();

    Files.writeString(log.files().accountForm(slipped), "[A-Z0-9{4,34}");
    PrivateFiles.write(KeyFiles.signingKeyFiles(log.files()).getFirst(), "damaged");
    KeyFiles.createBankKey(log.files().bankKey("new-bank"));
    SigningKey second = KeyFiles.addSigningKey(log.files());

    assertThat(keys.read(log)).hasSize(2).anyMatch(each -> each.contains(slipped + ".accounts"));
    assertThat(keys.banks()).containsEntry(slipped, before).containsKey("new-bank");
    assertThat(keys.signing())
        .extracting(SigningKey::publicKey)
        .containsExactlyInAnyOrder(first.publicKey(), second.publicKey());
  }
}
