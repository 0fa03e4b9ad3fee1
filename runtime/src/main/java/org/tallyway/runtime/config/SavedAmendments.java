package org.tallyway.runtime.config;

import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.tallyway.protocol.amendment.Change;
import org.tallyway.protocol.amendment.Charter;
import org.tallyway.protocol.amendment.Enacted;
import org.tallyway.protocol.wire.InvalidException;

/**
 * The amendments that one node has learnt from the board, kept beside its settings. Nobody has to
 * hand it a new trust file, and a restart does not take it back to an older deployment.
 */
public final class SavedAmendments {
  private static final System.Logger LOG = System.getLogger(SavedAmendments.class.getName());

  private record Saved(int version, List<Enacted> amendments) {}

  private SavedAmendments() {}

  /** All that the node has saved, even if it took the node's own seat. */
  public static List<Enacted> of(PartyDirectory files, String node) {
    Path file = files.amendments(node);
    return Files.exists(file) ? JsonFiles.read(file, Saved.class, "").amendments() : List.of();
  }

  /** The trust file with what the node has saved. Damage must not keep the node down. */
  static Trust applyTo(Trust listed, PartyDirectory files, String node) {
    Path file = files.amendments(node);
    try {
      return atStart(listed, of(files, node), node);
    } catch (ConfigException | InvalidException damaged) {
      LOG.log(
          Level.WARNING, "Asking the board for the amendments, since " + file + " is unusable.");
      return listed;
    }
  }

  /**
   * What a node starts with. A board node stops short of the amendment that took its seat: after a
   * power cut, nodes that have not learnt of that wait for it in their roll call.
   */
  public static Trust atStart(Trust listed, List<Enacted> saved, String node) {
    Trust trust = listed;
    for (int count = 1; count <= saved.size(); count++) {
      Trust next = trust.amendedBy(saved.subList(0, count));
      if (saved.get(count - 1).change() instanceof Change.ReplaceParty
          && next.node(node).isEmpty()) {
        break;
      }
      trust = next;
    }
    return trust;
  }

  /** Saves all of the charter's amendments, or says in the log why it could not. */
  public static void save(PartyDirectory files, String node, Charter charter) {
    try {
      PrivateFiles.write(
          files.amendments(node),
          JsonFiles.text(new Saved(JsonFiles.VERSION, charter.amendments())));
    } catch (ConfigException unwritable) {
      LOG.log(
          Level.WARNING, "A restart will have to ask the board again. " + unwritable.getMessage());
    }
  }
}
