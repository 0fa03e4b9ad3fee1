package org.tallyway.gateway.bank;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.tallyway.protocol.decision.Decision;

/**
 * The transfers that this gateway has sent and whose outcomes it has not heard. Any gateway's sweep
 * may find those, but only the sender knows a transfer's currency and when it left. So the sender
 * follows the few that can show whether a refusal lasts. For one thread at a time.
 */
final class Undecided {
  private static final int MOST_REMEMBERED = 20_000;
  private static final long LONGEST_FOLLOWING = Duration.ofHours(6).toNanos();

  /** A sweep pauses for a transfer's whole age, so the sender nearly always hears first. */
  private static final int PAUSES_IN_AGE = 8;

  /** Why a transfer is followed, and how many at once. */
  enum Interest {
    /** The bank may have refused it before. */
    SENT_AGAIN(32),
    /** If it is executed, the payer is in order. */
    SENT_AFTER_A_REFUSAL(8);

    private final int limit;

    Interest(int limit) {
      this.limit = limit;
    }
  }

  /**
   * @param refusedSince when its payment was first refused, which a slow bank would outlast
   */
  record Sent(Attempt attempt, Decision decision, long at, OptionalLong refusedSince) {}

  private record Followed(Sent sent, Interest interest, long askedAt) {}

  private final LinkedHashMap<String, Sent> byReference = new LinkedHashMap<>();
  private final Map<Attempt, Followed> followed = new LinkedHashMap<>();

  /** Says whether an earlier attempt at its payment has ended unheard. */
  boolean add(Sent sent) {
    Sent earlier = byReference.putLast(sent.attempt().reference(), sent);
    if (byReference.size() > MOST_REMEMBERED) {
      byReference.pollFirstEntry();
    }
    return earlier != null && !earlier.attempt().equals(sent.attempt());
  }

  void follow(Sent sent, Interest interest) {
    if (followed.values().stream().filter(its -> its.interest() == interest).count()
        < interest.limit) {
      followed.put(sent.attempt(), new Followed(sent, interest, sent.at()));
    }
  }

  /** Forgets an attempt that is decided, and gives it, if this gateway sent it. */
  Optional<Sent> remove(Attempt attempt) {
    Optional<Sent> latest =
        Optional.ofNullable(byReference.get(attempt.reference()))
            .filter(sent -> sent.attempt().equals(attempt));
    latest.ifPresent(_ -> byReference.remove(attempt.reference()));
    return Optional.ofNullable(followed.remove(attempt)).map(Followed::sent).or(() -> latest);
  }

  /** The followed attempts that are to be asked about now. */
  List<Attempt> takeDue(long now) {
    followed.values().removeIf(its -> now - its.sent().at() > LONGEST_FOLLOWING);
    var due = new ArrayList<Attempt>();
    for (Map.Entry<Attempt, Followed> each : followed.entrySet()) {
      Followed its = each.getValue();
      if (now - its.askedAt() >= (now - its.sent().at()) / PAUSES_IN_AGE) {
        each.setValue(new Followed(its.sent(), its.interest(), now));
        due.add(each.getKey());
      }
    }
    return due;
  }
}
