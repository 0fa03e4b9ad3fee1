package org.tallyway.cli.amend;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.tallyway.ceremony.AmendmentFile;
import org.tallyway.ceremony.Card;
import org.tallyway.ceremony.Joining;
import org.tallyway.ceremony.Proposal;
import org.tallyway.ceremony.Seat;
import org.tallyway.cli.deploy.SeatConverter;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Group;
import org.tallyway.cli.shell.Network;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.cli.shell.Target;
import org.tallyway.client.board.BoardClient;
import org.tallyway.protocol.amendment.Change;
import org.tallyway.protocol.board.LaneStatus;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.replication.GroupMarker;
import org.tallyway.runtime.config.Countersigned;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Each kind writes a file for the parties concerned to sign. None needs the network. */
@Command(
    name = "propose",
    description = {
      "Write an amendment for the parties concerned to sign.",
      "It takes the next number by your trust file, so run `tallyway amend fetch` first."
    },
    footer = "  tallyway amend propose retire-bank bank-3 --out retire.json",
    subcommands = {
      ProposeCommand.AddBank.class,
      ProposeCommand.RetireBank.class,
      ProposeCommand.AddLanes.class,
      ProposeCommand.AddShards.class,
      ProposeCommand.UseShards.class,
      ProposeCommand.ReplaceParty.class,
      ProposeCommand.ListNodes.class
    })
final class ProposeCommand extends Group {
  abstract static class Kind extends Subcommand {
    @Option(names = "--out", paramLabel = "FILE", description = "Default: amendment.json")
    Path file = Path.of("amendment.json");

    @Option(
        names = "--not-before",
        paramLabel = "HEIGHT",
        description = "The board's first block that may hold it. Default: any")
    long notBeforeHeight;

    @Mixin Target target = new Target();

    abstract Proposal proposal();

    /** What the proposer should know before anyone signs. */
    Optional<String> caution() {
      return Optional.empty();
    }

    @Override
    protected final Exit run() {
      Countersigned amendment;
      try {
        amendment = Countersigned.bare(proposal().numbered(target.trust(), notBeforeHeight));
      } catch (InvalidException | IllegalArgumentException unfit) {
        throw new Failure(Exit.USAGE, String.valueOf(unfit.getMessage()), "Nothing was proposed.");
      }
      AmendmentFile.write(file, amendment, target.trust());
      var description = Description.ofProposed(amendment, target.trust());
      report(description, description.text() + "\nIt is in " + file + ".");
      caution().ifPresent(err()::println);
      return Exit.DONE;
    }
  }

  @Command(
      name = "add-bank",
      description = {
        "Add a bank, or open a retired one again.",
        "It makes keys/banks/BANK.key unless DIR has it. The log and the bank's gateways need that file."
      },
      footer = "  tallyway amend propose add-bank bank-14")
  static final class AddBank extends Kind {
    @Parameters(paramLabel = "BANK", description = "The name that decisions will give.")
    String bank = "";

    @Override
    Proposal proposal() {
      PartyDirectory holder = target.party(party -> party.bankKey(bank));
      if (target.trust().bank(bank).isPresent() && !Files.exists(holder.bankKey(bank))) {
        throw new Failure(
            Exit.USAGE,
            "the deployment has had that bank, and DIR lacks its key",
            "Choose a new name, or copy its key here.");
      }
      return Proposal.addBank(holder, bank, target.trust().bank(bank));
    }
  }

  @Command(
      name = "retire-bank",
      description = "End new decisions for a bank. Those in the log are still paid and proved.",
      footer = "  tallyway amend propose retire-bank bank-3")
  static final class RetireBank extends Kind {
    @Parameters(paramLabel = "BANK", description = "The bank's name.")
    String bank = "";

    @Override
    Proposal proposal() {
      return Proposal.of(new Change.RetireBank(bank));
    }
  }

  abstract static class AddGroups extends Kind {
    @Parameters(
        arity = "1..*",
        converter = SeatConverter.class,
        paramLabel = SeatConverter.LABEL,
        description = "Every replica of each new group.")
    List<Seat> seats = new ArrayList<>();

    @Option(
        names = "--fewer-replicas",
        description = "Accept three or four replicas in a group, where five are advised.")
    boolean fewerReplicas;

    Proposal proposal(Role role) {
      Trust trust = target.trust();
      GroupSizes.checkNew(seats, role, trust, fewerReplicas);
      PartyDirectory owner =
          target.party(party -> party.settings(trust.nodes(role).getFirst().name()));
      Trust grown = Joining.addGroups(owner, seats, GroupMarker::write);
      target.amendTrust(_ -> grown);
      return Proposal.addGroups(grown, role);
    }
  }

  @Command(
      name = "add-lanes",
      description = {
        "As the operator: set up the replicas of more lanes, and propose those lanes.",
        "It says how long they will take to copy the old ids. Pack and start them before you submit."
      },
      footer =
          "  tallyway amend propose add-lanes log-1-a=a.example:7110 log-1-b=b.example:7110 ...")
  static final class AddLanes extends AddGroups {
    private static final int BOARD_PATIENCE_S = 2;

    @Override
    Proposal proposal() {
      return proposal(Role.LOG);
    }

    @Override
    Optional<String> caution() {
      try (var network = new Network(target::trust)) {
        return Optional.of(
            BoardClient.overHttp(target.trust(), network.loop(), network.http())
                .status(0, false)
                .thenApply(
                    board -> board.status().lanes().stream().mapToLong(LaneStatus::decisions).sum())
                .thenApply(CopyEstimate::of)
                .orTimeout(BOARD_PATIENCE_S, TimeUnit.SECONDS)
                .exceptionally(_ -> CopyEstimate.ofUnknownLog())
                .join());
      }
    }
  }

  @Command(
      name = "add-shards",
      description = {
        "As the payment side: set up the replicas of more shards, and propose those shards.",
        "Pack and start the replicas after you submit, and then propose use-shards."
      },
      footer =
          "  tallyway amend propose add-shards ledger-1-a=a.example:7310 ledger-1-b=b.example:7310 ...")
  static final class AddShards extends AddGroups {
    @Override
    Proposal proposal() {
      return proposal(Role.LEDGER);
    }
  }

  @Command(
      name = "use-shards",
      description =
          "Spread new payments over all the shards, once those that were added are running.",
      footer = "  tallyway amend propose use-shards")
  static final class UseShards extends Kind {
    @Override
    Proposal proposal() {
      return Proposal.of(new Change.UseShards(target.trust().shards()));
    }
  }

  @Command(
      name = "replace-party",
      description =
          "Give a board party's seat to a newcomer, or to its own new key. Five must sign.",
      footer = "  tallyway amend propose replace-party guild newcomer/card.json")
  static final class ReplaceParty extends Kind {
    @Parameters(index = "0", paramLabel = "PARTY", description = "Who holds the seat now.")
    String outgoing = "";

    @Parameters(
        index = "1",
        paramLabel = "CARD",
        description = "The card from the newcomer's `init party`.")
    Path card = Path.of("");

    @Override
    Proposal proposal() {
      return Proposal.replaceParty(target.trust(), outgoing, Card.read(card));
    }
  }

  @Command(
      name = "list-nodes",
      description =
          "Publish a party's nodes as your trust file lists them, for all nodes and clients to learn.",
      footer = "  tallyway amend propose list-nodes payer --remove gateway-2")
  static final class ListNodes extends Kind {
    @Parameters(paramLabel = "PARTY", description = "Whose nodes. It alone must sign.")
    String party = "";

    @Option(
        names = "--remove",
        split = ",",
        paramLabel = "NODE",
        description = "A gateway or replica that is gone.")
    List<String> gone = new ArrayList<>();

    @Override
    Proposal proposal() {
      return Proposal.listNodes(target.trust(), party, gone);
    }
  }
}
