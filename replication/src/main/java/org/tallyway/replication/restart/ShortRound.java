package org.tallyway.replication.restart;

import java.util.Collection;
import java.util.Set;
import org.tallyway.replication.model.Position;
import org.tallyway.replication.wire.Message.Report;
import org.tallyway.replication.wire.Message.Willing;

/**
 * A round of the roll call that one voter has not answered. Among five, the other four hold every
 * commit twice, so one old disk among them loses nothing. See journal/one-replica-absent.md.
 *
 * <p>The absent voter may be running, with a vote or an acknowledgement that the old disk has
 * forgotten. So the others first move to a <em>fence</em>, a term far beyond any that it can have.
 */
public final class ShortRound {
  public static final int LEAST_VOTERS = 5;

  /** A candidate gains a term only by a pre-vote of a majority, whose terms then mostly follow. */
  static final int TERMS_SKIPPED = 100;

  private ShortRound() {}

  /**
   * Whether these answers may stand for all. A disk that is known to lack something would be the
   * one old disk, and leave no slack.
   *
   * @param answers the caller's own included
   * @param pressed whether waiting longer would do harm
   */
  static boolean suffices(Collection<Report> answers, int voters, boolean pressed) {
    Position newest = answers.stream().map(Report::last).max(Position::compareTo).orElseThrow();
    return voters >= LEAST_VOTERS
        && answers.size() == voters - 1
        && answers.stream()
            .allMatch(
                one ->
                    (one.willing() == Willing.AT_ONCE
                            || (pressed && one.willing() == Willing.IF_PRESSED))
                        && one.rosterIndex() >= 0
                        && Set.copyOf(one.roster()).size() == voters
                        && newest.reaches(one.lostEnd()));
  }

  /** Whether a term that rose by so much at once was a fence. A forced recovery skips far more. */
  public static boolean isFence(int rise) {
    return rise >= TERMS_SKIPPED && rise < TERMS_SKIPPED * TERMS_SKIPPED;
  }

  public static boolean isNewest(Report own, Collection<Report> answers) {
    return answers.stream().map(Report::last).allMatch(own.last()::reaches);
  }
}
