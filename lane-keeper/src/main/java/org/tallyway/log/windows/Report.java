package org.tallyway.log.windows;

import java.util.List;
import java.util.Optional;
import org.tallyway.protocol.board.LaneStatus;
import org.tallyway.protocol.window.Seal;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * What one replica tells another of its lane.
 *
 * @param serving whether it has caught up, and so can be part of a quorum
 * @param leaving whether it has been told to stop
 * @param hasWorked whether it has seen its group at work since it started
 * @param heritage what shows that it held the lane's tenure when its last process ended, or since
 * @param seals those that it has computed, from the window asked about
 * @param outlook its view of the board, if that was asked for
 * @param unsureFrom see {@link OldDiskCheck#doubt}. Release 0.5.0 neither sends nor reads it.
 */
record Report(
    Shortage shortage,
    boolean serving,
    boolean leaving,
    boolean hasWorked,
    Heritage heritage,
    List<Seal> seals,
    Optional<NewestCertificate> outlook,
    Optional<Long> unsureFrom)
    implements Wire {
  /**
   * The question that a report answers.
   *
   * @param tenureNote from a leader that needs to know who held the lane's last tenure. Release
   *     0.5.0 neither sends nor reads it.
   */
  record Ask(long sealsFrom, boolean wantsOutlook, Optional<Long> tenureNote) implements Wire {
    static Ask decode(Decoder in) {
      return new Ask(
          in.number(), in.bool(), in.remaining() > 0 ? Optional.of(in.i64()) : Optional.empty());
    }

    @Override
    public void encode(Encoder out) {
      out.number(sealsFrom).bool(wantsOutlook);
      tenureNote.ifPresent(out::i64);
    }
  }

  static Report decode(Decoder in) {
    return new Report(
        in.choice(Shortage.values()),
        in.bool(),
        in.bool(),
        in.bool(),
        Heritage.decode(in),
        in.list(LaneStatus.MAX_OPEN_WINDOWS, Seal::decode),
        in.optional(NewestCertificate::decode),
        in.remaining() > 0 ? Optional.of(in.number()) : Optional.empty());
  }

  @Override
  public void encode(Encoder out) {
    out.choice(shortage)
        .bool(serving)
        .bool(leaving)
        .bool(hasWorked)
        .put(heritage)
        .list(seals)
        .optional(outlook);
    unsureFrom.ifPresent(out::number);
  }
}
