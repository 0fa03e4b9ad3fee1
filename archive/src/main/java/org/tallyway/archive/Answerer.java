package org.tallyway.archive;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.demand.Answer;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.demand.OpenDemand;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.statement.ProvenEntry;
import org.tallyway.protocol.statement.ProvenLeaves;
import org.tallyway.protocol.window.Windows;
import org.tallyway.runtime.store.DamagedException;

/** Builds the answers to one lane's demands. It reads the disk, so keep it off a loop. */
public final class Answerer {
  private final Archive archive;

  public Answerer(Archive archive) {
    this.archive = archive;
  }

  /**
   * An answer that the board will take, unless the archive cannot give one now. For an ordinal that
   * was skipped under an earlier bond it gives the next entry, lest one gap cost a second bond.
   */
  public Optional<Answer> answer(OpenDemand open) {
    return archive.prove(prover -> answer(prover, open));
  }

  private Optional<Answer> answer(Prover prover, OpenDemand open) {
    if (open.demand().lane() != archive.lane()) {
      return Optional.empty();
    }
    Optional<Answer> answer =
        switch (open.demand()) {
          case Demand.Inclusion(PublicPart part) ->
              confirm(prover, part).or(() -> leaf(prover, part.slot()));
          case Demand.NthEntry asked ->
              entry(prover, asked)
                  .filter(found -> found.answers(open))
                  .or(() -> count(prover, asked));
          case Demand.Range asked -> range(prover, asked);
        };
    return answer.filter(built -> built.answers(open)).or(() -> afterGap(prover, open));
  }

  private Optional<Answer> afterGap(Prover prover, OpenDemand open) {
    return open.demand() instanceof Demand.NthEntry asked && asked.ordinal() > 0
        ? prover
            .entryAfter(asked.tag(), asked.ordinal())
            .filter(next -> next.window().reserved().bond() < open.bond())
            .map(this::answerOf)
        : Optional.empty();
  }

  private Answer answerOf(ProvenEntry entry) {
    return new Answer.Entries(
        archive.lane(), entry.window().window(), entry.sealed().proof(), List.of(entry.body()));
  }

  private Answer answerOf(ProvenLeaves leaves) {
    return new Answer.Leaves(archive.lane(), leaves.window().index(), leaves.proof());
  }

  private Optional<Answer> confirm(Prover prover, PublicPart part) {
    Optional<Optional<ProvenLeaves>> read;
    try {
      read = NotFetched.unlessGivenUp(() -> prover.confirm(part.slot(), part.leafBytes()));
    } catch (DamagedException damage) {
      archive.noteUnproven(part);
      throw damage;
    } catch (NotFetched cold) {
      if (archive.packed().badObjects().filter(bad -> bad.isSuspect(part.slot())).isPresent()) {
        archive.noteUnproven(part);
      }
      throw cold;
    }
    if (read.isEmpty()) {
      archive.noteUnproven(part);
    }
    Optional<ProvenLeaves> proven = read.flatMap(its -> its);
    if (proven.isPresent()) {
      archive.noteShown(part);
    }
    return proven.map(this::answerOf);
  }

  private Optional<Answer> leaf(Prover prover, long slot) {
    return prover
        .leaves(Windows.windowOf(slot), List.of(Windows.indexOf(slot)))
        .map(this::answerOf);
  }

  private Optional<Answer> entry(Prover prover, Demand.NthEntry asked) {
    try {
      return NotFetched.unlessGivenUp(
              () -> first(prover.entries(asked.tag(), asked.ordinal(), asked.ordinal())))
          .orElseGet(() -> behindLoss(prover, asked));
    } catch (DamagedException damage) {
      return Optional.of(behindLoss(prover, asked).orElseThrow(() -> damage));
    }
  }

  private Optional<Answer> behindLoss(Prover prover, Demand.NthEntry asked) {
    return archive
        .entryBehindLoss(asked.tag(), asked.ordinal())
        .flatMap(entry -> first(prover.proven(List.of(entry))));
  }

  private Optional<Answer> first(List<ProvenEntry> entries) {
    return entries.stream().findFirst().map(this::answerOf);
  }

  private Optional<Answer> count(Prover prover, Demand.NthEntry asked) {
    return asked
        .namedSeal()
        .map(window -> prover.count(asked.tag(), window))
        .orElseGet(() -> prover.count(asked.tag()))
        .map(count -> new Answer.Count(archive.lane(), count.window().index(), count.proof()));
  }

  /** A range with a malformed leaf in it is answered by that leaf alone. */
  private Optional<Answer> range(Prover prover, Demand.Range asked) {
    return prover
        .entries(asked.firstSlot(), asked.count())
        .flatMap(
            page -> {
              var bodies = new ArrayList<Body>();
              for (RawEntry raw : page.entries()) {
                Optional<Entry> entry = raw.wellFormed(asked.firstSlot() + bodies.size());
                if (entry.isEmpty()) {
                  return leaf(prover, asked.firstSlot() + bodies.size());
                }
                bodies.add(entry.get().body());
              }
              long window = Windows.windowOf(asked.firstSlot());
              return Optional.of(new Answer.Entries(archive.lane(), window, page.proof(), bodies));
            });
  }
}
