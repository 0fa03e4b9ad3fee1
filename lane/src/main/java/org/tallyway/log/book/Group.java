package org.tallyway.log.book;

import java.util.Optional;
import org.tallyway.client.payout.WaitReason;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * One bank's open decisions that wait for the same thing. Each is in exactly one group.
 *
 * @param bank empty text for those that are finished, since a page forgets their banks
 * @param reason why they need a person, if they do
 */
public record Group(String bank, Stage stage, Optional<WaitReason> reason) implements Wire {
  static Group decode(Decoder in) {
    return new Group(
        in.text(Genesis.MAX_NAME_BYTES),
        in.choice(Stage.values()),
        in.optional(from -> from.choice(WaitReason.values())));
  }

  @Override
  public void encode(Encoder out) {
    out.text(bank).choice(stage).optional(reason.<Wire>map(given -> to -> to.choice(given)));
  }
}
