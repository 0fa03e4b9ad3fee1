package org.tallyway.watch.mirror;

import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.tallyway.protocol.archive.EntryPage;
import org.tallyway.protocol.archive.LackedEntries;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.runtime.Loop;
import org.tallyway.watch.board.Prosecutor;

/**
 * Takes a chunk of a window that was given up to its end. It goes without an entry once the log's
 * nodes have answered that they lack it, a whole run at a time. Silence is no such answer: it is
 * waited out, until the window has had as much of it as {@link LostSlots} allows.
 */
final class LossPass {
  private static final Duration PAUSE = Duration.ofMillis(500);

  /** Silence counts for so much more while a bond stands, since its windows wait unaudited. */
  private static final int WEIGHT_UNDER_BOND = 4;

  private final Loop loop;
  private final Prosecutor prosecutor;
  private final Canvass canvass;
  private final LostSlots lost;
  private final LostLeaves leaves;
  private final ChunkFetch chunk;
  private final WindowRecord window;

  /** By index, what every node lacks that answered when last asked. */
  private BitSet lacked = new BitSet();

  private int limit = EntryPage.MAX_ENTRIES;
  private long stepBeganNanos;

  LossPass(
      Loop loop,
      Prosecutor prosecutor,
      Canvass canvass,
      LostSlots lost,
      LostLeaves leaves,
      ChunkFetch chunk) {
    this.loop = loop;
    this.prosecutor = prosecutor;
    this.canvass = canvass;
    this.lost = lost;
    this.leaves = leaves;
    this.chunk = chunk;
    window = chunk.window();
  }

  /** Begins once one last search for the leaves is over. */
  void start() {
    var _ = leaves.seek(window, chunk.next(), chunk.end()).thenRun(this::stepSoon);
  }

  private void stepSoon() {
    loop.execute(this::step);
  }

  private void step() {
    chunk.takeStandIns();
    if (!chunk.isWanted()) {
      return;
    }
    stepBeganNanos = loop.nanoTime();
    int from = chunk.next();
    int wanted = wantedFrom(from);
    then(
        canvass.first(source -> chunk.askFor(source, from, wanted)),
        from,
        _ -> askWhatIsLacked(from, wanted));
  }

  /** A source refuses a page for the sake of one entry, so a page ends where the lack begins. */
  private int wantedFrom(int from) {
    int nextLacked = lacked.nextSetBit(from);
    return Math.min(chunk.room(limit), nextLacked < 0 ? limit : Math.max(1, nextLacked - from));
  }

  private void askWhatIsLacked(int from, int refused) {
    then(
        canvass.all(source -> source.lacking(window, from, chunk.end() - from)),
        from,
        answers -> {
          lacked = lackedByAll(answers);
          if (lacked.get(from)) {
            goWithout(from, Math.min(lacked.nextClearBit(from), from + chunk.room(chunk.size())));
          } else if (wantedFrom(from) < refused) {
            step();
          } else if (refused > 1) {
            limit = Math.max(1, refused / ChunkFetch.SHRINK);
            step();
          } else {
            meetSilence(from);
          }
        });
  }

  private static BitSet lackedByAll(List<LackedEntries> answers) {
    var all = new BitSet();
    answers.stream().limit(1).forEach(first -> first.indexes().forEach(all::set));
    for (LackedEntries answer : answers) {
      var its = new BitSet();
      answer.indexes().forEach(its::set);
      all.and(its);
    }
    return all;
  }

  private void meetSilence(int from) {
    int weight = prosecutor.aBondStands() ? WEIGHT_UNDER_BOND : 1;
    long untilNanos = loop.nanoTime() + PAUSE.toNanos();
    if (lost.waitsOutSilence(window.window(), stepBeganNanos, untilNanos, weight)) {
      loop.schedule(PAUSE, this::step);
      return;
    }
    List<CompletableFuture<Optional<EntryPage>>> asked =
        IntStream.range(from, from + chunk.room(Canvass.SIDE_BY_SIDE))
            .mapToObj(index -> canvass.first(source -> chunk.askFor(source, index, 1)))
            .toList();
    then(
        CompletableFuture.allOf(asked.toArray(CompletableFuture[]::new)),
        from,
        _ ->
            goWithout(
                from, from + (int) asked.stream().takeWhile(its -> its.join().isEmpty()).count()));
  }

  /** A leaf may have been shown while this watch was down, or before it restarted. */
  private void goWithout(int from, int end) {
    List<Integer> unshown =
        IntStream.range(from, end).filter(index -> shown(index).isEmpty()).boxed().toList();
    then(
        canvass.leaves(window, unshown),
        from,
        given -> {
          for (int index = from; index < end; index++) {
            Optional<Bytes> fromSource = Optional.ofNullable(given.get(index));
            chunk.goWithoutNext(shown(index).or(() -> fromSource));
          }
          step();
        });
  }

  private Optional<Bytes> shown(int index) {
    return leaves.leafAt(window.firstSlot() + index);
  }

  /** Goes on after a question, unless the chunk has got further meanwhile. */
  private <T> void then(CompletableFuture<T> asked, int from, Consumer<T> ifStillWanted) {
    var _ =
        asked.thenAccept(
            answer ->
                loop.execute(
                    () -> {
                      if (chunk.isWanted() && chunk.next() == from) {
                        ifStillWanted.accept(answer);
                      } else {
                        limit = EntryPage.MAX_ENTRIES;
                        step();
                      }
                    }));
  }
}
