package org.tallyway.client.board.marks;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.Optional;
import org.tallyway.protocol.board.PartySignature;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.RpcMethod;

/**
 * A group's question to one board node: which mark do you hold? No certificate covers the reply, so
 * a caller asks every node and believes a quorum.
 *
 * @param offered a mark to record, with the signatures that the caller has gathered so far
 * @param overdue whether a node that does not lead should pass the offer on, and see it through
 */
public record MarkCall(MarkSubject subject, Optional<AttestedMark> offered, boolean overdue)
    implements Wire {
  public static final RpcMethod METHOD = RpcMethod.of("board.mark", Role.LEDGER, Role.LOG);

  /**
   * One node's answer.
   *
   * @param signature its own on the offered mark, while the board would take that
   */
  public record Reply(HeldMark held, Optional<PartySignature> signature) implements Wire {
    public static Reply decode(Decoder in) {
      return new Reply(HeldMark.decode(in), in.optional(PartySignature::decode));
    }

    @Override
    public void encode(Encoder out) {
      out.put(held).optional(signature);
    }
  }

  public MarkCall {
    require(
        offered.stream().allMatch(each -> each.mark().subject().equals(subject)),
        "the mark is about another subject");
  }

  public static MarkCall decode(Decoder in) {
    return new MarkCall(MarkSubject.decode(in), in.optional(AttestedMark::decode), in.bool());
  }

  @Override
  public void encode(Encoder out) {
    out.put(subject).optional(offered).bool(overdue);
  }
}
