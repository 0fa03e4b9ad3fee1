package org.tallyway.board.lead;

import static org.tallyway.protocol.wire.InvalidException.require;

import org.tallyway.board.block.ItemPacker;
import org.tallyway.board.block.WriteKind;
import org.tallyway.board.rules.Allowance;
import org.tallyway.client.board.DemandAnswer;
import org.tallyway.client.board.marks.AttestedMark;
import org.tallyway.client.board.marks.GroupMark;
import org.tallyway.client.board.marks.MarkSubject;
import org.tallyway.protocol.complaint.ComplaintItem;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.Sha256;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.demand.Filing;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;

/**
 * An item's place among those that wait.
 *
 * @param line lines share the writes equally, by the weight of what they are served
 * @param subject within a line, subjects take turns
 * @param id an item whose id is in its line already is passed over unchecked
 * @param claimBytes what a demand takes from the {@link Allowance}; 0 for any other item
 */
record Ticket(String line, Hash subject, Hash id, int claimBytes, Bytes item) {
  /** The heap that a waiting item takes beyond its own bytes. */
  private static final int OVERHEAD_BYTES = 352;

  /** No account's name can start with this. */
  private static final String ANYONE = "*";

  /** Sorts before every other line, and so wins each tie. No account's name can be this either. */
  private static final String INSISTED = "!";

  /** Refuses an item that is malformed or cannot fit in a block. */
  static Ticket of(WriteKind kind, Bytes item) {
    require(item.length() <= ItemPacker.MAX_ITEM_BYTES, "the item is larger than one write");
    return switch (kind) {
      case EMPTY, WINDOWS, ORDERS, EVIDENCE, FOUNDINGS, AMENDMENTS ->
          inOrderOfArrival(Sha256.of(item.array()), item);

      case ANSWERS ->
          inOrderOfArrival(Decoder.parse(item.array(), DemandAnswer::decode).demandId(), item);
      case MARKS -> ofMark(Decoder.parse(item.array(), AttestedMark::decode).mark(), item);
      case COMPLAINTS -> ofComplaint(Decoder.parse(item.array(), ComplaintItem::decode), item);
      case DEMANDS -> ofFiling(Decoder.parse(item.array(), Filing::decode), item);
    };
  }

  /** This item, in the line where the parties that insist on one take turns. */
  Ticket insistedOnBy(int party) {
    return new Ticket(INSISTED, new Hash(0, 0, 0, party), id, claimBytes, item);
  }

  boolean isByAccount() {
    return !line.startsWith(ANYONE);
  }

  int heapBytes() {
    return item.length() + OVERHEAD_BYTES;
  }

  private static Ticket inOrderOfArrival(Hash id, Bytes item) {
    return new Ticket(ANYONE, id, id, 0, item);
  }

  /** Each topic has a line, and shards' progress wins each tie, so no lane can crowd it out. */
  private static Ticket ofMark(GroupMark mark, Bytes item) {
    MarkSubject about = mark.subject();
    return new Ticket(
        ANYONE + about.topic().ordinal(),
        Sha256.of(about.toBytes()),
        Sha256.of(mark.toBytes()),
        0,
        item);
  }

  /** However often it is signed afresh, each takes one place, so none can crowd out another. */
  private static Ticket ofComplaint(ComplaintItem step, Bytes item) {
    return switch (step) {
      case ComplaintItem.Pledge(var signed) ->
          inOrderOfArrival(Sha256.of(signed.message().toBytes()), item);
      case ComplaintItem.Close(var complaint, _) ->
          inOrderOfArrival(Sha256.of(complaint.toBytes()), item);
      case ComplaintItem.Lodge(var signed) -> {
        ComplaintItem.Lack lack = signed.message();
        Hash id = Sha256.of(new Encoder().number(lack.lane()).text(lack.account()).toArray());
        yield new Ticket(lack.account(), id, id, 0, item);
      }
    };
  }

  private static Ticket ofFiling(Filing filing, Bytes item) {
    Demand demand = filing.demand();
    String line =
        switch (filing.credential()) {
          case Filing.OwnReceipt _ -> ANYONE + "inclusion";
          case Filing.TagHolder _ -> ANYONE + "entry";
          case Filing.ByAccount signed -> signed.account();
        };
    Hash subject =
        switch (demand) {
          case Demand.Inclusion(PublicPart part) ->
              Leaf.wellFormed(part.leafBytes(), part.slot()).map(Leaf::tag).orElse(Hash.ZERO);
          case Demand.NthEntry entry -> entry.tag();
          case Demand.Range _ -> Hash.ZERO;
        };
    // An account may sign each repeat afresh. Anyone else's other bytes may be a forgery to refuse.
    Hash id =
        filing.credential() instanceof Filing.ByAccount ? demand.id() : Sha256.of(item.array());
    return new Ticket(line, subject, id, Allowance.claimOf(demand), item);
  }
}
