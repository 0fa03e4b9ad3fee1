package org.tallyway.ceremony;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Party;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.PrivateFiles;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;

class NewcomerTest {
  @TempDir private Path directory;
  private PartyDirectory files;
  private Trust founded;

  @BeforeEach
  void found() {
    founded = AmendingTest.foundIn(directory.resolve("founders"));
    files = new PartyDirectory(directory.resolve("newcomer"));
    NewParty.create(
        files, "guild", List.of(Seat.parse("board-guild=guild.example:7000")), List.of());
  }

  @Test
  void aFoundingTrustFileNeedsOnlyItsFingerprint() {
    assertThatThrownBy(() -> Newcomer.join(files, founded, "00", Optional.empty()))
        .hasMessageContaining("--fingerprint");

    Newcomer.join(files, founded, founded.fingerprint(), Optional.empty());

    assertThat(files.settings("board-guild")).exists();
    assertThat(files.root().resolve("data/board-guild")).as("no founder's mark").isEmptyDirectory();
  }

  @Test
  void aLaterOneNeedsASecondPartysCopyWithTheSameAuthorities() {
    Trust later =
        founded.withNodes(
            founded.nodes().stream().filter(node -> node.role() != Role.GATEWAY).toList());
    List<Party> swapped = new ArrayList<>(later.parties());
    Party first = swapped.getFirst();
    swapped.set(
        0, new Party(first.name(), first.roles(), Card.read(files.card()).party().authority()));
    var forged =
        new Trust(
            later.version(),
            later.fingerprint(),
            later.genesis(),
            swapped,
            later.nodes(),
            later.banks(),
            null);

    assertThatThrownBy(() -> join(later, Optional.empty())).hasMessageContaining("--same-as");
    assertThatThrownBy(() -> join(forged, Optional.of(later))).hasMessageContaining("differ");
    assertThat(files.trust()).doesNotExist();
    assertThat(join(later, Optional.of(later)).name()).isEqualTo("board-guild");
  }

  @Test
  void oneCopyAloneRetiresNobodysCertificates() {
    Trust forged = founded.retiring("party-1", Long.MAX_VALUE).retiring("party-2", Long.MAX_VALUE);
    assertThatThrownBy(() -> join(forged, Optional.empty())).hasMessageContaining("--same-as");

    join(forged, Optional.of(founded.retiring("party-2", 5)));

    assertThat(Trust.read(files.trust())).isEqualTo(founded.retiring("party-2", 5));
  }

  @Test
  void aFurtherSeatsFolderHoldsNothingThatAPackWouldRefuse() throws IOException {
    join(founded, Optional.empty());

    Path card = Newcomer.addSeat(files, Seat.parse("board-guild-2=guild.example:7002"));

    try (Stream<Path> packed = Files.list(files.node("board-guild-2"))) {
      assertThat(packed.toList())
          .contains(card)
          .allSatisfy(file -> assertThat(PrivateFiles.readSecret(file, "")).isNotEmpty());
    }
  }

  private Node join(Trust trust, Optional<Trust> secondCopy) {
    return Newcomer.join(files, trust, trust.fingerprint(), secondCopy);
  }
}
