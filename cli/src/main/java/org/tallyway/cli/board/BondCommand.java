package org.tallyway.cli.board;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.tallyway.board.http.StatusJson;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Group;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.cli.shell.Target;
import org.tallyway.client.board.Certified;
import org.tallyway.client.board.Funds;
import org.tallyway.protocol.board.AccountOrder;
import org.tallyway.protocol.board.Standing;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.json.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The operator's bond. */
@Command(
    name = "bond",
    description = "Show, post or withdraw the operator's bond.",
    footer = "  tallyway bond show",
    subcommands = {
      BondCommand.Show.class,
      BondCommand.Post.class,
      StandbyCommand.class,
      BondCommand.Withdraw.class
    })
public final class BondCommand extends Group {

  /** A command that ends by printing the certified funds. */
  abstract static class Step extends Subcommand {
    @Mixin Target target = new Target();

    abstract Certified<Funds> act(BoardSession board, Certified<Funds> before)
        throws InterruptedException;

    @Override
    protected final Exit run() throws InterruptedException {
      try (BoardSession board = new BoardSession(target)) {
        Certified<Funds> after = act(board, board.funds());
        if (json) {
          out()
              .println(
                  new String(
                      Json.object(
                          out ->
                              StatusJson.funds(
                                  out, after.status(), after.value(), board.genesis())),
                      UTF_8));
        } else {
          describe(after.status(), after.value(), board.genesis());
        }
        return Exit.DONE;
      }
    }

    private void describe(Status status, Funds funds, Genesis genesis) {
      out().printf("Standing  %s%n", status.standing().code());
      out()
          .printf(
              "Bond      %d (number %d; the minimum is %d)%n",
              funds.bond(), funds.bondNumber(), genesis.operator().minimumBond());
      out().printf("Burned    %d%n", funds.burned());
      out().println("Balances");
      for (int i = 0; i < funds.balances().size(); i++) {
        out().printf("  %-16s %d%n", genesis.accounts().get(i).name(), funds.balances().get(i));
      }
      if (funds.withdrawing()) {
        Duration left = Duration.ofMillis(Math.max(0, funds.withdrawableAtMs() - status.timeMs()));
        out()
            .printf(
                "A withdrawal is waiting, with %d h %d min %d s of board time left.%n",
                left.toHours(), left.toMinutesPart(), left.toSecondsPart());
        out()
            .println(
                "`tallyway bond withdraw` ends it after that; `tallyway bond post` calls it off.");
        if (left.isZero() && status.openDemands() > 0) {
          out()
              .println(
                  "The bond returns once the demands that are open at that second order are answered.");
        }
      } else if (funds.bond() == 0) {
        out()
            .println(
                "No bond stands. Once every window is sealed, `tallyway bond post` posts a new one.");
      }
    }
  }

  @Command(
      name = "show",
      description = "Show the bond and every balance, as certified.",
      footer = "  tallyway bond show --json")
  static final class Show extends Step {
    @Override
    Certified<Funds> act(BoardSession board, Certified<Funds> before) {
      return before;
    }
  }

  @Command(
      name = "post",
      description = {
        "Post a bond, add to it, or call off a withdrawal.",
        "A new bond first waits until no older demand could take it.",
        "Needs the operator's offline account key."
      },
      footer = "  tallyway bond post")
  static final class Post extends Step {
    @Option(
        names = "--amount",
        paramLabel = "N",
        description = "What to move into the bond. Default: what it lacks of the minimum.")
    @Nullable Long amount;

    @Option(
        names = "--spare",
        paramLabel = "FILE",
        description =
            "Post nothing, and write the order for the next bond to FILE, for `bond standby`.")
    @Nullable Path spare;

    @Override
    Certified<Funds> act(BoardSession board, Certified<Funds> before) throws InterruptedException {
      if (spare != null) {
        signSpare(board, before, spare);
        return before;
      }
      if (amount == null && before.status().standing() == Standing.ACTIVE) {
        err()
            .println("The bond already stands, so nothing was posted. Give --amount to add to it.");
        return before;
      }
      if (amount != null && (amount < 0 || amount > Decoder.MAX_NUMBER)) {
        throw new Failure(
            Exit.USAGE,
            "--amount is out of range",
            "Give a whole number that the operator's balance covers.");
      }
      if (before.value().bond() == 0) {
        var _ = board.accountKey();
        BondWait.await(BondWait.ofAnyBond(board, target, before.value().bondNumber()), err());
      }
      long lacking = Math.max(0, board.genesis().operator().minimumBond() - before.value().bond());
      return board.order(
          new AccountOrder.PostBond(amount == null ? lacking : amount),
          before.value(),
          "See `tallyway bond show` for the balance and `tallyway status` for open windows.");
    }

    private void signSpare(BoardSession board, Certified<Funds> now, Path file) {
      Genesis genesis = board.genesis();
      if (now.status().standing() != Standing.ACTIVE) {
        throw new Failure(
            Exit.REFUSED,
            "a spare can replace only a bond that stands",
            "Run `tallyway bond post` first.");
      }
      long least = genesis.operator().minimumBond();
      long balance =
          now.value().balances().get(Funds.position(genesis.operator().account(), genesis));
      long posted = amount == null ? least : amount;
      if (posted < least || posted > balance) {
        throw new Failure(
            Exit.REFUSED,
            "the board would refuse a bond of " + posted,
            "It must be at least %d, and the operator's balance is %d.".formatted(least, balance));
      }
      SpareOrder.sign(posted, now, genesis, board.accountKey()).write(file);
      err()
          .println(
              "Nothing was posted. Give %s to `tallyway bond standby`, away from the log's machines. Any other order of the bond or the key voids it."
                  .formatted(file));
    }
  }

  @Command(
      name = "withdraw",
      description = {
        "Begin to withdraw the bond or, after the wait, end it.",
        "Pause the log first. Needs the operator's offline account key."
      },
      footer = "  tallyway pause && tallyway bond withdraw")
  static final class Withdraw extends Step {
    @Override
    Certified<Funds> act(BoardSession board, Certified<Funds> before) throws InterruptedException {
      return board.order(
          new AccountOrder.WithdrawBond(),
          before.value(),
          "Close the log with `tallyway pause`; `tallyway bond show` gives the wait.");
    }
  }
}
