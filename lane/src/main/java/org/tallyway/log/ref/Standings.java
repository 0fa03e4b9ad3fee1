package org.tallyway.log.ref;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Says which parts of one decision may be used when they come to more than it has, as after a
 * return. Money that has left counts first, and then each part in the order of its reservation.
 *
 * @param atBanks the parts that are out of reach for now, but may yet be taken back from a file
 * @param inDoubt those that are out of reach for now, but may prove never to have been sent
 */
public record Standings(long limit, List<Part> parts, Set<String> atBanks, Set<String> inDoubt) {
  public static final RefVerdict RIVAL_AT_BANK =
      new RefVerdict.Wait(
          "Whether it fits depends on another payout that names the same decision, and is at its bank or in doubt.",
          RefVerdict.Cause.UNDER_WAY);

  public Standings(long limit, List<Part> parts) {
    this(limit, parts, Set.of(), Set.of());
  }

  /** How far a part has got, in the order in which they count. */
  public enum Progress {
    EXECUTED,
    /** A bank has it, or the engine has its receipt. */
    OUT_OF_REACH,
    UNSENT
  }

  /** {@code doubt} is why it may turn out to take nothing. */
  public record Part(String id, long minor, Progress progress, Optional<RefVerdict> doubt) {}

  /**
   * A part that fits only without an earlier one that does not waits until that has ended.
   * Otherwise both could go, should a third be cancelled meanwhile. One that is or may be unsent
   * waits too if it would fit once its rivals were, since a cancellation is for ever. A part in
   * doubt counts before every unsent one, so no two wait for each other.
   *
   * @param contested the verdict for one that waits so, or has yet to get its place
   */
  public RefVerdict judge(ReservedPart want, RefVerdict contested) {
    RefVerdict now = judgeAsThingsStand(want, contested);
    boolean mayYetFit =
        now instanceof RefVerdict.Never
            && anyMayComeBack()
            && (inDoubt.contains(want.id())
                || parts.stream().anyMatch(part -> part.id().equals(want.id()) && isUnsent(part)))
            && !(ifAllCameBack().judgeAsThingsStand(want, contested) instanceof RefVerdict.Never);
    return mayYetFit ? RIVAL_AT_BANK : now;
  }

  /** Whether a part waits for a rival's bank. Those behind it then wait as long. */
  public boolean anyWaitsForABank() {
    return anyMayComeBack() && verdictsOnUnsent().containsValue(RIVAL_AT_BANK);
  }

  private boolean anyMayComeBack() {
    return !atBanks.isEmpty() || !inDoubt.isEmpty();
  }

  private Map<String, RefVerdict> verdictsOnUnsent() {
    Map<String, RefVerdict> verdicts = new LinkedHashMap<>();
    for (Part part : parts) {
      if (isUnsent(part)) {
        verdicts.put(
            part.id(), judge(new ReservedPart(part.id(), part.minor()), new RefVerdict.Go()));
      }
    }
    return verdicts;
  }

  private static boolean isUnsent(Part part) {
    return part.progress() == Progress.UNSENT && part.doubt().isEmpty();
  }

  private Standings ifAllCameBack() {
    return new Standings(
        limit,
        parts.stream()
            .map(
                part ->
                    atBanks.contains(part.id()) || inDoubt.contains(part.id())
                        ? new Part(part.id(), part.minor(), Progress.UNSENT, part.doubt())
                        : part)
            .toList());
  }

  private RefVerdict judgeAsThingsStand(ReservedPart want, RefVerdict contested) {
    long left = limit;
    long leftAtWorst = limit;
    RefVerdict waiting = contested;
    for (Part part : parts.stream().sorted(Comparator.comparing(Part::progress)).toList()) {
      if (!part.id().equals(want.id())) {
        leftAtWorst = Math.max(0, leftAtWorst - part.minor());
        if (part.doubt().isPresent()) {
          waiting = waiting.equals(contested) ? part.doubt().get() : waiting;
        } else if (part.progress() != Progress.UNSENT || part.minor() <= left) {
          left = Math.max(0, left - part.minor());
        }
      } else if (part.progress() == Progress.EXECUTED && part.doubt().isPresent()) {
        return part.doubt().get();
      } else if (part.minor() >= want.minor()) {
        waiting = want.minor() <= leftAtWorst ? new RefVerdict.Go() : waiting;
        break;
      }
    }
    return want.minor() > left ? RefRule.overRef(left, true) : waiting;
  }

  /**
   * The same for a part in doubt, which must not pass earlier ones. A rollback casts doubt on what
   * was waiting, and presenting it could cross the ruling that frees it.
   */
  public RefVerdict judgeInTurn(ReservedPart want, RefVerdict contested) {
    RefVerdict verdict = judge(want, contested);
    if (!(verdict instanceof RefVerdict.Go)) {
      return verdict;
    }
    Stream<Part> earlier = parts.stream().takeWhile(part -> !part.id().equals(want.id()));
    var unsent = new Part(want.id(), want.minor(), Progress.UNSENT, Optional.empty());
    return new Standings(limit, Stream.concat(earlier, Stream.of(unsent)).toList())
        .judge(want, contested);
  }

  /**
   * The same for a part that a gateway has, if every other that is out of reach has left. It allows
   * whatever {@link #judge} allowed when the part was sent, unless an outcome has changed since.
   */
  public RefVerdict judgeLast(ReservedPart want, RefVerdict contested) {
    Comparator<Part> ownLast =
        Comparator.comparing(
            part -> part.progress() == Progress.OUT_OF_REACH && part.id().equals(want.id()));
    return new Standings(limit, parts.stream().sorted(ownLast).toList()).judge(want, contested);
  }

  /** The ids that are logged and unsent, and can never go as things stand. */
  public List<String> misfits() {
    return verdictsOnUnsent().entrySet().stream()
        .filter(each -> each.getValue() instanceof RefVerdict.Never)
        .map(Map.Entry::getKey)
        .toList();
  }
}
