package org.tallyway.client.statement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Ibans;

/**
 * The one verdict on the statements of a link's passbooks, whether they were fetched or saved.
 *
 * @param banks those of the trust file, in its order
 */
public record JointVerdict(List<Part> parts, List<String> banks) {
  /**
   * One passbook's statement.
   *
   * @param joint empty in a file from before release 0.6.0
   * @param decision any of its decisions, which names its account and bank
   */
  public record Part(
      Optional<JointPart> joint, Hash tag, Verdict verdict, Optional<Decision> decision) {}

  public JointVerdict {
    parts =
        parts.stream()
            .sorted(Comparator.comparingInt(part -> part.joint.map(JointPart::place).orElse(0)))
            .toList();
  }

  public boolean complete() {
    return faults().isEmpty() && parts.stream().allMatch(part -> part.verdict.complete());
  }

  /** Whether no entry can be lacking, whatever the watches say. */
  public boolean hasEveryEntry() {
    return faults().isEmpty() && parts.stream().allMatch(part -> part.verdict.matchesCount());
  }

  /** A sentence for each way in which the parts fall short of the worker's accounts. */
  public List<String> faults() {
    List<String> faults = new ArrayList<>();
    Optional<JointPart> whole = whole();
    if (whole.isEmpty()) {
      faults.add(
          "The file does not say how many parts and banks its link had, so it may lack some. Fetch it again.");
    } else if (!isOneSet(whole.get())) {
      faults.add(
          "It should have the %s parts of one link, and some are lacking, repeated or from another. Fetch it again."
              .formatted(whole.get().parts()));
    }
    if (whole.filter(this::lacksBanks).isPresent()) {
      faults.add(
          "A bank was added after this link was made, and nothing paid there is listed. Ask for a new link.");
    }
    return faults;
  }

  /**
   * The places in the link, from 1, of the passbooks of accounts that have no entry. A link does
   * not say whose each is. But an IBAN that it covers at every bank has a run of them in the banks'
   * order, and most of those are rightly empty.
   */
  public List<Integer> placesWithNothing() {
    int run = whole().map(its -> its.banks().orElse(1)).orElse(1);
    List<Integer> places = new ArrayList<>();
    for (int at = 0; at < parts.size() && faults().isEmpty(); ) {
      if (isOneIbanAtEveryBank(at, run)) {
        at += run;
      } else if (parts.get(at++).verdict.entries() == 0) {
        places.add(at);
      }
    }
    return places;
  }

  private boolean isOneIbanAtEveryBank(int from, int run) {
    if (run == 1 || run > Math.min(banks.size(), parts.size() - from)) {
      return false;
    }
    List<Optional<String>> accounts =
        IntStream.range(0, run)
            .filter(bank -> parts.get(from + bank).verdict.entries() > 0)
            .mapToObj(
                bank ->
                    parts
                        .get(from + bank)
                        .decision
                        .filter(its -> its.bank().equals(banks.get(bank)))
                        .map(its -> Decision.canonicalAccount(its.account())))
            .distinct()
            .toList();
    return accounts.size() == 1 && accounts.getFirst().filter(Ibans::isValid).isPresent();
  }

  private Optional<JointPart> whole() {
    return parts.stream().flatMap(part -> part.joint.stream()).findFirst();
  }

  private boolean isOneSet(JointPart whole) {
    return parts.size() == whole.parts()
        && parts.stream().allMatch(part -> part.joint.filter(whole::goesWith).isPresent())
        && JointPart.hashOf(parts.stream().map(Part::tag).toList()).equals(whole.tags());
  }

  private boolean lacksBanks(JointPart whole) {
    return whole.banks().orElse(Integer.MAX_VALUE) < Math.max(whole.banksKnown(), banks.size());
  }
}
