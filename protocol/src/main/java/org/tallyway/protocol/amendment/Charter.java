package org.tallyway.protocol.amendment;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.merkle.Frontier;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.merkle.TreeHead;

/** The deployment as it stands: its genesis, and the amendments that this reader knows. */
public final class Charter {
  private final Genesis genesis;
  private final List<Enacted> enacted;
  private final Frontier tree;
  private final Amendments summary;
  private final int lanes;
  private final int shards;

  private Charter(Genesis genesis, List<Enacted> enacted, Frontier tree, Amendments summary) {
    this.genesis = genesis;
    this.enacted = enacted;
    this.tree = tree;
    this.summary = summary;
    lanes = summary.lanes(genesis);
    shards = summary.shards(genesis);
  }

  /** At the founding. */
  public static Charter of(Genesis genesis) {
    return new Charter(genesis, List.of(), Frontier.EMPTY, Amendments.NONE);
  }

  /** After the next amendment. Refuses one that is out of turn or lacks a signature. */
  public Charter with(Enacted next) {
    checkNext(next.signed().amendment());
    summary.checkSigned(next.signed(), genesis);
    Frontier grown = tree.with(Merkle.leaf(next.toBytes()));
    return new Charter(
        genesis,
        Stream.concat(enacted.stream(), Stream.of(next)).toList(),
        grown,
        summary.with(next, new TreeHead(enacted.size() + 1, grown.root())));
  }

  /** Refuses a change that cannot come next, whoever signs it. */
  public void checkNext(Amendment next) {
    summary.checkNext(next, this::enactedAt, genesis);
  }

  /** Whether no other amendment has made it void, or enacted it, and none before it is missing. */
  public boolean isDue(Amendment amendment) {
    return amendment.isDue(enacted.size(), this::enactedAt);
  }

  /** The record of that amendment, if it is enacted. */
  public Optional<Enacted> find(Amendment amendment) {
    return amendment.placeAmong(enacted.size(), this::enactedAt).stream()
        .mapToObj(place -> enacted.get((int) place))
        .findFirst();
  }

  private Amendment enactedAt(long place) {
    return enacted.get((int) place).signed().amendment();
  }

  public Genesis genesis() {
    return genesis;
  }

  /** Oldest first. */
  public List<Enacted> amendments() {
    return enacted;
  }

  /** What a status says that has just these amendments. */
  public Amendments summary() {
    return summary;
  }

  public int lanes() {
    return lanes;
  }

  public int shards() {
    return shards;
  }

  public Seats seats() {
    return summary.seats(genesis);
  }

  public Seats seatsAt(long height) {
    return summary.seatsAt(height, genesis);
  }

  /** Whether the last amendment about this bank retired it. */
  public boolean isRetired(String bank) {
    boolean retired = false;
    for (Enacted each : enacted) {
      if (each.change() instanceof Change.RetireBank(String name) && name.equals(bank)) {
        retired = true;
      } else if (each.change() instanceof Change.AddBank(String name, _) && name.equals(bank)) {
        retired = false;
      }
    }
    return retired;
  }

  /**
   * The certificate's status. Unlike {@link Certificate#verify}, it also refuses one that leaves
   * out a milestone known here, as keys that have lost their seats would have to.
   */
  public Status verify(Certificate certificate) {
    Status status = certificate.verify(genesis);
    summary.checkShownBy(status);
    return status;
  }

  /** As {@link #verify}, and it also refuses one whose signers have nearly all left since. */
  public Status verifyCurrent(Certificate certificate) {
    Status status = verify(certificate);
    require(!summary.outdates(certificate), Amendments.SIGNED_BY_LEAVERS);
    return status;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Charter that
        && genesis.equals(that.genesis)
        && summary.list().equals(that.summary.list());
  }

  @Override
  public int hashCode() {
    return summary.list().hashCode();
  }
}
