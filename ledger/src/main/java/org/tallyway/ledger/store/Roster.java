package org.tallyway.ledger.store;

import java.util.List;
import java.util.Optional;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * The watch processes that may be the only ones to have seen a grant. It is replicated, so that
 * neither a trust file nor a watch's empty disk can make a cold shard forget one.
 */
public record Roster(List<Member> members) implements Wire {
  public static final Roster EMPTY = new Roster(List.of());

  /**
   * @param relied whether its mark counts towards letting a grant leave
   */
  public record Member(String name, PublicKey key, boolean relied) implements Wire {
    static Member decode(Decoder in) {
      return new Member(in.text(in.remaining()), PublicKey.decode(in), in.bool());
    }

    @Override
    public void encode(Encoder out) {
      out.text(name).put(key).bool(relied);
    }
  }

  public static Roster decode(Decoder in) {
    return new Roster(in.list(in.remaining(), Member::decode));
  }

  public boolean has(String watch) {
    return members.stream().anyMatch(member -> member.name().equals(watch));
  }

  public Optional<PublicKey> keyOf(String name) {
    return members.stream().filter(each -> each.name().equals(name)).map(Member::key).findAny();
  }

  public List<String> relied() {
    return members.stream().filter(Member::relied).map(Member::name).toList();
  }

  @Override
  public void encode(Encoder out) {
    out.list(members);
  }
}
