package org.tallyway.board.lead;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.Predicate;
import org.tallyway.board.block.Block;
import org.tallyway.board.block.WriteKind;

/**
 * Divides the writes between those who want one. Each gets at least its share, and what one leaves
 * unused goes to the others. One that was idle is served promptly.
 */
final class Shares {
  /** Lanes seal at about the same moment, so windows may take their turns of a second together. */
  private static final int SAVED_WINDOW_TURNS = 3;

  /** A guaranteed part of every 20 writes. */
  enum Share {
    WINDOWS(4, WriteKind.WINDOWS),
    /** These take the turn in rotation, so that no sender's kind can keep another out. */
    EVIDENCE_AND_BONDS(
        1,
        WriteKind.FOUNDINGS,
        WriteKind.AMENDMENTS,
        WriteKind.ORDERS,
        WriteKind.EVIDENCE,
        WriteKind.COMPLAINTS),
    ANSWERS(10, WriteKind.ANSWERS),
    /** Marks want at most one write a second while a whole block of demands waits. */
    DEMANDS(5, WriteKind.DEMANDS, WriteKind.MARKS);

    private final int stride;

    @SuppressWarnings("ImmutableEnumChecker") // An unmodifiable list.
    private final List<WriteKind> kinds;

    Share(int writes, WriteKind... kinds) {
      this.stride = Block.MAX_PER_SECOND / writes;
      this.kinds = List.of(kinds);
    }
  }

  /** When each share's next turn falls, on a clock that advances as turns are taken. */
  private final long[] due = new long[Share.values().length];

  /** Each share's kinds, the one that was served longest ago first. */
  private final Map<Share, SequencedSet<WriteKind>> rotas = new EnumMap<>(Share.class);

  private long now;

  Shares() {
    for (Share share : Share.values()) {
      rotas.put(share, new LinkedHashSet<>(share.kinds));
    }
  }

  /** The most blocks that can pass before a kind has its turn. */
  static int blocksPerTurn(WriteKind kind) {
    if (kind == WriteKind.MARKS) {
      return Block.MAX_PER_SECOND + Bundler.MARKS_GAP_BESIDE_DEADLINES_MS / Block.MIN_GAP_MS;
    }
    List<WriteKind> sharing = Share.EVIDENCE_AND_BONDS.kinds;
    return Block.MAX_PER_SECOND * (sharing.contains(kind) ? sharing.size() : 1);
  }

  /** Takes the next turn among the kinds that want one. */
  Optional<WriteKind> take(Predicate<WriteKind> wants) {
    Map<Share, WriteKind> claims = new EnumMap<>(Share.class);
    rotas.forEach(
        (share, rota) ->
            rota.stream().filter(wants).findFirst().ifPresent(kind -> claims.put(share, kind)));
    if (claims.keySet().stream().allMatch(Share.WINDOWS::equals)) {
      // Nobody else waits, so windows owe nothing for this write, and meet a flood rested.
      now += Block.MAX_PER_SECOND;
      return claims.values().stream().findFirst();
    }
    Share first = Collections.min(claims.keySet(), Comparator.comparingLong(this::turn));
    long turn = turn(first);
    now = Math.max(now, turn);
    due[first.ordinal()] = turn + first.stride;
    WriteKind kind = requireNonNull(claims.get(first));
    requireNonNull(rotas.get(first)).addLast(kind);
    return Optional.of(kind);
  }

  private long turn(Share share) {
    int savedUp = share == Share.WINDOWS ? SAVED_WINDOW_TURNS * share.stride : 0;
    return Math.max(now - savedUp, due[share.ordinal()]);
  }
}
