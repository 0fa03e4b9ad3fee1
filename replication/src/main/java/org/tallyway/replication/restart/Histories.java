package org.tallyway.replication.restart;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.tallyway.replication.model.Position;
import org.tallyway.replication.wire.Message.Report;

/**
 * The logs that answered one roll call. Disks from before and after a rollback can hold different
 * committed entries, and then a later term says nothing about which is right. Only a majority of
 * the voters settles that.
 */
final class Histories {
  private final Map<String, Report> reports;
  private final List<Report> standing;
  private final int quorum;

  /**
   * @param reports by voter, the caller's own included
   */
  Histories(Map<String, Report> reports, int voters) {
    this.reports = reports;
    quorum = voters / 2 + 1;
    standing = reports.values().stream().filter(one -> !isOutvoted(one, reports.values())).toList();
  }

  /** Whether two logs have committed different entries, or are too far apart to show otherwise. */
  private static boolean fork(Report one, Report other) {
    return differ(one, other) || isOutOfSight(one, other) || isOutOfSight(other, one);
  }

  /** Whether two logs are known to have committed different entries. */
  static boolean differ(Report one, Report other) {
    return one.eras().differsFrom(other.eras(), Math.min(one.commit(), other.commit()));
  }

  /** Whether a log ends before the oldest era that another remembers. */
  private static boolean isOutOfSight(Report behind, Report ahead) {
    return behind.commit() > 0 && behind.commit() < ahead.eras().knownFrom();
  }

  /** Whether one history stands, and this log is of it. */
  boolean settleFor(Report own) {
    return standing.contains(own)
        && reports.values().stream()
            .allMatch(
                one ->
                    standing.contains(one)
                        ? rivals(one, standing) == 0
                        : isOutvoted(one, standing));
  }

  /** The voters whose logs have a rival. */
  SortedSet<String> disputing() {
    return reports.entrySet().stream()
        .filter(voter -> rivals(voter.getValue(), reports.values()) > 0)
        .map(Map.Entry::getKey)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** The end of the newest log of the history that stands. */
  Position newest() {
    return standing.stream()
        .filter(one -> standing.stream().noneMatch(other -> overrules(other, one)))
        .map(Report::last)
        .max(Position::compareTo)
        .orElse(Position.START);
  }

  private static boolean overrules(Report committed, Report other) {
    long shared = Math.min(committed.commit(), other.last().index());
    return committed.eras().differsFrom(other.eras(), shared);
  }

  /** Logs that are merely old may be backups, so they never outvote one that they cannot see. */
  private boolean isOutvoted(Report one, Collection<Report> others) {
    return others.stream().filter(other -> fork(one, other) && !isOutOfSight(other, one)).count()
        >= quorum;
  }

  private static long rivals(Report one, Collection<Report> others) {
    return others.stream().filter(other -> fork(one, other)).count();
  }
}
