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
import java.util.stream.Collectors;
import org.tallyway.client.statement.AccountHistory;
import org.tallyway.client.statement.JointPart;
import org.tallyway.client.statement.JointVerdict;
import org.tallyway.client.statement.StatementEntry;
import org.tallyway.client.statement.StatementSink;
import org.tallyway.client.statement.Totals;
import org.tallyway.client.statement.Verdict;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.IdForms;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.runtime.text.Terminal;

/** Takes the statements of one link's passbooks, fetched or saved, and tells them as one. */
final class JointStatement {
  private final List<StatementEntry> entries = new ArrayList<>();
  private final List<JointVerdict.Part> parts = new ArrayList<>();
  private final Banks banks;

  JointStatement(Banks banks) {
    this.banks = banks;
  }

  /** A part counts only once it has ended, so one that turns out false leaves nothing. */
  StatementSink part(Optional<JointPart> joint) {
    return new StatementSink() {
      private final List<StatementEntry> own = new ArrayList<>();
      private Hash tag = Hash.ZERO;

      @Override
      public void begin(AccountHistory history) {
        tag = history.tag();
      }

      @Override
      public void entry(StatementEntry entry) {
        own.add(entry);
      }

      @Override
      public void end(Verdict verdict) {
        if (parts.stream().map(JointVerdict.Part::tag).noneMatch(tag::equals)) {
          entries.addAll(own);
        }
        Optional<Decision> newest =
            own.reversed().stream().flatMap(entry -> entry.decision().stream()).findFirst();
        parts.add(new JointVerdict.Part(joint, tag, verdict, newest));
      }
    };
  }

  boolean isEmpty() {
    return parts.isEmpty();
  }

  /** In the order of sealing. */
  List<StatementEntry> entries() {
    entries.sort(StatementEntry.ORDER);
    return entries;
  }

  boolean isComplete() {
    return whole().complete();
  }

  private JointVerdict whole() {
    return new JointVerdict(parts, banks.listed());
  }

  void printList(PrintWriter out, Genesis genesis) {
    Map<String, String> reissues = new HashMap<>();
    for (StatementEntry entry : entries()) {
      entry
          .decision()
          .map(decision -> decision.details().replaces())
          .ifPresent(id -> reissues.put(IdForms.composed(id), entry.reference().format(genesis)));
    }
    var text = new StatementText(out, genesis, new SeparateTotals(banks));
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
    totals().forEach(out::println);
  }

  List<String> totals() {
    var together = new Totals();
    var apart = new SeparateTotals(banks);
    for (StatementEntry entry : entries()) {
      together.add(entry);
      var _ = apart.add(entry);
    }
    return apart.lines(together.heldAtMost(whole().hasEveryEntry()));
  }

  /** The verdict in one sentence, then whatever a reader should know of each part. */
  List<String> verdict() {
    JointVerdict whole = whole();
    List<Integer> withNothing = entries.isEmpty() ? List.of() : whole.placesWithNothing();
    List<String> lines = new ArrayList<>(List.of(headline(whole, !withNothing.isEmpty())));
    lines.addAll(whole.faults());
    if (!withNothing.isEmpty()) {
      lines.add(Terminal.printable(nothingIn(withNothing, whole)));
    }
    Set<String> ofOperator = new TreeSet<>();
    int place = 0;
    for (JointVerdict.Part part : whole.parts()) {
      place = part.joint().map(JointPart::place).orElse(place + 1);
      String name = part.decision().map(JointStatement::accountOf).orElse("Passbook " + place);
      Words.remarks(part.verdict())
          .forEach(remark -> lines.add(Terminal.printable(name + ": " + remark)));
      Words.record(part.verdict()).ifPresent(ofOperator::add);
    }
    lines.addAll(ofOperator);
    return lines;
  }

  private static String nothingIn(List<Integer> places, JointVerdict whole) {
    List<String> runs = new ArrayList<>();
    for (int first : places) {
      if (!places.contains(first - 1)) {
        int last = first;
        while (places.contains(last + 1)) {
          last++;
        }
        runs.add(last == first ? String.valueOf(first) : first + " to " + last);
      }
    }
    return "Nothing is listed under the link's %s %s, so for any other account than %s. %s"
        .formatted(
            places.size() == 1 ? "passbook" : "passbooks",
            String.join(", ", runs),
            whole.parts().stream()
                .flatMap(part -> part.decision().stream())
                .map(JointStatement::accountOf)
                .collect(Collectors.joining(" and ")),
            Words.WHEN_EMPTY);
  }

  private String headline(JointVerdict whole, boolean anAccountHasNothing) {
    List<Verdict> verdicts = parts.stream().map(JointVerdict.Part::verdict).toList();
    Instant asOf =
        verdicts.stream().map(Verdict::asOf).min(Comparator.naturalOrder()).orElseThrow();
    String form;
    if (!whole.complete()) {
      form = "NOT COMPLETE as of %s: %s verified, under %s.";
    } else if (verdicts.stream().anyMatch(Words::showsCheating)) {
      form =
          "The operator CHEATED about one of these accounts. The list is what it had sealed as of %s: %s, under %s.";
    } else if (entries.isEmpty()) {
      form = "NOTHING FOUND as of %s: %s, under %s. " + Words.WHEN_EMPTY;
    } else if (anAccountHasNothing) {
      form = "NOTHING FOUND for one of these accounts. The list is whole as of %s: %s, under %s.";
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
