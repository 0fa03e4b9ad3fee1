package org.tallyway.board.state;

import java.util.Optional;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Wire;

/** What the board keeps so that demands may name a seal. Look-ups may be later than the head. */
public final class Searches {
  private final Draft draft;

  Searches(Draft draft) {
    this.draft = draft;
  }

  /** The first window that the lane reserved after its pledge, if it has given one. */
  public Optional<Long> pledgedFrom(int lane) {
    return draft.find(Table.PLEDGES.key(lane), Decoder::number);
  }

  public void keepPledge(int lane, long fromWindow) {
    Wire from = out -> out.number(fromWindow);
    draft.put(Table.PLEDGES.key(lane), from.toBytes());
  }

  /** The id of the account's last demand that named a seal of the lane. */
  public Optional<Hash> lastOf(String account, int lane) {
    return draft.find(key(account, lane), Hash::decode);
  }

  public void keepLast(String account, int lane, Hash demandId) {
    draft.put(key(account, lane), demandId.toBytes());
  }

  private static byte[] key(String account, int lane) {
    return Table.SEARCHES.start().number(lane).text(account).toArray();
  }
}
