package org.tallyway.board.state;

import java.util.Optional;
import java.util.OptionalLong;
import org.tallyway.protocol.complaint.Complaints;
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

  /**
   * A demand that named a seal.
   *
   * @param notice the index of its filing's notice, from the fifth level
   */
  public record Named(Hash id, OptionalLong notice) {}

  /** The account's last demand that named a seal of the lane. */
  public Optional<Named> lastOf(String account, int lane) {
    return draft.find(
        key(account, lane),
        in ->
            new Named(
                Hash.decode(in),
                in.remaining() > 0 ? OptionalLong.of(in.number()) : OptionalLong.empty()));
  }

  public void keepLast(String account, int lane, Named demand) {
    Wire kept =
        out -> {
          out.put(demand.id());
          demand.notice().ifPresent(out::number);
        };
    draft.put(key(account, lane), kept.toBytes());
  }

  /** Empty until the lane has pledged to deliver. */
  public Optional<Complaints> complaintsOf(int lane) {
    return draft.find(Table.COMPLAINTS.key(lane), Complaints::decode);
  }

  public void keepComplaints(int lane, Complaints complaints) {
    draft.put(Table.COMPLAINTS.key(lane), complaints.toBytes());
  }

  /** The board time from which a lane could pledge to deliver. Empty below the fifth level. */
  public Optional<Long> fifthRiseMs() {
    return draft.find(Table.FIFTH_RISE.key(0), Decoder::number);
  }

  public void keepFifthRise(long timeMs) {
    Wire time = out -> out.number(timeMs);
    draft.put(Table.FIFTH_RISE.key(0), time.toBytes());
  }

  private static byte[] key(String account, int lane) {
    return Table.SEARCHES.start().number(lane).text(account).toArray();
  }
}
