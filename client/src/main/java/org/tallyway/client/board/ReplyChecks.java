package org.tallyway.client.board;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.tallyway.client.board.wire.BoardCalls;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.demand.Answer;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.demand.OpenDemand;
import org.tallyway.protocol.evidence.Conviction;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.evidence.Witness;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.merkle.Proven;
import org.tallyway.protocol.merkle.TreeHead;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.statement.ProvenLeaves;
import org.tallyway.protocol.wire.Wire;

/**
 * Checks the board's replies against a verified status. Each refuses with an {@code
 * InvalidException}.
 */
public final class ReplyChecks {
  private ReplyChecks() {}

  /** Refuses a page that does not begin the stretch that was asked for. */
  static <T extends Wire> void page(List<Proven<T>> items, BoardCalls.Page asked, TreeHead list) {
    int most = Math.clamp(list.size() - asked.from(), 0, asked.max());
    require(
        items.size() <= most && items.isEmpty() == (most == 0), "the page has the wrong length");
    long index = asked.from();
    for (Proven<T> item : items) {
      require(item.index() == index++, "the page is out of order");
      item.under(list);
    }
  }

  static <T> void each(List<T> sent, List<Progress> results, BiConsumer<T, Progress> check) {
    require(results.size() == sent.size(), "the results do not match the items");
    for (int i = 0; i < sent.size(); i++) {
      check.accept(sent.get(i), results.get(i));
    }
  }

  /** Refuses progress that is not proven, or is about another demand. */
  public static void demand(Demand demand, Progress progress, Status status, Genesis genesis) {
    switch (progress) {
      case Progress.Open(var filed) ->
          require(
              filed.under(status.notices()).demandId().equals(demand.id()),
              "the notice is for another demand");
      case Progress.Answered(var answer, var window) -> {
        answer.check(status.sealed(window));
        long sealedWindows = demand instanceof Demand.NthEntry asked ? asked.sealedWindows() : 0;
        require(
            answer.answers(new OpenDemand(demand, 0, sealedWindows, 0, 0)),
            "the answer is for another demand");
        // The block that takes any other leaf for an answer also convicts.
        require(
            !(demand instanceof Demand.Range && answer instanceof Answer.Leaves),
            "the range has a malformed leaf");
        if (demand instanceof Demand.Inclusion(PublicPart part)
            && answer instanceof Answer.Leaves leaves) {
          require(
              new ProvenLeaves(window, leaves.proof()).includes(part),
              "the sealed leaf is not the receipt's");
        }
      }
      case Progress.Convicted(var conviction) ->
          require(
              arisesFrom(demand, Conviction.verify(conviction, status, genesis)),
              "the conviction is for another demand");
      default -> unsettled(progress);
    }
  }

  static void report(Report report, Progress progress, Status status, Genesis genesis) {
    if (progress instanceof Progress.Convicted(var conviction)) {
      require(
          Conviction.verify(conviction, status, genesis).covers(report.evidence()),
          "the conviction is for another case");
    } else {
      unsettled(progress);
    }
  }

  private static boolean arisesFrom(Demand demand, Conviction conviction) {
    if (conviction.evidence() instanceof Evidence.MissedDemand(Hash id)) {
      return id.equals(demand.id());
    }
    if (demand instanceof Demand.Range asked) {
      return conviction.evidence() instanceof Evidence.MalformedLeaf(Witness.SealedLeaf leaf)
          && asked.holds(leaf.lane(), leaf.slot());
    }
    return demand instanceof Demand.Inclusion(PublicPart part)
        && Stream.of(
                new Evidence.ReceiptContradictsSeal(part, Optional.empty()),
                new Evidence.ReceiptOutsideWindow(part),
                new Evidence.MalformedLeaf(new Witness.SignedLeaf(part)))
            .anyMatch(conviction::covers);
  }

  /** For a call whose confirmation has no proof in the reply. */
  static void unproven(Progress progress) {
    if (!(progress instanceof Progress.Confirmed)) {
      unsettled(progress);
    }
  }

  static void unsettled(Progress progress) {
    require(
        progress instanceof Progress.Queued
            || progress instanceof Progress.Overloaded
            || progress instanceof Progress.Refused,
        "the result is of the wrong kind");
  }
}
