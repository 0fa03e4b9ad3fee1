package org.tallyway.cli.reconcile;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Network;
import org.tallyway.cli.shell.Target;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.reconcile.Answers;
import org.tallyway.reconcile.BankStatement;
import org.tallyway.reconcile.BookedSlots;
import org.tallyway.reconcile.Books;
import org.tallyway.reconcile.Profile;
import org.tallyway.runtime.config.ConfigException;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.http.Problem;

/** Compares a statement of any bank with the sealed decisions, without asking the ledger. */
public final class PaidOnStatement {
  private static final String ANY_BANK = "";

  private PaidOnStatement() {}

  /**
   * @param bank whose profile reads it; null for a file that needs none
   */
  public static BookedSlots read(
      Path file, Target target, @Nullable String bank, @Nullable Path statements)
      throws IOException {
    Trust trust = target.currentTrust();
    Profile profile =
        bank == null
            ? Profile.USUAL
            : StatementFolder.profileIn(StatementFolder.of(bank, target, statements));
    try (var statement = BankStatement.open(file, profile, Answers.of("", Optional.empty()));
        var network = new Network(() -> trust)) {
      if (bank == null) {
        refuseIfProfiled(statement, target, statements);
      }
      Books books = LiveBooks.at(target, network, ANY_BANK, LoggedKeys.at(target, network));
      return BookedSlots.in(
          statement,
          trust.genesis(),
          books,
          bank == null ? keys(target) : List.of(target.bankKey(bank)));
    } catch (Problem problem) {
      throw Failure.of(problem);
    }
  }

  /** A profile may read even the manual's headings in another way than the manual does. */
  private static void refuseIfProfiled(
      BankStatement statement, Target target, @Nullable Path statements) throws IOException {
    for (String bank : target.trust().bankNames()) {
      Path folder = StatementFolder.ofKnown(bank, target, statements);
      if (statement.hasLayoutIn(StatementFolder.profileIn(folder))) {
        throw new Failure(
            Exit.USAGE,
            bank + " has a profile for that header",
            "Give --bank, to say whose it is.");
      }
    }
  }

  /** A bank whose key is lacking keeps only its own payments from being settled. */
  private static List<BankKey> keys(Target target) {
    var keys = new ArrayList<BankKey>();
    Optional<ConfigException> lacking = Optional.empty();
    for (String bank : target.trust().bankNames()) {
      try {
        keys.add(target.bankKey(bank));
      } catch (ConfigException unusable) {
        lacking = Optional.of(unusable);
      }
    }
    if (keys.isEmpty() && lacking.isPresent()) {
      throw lacking.get();
    }
    return keys;
  }
}
