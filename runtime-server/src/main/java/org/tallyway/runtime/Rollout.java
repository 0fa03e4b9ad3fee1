package org.tallyway.runtime;

import static org.tallyway.runtime.http.SameRelease.PEER_VERSION;

import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import org.tallyway.runtime.config.ConfigException;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.PrivateFiles;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.http.SameRelease;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonException;
import org.tallyway.runtime.json.JsonValue;

/**
 * Takes a log node, a ledger node or a gateway through the end of an upgrade. First its disk is
 * <b>kept</b> for this program, which ends the way back. Once every replica's is, the upgrade is
 * <b>finished</b>, and the node uses its newest version. It learns that from the command, or from
 * any replica of its side. A new deployment is finished from the start. See
 * journal/rolling-upgrades.md.
 */
final class Rollout {
  private static final System.Logger LOG = System.getLogger(Rollout.class.getName());
  private static final Duration PERIOD = Duration.ofSeconds(1);

  /** Later releases whose marks this one looks for. */
  private static final int LATER_VERSIONS = 100;

  private final NodeContext context;
  private final Executor disk;
  private int turn;

  private Rollout(NodeContext context) {
    this.context = context;
    disk = context.newWorker("upgrade");
  }

  /** In a data directory that no program before this version may open. */
  static Path kept(Path dataDir, int version) {
    return dataDir.resolve("peer-version-" + version);
  }

  private static Path finished(Path dataDir) {
    return dataDir.resolve("peer-version-" + PEER_VERSION + "-finished");
  }

  /** Call before the node opens its data. It refuses data that a later release has kept. */
  static void readDisk(NodeConfig config) {
    Path data = config.dataDir();
    for (int later = PEER_VERSION + 1; later <= PEER_VERSION + LATER_VERSIONS; later++) {
      if (Files.exists(kept(data, later))) {
        throw new ConfigException(
            data,
            "`tallyway upgrade finish` has given it to a later release",
            "There is no way back. Start " + config.name() + " on that release.");
      }
    }
    SameRelease.usePrevious();
    if (Files.exists(config.files().foundedIn(config.name(), PEER_VERSION))
        && !Files.exists(finished(data))) {
      PrivateFiles.write(kept(data, PEER_VERSION), "");
      PrivateFiles.write(finished(data), "");
    }
    if (Files.exists(finished(data))) {
      SameRelease.useNewest();
    } else if (Files.exists(kept(data, PEER_VERSION))) {
      SameRelease.refuseOlderPrograms();
    }
  }

  /** Call before the node serves HTTP. */
  static void follow(NodeContext context) {
    Role role = context.config().role();
    if (!role.isUpgradedTogether()) {
      return;
    }
    var rollout = new Rollout(context);
    if (role.replicated()) {
      context.addRoutes(
          routes -> routes.post(SameRelease.UPGRADE_PATH, Routes.Access.ADMIN, rollout::obey));
    }
    if (SameRelease.active() < PEER_VERSION) {
      HttpClient http = context.relayClient(context.loop());
      context.loop().execute(() -> rollout.askNext(http));
    }
  }

  private void obey(Exchange call) {
    JsonValue order = call.json().only(Set.of("version", "finish"));
    boolean finish = order.bool("finish");
    if (order.number("version") != PEER_VERSION) {
      throw new Problem(
          409, "conflict", "This node's program has peer version " + PEER_VERSION + ".");
    }
    disk.execute(
        () ->
            call.respond(
                advance(finish)
                    ? Response.json(
                        out -> out.writeNumberField(SameRelease.ACTIVE_FIELD, SameRelease.active()))
                    : Problem.unavailable("The node cannot write to its disk.").response()));
  }

  /** A node that was down, or has a new disk, so catches up with no second command. */
  private void askNext(HttpClient http) {
    if (SameRelease.active() == PEER_VERSION) {
      return;
    }
    context.loop().schedule(PERIOD, () -> askNext(http));
    List<Node> side =
        context.trust().nodes(context.config().role() == Role.LOG ? Role.LOG : Role.LEDGER);
    http.send(
        Request.get(side.get(Math.floorMod(turn++, side.size())).url(), "/health", PERIOD),
        result -> {
          if (showsFinished(result)) {
            disk.execute(() -> advance(true));
          }
        });
  }

  private static boolean showsFinished(HttpResult result) {
    try {
      return result instanceof HttpResult.Answered(Response health)
          && Json.parse(health.body()).number(SameRelease.ACTIVE_FIELD) == PEER_VERSION;
    } catch (JsonException noHealth) {
      return false;
    }
  }

  private boolean advance(boolean finish) {
    Path data = context.config().dataDir();
    try {
      if (SameRelease.least() < PEER_VERSION) {
        PrivateFiles.write(kept(data, PEER_VERSION), "");
        SameRelease.refuseOlderPrograms();
      }
      if (finish && SameRelease.active() < PEER_VERSION) {
        PrivateFiles.write(finished(data), "");
        SameRelease.useNewest();
        LOG.log(Level.INFO, "The upgrade is finished. Using peer version " + PEER_VERSION + ".");
      }
      return true;
    } catch (ConfigException unwritten) {
      LOG.log(Level.WARNING, "Cannot finish the upgrade: " + unwritten.getMessage());
      return false;
    }
  }
}
