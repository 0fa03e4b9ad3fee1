package org.tallyway.watch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallyway.client.statement.StatementEntry;
import org.tallyway.client.statement.StatementFile;
import org.tallyway.client.statement.Verdict;
import org.tallyway.protocol.amendment.Charter;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.statement.Signers;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.watch.MixedStatement.Parts;
import org.tallyway.watch.PaperMoments.Snapshot;

/** However true parts from different moments are mixed, "complete" says only what was so. */
class OneMomentTest {
  private static final int MIXES = 600;
  private static final PaperMoments WORLD = new PaperMoments();
  private static final Charter FOUNDING = Charter.of(WORLD.board.genesis);
  private static final Snapshot LAST = WORLD.snapshots.getLast();

  /** What the holder does to the file after saving it. */
  private enum Edit {
    NONE,
    OLDER_FORMAT,
    CLAIM_COMPLETE,
    DROP_CONVICTIONS,
    OTHER_CERTIFICATE
  }

  @TempDir private Path directory;

  private final List<StatementEntry> listed = new ArrayList<>();
  private final Random random = new Random(1);

  @Test
  void aMixOfMomentsIsCompleteOnlyIfNothingSealedByItsTimeIsLeftOut() throws IOException {
    var shared = new SharedCases(WORLD);
    int complete = 0;
    for (int i = 0; i < MIXES; i++) {
      MixedStatement mix = mix();
      Edit edit = pick(List.of(Edit.values()));
      ObjectNode file = mix.fetch();
      Certificate board = apply(edit, mix, file);
      for (Charter charter : List.of(FOUNDING, WORLD.charter)) {
        boolean fresh = charter.equals(WORLD.charter);
        Optional<Verdict> verdict = tryToVerify(file, charter);
        assertTrue(verdict.isPresent() || edit != Edit.NONE || WORLD.forged.contains(board));
        if (verdict.filter(Verdict::complete).isPresent()) {
          assertFalse(fresh && WORLD.forged.contains(board), "keys that have left were believed");
          assertTrueOfItsTime(verdict.get(), mix, "mix " + i);
          complete++;
        }
        shared.add(kindOf(edit, WORLD.forged.indexOf(board), verdict), file, fresh, verdict);
      }
    }
    assertTrue(complete > MIXES / 10, "too few mixes were complete to show anything");
    ObjectNode whole = allFrom(WORLD.snapshots.getLast()).fetch();
    shared.add("whole", whole, true, tryToVerify(whole, WORLD.charter));
    shared.assertCommitted();
  }

  @Test
  void aStatementOfOneMomentIsCompleteUnderTheFoundingTrustFile() throws IOException {
    for (Snapshot moment : WORLD.snapshots) {
      Verdict verdict = verify(allFrom(moment).fetch(), FOUNDING);

      assertTrue(verdict.confirmed());
      assertEquals(0, verdict.later());
      assertTrueOfItsTime(verdict, allFrom(moment), "");
    }
    assertEquals(WORLD.sealed.size(), listed.size());
  }

  @Test
  void aCertificateFromBeforeALaneWasAddedDoesNotHideThatLane() throws IOException {
    Snapshot grown = WORLD.snapshots.get(2);
    Certificate old = WORLD.snapshots.getFirst().certificate();
    Optional<Parts> newer = Optional.of(new Parts(grown, grown));
    var served = new MixedStatement(WORLD, old, List.of(newer, newer), Optional.empty(), grown);
    var cut = new MixedStatement(WORLD, old, List.of(newer), Optional.empty(), grown);
    ObjectNode olderFile = cut.fetch();
    cut.makeOlder(olderFile);

    assertEquals(4, verify(served.fetch(), FOUNDING).entries());
    assertEquals(List.of(1), verify(cut.fetch(), FOUNDING).staleLanes());
    assertTrue(olderFile.path("complete").asBoolean());
    assertFalse(verify(olderFile, FOUNDING).complete());
  }

  @Test
  void keysThatHaveLeftProveNothingWhateverHeightTheyClaim() throws IOException {
    Snapshot first = WORLD.snapshots.getFirst();
    List<Optional<Parts>> lanes = allFrom(first).lanes();
    ObjectNode today =
        new MixedStatement(WORLD, WORLD.forged.getFirst(), lanes, Optional.empty(), first).fetch();
    ObjectNode backdated =
        new MixedStatement(WORLD, WORLD.forged.getLast(), lanes, Optional.empty(), first).fetch();

    assertThrows(InvalidException.class, () -> verify(today, WORLD.charter));
    assertFalse(verify(backdated, WORLD.charter).complete());
    assertTrue(verify(allFrom(WORLD.snapshots.get(1)).fetch(), WORLD.charter).complete());
  }

  @Test
  void aLateSealOfTheAccountsWindowConcernsItAndCannotBeLeftOutOfTheFile() throws IOException {
    ObjectNode file = allFrom(LAST).fetch();
    Verdict verdict = verify(file, WORLD.charter);

    assertEquals(List.of(LAST.convictions().getLast()), verdict.offences());
    assertEquals(List.of(LAST.convictions().getFirst()), verdict.convictions().others());
    file.putArray("offences");
    assertThrows(InvalidException.class, () -> verify(file, WORLD.charter));
  }

  @Test
  void aConvictionThatComesWhileTheEntriesAreFetchedIsRead() throws IOException {
    Snapshot before = WORLD.snapshots.get(2);
    Snapshot after = WORLD.snapshots.get(3);
    var overtaken =
        new MixedStatement(
            WORLD, before.certificate(), allFrom(before).lanes(), Optional.of(after), before);

    assertEquals(List.of(), before.convictions());
    assertEquals(
        List.of(after.convictions().getFirst()),
        verify(overtaken.fetch(), FOUNDING).convictions().others());
  }

  @Test
  void convictionsThatCannotBeReadDoNotCountAsNone() throws IOException {
    var blind =
        new MixedStatement(
            WORLD, LAST.certificate(), allFrom(LAST).lanes(), Optional.empty(), LAST);
    Verdict verdict = verify(blind.fetch(), WORLD.charter);

    assertEquals(LAST.convictions().size(), verdict.convictions().unread());
    assertFalse(verdict.complete());
  }

  @Test
  void aFileOutlivesItsWatchsKeyButThatKeysWordNoLongerCounts() throws IOException {
    MixedStatement mix = allFrom(LAST);
    ObjectNode today = mix.fetch();
    MixedStatement early = allFrom(WORLD.snapshots.get(2));
    ObjectNode older = early.fetch();
    early.makeOlder(older);
    var delisted = new Signers(Set.of(), MixedStatement.signers(WORLD).paymentSide());

    for (ObjectNode file : List.of(older, today)) {
      Verdict before = verify(file, WORLD.charter);
      Verdict after = verify(file, WORLD.charter, delisted);

      assertTrue(before.complete());
      assertFalse(after.complete());
      assertEquals(List.of(), after.watched().censuses());
      assertEquals(before.convictions(), after.convictions());
      assertEquals(before.entries(), listed.size());
      assertTrue(listed.stream().allMatch(its -> its.outcome() == PaymentOutcome.UNKNOWN));
      assertEquals(
          List.of(PaymentOutcome.UNKNOWN),
          after.totals().stream().map(row -> row.group().outcome()).distinct().toList());
      file.withObject("/entries/0").put("outcome", "rejected");
      assertThrows(InvalidException.class, () -> verify(file, WORLD.charter, delisted));
    }
  }

  @Test
  void aPartThatCameBackIsOnItsEntryAndInTheTotals() throws IOException {
    ObjectNode file = allFrom(WORLD.snapshots.get(1)).fetch();
    verify(file, FOUNDING);

    assertEquals(
        List.of(MixedStatement.RETURNED_MINOR, 0L),
        listed.stream().map(StatementEntry::returnedMinor).toList());
    assertEquals(MixedStatement.RETURNED_MINOR, file.at("/totals/0/returned_minor").asLong());
    file.withObject("/entries/0").remove("returned_minor");
    assertThrows(InvalidException.class, () -> verify(file, FOUNDING));
  }

  /** The account's entries are the same whether or not another account was paid the hold's rest. */
  @Test
  void aHoldThatMayHaveBeenPaidToAnotherAccountIsNotSaidToBeHeld() throws IOException {
    ObjectNode file = allFrom(WORLD.snapshots.getLast()).fetch();
    Verdict verdict = verify(file, WORLD.charter);

    assertEquals("{\"EUR\":null}", file.path("still_held").toString());
    assertEquals("{\"EUR\":5000}", file.path("held_at_most").toString());
    assertEquals(Map.of("EUR", Optional.empty()), verdict.stillHeld());
    file.set("still_held", file.path("held_at_most"));
    assertThrows(InvalidException.class, () -> verify(file, WORLD.charter));
    file.put("version", 4).remove("held_at_most");
    assertEquals(verdict, verify(file, WORLD.charter));
  }

  private void assertTrueOfItsTime(Verdict verdict, MixedStatement mix, String which) {
    long asOfMs = verdict.asOf().toEpochMilli();
    assertTrue(asOfMs <= verdict.board().utcMs(), which);
    for (PaperMoments.Sealed entry : WORLD.sealed) {
      boolean isListed = listed.stream().anyMatch(its -> its.leaf().equals(entry.leaf()));
      assertTrue(isListed || entry.utcMs() > asOfMs, which + " leaves out " + entry);
    }
    long newestMs =
        listed.stream().mapToLong(its -> its.window().sealedUtcMs()).reduce(asOfMs, Math::max);
    long convicted =
        WORLD.board.convictions.stream().filter(its -> its.utcMs() <= newestMs).count();
    assertTrue(
        verdict.offences().size() + verdict.convictions().others().size() >= convicted, which);
    long pinnedUntilMs =
        mix.pinnedAt().certificate().status().utcMs() + MixedStatement.PINNED_FOR_MS;
    for (StatementEntry entry : listed) {
      assertTrue(
          entry.outcome() == PaymentOutcome.UNKNOWN
              || entry.window().sealedUtcMs() <= pinnedUntilMs,
          which + " believes a watch that was no longer pinned");
    }
  }

  private static MixedStatement allFrom(Snapshot moment) {
    return new MixedStatement(
        WORLD,
        moment.certificate(),
        Collections.nCopies(moment.pages().size(), Optional.of(new Parts(moment, moment))),
        Optional.of(moment),
        moment);
  }

  /** Most parts are from one moment, or hardly any mix would be complete. */
  private MixedStatement mix() {
    Snapshot usual = pick(WORLD.snapshots);
    Supplier<Snapshot> moment = () -> random.nextInt(3) > 0 ? usual : pick(WORLD.snapshots);
    return new MixedStatement(
        WORLD,
        certificate(),
        Stream.generate(() -> mostly(new Parts(moment.get(), moment.get())))
            .limit(usual.pages().size())
            .toList(),
        mostly(moment.get()),
        moment.get());
  }

  private Certificate certificate() {
    return random.nextInt(5) == 0 ? pick(WORLD.forged) : pick(WORLD.snapshots).certificate();
  }

  /** Gives the certificate that the file has afterwards. */
  private Certificate apply(Edit edit, MixedStatement mix, ObjectNode file) {
    switch (edit) {
      case NONE -> {}
      case OLDER_FORMAT -> mix.makeOlder(file);
      case CLAIM_COMPLETE -> {
        file.put("complete", true);
        List.of("missing", "stale_lanes", "unfetched").forEach(file::putArray);
      }
      case DROP_CONVICTIONS -> {
        file.put("convictions", mix.board().status().convictions().size());
        List.of("offences", "other_convictions").forEach(file::putArray);
      }
      case OTHER_CERTIFICATE -> {
        Certificate other = certificate();
        file.put("certificate", Bytes.wrap(other.toBytes()).base64());
        return other;
      }
    }
    return mix.board();
  }

  private static String kindOf(Edit edit, int forgery, Optional<Verdict> verdict) {
    return verdict
        .map(
            its ->
                Stream.of(
                        edit == Edit.OLDER_FORMAT,
                        its.complete(),
                        its.complete() && its.later() > 0,
                        its.staleLanes().stream()
                            .anyMatch(lane -> lane >= its.board().lanes().size()),
                        its.offences().isEmpty(),
                        its.convictions().unread() > 0,
                        its.signedByLeavers())
                    .toList()
                    .toString())
        .orElse(edit + " " + forgery);
  }

  private Optional<Verdict> tryToVerify(ObjectNode file, Charter charter) throws IOException {
    try {
      return Optional.of(verify(file, charter));
    } catch (InvalidException refused) {
      return Optional.empty();
    }
  }

  private Verdict verify(ObjectNode file, Charter charter) throws IOException {
    return verify(file, charter, MixedStatement.signers(WORLD));
  }

  private Verdict verify(ObjectNode file, Charter charter, Signers signers) throws IOException {
    listed.clear();
    Path path = Files.writeString(directory.resolve("statement.json"), file.toString());
    return StatementFile.verify(path, charter, signers, listed::add);
  }

  private <T> Optional<T> mostly(T part) {
    return random.nextInt(6) > 0 ? Optional.of(part) : Optional.empty();
  }

  private <T> T pick(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }
}
