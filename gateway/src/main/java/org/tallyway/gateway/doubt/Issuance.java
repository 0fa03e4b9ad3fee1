package org.tallyway.gateway.doubt;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.tallyway.gateway.board.BoardView;
import org.tallyway.gateway.pay.World;
import org.tallyway.protocol.archive.EntryPage;
import org.tallyway.protocol.archive.LeavesRequest;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.Windows;
import org.tallyway.runtime.Loop;

/** Finds out from the seal whether a slot holds a decision, which the ledger cannot know. */
public final class Issuance {
  /** A window is sealed within about three seconds of its reservation. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private static final Duration PAUSE = Duration.ofMillis(250);

  /** What the seal says of a slot. */
  public enum Finding {
    ISSUED,
    NEVER_ISSUED,
    /** Its window stayed open, or no server gave a proof. */
    NOT_KNOWN
  }

  private Issuance() {}

  /** Waits a few seconds for the slot's window to be sealed. Use it on the world's loop. */
  public static void find(World world, SlotId slot, Consumer<Finding> done) {
    var found = new CompletableFuture<Finding>();
    Loop.Timer deadline = world.loop().schedule(PATIENCE, () -> found.complete(Finding.NOT_KNOWN));
    found.thenAcceptAsync(
        finding -> {
          deadline.cancel();
          done.accept(finding);
        },
        world.loop());
    world
        .outlook()
        .refresh(
            rose -> {
              if (rose && isBeyondReserved(world.outlook(), slot)) {
                found.complete(Finding.NEVER_ISSUED);
              } else {
                whenSealed(
                    world,
                    slot,
                    found,
                    window ->
                        found.complete(
                            isUsed(slot, window) ? Finding.ISSUED : Finding.NEVER_ISSUED));
              }
            });
  }

  /** The slot's sealed entry, if it has one and that can be had within a few seconds. */
  static CompletableFuture<Optional<Entry>> entry(World world, SlotId slot) {
    return entries(world, slot, 1)
        .thenApply(some -> some.stream().findFirst().flatMap(one -> one.wellFormed(slot.slot())));
  }

  /** The same for up to so many slots of its window, from that one on. */
  static CompletableFuture<List<RawEntry>> entries(World world, SlotId first, int limit) {
    var found = new CompletableFuture<List<RawEntry>>();
    Loop.Timer deadline = world.loop().schedule(PATIENCE, () -> found.complete(List.of()));
    whenSealed(
        world,
        first,
        found,
        window -> {
          if (isUsed(first, window)) {
            world
                .archive()
                .entries(window, Windows.indexOf(first.slot()), limit)
                .thenAccept(page -> found.complete(page.map(EntryPage::entries).orElse(List.of())));
          } else {
            found.complete(List.of());
          }
        });
    return found.whenCompleteAsync((_, _) -> deadline.cancel(), world.loop());
  }

  private static boolean isUsed(SlotId slot, WindowRecord window) {
    return Windows.indexOf(slot.slot()) < window.used();
  }

  private static boolean isBeyondReserved(BoardView board, SlotId slot) {
    Status status = board.status().orElseThrow();
    return !board.mayHaveForked()
        && (slot.lane() >= status.lanes().size()
            || Windows.windowOf(slot.slot()) >= status.lane(slot.lane()).reservedWindows());
  }

  private static void whenSealed(
      World world, SlotId slot, CompletableFuture<?> found, Consumer<WindowRecord> sealed) {
    if (found.isDone()) {
      return;
    }
    world
        .archive()
        .leaves(LeavesRequest.of(slot.lane(), slot.slot()))
        .thenAcceptAsync(
            proof -> {
              if (proof.isPresent()) {
                sealed.accept(proof.get().window());
              } else {
                world.loop().schedule(PAUSE, () -> whenSealed(world, slot, found, sealed));
              }
            },
            world.loop());
  }
}
