package org.tallyway.protocol.board;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.List;
import org.tallyway.protocol.crypto.Domain;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signable;
import org.tallyway.protocol.merkle.Proven;
import org.tallyway.protocol.merkle.TreeHead;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;

/**
 * The board's state after one block: what each node signs, and all that a light client needs.
 *
 * @param timeMs board time
 * @param utcMs calendar time, for people; no rule uses it
 * @param bondNumber counts the bonds posted, from 1
 * @param bond the amount that stands, which is 0 after a forfeit
 * @param balancesHash commits to every balance and to the burned funds
 * @param notices the list of what happened to demands
 */
public record Status(
    long height,
    Hash blockHash,
    long timeMs,
    long utcMs,
    Standing standing,
    long bondNumber,
    long bond,
    Hash balancesHash,
    KeySchedule keys,
    List<LaneStatus> lanes,
    TreeHead convictions,
    TreeHead notices,
    long openDemands)
    implements Signable {
  public static Status decode(Decoder in) {
    return new Status(
        in.number(),
        Hash.decode(in),
        in.number(),
        in.number(),
        in.choice(Standing.values()),
        in.number(),
        in.number(),
        Hash.decode(in),
        KeySchedule.decode(in),
        in.list(Genesis.MAX_LANES, LaneStatus::decode),
        TreeHead.decode(in),
        TreeHead.decode(in),
        in.number());
  }

  @Override
  public void encode(Encoder out) {
    out.number(height)
        .put(blockHash)
        .number(timeMs)
        .number(utcMs)
        .choice(standing)
        .number(bondNumber)
        .number(bond)
        .put(balancesHash)
        .put(keys)
        .list(lanes)
        .put(convictions)
        .put(notices)
        .number(openDemands);
  }

  @Override
  public byte[] signedBytes(Genesis genesis) {
    return Domain.STATUS.message(genesis.fingerprint(), this);
  }

  /** Refuses a lane that does not exist. */
  public LaneStatus lane(int lane) {
    require(lane >= 0 && lane < lanes.size(), "there is no such lane");
    return lanes.get(lane);
  }

  /** The record, once shown to be one of those under this status. */
  public WindowRecord sealed(Proven<WindowRecord> record) {
    return record.under(lane(record.item().lane()).records());
  }
}
