package org.tallyway.protocol.amendment;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.merkle.TreeHead;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * What a status says of the amendments so far.
 *
 * @param list the head of the list of all {@link Enacted} ones
 * @param milestones oldest first
 */
public record Amendments(TreeHead list, List<Milestone> milestones) implements Wire {
  /** A seat's change adds about 500 bytes to every status, and the others under 200. */
  public static final int MAX_MILESTONES = 128;

  public static final Amendments NONE = new Amendments(TreeHead.EMPTY, List.of());

  public static final String SIGNED_BY_LEAVERS =
      "nearly all of the keys that signed it have since left the board, so it cannot be told from a forgery; fetch it again";

  /** The board tolerates one liar, so one of two signers who still sit is honest. */
  private static final int SITTING_SIGNERS = 2;

  public static Amendments decode(Decoder in) {
    return new Amendments(TreeHead.decode(in), in.list(MAX_MILESTONES, Milestone::decode));
  }

  @Override
  public void encode(Encoder out) {
    out.put(list).list(milestones);
  }

  public long count() {
    return list.size();
  }

  public int lanes(Genesis genesis) {
    int lanes = genesis.lanes();
    for (Milestone each : milestones) {
      lanes = each.change() instanceof Change.AddLanes grown ? grown.lanes() : lanes;
    }
    return lanes;
  }

  public int shards(Genesis genesis) {
    int shards = genesis.shards();
    for (Milestone each : milestones) {
      shards = each.change() instanceof Change.AddShards grown ? grown.shards() : shards;
    }
    return shards;
  }

  /** Who signs at that height. Refuses a change of seats that five of the seven did not sign. */
  public Seats seatsAt(long height, Genesis genesis) {
    return Seats.after(
        milestones.stream()
            .filter(each -> each.change() instanceof Change.ReplaceParty && each.height() < height)
            .toList(),
        genesis);
  }

  /** Who signs once all of these are in force. */
  public Seats seats(Genesis genesis) {
    return seatsAt(Long.MAX_VALUE, genesis);
  }

  /** How many changes of seats are in force at that height. */
  public long seatChangesBelow(long height) {
    return milestones.stream()
        .filter(each -> each.change() instanceof Change.ReplaceParty && each.height() < height)
        .count();
  }

  /** Refuses a status that leaves out one of these milestones, as keys that have left would. */
  public void checkShownBy(Status status) {
    List<Milestone> due =
        milestones.stream().filter(each -> each.height() <= status.height()).toList();
    List<Milestone> shown = status.amendments().milestones();
    require(
        shown.size() >= due.size() && shown.subList(0, due.size()).equals(due),
        "the certificate leaves out an amendment that the board has enacted");
  }

  /**
   * Whether so many of a certificate's signers have left since that it proves nothing. They could
   * sign anything today, and date it before they left.
   */
  public boolean outdates(Certificate certificate) {
    long height = certificate.status().height();
    return certificate.signatures().stream().filter(each -> !left(each.party(), height)).count()
        < SITTING_SIGNERS;
  }

  private boolean left(int seat, long sinceHeight) {
    return milestones.stream()
        .anyMatch(
            each ->
                each.height() >= sinceHeight
                    && each.change() instanceof Change.ReplaceParty change
                    && change.seat() == seat);
  }

  /** After one more, whose addition gave the list this head. */
  public Amendments with(Enacted enacted, TreeHead grown) {
    return new Amendments(
        grown, Stream.concat(milestones.stream(), enacted.milestone().stream()).toList());
  }

  /** Refuses a change that cannot come next. Banks and nodes are for the trust file to judge. */
  public void checkNext(Amendment next, LongFunction<Amendment> enactedAt, Genesis genesis) {
    require(
        next.isDue(count(), enactedAt),
        "it is amendment number " + next.number() + ", and the next is number " + count());
    require(
        !next.change().isMilestone() || milestones.size() < MAX_MILESTONES,
        "lanes, shards and seats have changed 128 times, which is the most");
    switch (next.change()) {
      case Change.AddLanes(int lanes) ->
          require(
              lanes > lanes(genesis) && lanes <= Genesis.MAX_LANES,
              "there are " + lanes(genesis) + " lanes; they can only grow, to 32 at most");
      case Change.AddShards(int shards) ->
          require(
              shards > shards(genesis) && shards <= Genesis.MAX_SHARDS,
              "there are " + shards(genesis) + " shards; they can only grow, to 32 at most");
      case Change.UseShards(int shards) -> checkUse(shards, genesis);
      case Change.ReplaceParty(int seat, Genesis.Party party) -> checkSeat(seat, party, genesis);
      case Change.AddBank _, Change.RetireBank _, Change.ListNodes _ -> {}
    }
  }

  /** Whether a seat changed so lately that no other may at this height. */
  public boolean isSeatSettling(long height) {
    return milestones.stream()
        .anyMatch(
            each ->
                each.change() instanceof Change.ReplaceParty
                    && height - each.height() <= Seats.SETTLING_BLOCKS);
  }

  /** Refuses unless every signature is true, and they are all that the board's rule asks for. */
  public void checkSigned(SignedAmendment next, Genesis genesis) {
    Amendment amendment = next.amendment();
    require(
        next.approvals().stream().allMatch(each -> each.verifies(amendment, genesis)),
        "a signature is not by the account that it names");
    int leastSeats = Genesis.QUORUM;
    switch (next.change()) {
      case Change.ReplaceParty _ -> leastSeats = Seats.TO_REPLACE;
      case Change.ListNodes(String party) -> {
        require(next.isApprovedBy(party), party + " has not signed it");
        // The first amendment ends older releases' reading of the board, the log's included.
        require(
            count() > 0 || next.isApprovedBy(genesis.operator().account()),
            "the operator has not signed it, and it is the first amendment");
      }
      case Change.AddBank _,
          Change.RetireBank _,
          Change.AddLanes _,
          Change.AddShards _,
          Change.UseShards _ ->
          require(
              next.isApprovedBy(genesis.operator().account()), "the operator has not signed it");
    }
    seats(genesis).checkSigned(next.seats(), leastSeats, amendment.signedBytes(genesis));
  }

  private void checkUse(int shards, Genesis genesis) {
    int inUse = ShardMap.of(genesis, this).count();
    require(shards > inUse, inUse + " shards are in use; that can only grow");
    require(
        shards <= shards(genesis), "there are only " + shards(genesis) + " shards; add more first");
  }

  private void checkSeat(int seat, Genesis.Party party, Genesis genesis) {
    List<Genesis.Party> sitting = seats(genesis).parties();
    require(
        IntStream.range(0, sitting.size())
            .noneMatch(other -> other != seat && sitting.get(other).name().equals(party.name())),
        party.name() + " holds another seat");
    require(!party.name().equals(genesis.operator().account()), "the operator may not hold a seat");
    Stream<Genesis.Party> seatedSince =
        milestones.stream()
            .map(Milestone::change)
            .filter(Change.ReplaceParty.class::isInstance)
            .map(change -> ((Change.ReplaceParty) change).party());
    require(
        Stream.concat(genesis.parties().stream(), seatedSince)
            .noneMatch(earlier -> earlier.key().equals(party.key())),
        "that key has been used before");
    require(party.key().isSound(), "that is not a sound Ed25519 key");
  }
}
