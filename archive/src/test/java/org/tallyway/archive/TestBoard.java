package org.tallyway.archive;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.tallyway.protocol.amendment.Change;
import org.tallyway.protocol.amendment.Charter;
import org.tallyway.protocol.amendment.Enacted;
import org.tallyway.protocol.amendment.SignedAmendment;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.Checkpoint;
import org.tallyway.protocol.board.KeySchedule;
import org.tallyway.protocol.board.LaneStatus;
import org.tallyway.protocol.board.PartySignature;
import org.tallyway.protocol.board.Standing;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signable;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.merkle.Frontier;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.merkle.TreeHead;
import org.tallyway.protocol.receipt.BatchHeader;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.window.Seal;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.Windows;
import org.tallyway.runtime.config.Listing;

/** The board's side of one lane, kept in memory: it records seals and certifies them. */
public final class TestBoard {
  public static final int LANES = 2;

  private static final List<SigningKey> KEYS =
      IntStream.range(0, Genesis.PARTIES + 1)
          .mapToObj(seed -> new SigningKey(new Hash(1, 2, 3, seed)))
          .toList();
  private static final SigningKey OPERATOR = KEYS.getLast();

  public static final Genesis GENESIS =
      new Genesis(
          IntStream.range(0, Genesis.PARTIES)
              .mapToObj(party -> new Genesis.Party("party-" + party, KEYS.get(party).publicKey()))
              .toList(),
          List.of(new Genesis.Account("operator", OPERATOR.publicKey(), 100)),
          new Genesis.Operator("operator", OPERATOR.publicKey(), 100),
          LANES,
          1,
          Timing.DEFAULT,
          Hash.ZERO);

  private final List<WindowRecord> records = new ArrayList<>();
  private Frontier recordTree = Frontier.EMPTY;
  private Frontier rootTree = Frontier.EMPTY;

  public WindowRecord record(long window) {
    return records.get((int) window);
  }

  public void accept(Seal seal) {
    var reserved = new ReservedWindow(0, seal.window(), Hash.ZERO, OPERATOR.publicKey(), 1, 0, 1);
    var record = new WindowRecord(reserved, seal.used(), seal.root(), seal.countsRoot(), 1, 1);
    records.add(record);
    recordTree = recordTree.with(Merkle.leaf(record.toBytes()));
    rootTree = rootTree.with(record.root());
  }

  public Status status() {
    return statusAt(0);
  }

  public Status statusAt(long timeMs) {
    Hash counts = records.isEmpty() ? CountsTree.EMPTY_ROOT : records.getLast().countsRoot();
    var head = new TreeHead(records.size(), recordTree.root());
    return new Status(
        records.size(),
        Hash.ZERO,
        timeMs,
        0,
        Standing.ACTIVE,
        1,
        100,
        Hash.ZERO,
        KeySchedule.initial(GENESIS),
        List.of(new LaneStatus(List.of(), head, rootTree.root(), counts, 0), LaneStatus.EMPTY),
        TreeHead.EMPTY,
        TreeHead.EMPTY,
        0);
  }

  /** Gives an archive the records that it lacks, and a certificate over them. */
  public void mirrorTo(Archive archive) {
    mirrorTo(archive, 0);
  }

  public void mirrorTo(Archive archive, long timeMs) {
    Status status = statusAt(timeMs);
    var checkpoint = new Checkpoint(0, status.lane(0).log());
    archive.mirror(
        new Certificate(status, sign(status)),
        checkpoint.format(sign(checkpoint), GENESIS),
        records.subList((int) archive.mirroredWindows(), records.size()));
  }

  /** The public part of a receipt whose batch is one leaf. */
  public static PublicPart receipt(Leaf leaf) {
    var header =
        new BatchHeader(0, Windows.windowOf(leaf.slot()), Hash.ZERO, leaf.slot(), 1, leaf.hash());
    return PublicPart.of(Signed.sign(header, GENESIS, OPERATOR), 0, leaf.bytes(), List.<Hash>of());
  }

  /** Knows of an amendment that none of this board's certificates shows. */
  public static Charter amended() {
    SignedAmendment signed =
        SignedAmendment.propose(0, 0, new Change.AddLanes(LANES + 1), Listing.EMPTY.toBytes())
            .approvedBy("operator", OPERATOR, GENESIS);
    for (int seat = 0; seat < Genesis.QUORUM; seat++) {
      signed = signed.signedBySeat(seat, KEYS.get(seat), GENESIS);
    }
    return Charter.of(GENESIS).with(new Enacted(signed, 1, List.of(0L, 0L, 0L)));
  }

  private static List<PartySignature> sign(Signable message) {
    return IntStream.range(0, Genesis.QUORUM)
        .mapToObj(
            party -> new PartySignature(party, KEYS.get(party).sign(message.signedBytes(GENESIS))))
        .toList();
  }
}
