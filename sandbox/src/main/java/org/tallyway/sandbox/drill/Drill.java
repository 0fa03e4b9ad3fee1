package org.tallyway.sandbox.drill;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.BoardClient;
import org.tallyway.protocol.board.Standing;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.evidence.Conviction;
import org.tallyway.protocol.merkle.Proven;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.json.Codes;
import org.tallyway.sandbox.cluster.Shell;
import org.tallyway.sandbox.cluster.Throwaway;
import org.tallyway.sandbox.crooked.Cheat;

/** One cheat, from an honest payment to the conviction. It fails unless each step goes as told. */
public final class Drill {
  private static final String BANK = "bank-5";
  private static final String ACCOUNT = "NL91ABNA0417164300";
  private static final String CHEATED_ID = "drill-cheated";
  private static final String EARLIER_ID = "drill-earlier";

  private final Cheat cheat;
  private final Script script;
  private final Shell shell;
  private final Stage stage;
  private final BoardApi board;

  /** Convictions that charge an earlier bond than this one only set the scene. */
  private long bondAtStake = 1;

  /** The cluster is up with the crooked log, and has a bond and no conviction. */
  public Drill(Cheat cheat, Throwaway trial, Loop loop, HttpClient http) {
    this.cheat = cheat;
    script = Script.of(cheat);
    shell = trial.shell();
    stage = new Stage(trial, http);
    board = BoardClient.overHttp(trial.cluster().trust(), loop, http);
  }

  /** The options of {@code up} for a new cluster. Deadlines are short only if one must run out. */
  public static List<String> upOptions(Cheat cheat) {
    List<String> options = new ArrayList<>(List.of("--crooked", "--gateways", "1"));
    if (Script.of(cheat).waitsForADeadline()) {
      options.addAll(List.of("--seal-deadline", "15", "--demand-deadline", "16"));
    }
    return options;
  }

  public Finding run() throws IOException, InterruptedException {
    String honest = stage.payOut(decision("drill-honest", Kind.PAY));
    if (script.needsNoWatch()) {
      stage.stopWatches();
    }
    if (cheat == Cheat.DECOY_EVIDENCE) {
      loseABondAndPostAnother();
    }
    stage.arm(cheat, CHEATED_ID);
    List<String> receipts = stage.order(decision(CHEATED_ID, script.kind()));
    respond(receipts);

    Stage.await("a conviction for " + script.offence().code(), () -> conviction().isPresent());
    shell.run("verify", stage.saveConvictions()).expect(0);
    stage.present(honest);
    receipts.forEach(stage::present);
    return conclude();
  }

  private void loseABondAndPostAnother() throws IOException, InterruptedException {
    stage.arm(Cheat.OUTSIDE_WINDOW, EARLIER_ID);
    shell.run("slash", stage.save(stage.order(decision(EARLIER_ID, Kind.PAY)).getFirst()));
    Stage.await(
        "every window to be sealed without a bond",
        () -> {
          var status = board.status(0, false).join().status();
          return status.bond() == 0
              && status.lanes().stream().allMatch(lane -> lane.open().isEmpty());
        });
    shell.run("bond", "post").expect(0);
    bondAtStake++;
    stage.payOut(decision("drill-resumed", Kind.PAY));
  }

  private void respond(List<String> receipts) throws IOException, InterruptedException {
    switch (script.move()) {
      case WAIT -> {}
      case PAY -> {
        // At once: by the time a command has started, a watch may have checked the first claim, and
        // a second receipt then convicts of contradicting the seal.
        receipts.forEach(stage::present);
        for (String receipt : receipts) {
          shell.run("pay", stage.save(receipt));
        }
      }
      case DEMAND -> shell.run("demand", stage.save(receipts.getFirst()));
      case SLASH -> shell.run("slash", stage.save(receipts.getFirst()));
      case READ_STATEMENT -> {
        String passbook =
            shell.run("passbook", "--bank", BANK, "--account", ACCOUNT).expect(0).out().strip();
        Stage.await(
            "the hidden entry to show in the worker's statement",
            () ->
                shell
                    .run("statement", "--passbook", passbook, "--demand", "--json")
                    .out()
                    .contains(CHEATED_ID));
      }
    }
  }

  private Optional<Conviction> conviction() {
    return convictions().stream()
        .filter(conviction -> conviction.evidence().offence() == script.offence())
        .findFirst();
  }

  private List<Conviction> convictions() {
    return allConvictions().stream().filter(each -> each.charge().bond() == bondAtStake).toList();
  }

  private List<Conviction> allConvictions() {
    return board.convictions(0, BoardApi.MAX_ITEMS).join().value().stream()
        .map(Proven::item)
        .toList();
  }

  private Finding conclude() {
    var status = board.status(0, false).join().status();
    if (status.standing() != Standing.SUSPENDED || status.bond() != 0) {
      throw Stage.wentWrong("the operator was convicted, and still has its bond");
    }
    if (cheat == Cheat.DECOY_EVIDENCE && !aDecoyCameFirst()) {
      throw Stage.wentWrong("the operator's decoy never reached the board");
    }
    List<String> transfers = stage.transfers();
    if (Set.copyOf(transfers).size() < transfers.size()) {
      throw Stage.wentWrong("a slot was paid twice: " + transfers);
    }
    // One cheat can be several offences, and the first to be proved takes the bond.
    Conviction first = convictions().getFirst();
    return new Finding(
        Codes.of(cheat),
        script.deed(),
        script.notice(),
        script.evidence(),
        script.offence().code(),
        conviction().orElseThrow().charge().window(),
        first.forfeited(),
        first.reporter(),
        transfers.size());
  }

  private boolean aDecoyCameFirst() {
    Hash caseId = conviction().orElseThrow().evidence().caseId();
    return allConvictions().stream()
        .filter(each -> each.evidence().caseId().equals(caseId))
        .limit(1)
        .anyMatch(first -> first.forfeited() == 0);
  }

  static Decision decision(String id, Kind kind) {
    return new Decision(id, "w-48211", kind, 12_550, "EUR", BANK, ACCOUNT, "drill", null, null);
  }
}
