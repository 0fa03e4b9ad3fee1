package org.tallyway.gateway.bank.stripe;

import com.stripe.exception.StripeException;
import com.stripe.model.Event;
import com.stripe.model.StripeCollection;
import com.stripe.model.Transfer;
import com.stripe.model.TransferReversal;
import com.stripe.param.EventListParams;
import com.stripe.param.TransferListParams;
import com.stripe.param.TransferReversalListParams;
import com.stripe.service.V1Services;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;
import org.tallyway.gateway.bank.keyed.Provider.Part;
import org.tallyway.gateway.bank.keyed.Provider.Returns;
import org.tallyway.gateway.bank.keyed.Provider.Unclear;

/**
 * Finds the payments whose own transfers were reversed. A list only suggests a payment, and its
 * {@link TransferGroup} decides. Each call makes one request and blocks; make one at a time.
 */
final class Reversals {
  private static final long IN_PAGE = 100;

  /** An event may be listed a little after the second that it bears. */
  private static final long EVENT_OVERLAP_SECONDS = 60;

  /**
   * Stripe lists the newest first, so a pass goes back from the present to {@code since}.
   *
   * @param newest the time of the newest event that has been seen
   * @param before the last object of this pass, or empty
   */
  private record Pass(long since, long newest, String before) {
    static Pass parse(String cursor) {
      String[] parts = (cursor.isEmpty() ? "0,0," : cursor).split(",", -1);
      return new Pass(Long.parseLong(parts[0]), Long.parseLong(parts[1]), parts[2]);
    }

    String format() {
      return since + "," + newest + "," + before;
    }
  }

  private interface Lister {
    Pass list(V1Services stripe, Pass pass) throws StripeException;
  }

  /** A payment whose reversals are being added up, a page at a time. */
  private static final class Reading {
    final String reference;
    final List<Transfer> transfers;
    final Deque<Transfer> unlisted = new ArrayDeque<>();
    String lastListed = "";
    long clawedBackMinor;

    Reading(String reference, List<Transfer> transfers) {
      this.reference = reference;
      this.transfers = transfers;
      for (Transfer transfer : transfers) {
        if (OwnReversals.areAllShown(transfer)) {
          clawedBackMinor += OwnReversals.minorAmong(OwnReversals.shownBy(transfer));
        } else {
          unlisted.add(transfer);
        }
      }
    }

    void listNext(V1Services stripe) throws StripeException {
      var params = TransferReversalListParams.builder().setLimit(IN_PAGE);
      if (!lastListed.isEmpty()) {
        params.setStartingAfter(lastListed);
      }
      StripeCollection<TransferReversal> page =
          stripe.transfers().reversals().list(unlisted.getFirst().getId(), params.build());
      clawedBackMinor += OwnReversals.minorAmong(page.getData());
      lastListed = page.getHasMore() ? page.getData().getLast().getId() : "";
      if (lastListed.isEmpty()) {
        unlisted.removeFirst();
      }
    }
  }

  /** An event whose reversal the transfer's group does not show yet. */
  private static final class Awaited {
    final Transfer told;
    int passes;

    Awaited(Transfer told) {
      this.told = told;
    }

    /** The reversal of a copy counts for nothing, and a group that is too long shows nothing. */
    boolean isSettledBy(TransferGroup group) {
      return group
          .of(TransferGroup.attemptOf(told))
          .map(
              own -> !own.getId().equals(told.getId()) || reversedMinor(own) >= reversedMinor(told))
          .orElse(group.originals().isEmpty() && !group.isEmpty());
    }
  }

  private final Map<String, List<Awaited>> awaitedByGroup = new LinkedHashMap<>();
  private final List<Unclear> unclear = new ArrayList<>();
  private final boolean testMode;
  private @Nullable Reading reading;
  private final SequencedSet<String> groupsToRead = new LinkedHashSet<>();

  /** When each event was that the next pass will list again. */
  private final Map<String, Long> seen = new HashMap<>();

  Reversals(boolean testMode) {
    this.testMode = testMode;
  }

  /** From the events, which Stripe keeps for 30 days. */
  Returns recent(V1Services stripe, String cursor) throws StripeException {
    return next(stripe, cursor, this::listEvents);
  }

  /** From all of the account's transfers. */
  Returns all(V1Services stripe, String cursor) throws StripeException {
    return next(stripe, cursor, this::listTransfers);
  }

  private Returns next(V1Services stripe, String cursor, Lister lister) throws StripeException {
    if (cursor.isEmpty()) {
      groupsToRead.clear();
      reading = null;
      seen.clear();
      awaitedByGroup.clear();
    }
    unclear.clear();
    Pass pass = Pass.parse(cursor);
    var references = new ArrayList<String>();
    var parts = new ArrayList<Part>();
    if (groupsToRead.isEmpty()) {
      pass = lister.list(stripe, pass);
    } else {
      String group = groupsToRead.getFirst();
      if (reading == null) {
        TransferGroup shown = TransferGroup.read(stripe, group);
        awaitedByGroup.computeIfPresent(
            group,
            (_, all) -> {
              all.removeIf(each -> each.isSettledBy(shown));
              return all.isEmpty() ? null : all;
            });
        reading = new Reading(group, shown.originals());
      } else {
        reading.listNext(stripe);
      }
      if (reading.unlisted.isEmpty()) {
        conclude(reading, references, parts);
        groupsToRead.removeFirst();
        reading = null;
      }
    }
    return new Returns(
        references,
        parts,
        Map.of(),
        List.copyOf(unclear),
        pass.format(),
        !groupsToRead.isEmpty() || !pass.before().isEmpty());
  }

  private Pass listEvents(V1Services stripe, Pass pass) throws StripeException {
    EventListParams.Builder params =
        EventListParams.builder()
            .setType("transfer.reversed")
            .setLimit(IN_PAGE)
            .setCreated(EventListParams.Created.builder().setGte(pass.since()).build());
    if (!pass.before().isEmpty()) {
      params.setStartingAfter(pass.before());
    }
    StripeCollection<Event> page = stripe.events().list(params.build());
    long newest = pass.newest();
    var fresh = new ArrayList<Transfer>();
    for (Event event : page.getData()) {
      newest = Math.max(newest, event.getCreated());
      if (!seen.containsKey(event.getId())) {
        transferIn(event).filter(this::isSuspect).ifPresent(fresh::add);
      }
    }
    Pass next =
        page.getHasMore()
            ? new Pass(pass.since(), newest, page.getData().getLast().getId())
            : new Pass(Math.max(0, newest - EVENT_OVERLAP_SECONDS), newest, "");
    // Nothing is kept until nothing can fail, since the same page is then listed again.
    if (pass.before().isEmpty()) {
      readAwaitedAgain();
    }
    for (Transfer told : fresh) {
      groupsToRead.add(told.getTransferGroup());
      awaitedByGroup
          .computeIfAbsent(told.getTransferGroup(), _ -> new ArrayList<>())
          .add(new Awaited(told));
    }
    page.getData().forEach(event -> seen.put(event.getId(), event.getCreated()));
    seen.values().removeIf(created -> created < next.newest() - EVENT_OVERLAP_SECONDS);
    return next;
  }

  /**
   * An event has the account's version of the API, and the fields that count are in every version.
   */
  private Optional<Transfer> transferIn(Event event) {
    try {
      return Optional.of((Transfer) event.getDataObjectDeserializer().deserializeUnsafe());
    } catch (StripeException | RuntimeException unreadable) {
      unclear.add(new Unclear("", Long.MAX_VALUE, "It is the event " + event.getId() + "."));
      return Optional.empty();
    }
  }

  /** After 1, 2, 4 and more passes, which spares the allowance of reads. */
  private void readAwaitedAgain() {
    awaitedByGroup.forEach(
        (group, all) -> {
          if (Integer.bitCount(++all.getLast().passes) == 1) {
            groupsToRead.add(group);
          }
        });
  }

  private Pass listTransfers(V1Services stripe, Pass pass) throws StripeException {
    TransferListParams.Builder params = TransferListParams.builder().setLimit(IN_PAGE);
    if (!pass.before().isEmpty()) {
      params.setStartingAfter(pass.before());
    }
    StripeCollection<Transfer> page = stripe.transfers().list(params.build());
    var next = new Pass(0, 0, page.getHasMore() ? page.getData().getLast().getId() : "");
    page.getData().stream()
        .filter(this::isSuspect)
        .map(Transfer::getTransferGroup)
        .forEach(groupsToRead::add);
    return next;
  }

  private boolean isSuspect(Transfer transfer) {
    return transfer.getTransferGroup() != null
        && !TransferGroup.attemptOf(transfer).isEmpty()
        && (reversedMinor(transfer) > 0 || isReversed(transfer))
        && !isOnlyClawedBack(transfer)
        && (testMode || !Boolean.FALSE.equals(transfer.getLivemode()));
  }

  /** Another's reversal will have an event of its own. */
  private static boolean isOnlyClawedBack(Transfer transfer) {
    long own = OwnReversals.minorAmong(OwnReversals.shownBy(transfer));
    return own > 0 && own == reversedMinor(transfer);
  }

  /** If two attempts were ever executed, the payment stands while either does. */
  private static void conclude(Reading read, List<String> references, List<Part> parts) {
    String reference = read.reference;
    List<Transfer> own = read.transfers;
    if (!own.isEmpty()
        && read.clawedBackMinor == 0
        && own.stream().allMatch(Reversals::isReversed)) {
      references.add(reference);
    } else if (own.size() == 1) {
      long back = reversedMinor(own.getFirst()) - read.clawedBackMinor;
      long paid = Objects.requireNonNullElse(own.getFirst().getAmount(), 0L);
      if (back > 0 && back <= paid) {
        parts.add(new Part(reference, back, paid));
      }
    }
  }

  private static boolean isReversed(Transfer transfer) {
    return Boolean.TRUE.equals(transfer.getReversed());
  }

  private static long reversedMinor(Transfer transfer) {
    return Objects.requireNonNullElse(transfer.getAmountReversed(), 0L);
  }
}
