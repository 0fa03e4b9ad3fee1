package org.tallyway.cli.worker;

import java.io.PrintWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.tallyway.client.statement.StatementEntry;
import org.tallyway.client.statement.StatementSink;
import org.tallyway.client.statement.Totals;
import org.tallyway.client.statement.Verdict;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.IdForms;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.runtime.text.Terminal;

/** Takes the statements of one link's passbooks, one after another, and tells them as one. */
final class JointStatement implements StatementSink {
  private record Part(String name, Verdict verdict) {}

  private final List<StatementEntry> entries = new ArrayList<>();
  private final List<Part> parts = new ArrayList<>();
  private final boolean lacksBanks;
  private Optional<String> account = Optional.empty();

  JointStatement(boolean lacksBanks) {
    this.lacksBanks = lacksBanks;
  }

  @Override
  public void entry(StatementEntry entry) {
    entries.add(entry);
    account = entry.decision().map(JointStatement::accountOf).or(() -> account);
  }

  @Override
  public void end(Verdict verdict) {
    parts.add(new Part(account.orElse("Passbook " + (parts.size() + 1)), verdict));
    account = Optional.empty();
  }

  /** In the order of sealing. */
  List<StatementEntry> entries() {
    entries.sort(StatementEntry.ORDER);
    return entries;
  }

  boolean isComplete() {
    return !lacksBanks && parts.stream().allMatch(part -> part.verdict().complete());
  }

  void printList(PrintWriter out, Genesis genesis, SeparateTotals apart) {
    Map<String, String> reissues = new HashMap<>();
    var totals = new Totals();
    for (StatementEntry entry : entries()) {
      totals.add(entry);
      entry
          .decision()
          .map(decision -> decision.details().replaces())
          .ifPresent(id -> reissues.put(IdForms.composed(id), entry.reference().format(genesis)));
    }
    var text = new StatementText(out, genesis, apart);
    for (StatementEntry entry : entries()) {
      Optional<Decision> decision = entry.decision();
      text.print(
          entry,
          decision
                  .map(its -> reissues.get(IdForms.composed(its.id())))
                  .map(reference -> "  (replaced by " + reference + ")")
                  .orElse("")
              + decision.map(its -> "  [" + accountOf(its) + "]").orElse(""));
    }
    boolean hasEveryEntry = parts.stream().allMatch(part -> part.verdict().matchesCount());
    apart.lines(totals.heldAtMost(hasEveryEntry)).forEach(out::println);
  }

  /** The verdict in one sentence, then whatever a reader should know of each part. */
  List<String> verdict() {
    List<String> lines = new ArrayList<>(List.of(headline()));
    if (lacksBanks) {
      lines.add(
          "A bank was added after this link was made, and nothing paid there is listed. Ask for a new link.");
    }
    Set<String> ofOperator = new TreeSet<>();
    for (Part part : parts) {
      Words.remarks(part.verdict())
          .forEach(remark -> lines.add(Terminal.printable(part.name() + ": " + remark)));
      Words.record(part.verdict()).ifPresent(ofOperator::add);
    }
    lines.addAll(ofOperator);
    return lines;
  }

  private String headline() {
    Instant asOf =
        parts.stream()
            .map(part -> part.verdict().asOf())
            .min(Comparator.naturalOrder())
            .orElseThrow();
    String form;
    if (!isComplete()) {
      form = "NOT COMPLETE as of %s: %s verified, under %s.";
    } else if (parts.stream().anyMatch(part -> !part.verdict().offences().isEmpty())) {
      form =
          "The operator CHEATED about one of these accounts. The list is what it had sealed as of %s: %s, under %s.";
    } else if (entries.isEmpty()) {
      form = "NOTHING FOUND as of %s: %s, under %s. " + Words.WHEN_EMPTY;
    } else {
      form = "Complete and verified as of %s: %s, under all %s.";
    }
    return form.formatted(
        Words.time(asOf),
        Words.entries(entries.size()),
        parts.size() + (parts.size() == 1 ? " passbook" : " passbooks"));
  }

  private static String accountOf(Decision decision) {
    return decision.account() + " at " + decision.bank();
  }
}
