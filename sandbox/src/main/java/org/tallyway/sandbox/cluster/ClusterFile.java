package org.tallyway.sandbox.cluster;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.config.JsonFiles;
import org.tallyway.runtime.config.PrivateFiles;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;

/**
 * The content of {@code cluster.json}: what a program needs to use, break and mend the cluster.
 *
 * @param crooked whether the log nodes are the sandbox's cheating ones
 */
public record ClusterFile(
    int version,
    boolean crooked,
    Map<String, String> tokens,
    List<Entry> nodes,
    @Nullable Index index) {
  /**
   * @param pid absent if the node was not running when the file was written
   * @param command starts the node again, in the foreground
   */
  public record Entry(
      String name,
      Role role,
      int group,
      URI url,
      @Nullable Long pid,
      String dataDir,
      String log,
      List<String> command) {}

  /**
   * The operator's index, which is not one of the nodes. The fields are those of an {@link Entry}.
   */
  public record Index(
      URI url, @Nullable Long pid, String dataDir, String log, List<String> command) {}

  public static Path in(Path directory) {
    return directory.resolve("cluster.json");
  }

  public static ClusterFile read(Path directory) {
    return JsonFiles.read(in(directory), ClusterFile.class, "Run `tallyway up`.");
  }

  /** Keeps the directory's {@code cluster.json}, if it has one, in step with a rotated token. */
  public static void updateToken(Path directory, Token kind, String token) {
    if (Files.exists(in(directory))) {
      ClusterFile old = read(directory);
      Map<String, String> tokens = new TreeMap<>(old.tokens);
      tokens.put(kind.label(), token);
      new ClusterFile(old.version, old.crooked, tokens, old.nodes, old.index).write(directory);
    }
  }

  void write(Path directory) {
    PrivateFiles.write(in(directory), JsonFiles.text(this));
  }
}
