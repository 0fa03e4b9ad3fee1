package org.tallyway.log.windows;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * A replica's evidence that it is what remains of one that held the lane's tenure.
 *
 * @param remembered its machine's memory shows that, where no copy of a disk reaches
 * @param rebooted its {@link RebootProof} shows that
 * @param machine its machine's identity, if it has one
 * @param countsFrom 0, unless the replica came during a tenure. It may then have replaced a machine
 *     that can still show that tenure, so it counts once the board has the one of this number.
 */
record Heritage(boolean remembered, boolean rebooted, Optional<Hash> machine, long countsFrom)
    implements Wire {
  /**
   * How many of these replicas are sure to be no copies. Clones may all have been given one
   * identity, so a reboot counts only for a machine that is not counted already.
   */
  static long count(List<Heritage> replicas) {
    List<Heritage> remembering = replicas.stream().filter(Heritage::remembered).toList();
    Set<Hash> machines = new HashSet<>();
    replicas.stream()
        .filter(Heritage::rebooted)
        .forEach(replica -> replica.machine.ifPresent(machines::add));
    remembering.forEach(replica -> replica.machine.ifPresent(machines::remove));
    return (long) remembering.size() + machines.size();
  }

  static Heritage decode(Decoder in) {
    return new Heritage(in.bool(), in.bool(), in.optional(Hash::decode), in.number());
  }

  @Override
  public void encode(Encoder out) {
    out.bool(remembered).bool(rebooted).optional(machine).number(countsFrom);
  }
}
