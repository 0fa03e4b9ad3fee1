package org.tallyway.replication.placement;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.replication.model.Members;
import org.tallyway.replication.world.NoteFile;
import org.tallyway.replication.world.World;
import org.tallyway.runtime.store.FileWork;

/**
 * The voters in the site that last led, kept on disk. After a restart of the whole group nobody has
 * heard from a caller yet, so this is all that shows where the lead belongs. It only orders the
 * bids, so a note that is lost or old costs a hand-over and nothing more.
 */
final class HomeSite {
  private static final String FILE = "home-site";

  /** Load can make a neighbour look far for a moment. */
  private static final int STEADY_REVIEWS = 10;

  private final Path file;
  private final World world;
  private final List<String> atStart;
  private List<String> noted;
  private List<String> seen = List.of();
  private int reviews;

  HomeSite(Path dataDir, World world) {
    this.world = world;
    file = dataDir.resolve(FILE);
    atStart = NoteFile.read(file, Members::decodeNames).orElse(List.of());
    noted = atStart;
  }

  /** As the last life left it. Empty if the group has only one site. */
  List<String> atStart() {
    return atStart;
  }

  boolean holds(String voter) {
    return atStart.contains(voter);
  }

  /** Takes a review's view of the leader and the voters beside it, among all that answer. */
  void review(List<String> near, List<String> heard) {
    List<String> site = near.containsAll(heard) ? List.of() : near;
    reviews = site.equals(seen) ? reviews + 1 : 0;
    seen = site;
    if (reviews >= STEADY_REVIEWS && !site.equals(noted)) {
      noted = site;
      world.keeper().execute(() -> FileWork.orHalt("write " + file, () -> write(site)));
    }
  }

  private void write(List<String> site) throws IOException {
    try (FileChannel channel = NoteFile.open(file)) {
      NoteFile.write(channel, out -> out.list(site, Encoder::text));
      world.disk().sync(channel);
    } catch (NoSuchFileException _) {
      // The replica has stopped meanwhile, and its directory is gone.
    }
  }
}
