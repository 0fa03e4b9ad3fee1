package org.tallyway.cli.board;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.cli.shell.Target;
import org.tallyway.client.board.Funds;
import org.tallyway.client.board.Progress;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/**
 * {@code tallyway bond standby}. With it, payments go on seconds after a stalled lane wakes, and
 * not hours. Nothing runs it by default, since a thief of the spare can double what one forgery
 * burns. Run it if you have a machine that the log's intruder would not reach. See
 * journal/a-spare-bond-order.md.
 */
@Command(
    name = "standby",
    description = {
      "Hold a spare order, and post its bond once a missed seal has cost the last and the lanes are sound again.",
      "Run it away from the log's machines. It needs no key or token, and ends once the spare is used or void."
    },
    footer = "  tallyway bond standby spare.json --trust trust.json")
@SuppressWarnings("NullAway.Init") // picocli fills the fields.
final class StandbyCommand extends Subcommand {
  private static final Duration PAUSE = Duration.ofMillis(500);

  /** Each session learns the board's amendments anew. */
  private static final int LOOKS_IN_A_SESSION = 120;

  @Parameters(paramLabel = "FILE", description = "What `tallyway bond post --spare` wrote.")
  Path file;

  @Mixin Target target;

  private boolean sent;

  @Override
  protected Exit run() throws InterruptedException {
    SpareOrder spare = SpareOrder.read(file, target.trust().genesis());
    say("Standing by to replace bond " + spare.bond() + ".");
    while (!isPostedInOneSession(spare)) {
      Thread.sleep(PAUSE);
    }
    report(
        Map.of("bond_number", spare.bond() + 1),
        "Bond %d was lost to a missed seal, and the spare has posted the next. Find the cause, and sign a new spare."
            .formatted(spare.bond()));
    return Exit.DONE;
  }

  private boolean isPostedInOneSession(SpareOrder spare) throws InterruptedException {
    try (var board = new BoardSession(target)) {
      for (int look = 0; look < LOOKS_IN_A_SESSION; look++) {
        Funds funds = board.funds().value();
        if (sent && spare.wasTaken(funds)) {
          return true;
        }
        spare.requireUnspent(funds);
        // One node may repeat funds from before the signing.
        if (funds.bond() == 0 && funds.bondNumber() == spare.bond()) {
          post(board, spare);
        }
        Thread.sleep(PAUSE);
      }
    } catch (Failure failure) {
      if (failure.exit() != Exit.UNKNOWN) {
        throw failure;
      }
      say("The board is out of reach. Still standing by.");
    }
    return false;
  }

  private void post(BoardSession board, SpareOrder spare) throws InterruptedException {
    List<BondWait.Condition> conditions = new ArrayList<>();
    conditions.add(
        () -> {
          spare.requireUnspent(board.funds().value());
          return Optional.empty();
        });
    conditions.addAll(new SpareRule(spare, new PublicView(board)).conditions());
    conditions.addAll(BondWait.ofAnyBond(board, target, spare.bond()));
    BondWait.await(conditions, err());
    sent = true;
    if (board.send(spare.signed()) instanceof Progress.Refused(String why)) {
      say("A board node refused the spare: " + why);
    }
  }

  private void say(String line) {
    err().println(line);
    err().flush();
  }
}
