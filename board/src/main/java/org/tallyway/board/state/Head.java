package org.tallyway.board.state;

import java.util.Collections;
import java.util.List;
import org.tallyway.client.board.Funds;
import org.tallyway.protocol.board.KeySchedule;
import org.tallyway.protocol.board.LaneStatus;
import org.tallyway.protocol.board.Standing;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.merkle.Frontier;
import org.tallyway.protocol.merkle.TreeHead;
import org.tallyway.protocol.window.Tenure;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Level;
import org.tallyway.protocol.wire.Wire;

/**
 * The part of the state that every block rewrites. Its size does not grow with history.
 *
 * @param logs for each lane, the frontier of its sealed windows' roots
 * @param claimedBytes how much of the allowance for demands is used up
 * @param level the {@link Level} of the rules
 * @param tenures each lane's newest, for the parties to sign; none below the fourth level
 */
public record Head(
    Status status,
    Funds funds,
    List<Frontier> logs,
    long claimedBytes,
    Kept kept,
    int level,
    List<Tenure> tenures)
    implements Wire {

  /** What pruning has left. */
  public record Kept(long firstBlock, long blockBytes, long firstNotice) implements Wire {
    @Override
    public void encode(Encoder out) {
      out.number(firstBlock).number(blockBytes).number(firstNotice);
    }
  }

  /** The state at height 0, with the first bond posted. */
  public static Head genesis(Genesis genesis) {
    long bond = genesis.operator().minimumBond();
    List<Long> balances =
        genesis.accounts().stream()
            .map(
                account ->
                    account.balance()
                        - (account.name().equals(genesis.operator().account()) ? bond : 0))
            .toList();
    Funds funds = new Funds(balances, 0, bond, 1, 0, 0, Hash.ZERO);
    Status status =
        new Status(
            0,
            genesis.fingerprint(),
            0,
            0,
            Standing.ACTIVE,
            funds.bondNumber(),
            bond,
            funds.hash(),
            KeySchedule.initial(genesis),
            Collections.nCopies(genesis.lanes(), LaneStatus.EMPTY),
            TreeHead.EMPTY,
            TreeHead.EMPTY,
            0);
    return new Head(
        status,
        funds,
        Collections.nCopies(genesis.lanes(), Frontier.EMPTY),
        0,
        new Kept(1, 0, 0),
        Level.FIRST,
        List.of());
  }

  static Head decode(Decoder in) {
    return new Head(
        Status.decode(in),
        Funds.decode(in),
        in.list(Genesis.MAX_LANES, Frontier::decode),
        in.number(),
        new Kept(in.number(), in.number(), in.number()),
        in.remaining() == 0 ? Level.FIRST : in.number(Level.NEWEST_OF_BOARD),
        in.remaining() == 0 ? List.of() : in.list(Genesis.MAX_LANES, Tenure::decode));
  }

  @Override
  public void encode(Encoder out) {
    out.put(status).put(funds).list(logs).number(claimedBytes).put(kept);
    // Until it is raised, a node that knows only the first level can still open this state.
    if (level > Level.FIRST) {
      out.number(level);
    }
    if (level >= Level.FOURTH) {
      out.list(tenures);
    }
  }

  public long height() {
    return status.height();
  }
}
