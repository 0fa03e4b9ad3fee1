package org.tallyway.cli.reconcile;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Network;
import org.tallyway.cli.shell.Target;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.reconcile.BookedSlots;
import org.tallyway.reconcile.Books;
import org.tallyway.runtime.config.ConfigException;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.http.Problem;

/** Compares a statement of any bank with the sealed decisions, without asking the ledger. */
public final class PaidOnStatement {
  private static final String ANY_BANK = "";

  private PaidOnStatement() {}

  public static BookedSlots read(Path file, Target target) throws IOException {
    Trust trust = target.currentTrust();
    try (var network = new Network(() -> trust)) {
      Books books = LiveBooks.at(target, network, ANY_BANK, LoggedKeys.at(target, network));
      return BookedSlots.in(file, trust.genesis(), books, keys(target));
    } catch (Problem problem) {
      throw Failure.of(problem);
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
