package org.tallyway.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.tallyway.cli.adapter.AdapterCommand;
import org.tallyway.cli.amend.AmendCommand;
import org.tallyway.cli.board.BoardCommand;
import org.tallyway.cli.board.BondCommand;
import org.tallyway.cli.board.KeyCommand;
import org.tallyway.cli.board.WriteOffCommand;
import org.tallyway.cli.brakes.BatchCommand;
import org.tallyway.cli.brakes.LimitsCommand;
import org.tallyway.cli.control.AuditEventsCommand;
import org.tallyway.cli.control.FreezeCommand;
import org.tallyway.cli.control.PassbooksCommand;
import org.tallyway.cli.control.StopCommand;
import org.tallyway.cli.control.TokenCommand;
import org.tallyway.cli.control.UnfreezeCommand;
import org.tallyway.cli.control.UnstopCommand;
import org.tallyway.cli.deploy.BackupCommand;
import org.tallyway.cli.deploy.InitCommand;
import org.tallyway.cli.deploy.NodeCommand;
import org.tallyway.cli.deploy.RestoreCommand;
import org.tallyway.cli.deploy.RotateCommand;
import org.tallyway.cli.doubts.DoubtsCommand;
import org.tallyway.cli.doubts.FetchCommand;
import org.tallyway.cli.group.MemberCommand;
import org.tallyway.cli.group.RecoverCommand;
import org.tallyway.cli.group.UpgradeCommand;
import org.tallyway.cli.local.DemoCommand;
import org.tallyway.cli.local.DownCommand;
import org.tallyway.cli.local.DrillCommand;
import org.tallyway.cli.local.UpCommand;
import org.tallyway.cli.log.PauseCommand;
import org.tallyway.cli.log.ResumeCommand;
import org.tallyway.cli.pay.BenchCommand;
import org.tallyway.cli.pay.CancelCommand;
import org.tallyway.cli.pay.DecideCommand;
import org.tallyway.cli.pay.ImportCommand;
import org.tallyway.cli.pay.PayCommand;
import org.tallyway.cli.pay.PayoutCommand;
import org.tallyway.cli.pay.ProveCommand;
import org.tallyway.cli.reconcile.ProfileCommand;
import org.tallyway.cli.reconcile.ReconcileCommand;
import org.tallyway.cli.reconcile.ReturnedCommand;
import org.tallyway.cli.records.DifferencesCommand;
import org.tallyway.cli.records.ExportCommand;
import org.tallyway.cli.records.OpenListCommand;
import org.tallyway.cli.records.SearchCommand;
import org.tallyway.cli.records.TotalsCommand;
import org.tallyway.cli.relay.RelayCommand;
import org.tallyway.cli.status.SlowCommand;
import org.tallyway.cli.status.StatusCommand;
import org.tallyway.cli.stores.StoresCommand;
import org.tallyway.cli.watch.WatchCommand;
import org.tallyway.cli.worker.DemandCommand;
import org.tallyway.cli.worker.PassbookCommand;
import org.tallyway.cli.worker.SlashCommand;
import org.tallyway.cli.worker.StatementCommand;
import org.tallyway.cli.worker.VerifyCommand;

/** Every command. Only the one that is run gets inspected, which keeps the start quick. */
final class Commands {
  /** The headings of the main help, in order. */
  enum Section {
    TRY("Try it on this machine"),
    PAY("Decide and pay"),
    CHECK("Check the operator"),
    OPERATE("Run a real deployment");

    final String heading;

    Section(String heading) {
      this.heading = heading;
    }
  }

  record Entry(Section section, String name, Class<?> type) {}

  private static final List<Entry> ALL = new ArrayList<>();

  static {
    // Try it
    add(Section.TRY, "demo", DemoCommand.class);
    add(Section.TRY, "up", UpCommand.class);
    add(Section.TRY, "down", DownCommand.class);
    add(Section.TRY, "bench", BenchCommand.class);
    addIfPresent(Section.TRY, "scale", "org.tallyway.cli.scale.ScaleCommand");
    add(Section.TRY, "drill", DrillCommand.class);
    add(Section.TRY, "status", StatusCommand.class);
    // Decide and pay
    add(Section.PAY, "payout", PayoutCommand.class);
    add(Section.PAY, "batch", BatchCommand.class);
    add(Section.PAY, "decide", DecideCommand.class);
    add(Section.PAY, "pay", PayCommand.class);
    add(Section.PAY, "cancel", CancelCommand.class);
    add(Section.PAY, "search", SearchCommand.class);
    add(Section.PAY, "owed", OpenListCommand.Owed.class);
    add(Section.PAY, "holds", OpenListCommand.Holds.class);
    add(Section.PAY, "totals", TotalsCommand.class);
    add(Section.PAY, "export", ExportCommand.class);
    add(Section.PAY, "relay", RelayCommand.class);
    add(Section.PAY, "import", ImportCommand.class);
    add(Section.PAY, "differences", DifferencesCommand.class);
    add(Section.PAY, "fetch", FetchCommand.class);
    add(Section.PAY, "doubts", DoubtsCommand.class);
    add(Section.PAY, "reconcile", ReconcileCommand.class);
    add(Section.PAY, "profile", ProfileCommand.class);
    add(Section.PAY, "returned", ReturnedCommand.class);
    // Check the operator
    add(Section.CHECK, "prove", ProveCommand.class);
    add(Section.CHECK, "passbook", PassbookCommand.class);
    add(Section.CHECK, "passbooks", PassbooksCommand.class);
    add(Section.CHECK, "statement", StatementCommand.class);
    add(Section.CHECK, "verify", VerifyCommand.class);
    add(Section.CHECK, "demand", DemandCommand.class);
    add(Section.CHECK, "slash", SlashCommand.class);
    add(Section.CHECK, "watch", WatchCommand.class);
    // Run a real deployment
    add(Section.OPERATE, "limits", LimitsCommand.class);
    add(Section.OPERATE, "freeze", FreezeCommand.class);
    add(Section.OPERATE, "unfreeze", UnfreezeCommand.class);
    add(Section.OPERATE, "stop", StopCommand.class);
    add(Section.OPERATE, "unstop", UnstopCommand.class);
    add(Section.OPERATE, "token", TokenCommand.class);
    add(Section.OPERATE, "audit-events", AuditEventsCommand.class);
    add(Section.OPERATE, "pause", PauseCommand.class);
    add(Section.OPERATE, "resume", ResumeCommand.class);
    add(Section.OPERATE, "slow", SlowCommand.class);
    add(Section.OPERATE, "init", InitCommand.class);
    add(Section.OPERATE, "node", NodeCommand.class);
    add(Section.OPERATE, "adapter", AdapterCommand.class);
    add(Section.OPERATE, "amend", AmendCommand.class);
    add(Section.OPERATE, "member", MemberCommand.class);
    add(Section.OPERATE, "recover", RecoverCommand.class);
    add(Section.OPERATE, "upgrade", UpgradeCommand.class);
    add(Section.OPERATE, "rotate", RotateCommand.class);
    add(Section.OPERATE, "bond", BondCommand.class);
    add(Section.OPERATE, "key", KeyCommand.class);
    add(Section.OPERATE, "board", BoardCommand.class);
    add(Section.OPERATE, "stores", StoresCommand.class);
    add(Section.OPERATE, "backup", BackupCommand.class);
    add(Section.OPERATE, "restore", RestoreCommand.class);
    add(Section.OPERATE, "write-off", WriteOffCommand.class);
  }

  private Commands() {}

  static List<Entry> all() {
    return List.copyOf(ALL);
  }

  static Optional<Entry> named(String name) {
    return ALL.stream().filter(entry -> entry.name().equals(name)).findFirst();
  }

  /** For a developers' tool, which a checkout has and the release archive does not. */
  private static void addIfPresent(Section section, String name, String type) {
    Optional.ofNullable(Class.forName(Commands.class.getModule(), type))
        .ifPresent(present -> add(section, name, present));
  }

  static void add(Section section, String name, Class<?> type) {
    ALL.add(new Entry(section, name, type));
  }
}
