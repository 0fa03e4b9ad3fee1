package org.tallyway.cli.reconcile;

import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.cli.doubts.GatewayQueries;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Network;
import org.tallyway.cli.shell.Target;
import org.tallyway.client.archive.ArchiveApi;
import org.tallyway.client.archive.HttpArchive;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.BoardClient;
import org.tallyway.client.gateway.ReturnChanges;
import org.tallyway.ledgerapi.FactPage;
import org.tallyway.ledgerapi.HandOvers;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.merkle.Proven;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.reconcile.Books;
import org.tallyway.reconcile.Period;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.http.Problem;
import org.tallyway.spend.Fact;

/** The books of a running deployment. Windows are certified by the board, and entries proven. */
final class LiveBooks implements Books {
  private static final int ENTRIES_IN_PAGE = 1024;
  private static final Duration PAUSE = Duration.ofMillis(250);

  /** A window is sealed and mirrored within about two seconds. */
  private static final int TRIES = 20;

  private final String bank;
  private final BoardApi board;
  private final long leastHeight;
  private final ArchiveApi archive;
  private final GatewayQueries gateways;
  private final LoggedKeys keys;

  private List<WindowRecord> windows = List.of();
  private SlotId firstEntry = SlotId.FIRST;
  private List<RawEntry> entries = List.of();
  private SlotId firstHandOver = SlotId.FIRST;
  private HandOvers handOvers = new HandOvers(List.of(), 0);
  private Map<Long, HandOvers.Item> handOversBySlot = Map.of();
  private boolean sealsAreLate;
  private @Nullable Status firstStatus;

  /**
   * @param shownHeight by enough board nodes, since one could hide a lane behind an old certificate
   */
  LiveBooks(
      String bank,
      BoardApi board,
      OptionalLong shownHeight,
      ArchiveApi archive,
      GatewayQueries gateways,
      LoggedKeys keys) {
    this.keys = keys;
    this.bank = bank;
    this.board = board;
    leastHeight =
        shownHeight.orElseThrow(
            () ->
                new Failure(
                    Exit.UNKNOWN,
                    "too few board nodes answer",
                    "See `tallyway status`, then run this again."));
    this.archive = archive;
    this.gateways = gateways;
  }

  static Books at(Target target, Network network, String bank, LoggedKeys keys) {
    OptionalLong shownHeight = target.canvass().height();
    Trust trust = target.trust();
    // Watches come first, so that reading does not slow the log's receipts.
    List<URI> servers =
        Stream.concat(target.urls(Role.WATCH).stream(), target.urls(Role.LOG).stream()).toList();
    return new LiveBooks(
        bank,
        BoardClient.overHttp(trust, network.loop(), network.http()),
        shownHeight,
        new HttpArchive(network.http(), trust.charter(), _ -> servers),
        new GatewayQueries(network.http(), target.urls(Role.GATEWAY), target.token(Token.GATEWAY)),
        keys);
  }

  @Override
  public int lanes() {
    return firstStatus().lanes().size();
  }

  @Override
  public long endSlot(int lane) {
    return lane < lanes() ? Windows.firstSlot(firstStatus().lane(lane).reservedWindows()) : 0;
  }

  /** Whatever is on a statement was paid before this run began. */
  private Status firstStatus() {
    if (firstStatus == null) {
      firstStatus = board.status(leastHeight, false).join().status();
    }
    return firstStatus;
  }

  @Override
  public Logged logged(SlotId slot) {
    WindowRecord window = window(slot.lane(), Windows.windowOf(slot.slot())).orElse(null);
    if (window == null) {
      return new Logged.NotSealed();
    }
    int index = Windows.indexOf(slot.slot());
    if (index >= window.used()) {
      return new Logged.Sealed(Optional.empty(), sealedAt(window));
    }
    if (!covers(firstEntry, firstEntry.slot() + entries.size(), slot)) {
      entries =
          patiently(() -> archive.entries(window, index, ENTRIES_IN_PAGE).join())
              .orElseThrow(
                  () ->
                      new Failure(
                          Exit.UNKNOWN,
                          "no watch or log node gives the sealed entries",
                          "See `tallyway status`, then run this again."))
              .entries();
      firstEntry = slot;
    }
    RawEntry entry = entries.get((int) (slot.slot() - firstEntry.slot()));
    return new Logged.Sealed(entry.wellFormed(slot.slot()), sealedAt(window));
  }

  @Override
  public Optional<HandOvers.Item> handOver(SlotId slot) {
    if (!covers(firstHandOver, handOvers.next(), slot)) {
      handOvers = gateways.handOvers(new HandOvers.Query(bank, slot, Decoder.MAX_NUMBER));
      firstHandOver = slot;
      handOversBySlot =
          handOvers.items().stream().collect(Collectors.toMap(HandOvers.Item::slot, item -> item));
    }
    return Optional.ofNullable(handOversBySlot.get(slot.slot()));
  }

  @Override
  public Optional<HandOvers.Item> executedAtAnyBank(SlotId slot) {
    PaymentReport report = gateways.report(slot);
    if (report.outcome() == PaymentOutcome.UNKNOWN) {
      // While a return may be lost, only the list says that a person has ruled it executed.
      return gateways.handOvers(new HandOvers.Query("", slot, slot.slot() + 1)).items().stream()
          .filter(HandOvers.Item::returnMayBeLost)
          .findFirst();
    }
    return report.outcome() == PaymentOutcome.PAID || report.outcome() == PaymentOutcome.RETURNED
        ? Optional.of(HandOvers.Item.executed(slot.slot(), report))
        : Optional.empty();
  }

  @Override
  public String forEachChangeOfReturns(int lane, String after, Consumer<SlotId> visitor) {
    var page = new ReturnChanges(List.of(), after, true);
    try {
      while (page.more()) {
        page = gateways.changesOfReturns(lane, page.next());
        page.changes().forEach(change -> visitor.accept(new SlotId(lane, change.slot())));
      }
      return page.next();
    } catch (Problem refused) {
      // After a rollback the list is shut until lost returns are recorded, as this run may do.
      return ReturnChanges.START;
    }
  }

  @Override
  public String forEachExecution(int lane, String after, Consumer<Instant> visitor) {
    long sealed = firstStatus().lane(lane).sealedWindows();
    var page = new FactPage(List.of(), after, true);
    while (page.more()) {
      page = gateways.facts(lane, page.next());
      // A window that is not sealed yet lies in no day that a statement has covered.
      page.facts().stream()
          .filter(fact -> fact.kind() != Fact.Kind.CANCELLED && fact.kind() != Fact.Kind.REJECTED)
          .map(fact -> Windows.windowOf(fact.run().slot(0).slot()))
          .filter(number -> number < sealed)
          .distinct()
          .sorted()
          .forEach(number -> visitor.accept(sealedAt(window(lane, number).orElseThrow())));
    }
    return page.next();
  }

  @Override
  public List<String> referencesIn(String file) {
    try {
      return gateways.referencesIn(bank, file);
    } catch (Problem notKnown) {
      return List.of();
    }
  }

  @Override
  public Optional<Hash> lockedKey(SlotId slot) {
    return keys.of(slot);
  }

  @Override
  public void forEachHandOver(int lane, Period period, Consumer<HandOvers.Item> visitor) {
    forEachAt(bank, lane, period, visitor);
  }

  @Override
  public void forEachHandOver(SlotId from, long endSlot, Consumer<HandOvers.Item> visitor) {
    forEachAt(bank, from, endSlot, visitor);
  }

  @Override
  public void forEachRuling(int lane, Period period, Consumer<HandOvers.Item> visitor) {
    forEachAt(HandOvers.NO_BANK, lane, period, visitor);
  }

  private void forEachAt(String name, int lane, Period period, Consumer<HandOvers.Item> visitor) {
    Status status = board.status(leastHeight, false).join().status();
    long sealed = status.lane(lane).sealedWindows();
    long from = Windows.firstSlot(firstSealedFrom(period.from(), lane, sealed));
    long endWindow = firstSealedFrom(period.to(), lane, sealed);
    long end = endWindow == sealed ? Decoder.MAX_NUMBER : Windows.firstSlot(endWindow);
    forEachAt(name, new SlotId(lane, from), end, visitor);
  }

  private void forEachAt(String name, SlotId first, long end, Consumer<HandOvers.Item> visitor) {
    for (long from = first.slot(); from < end; ) {
      HandOvers page =
          gateways.handOvers(new HandOvers.Query(name, new SlotId(first.lane(), from), end));
      page.items().forEach(visitor);
      from = page.next();
    }
  }

  private long firstSealedFrom(Instant moment, int lane, long sealed) {
    long low = 0;
    for (long high = sealed; low < high; ) {
      long middle = (low + high) >>> 1;
      if (sealedAt(fetch(lane, middle, 1).getFirst()).isBefore(moment)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private Optional<WindowRecord> window(int lane, long number) {
    Optional<WindowRecord> held = held(lane, number);
    if (held.isEmpty()) {
      Supplier<Optional<WindowRecord>> ask =
          () -> {
            windows = fetch(lane, number, BoardApi.MAX_ITEMS);
            return held(lane, number);
          };
      held = sealsAreLate ? ask.get() : patiently(ask);
      sealsAreLate |= held.isEmpty();
    }
    return held;
  }

  private Optional<WindowRecord> held(int lane, long number) {
    long place = windows.isEmpty() ? -1 : number - windows.getFirst().window();
    return place >= 0 && place < windows.size() && windows.getFirst().lane() == lane
        ? Optional.of(windows.get((int) place))
        : Optional.empty();
  }

  private List<WindowRecord> fetch(int lane, long from, int max) {
    return board.windows(lane, from, max).join().value().stream().map(Proven::item).toList();
  }

  private static <T> Optional<T> patiently(Supplier<Optional<T>> ask) {
    Optional<T> answer = ask.get();
    for (int tries = 1; answer.isEmpty() && tries < TRIES; tries++) {
      LockSupport.parkNanos(PAUSE.toNanos());
      answer = ask.get();
    }
    return answer;
  }

  private static boolean covers(SlotId first, long end, SlotId slot) {
    return slot.lane() == first.lane() && slot.slot() >= first.slot() && slot.slot() < end;
  }

  private static Instant sealedAt(WindowRecord window) {
    return Instant.ofEpochMilli(window.sealedUtcMs());
  }
}
