package org.tallyway.log.windows;

import java.util.Optional;
import java.util.function.Consumer;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.window.Tenure;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * Shows that a replica held its lane's tenure on this very machine, which has rebooted since. The
 * process that held it is then dead, and this one is its heir and no copy. A copy of the disk has
 * the record too, but the record names another machine, place or boot than it needs. See
 * journal/the-same-machine.md. Used on the replica's loop.
 */
public final class RebootProof {
  /**
   * Where and when a process runs.
   *
   * @param machine from no disk, and different for any two machines that run
   * @param place what only one process on a machine can have. Without it an old copy on the same
   *     machine would pass for the heir, while the true one runs beside it.
   */
  public record Start(Hash machine, Hash place, Hash boot) {
    boolean followsARebootOf(Start earlier) {
      return machine.equals(earlier.machine)
          && place.equals(earlier.place)
          && !boot.equals(earlier.boot);
    }
  }

  /**
   * The record on the disk.
   *
   * @param note a {@linkplain Tenure#note tenure's}
   */
  public record Held(long note, Start by) implements Wire {
    public static Held decode(Decoder in) {
      return new Held(in.i64(), new Start(Hash.decode(in), Hash.decode(in), Hash.decode(in)));
    }

    @Override
    public void encode(Encoder out) {
      out.i64(note).put(by.machine()).put(by.place()).put(by.boot());
    }
  }

  private final Optional<Start> own;
  private final Consumer<Held> save;
  private Optional<Held> saved;

  /**
   * @param own empty if the machine has no identity, and so proves nothing
   * @param save must not block. If the record is late or lost, the lane only waits.
   */
  public RebootProof(Optional<Start> own, Optional<Held> found, Consumer<Held> save) {
    this.own = own;
    this.save = save;
    saved = found;
  }

  public static RebootProof none() {
    return new RebootProof(Optional.empty(), Optional.empty(), _ -> {});
  }

  Optional<Hash> machine() {
    return own.map(Start::machine);
  }

  /** Whether this replica ran on this machine before its last reboot, in whatever tenure. */
  boolean isSameMachine() {
    return saved.filter(held -> shows(held.note())).isPresent();
  }

  /** Whether this replica held that tenure before its machine's last reboot. */
  boolean shows(long note) {
    return own.isPresent()
        && saved
            .filter(held -> held.note() == note && own.get().followsARebootOf(held.by()))
            .isPresent();
  }

  /** Only for a replica that is known to hold the tenure, by other evidence than this. */
  void keep(long note) {
    Optional<Held> now = own.map(start -> new Held(note, start));
    if (now.isPresent() && !now.equals(saved)) {
      saved = now;
      save.accept(now.get());
    }
  }
}
