package org.tallyway.archive.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.objects.LocalFolder;
import org.tallyway.objects.StoredObjects;
import org.tallyway.protocol.archive.JournalPiece;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.testkit.MemoryDirectory;
import org.tallyway.testkit.MemoryFolders;

class JournalFilesTest {
  private static final SigningKey KEY = new SigningKey(new Hash(1, 2, 3, 4));

  private MemoryDirectory directory = new MemoryDirectory();
  private JournalFiles files = open();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void aCopyIsAlwaysAPrefixOfTheJournalThoughItsEndIsTorn(long seed) {
    var random = new SplittableRandom(seed);
    List<JournalPiece> journal = new ArrayList<>();
    var name = JournalPiece.Name.firstOf(5);
    while (journal.size() < 300) {
      journal.add(piece(name.window(), name.part(), random.nextBoolean(), random.nextInt()));
      name = journal.getLast().next();
    }

    while (all().size() < journal.size()) {
      JournalPiece.Name wanted = files.wanted();
      files.take(
          journal.stream()
              .filter(piece -> piece.name().compareTo(wanted) >= 0)
              .limit(2 + random.nextInt(30))
              .toList(),
          Long.MAX_VALUE);
      if (random.nextInt(3) == 0) {
        directory = directory.afterCrash(random);
        var rows = directory.open("pieces");
        rows.damage(rows.size() - 1 - random.nextLong(Math.min(rows.size(), 200)));
        files = open();
      }
      assertThat(all()).isEqualTo(journal.subList(0, all().size()));
    }
  }

  @Test
  void anUnsealedWindowIsCopiedAgainIfTheLaneTellsItOtherwise() {
    JournalPiece first = piece(0, 0, true, 1);
    files.take(List.of(first, piece(1, 0, false, 1), piece(1, 1, false, 1)), 1);
    List<JournalPiece> other = List.of(piece(1, 0, false, 2), piece(1, 1, true, 2));

    files.take(other.subList(1, 2), 2);
    assertThat(files.wanted()).isEqualTo(JournalPiece.Name.firstOf(1));
    files.take(other, 2);

    assertThat(all()).containsExactly(first, other.get(0), other.get(1));
  }

  @Test
  void aSealedWindowIsNeverReplacedAndNothingIsTakenBeyondAGapOrTheBoard() {
    JournalPiece first = piece(0, 0, true, 1);
    files.take(List.of(first), 1);

    assertThat(files.take(List.of(piece(0, 0, true, 2)), 5)).isFalse();
    assertThat(files.take(List.of(piece(1, 1, true, 1)), 5)).isFalse();
    assertThat(files.take(List.of(piece(2, 0, true, 1)), 5)).isFalse();
    assertThat(files.take(List.of(piece(1, 0, true, 1)), 1)).isFalse();

    assertThat(all()).containsExactly(first);
  }

  @Test
  void aPieceDecryptsOnlyUnchangedInItsOwnPlaceAndLaneWithItsKey() {
    JournalPiece piece = piece(3, 1, false, 7);
    byte[] bytes = piece.toBytes();

    assertThat(new Decoder(piece.decrypt(KEY, Hash.ZERO)).i32()).isEqualTo(7);
    assertThatThrownBy(() -> piece.decrypt(KEY, KEY.seed())).isInstanceOf(InvalidException.class);
    assertThatThrownBy(() -> piece.decrypt(new SigningKey(Hash.ZERO), Hash.ZERO))
        .isInstanceOf(InvalidException.class);
    for (int at = 1; at < bytes.length; at++) {
      byte[] changed = bytes.clone();
      changed[at] ^= 1;
      assertThatThrownBy(() -> Decoder.parse(changed, JournalPiece::decode).decrypt(KEY, Hash.ZERO))
          .isInstanceOf(InvalidException.class);
    }
  }

  private List<JournalPiece> all() {
    return files.from(JournalPiece.Name.firstOf(0), Integer.MAX_VALUE);
  }

  private static JournalPiece piece(long window, int part, boolean last, int text) {
    return JournalPiece.encrypt(
        new JournalPiece.Name(window, part),
        last,
        new Encoder().i32(text).toArray(),
        KEY,
        Hash.ZERO);
  }

  private JournalFiles open() {
    var home =
        new PackedPieces.Home(
            StoredObjects.localOnly(LocalFolder.withoutSyncs(MemoryFolders.create())));
    return new JournalFiles(directory, new PackedPieces(0, directory, home));
  }
}
