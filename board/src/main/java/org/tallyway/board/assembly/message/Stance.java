package org.tallyway.board.assembly.message;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.List;
import java.util.Optional;
import org.tallyway.protocol.crypto.Signature;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.RpcMethod;

/**
 * All that one party has to say. It goes to every other whenever it changes, and as a heartbeat.
 * Each replaces the last, so none has to arrive.
 *
 * @param boot drawn anew for each life of the node
 * @param serial rises with each stance of one life
 * @param vote to open the next term
 * @param decided the last block that the party has applied
 * @param sightings what it knows of each party's life, in the order of the genesis
 */
public record Stance(
    long boot,
    long serial,
    Footing footing,
    Mandate mandate,
    Optional<Signature> vote,
    Support support,
    Mark decided,
    List<Sighting> sightings)
    implements Wire {
  public static final RpcMethod METHOD = RpcMethod.of("board.stance", Role.BOARD);

  /** How far a party may take part. */
  public enum Footing {
    /** It has restarted, and may have forgotten what it promised. */
    SUSPECT,
    ADMITTED,
    /** It is admitted, has caught up, and is willing to lead. */
    FIT
  }

  /**
   * Which blocks a party backs. All but the lock are of its present term.
   *
   * @param lock the best quorum that binds it
   * @param held a carried block that it will not go back on
   * @param ripe a block that it has held for a while, and heard nothing against
   */
  public record Support(
      Optional<Acknowledgement> acknowledged,
      Optional<Quorum> lock,
      Optional<Mark> held,
      Optional<Mark> ripe)
      implements Wire {
    static Support decode(Decoder in) {
      return new Support(
          in.optional(Acknowledgement::decode),
          in.optional(Quorum::decode),
          in.optional(Mark::decode),
          in.optional(Mark::decode));
    }

    @Override
    public void encode(Encoder out) {
      out.optional(acknowledged).optional(lock).optional(held).optional(ripe);
    }
  }

  /**
   * The life of a party that was last heard from.
   *
   * @param lives how often it has begun anew, and not from a restart mark
   * @param welcome whether a block that is newer than this life has been decided
   * @param lately whether it has been heard in the last two seconds
   */
  public record Sighting(long boot, long lives, boolean welcome, boolean lately) implements Wire {
    static Sighting decode(Decoder in) {
      return new Sighting(in.i64(), in.number(), in.bool(), in.bool());
    }

    @Override
    public void encode(Encoder out) {
      out.i64(boot).number(lives).bool(welcome).bool(lately);
    }
  }

  public Stance {
    require(sightings.size() == Genesis.PARTIES, "a stance must sight every party");
  }

  public static Stance decode(Decoder in) {
    return new Stance(
        in.i64(),
        in.number(),
        in.choice(Footing.values()),
        Mandate.decode(in),
        in.optional(Signature::decode),
        Support.decode(in),
        Mark.decode(in),
        in.list(Genesis.PARTIES, Sighting::decode));
  }

  @Override
  public void encode(Encoder out) {
    out.i64(boot).number(serial).choice(footing).put(mandate).optional(vote);
    out.put(support).put(decided).list(sightings);
  }

  public long term() {
    return mandate.term();
  }

  /** Whether the two differ in nothing but the blocks that they name. */
  public boolean standsAs(Stance other) {
    return boot == other.boot
        && footing == other.footing
        && term() == other.term()
        && vote.equals(other.vote)
        && sightings.equals(other.sightings);
  }

  /** The height of the highest block that it backs or has applied. */
  public long highestNamed() {
    long acknowledged =
        support.acknowledged().map(its -> its.proposal().mark().height()).orElse(0L);
    long locked = support.lock().map(its -> its.motion().mark().height()).orElse(0L);
    long held = support.held().map(Mark::height).orElse(0L);
    return Math.max(Math.max(acknowledged, locked), Math.max(held, decided.height()));
  }

  public boolean admitted() {
    return footing != Footing.SUSPECT;
  }
}
