package org.tallyway.client.statement;

import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.tallyway.protocol.amendment.Amendments;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.statement.Census;
import org.tallyway.protocol.statement.RelevantConvictions;
import org.tallyway.protocol.statement.WatchWord;

/**
 * Whether a statement is whole, and if not, exactly why.
 *
 * @param asOf every decision sealed by then is covered. It is no later than {@code board}, nor than
 *     any count.
 * @param board the board's status when the statement was asked for
 * @param later entries that were sealed after {@code board}, and came with a newer count
 * @param unfetched what no server answered for, which says nothing against the operator
 * @param staleLanes lanes with no count as new as their newest seal in that status, or with none
 *     although another count shows that they have a seal
 * @param unreadable entries that the passbook does not open
 * @param uncounted sealed entries that the operator left out of the count
 * @param misnumbered entries whose ordinal the operator had used before, or whose leaf is malformed
 * @param watched what the watches say of the list
 * @param brokenReceipts those that the holder saved with it, and that the sealed log contradicts
 * @param signedByLeavers whether a saved statement rests on keys that have left the board
 * @param heldAtMost minor units by currency, before any {@code pay} to another account; empty where
 *     that rests on an unknown outcome
 */
public record Verdict(
    Instant asOf,
    Status board,
    long entries,
    long later,
    List<Missing> missing,
    List<Unfetched> unfetched,
    List<Integer> staleLanes,
    long unreadable,
    long uncounted,
    long misnumbered,
    Watched watched,
    Convictions convictions,
    List<Receipt> brokenReceipts,
    boolean signedByLeavers,
    List<Totals.Row> totals,
    SortedMap<String, Optional<BigInteger>> heldAtMost) {
  /**
   * What is held, where the statement proves it. That is only where nothing is, since a {@code pay}
   * to another account may have taken any part of {@link #heldAtMost}.
   */
  public SortedMap<String, Optional<BigInteger>> stillHeld() {
    SortedMap<String, Optional<BigInteger>> exact = new TreeMap<>(heldAtMost);
    exact.replaceAll((_, minor) -> minor.filter(BigInteger.ZERO::equals));
    return exact;
  }

  /**
   * How the lanes' entries compare with the watches' own counts.
   *
   * @param unconfirmedLanes a watch answered, but is behind or has counted otherwise
   * @param unwatchedLanes no watch answered
   * @param unlistedSigner whether a saved statement holds the word of a watch that the trust file
   *     does not list. That word is left out of its entries and of this verdict.
   */
  public record Watched(
      List<WatchWord<Census>> censuses,
      List<Integer> unconfirmedLanes,
      List<Integer> unwatchedLanes,
      boolean unlistedSigner) {
    /** For a statement of format version 1, which rests on the operator's count alone. */
    static final Watched NOT_ASKED = new Watched(List.of(), List.of(), List.of(), false);
  }

  /** Entries that the sealed count promises, from ordinal {@code first} to {@code last}. */
  public record Missing(int lane, long first, long last) {}

  /** A lane's entries from ordinal {@code first} on. */
  public record Unfetched(int lane, long first) {}

  /**
   * The operator's record.
   *
   * @param latest the newest status among those of the statement, its counts and its convictions
   * @param offences the convictions that concern this account
   * @param unread how many of those under {@code latest} the statement lacks
   * @param relevant a watch's word that stands for those that it lacks, so that none is unread
   */
  public record Convictions(
      Status latest,
      List<CertifiedConviction> offences,
      List<CertifiedConviction> others,
      long unread,
      Optional<WatchWord<RelevantConvictions>> relevant) {}

  /** The convictions that concern this account. */
  public List<CertifiedConviction> offences() {
    return convictions.offences();
  }

  public boolean complete() {
    return faults().isEmpty();
  }

  /** Whether it is all that the operator's own count promises, whatever the watches say. */
  public boolean matchesCount() {
    return faultsOfList().isEmpty();
  }

  /**
   * The same as {@link #complete}, except for a file of version 1, which no watch has confirmed.
   */
  public boolean confirmed() {
    return complete()
        && IntStream.range(0, board.lanes().size())
            .filter(lane -> board.lane(lane).sealedWindows() > 0)
            .allMatch(
                lane ->
                    watched.censuses().stream().anyMatch(word -> word.message().lane() == lane));
  }

  /** A sentence for each way in which the statement is not whole. */
  public List<String> faults() {
    List<String> faults = faultsWhenSaved();
    if (signedByLeavers) {
      faults.add("It is too old to check: " + Amendments.SIGNED_BY_LEAVERS + ".");
    }
    if (watched.unlistedSigner()) {
      faults.add(
          "A watch that signed for it is not listed today, so its word is left out. Fetch it again.");
    }
    return faults;
  }

  /** The faults that do not depend on who has left the board since. */
  List<String> faultsWhenSaved() {
    List<String> faults = faultsOfList();
    if (convictions.unread() > 0) {
      faults.add(
          "It lacks %s of the operator's %s convictions, and one of those may concern this account."
              .formatted(convictions.unread(), convictions.latest().convictions().size()));
    }
    for (int lane : watched.unconfirmedLanes()) {
      faults.add(
          "A watch is behind on lane %s, or counts other entries than these.".formatted(lane));
    }
    for (int lane : watched.unwatchedLanes()) {
      faults.add(
          "No watch has confirmed lane %s, so it rests on the operator's own count."
              .formatted(lane));
    }
    return faults;
  }

  private List<String> faultsOfList() {
    List<String> faults = new ArrayList<>();
    for (Missing gap : missing) {
      faults.add(
          gap.first() == gap.last()
              ? "Entry %s of lane %s is missing.".formatted(gap.first(), gap.lane())
              : "Entries %s to %s of lane %s are missing."
                  .formatted(gap.first(), gap.last(), gap.lane()));
    }
    for (Unfetched rest : unfetched) {
      faults.add(
          "Lane %s could not be fetched from entry %s on, because no server answered."
              .formatted(rest.lane(), rest.first()));
    }
    for (int lane : staleLanes) {
      if (unfetched.stream().noneMatch(rest -> rest.lane() == lane)) {
        faults.add("Lane %s has no count under its newest seal.".formatted(lane));
      }
    }
    if (unreadable > 0) {
      faults.add("Sealed entries that cannot be read: %s.".formatted(unreadable));
    }
    if (uncounted > 0) {
      faults.add(
          "Sealed entries that the operator left out of its count: %s.".formatted(uncounted));
    }
    if (misnumbered > 0) {
      faults.add(
          "The operator cheated about this account: it gave entries a number that it had already used, or a false one, which hides them from its count. Such entries: %s."
              .formatted(misnumbered));
    }
    return faults;
  }
}
