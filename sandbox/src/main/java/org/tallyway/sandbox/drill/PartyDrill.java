package org.tallyway.sandbox.drill;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.sandbox.cluster.LocalNode;
import org.tallyway.sandbox.cluster.Shell;
import org.tallyway.sandbox.cluster.Throwaway;
import org.tallyway.sandbox.crooked.party.Lie;

/**
 * One lying board party, between two honest payments. It fails if the lie does any harm, or is
 * never told.
 */
public final class PartyDrill {
  /** The options of {@code up} for a new cluster. */
  public static final List<String> UP_OPTIONS = List.of("--gateways", "1");

  private static final long SAVED_TIME_MS = 2000;

  private final PartyScript script;
  private final Shell shell;
  private final Stage stage;
  private final Parties parties;

  public PartyDrill(PartyScript script, Throwaway trial, HttpClient http) {
    this.script = script;
    shell = trial.shell();
    stage = new Stage(trial, http);
    parties = new Parties(trial.cluster(), http);
  }

  public PartyFinding run() throws IOException, InterruptedException {
    payAndProve("drill-before");
    LocalNode liar = parties.nextLeader();
    List<LocalNode> honest = parties.all().stream().filter(node -> !node.equals(liar)).toList();
    parties.restartAsLiar(liar, script.lies());

    long beganNanos = System.nanoTime();
    Status before = parties.status(honest);
    if (script == PartyScript.PARTY_REWRITES) {
      letItBeAsked(liar, honest, before);
    } else {
      letItLead(liar, honest, before, beganNanos);
    }
    Status after = parties.status(honest);
    long realMs = millisSince(beganNanos);
    long lies = parties.liesTold(liar, script.lies().getFirst());
    require(lies > 0, "the party never got to lie");

    payAndProve("drill-after");
    checkHistory(honest, before, "audit");
    List<String> transfers = stage.transfers();
    require(
        transfers.size() == 2 && Set.copyOf(transfers).size() == 2,
        "the banks executed " + transfers);
    return new PartyFinding(
        Codes.of(script),
        liar.node().name(),
        script.deed,
        script.defence,
        lies,
        after.timeMs() - before.timeMs(),
        realMs,
        after.bond(),
        transfers.size());
  }

  /**
   * Restarts each honest leader until the liar's term has come, and waits for the others to end it.
   */
  private void letItLead(LocalNode liar, List<LocalNode> honest, Status before, long beganNanos)
      throws IOException, InterruptedException {
    Stage.await(
        "the liar to lead, and be replaced",
        () -> {
          long gainedMs = parties.status(honest).timeMs() - before.timeMs();
          require(
              gainedMs <= millisSince(beganNanos) + SAVED_TIME_MS, "board time outran real time");
          Optional<LocalNode> leader = parties.leaderAmong(honest);
          if (leader.isPresent() && parties.hasLed(liar)) {
            return true;
          }
          if (leader.isPresent()) {
            parties.restart(leader.get(), _ -> {});
          }
          return false;
        });
  }

  /**
   * A node may catch up before the liar gets to lie, and then two more disks are lost. An audit
   * comes first, since that would erase any harm.
   */
  private void letItBeAsked(LocalNode liar, List<LocalNode> honest, Status before)
      throws IOException, InterruptedException {
    List<LocalNode> victims = new ArrayList<>(honest);
    for (int turn = 1; turn < honest.size(); turn++) {
      loseTwoDisks(victims);
      if (parties.liesTold(liar, Lie.REWRITE) > 0) {
        return;
      }
      checkHistory(honest, before, "turn-" + turn);
      Collections.rotate(victims, -1);
    }
  }

  private void loseTwoDisks(List<LocalNode> honest) throws IOException, InterruptedException {
    parties.restart(honest.getLast(), FileTrees::delete);
    LocalNode damaged = honest.getFirst();
    parties.restart(
        damaged,
        data -> {
          for (Path file : FileTrees.walk(data)) {
            if (file.toString().endsWith(".sst")) {
              Files.write(file, new byte[0]);
            }
          }
        });
    require(
        parties.metric(damaged, "tallyway_raft_copies_total") > 0,
        "the damaged node copied nothing");
  }

  /** An honest node that has halted fails its audit. */
  private void checkHistory(List<LocalNode> honest, Status before, String audit)
      throws IOException, InterruptedException {
    Status now = parties.status(honest);
    require(
        now.convictions().size() == 0 && now.bond() == before.bond(),
        "the honest operator was convicted");
    Set<String> blocks = new HashSet<>();
    for (LocalNode node : honest) {
      String name = node.node().name();
      shell.run("board", "audit", "--node", name, "--state", audit + "-" + name).expect(0);
      blocks.add(parties.blockHash(node, before.height()) + parties.blockHash(node, now.height()));
    }
    require(
        blocks.size() == 1 && blocks.iterator().next().startsWith(before.blockHash().base64()),
        "the honest nodes hold different histories");
  }

  /** The demand takes a seal, a filing and an answer, all through the board. */
  private void payAndProve(String id) throws IOException, InterruptedException {
    String receipt = stage.save(stage.payOut(Drill.decision(id, Kind.PAY)));
    shell.run("demand", receipt).expect(0);
  }

  private static long millisSince(long nanos) {
    return Duration.ofNanos(System.nanoTime() - nanos).toMillis();
  }

  private static void require(boolean held, String otherwise) {
    if (!held) {
      throw Stage.wentWrong(otherwise);
    }
  }
}
