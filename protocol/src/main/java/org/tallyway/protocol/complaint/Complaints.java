package org.tallyway.protocol.complaint;

import java.util.List;
import java.util.OptionalLong;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * What the board keeps for a lane that has pledged to deliver.
 *
 * @param pledgedFrom the first window that it reserved after that pledge
 * @param filed oldest first: those that still matter, and each account's last
 */
public record Complaints(long pledgedFrom, List<Filed> filed) implements Wire {
  /** An account files one in a demand deadline at most, and each matters for 50 after it closes. */
  static final int MAX_KEPT = 64 * Genesis.MAX_ACCOUNTS;

  /** A complaint, and the board time at which it was closed, if it was. */
  public record Filed(Complaint complaint, OptionalLong closedAtMs) implements Wire {
    static Filed decode(Decoder in) {
      return new Filed(
          Complaint.decode(in), in.bool() ? OptionalLong.of(in.number()) : OptionalLong.empty());
    }

    @Override
    public void encode(Encoder out) {
      out.put(complaint).bool(closedAtMs.isPresent());
      closedAtMs.ifPresent(out::number);
    }

    public boolean isOpen() {
      return closedAtMs.isEmpty();
    }
  }

  public static Complaints decode(Decoder in) {
    return new Complaints(in.number(), in.list(MAX_KEPT, Filed::decode));
  }

  @Override
  public void encode(Encoder out) {
    out.number(pledgedFrom).list(filed);
  }
}
