package org.tallyway.log.windows;

import java.util.Optional;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Terms;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Settings;

/**
 * What a lane's log says of the question that {@link OldDiskCheck} puts to the ledger. It is a
 * setting, which every release stores, so no restart, stall or change of leader loses it.
 *
 * @param version rises with each change
 * @param from the next slot as the lane went on, until the ledger has answered
 */
record Doubt(int lane, long version, Optional<Long> from) {
  static Doubt in(Terms terms, int lane) {
    Settings settings = terms.settings();
    return new Doubt(
        lane,
        settings.versionOf(keyOf(lane)),
        settings
            .get(keyOf(lane))
            .flatMap(value -> Decoder.parse(value.array(), in -> in.optional(Decoder::number))));
  }

  boolean isOpen() {
    return from.isPresent();
  }

  /** The command that replaces it. With no slot, that ends it. */
  Command replacedBy(Optional<Long> next) {
    Wire value = out -> out.optional(next.<Wire>map(slot -> to -> to.number(slot)));
    return new Command.Agree(
        Terms.NONE.with(Settings.of(keyOf(lane), version + 1, Bytes.wrap(value.toBytes()))));
  }

  private static String keyOf(int lane) {
    return "unsure/" + lane;
  }
}
