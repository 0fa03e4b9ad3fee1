package org.tallyway.log;

import java.lang.System.Logger.Level;
import java.util.List;
import org.tallyway.archive.Archive;
import org.tallyway.client.archive.RecordFollower;
import org.tallyway.client.board.StatusFeed;
import org.tallyway.log.state.Lane;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.store.DamagedException;

/** Keeps this replica able to prove what the board has sealed, and answers the board's demands. */
final class Publishing {
  private static final System.Logger LOG = System.getLogger(Publishing.class.getName());

  private final Lane lane;

  Publishing(LogCore.World world, Lane lane, StatusFeed feed) {
    this.lane = lane;
    new RecordFollower(
        world.board(),
        feed,
        world.threads().replica(),
        world.threads().publisher(),
        lane.number(),
        () -> lane.archive().map(Archive::mirroredWindows),
        this::mirror);
  }

  void close() {}

  private void mirror(Certificate certificate, String checkpoint, List<WindowRecord> records) {
    try {
      lane.archive().ifPresent(archive -> archive.mirror(certificate, checkpoint, records));
    } catch (DamagedException damage) {
      lane.reportDamage(String.valueOf(damage.getMessage()));
    } catch (InvalidException contradiction) {
      LOG.log(Level.ERROR, "The board's records do not fit those held", contradiction);
    }
  }
}
