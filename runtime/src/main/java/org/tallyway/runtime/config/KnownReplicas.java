package org.tallyway.runtime.config;

import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Every replica of its own group that a node has ever seen listed. A trust file that leaves one out
 * may just be older, or another party's, so the group's members alone decide whom the node calls,
 * and this keeps their addresses. One thread uses it at a time.
 */
public final class KnownReplicas {
  private static final System.Logger LOG = System.getLogger(KnownReplicas.class.getName());

  private record Saved(int version, List<Node> nodes) {}

  private final Node self;
  private final Path file;
  private List<Node> known;

  public KnownReplicas(PartyDirectory files, Node self) {
    this.self = self;
    file = files.knownReplicas(self.name());
    known = read(file);
  }

  /** A replica's own entry, as it last saw it listed. */
  static Optional<Node> ownEntry(PartyDirectory files, String name) {
    return read(files.knownReplicas(name)).stream()
        .filter(node -> node.name().equals(name))
        .findFirst();
  }

  /**
   * Saves what this trust file says of the group, and returns it with the replicas that it leaves
   * out. That is for finding a node by name only, since they include every removed one.
   */
  public Trust complete(Trust listed) {
    // No trust file can leave a board node out.
    if (!self.role().replicated() || self.role() == Role.BOARD) {
      return listed;
    }
    List<Node> omitted = known.stream().filter(node -> listed.node(node.name()).isEmpty()).toList();
    List<Node> now =
        Stream.concat(listed.group(self.role(), self.group()).stream(), omitted.stream()).toList();
    if (!now.equals(known)) {
      known = now;
      save();
    }
    if (omitted.isEmpty()) {
      return listed;
    }
    LOG.log(
        Level.INFO,
        "The trust file leaves out "
            + String.join(", ", omitted.stream().map(Node::name).toList())
            + ". List again any that `tallyway member list` still shows.");
    return listed.withMore(omitted);
  }

  private void save() {
    try {
      PrivateFiles.write(file, JsonFiles.text(new Saved(JsonFiles.VERSION, known)));
    } catch (ConfigException unwritable) {
      LOG.log(Level.WARNING, "A restart will rely on the trust file. " + unwritable.getMessage());
    }
  }

  /** Damage here must not keep a voter down. */
  private static List<Node> read(Path file) {
    try {
      return Files.exists(file) ? JsonFiles.read(file, Saved.class, "").nodes() : List.of();
    } catch (ConfigException damaged) {
      LOG.log(Level.WARNING, "Relying on the trust file alone, since " + file + " is unreadable.");
      return List.of();
    }
  }
}
