package org.tallyway.sandbox.crooked.party;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.board.assembly.message.Acknowledgement;
import org.tallyway.board.assembly.message.Mark;
import org.tallyway.board.assembly.message.Motion;
import org.tallyway.board.assembly.message.Proposal;
import org.tallyway.board.assembly.message.Quorum;
import org.tallyway.board.assembly.message.Stance;
import org.tallyway.board.assembly.message.Tabling;
import org.tallyway.board.block.Block;
import org.tallyway.board.block.WriteKind;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Level;

/**
 * One term in which the liar leads in its real node's place, with a line of blocks for each
 * audience.
 */
final class LiarTerm {
  /** Just short of what the others take for a stall. */
  private static final Duration DAWDLE = Duration.ofMillis(900);

  private final LiarState liarState;
  private final Lie lie;
  private final Stance honest;
  private final Map<Mark, byte[]> blocks = new HashMap<>();
  private final List<Line> lines = new ArrayList<>();
  private boolean over;

  private static final class Line {
    final List<Integer> audience;
    Optional<Quorum> grounds;
    Mark tip;
    long timeMs;
    @Nullable Proposal waiting;
    Optional<Acknowledgement> acknowledged = Optional.empty();

    Line(List<Integer> audience, Mark base, long timeMs, Optional<Quorum> grounds) {
      this.audience = audience;
      this.tip = base;
      this.timeMs = timeMs;
      this.grounds = grounds;
    }
  }

  private LiarTerm(LiarState liarState, Lie lie, Stance honest) {
    this.liarState = liarState;
    this.lie = lie;
    this.honest = honest;
  }

  /**
   * Takes over from the real node's proposal, if the liar knows enough to build on what that does.
   */
  static Optional<LiarTerm> begin(LiarState liarState, Lie lie, Stance honest, Tabling real) {
    Mark newest = real.grounds().map(Quorum::mark).orElse(honest.decided());
    Mark base =
        lie == Lie.BACKTRACK
            ? liarState.stances.values().stream()
                .filter(stance -> stance.term() == honest.term())
                .map(Stance::decided)
                .min(Comparator.comparingLong(Mark::height))
                .orElse(newest)
            : newest;
    return liarState
        .timeOf(base)
        .map(
            timeMs -> {
              var liarTerm = new LiarTerm(liarState, lie, honest);
              liarTerm.open(
                  base, timeMs, real.grounds().filter(quorum -> quorum.mark().equals(base)));
              return liarTerm;
            });
  }

  long term() {
    return honest.term();
  }

  void end() {
    over = true;
  }

  Optional<byte[]> block(Mark mark) {
    return Optional.ofNullable(blocks.get(mark));
  }

  /** Tells each audience that its line is held, ripe and applied here. */
  void heartbeat() {
    lines.forEach(this::back);
  }

  /** Goes on with each line whose last block has been carried. */
  void advance() {
    for (Line line : lines) {
      Proposal proposal = line.waiting;
      Optional<Quorum> quorum =
          proposal == null ? Optional.empty() : liarState.quorumOn(proposal, honest);
      if (quorum.isPresent()) {
        line.grounds = quorum;
        line.waiting = null;
        back(line);
        liarState.loop.schedule(pause(), () -> extend(line));
      }
    }
  }

  private void open(Mark base, long timeMs, Optional<Quorum> grounds) {
    List<Integer> others =
        liarState.byDistance.isEmpty() || liarState.random.nextInt(4) == 0
            ? liarState.shuffled()
            : liarState.byDistance;
    int half = lie == Lie.FORK ? others.size() / 2 : others.size();
    Stream.of(others.subList(0, half), others.subList(half, others.size()))
        .filter(audience -> !audience.isEmpty())
        .forEach(audience -> lines.add(new Line(audience, base, timeMs, grounds)));
    heartbeat();
    lines.forEach(this::extend);
  }

  private Duration pause() {
    return switch (lie) {
      case WARP_TIME -> liarState.random.nextInt(20) == 0 ? DAWDLE : Duration.ZERO;
      case DAWDLE -> DAWDLE;
      default -> Duration.ofMillis(Block.MIN_GAP_MS);
    };
  }

  private void extend(Line line) {
    if (over) {
      return;
    }
    line.timeMs += lie == Lie.WARP_TIME ? Block.MAX_GAP_MS : Block.MIN_GAP_MS;
    Block block = liarState.blockAfter(line.tip, line.timeMs);
    byte[] raw = lie == Lie.POISON ? poison(block) : block.toBytes();
    line.tip = new Mark(block.height(), Block.hashOf(raw));
    blocks.put(line.tip, raw);
    Proposal proposal =
        Proposal.sign(new Motion(term(), line.tip), liarState.key, liarState.genesis);
    line.waiting = proposal;
    line.acknowledged = Optional.of(liarState.acknowledge(proposal));
    byte[] tabling = new Tabling(proposal, line.grounds, Optional.of(Bytes.wrap(raw))).toBytes();
    line.audience.forEach(to -> liarState.send(to, Tabling.METHOD, tabling));
    back(line);
    liarState.told(lie);
  }

  private void back(Line line) {
    Optional<Mark> tip = Optional.of(line.tip);
    var support = new Stance.Support(line.acknowledged, line.grounds, tip, tip);
    Stance current = liarState.own().orElse(honest);
    var fit =
        new Stance(
            current.boot(),
            0,
            Stance.Footing.FIT,
            honest.mandate(),
            Optional.empty(),
            support,
            line.tip,
            current.sightings());
    byte[] stance =
        liarState.restate(fit, honest.mandate(), Optional.empty(), support, line.tip).toBytes();
    line.audience.forEach(to -> liarState.send(to, Stance.METHOD, stance));
  }

  private byte[] poison(Block sound) {
    Bytes junk = Bytes.wrap(Hash.random(liarState.random).raw());
    return switch (liarState.random.nextInt(5)) {
      case 0 -> new byte[] {2};
      case 1 -> sound.raisingTo(Level.NEWEST_OF_BOARD + 1).toBytes();
      case 2 -> changed(sound, sound.timeMs() + 31_000, 0, WriteKind.EMPTY, sound.packed());
      case 3 -> changed(sound, sound.timeMs(), Decoder.MAX_NUMBER, WriteKind.EMPTY, sound.packed());
      default -> changed(sound, sound.timeMs(), 0, WriteKind.EVIDENCE, junk);
    };
  }

  private static byte[] changed(
      Block sound, long timeMs, long utcMs, WriteKind kind, Bytes packed) {
    int count = kind == WriteKind.EMPTY ? 0 : Block.MAX_ITEMS;
    return new Block(
            sound.height(), sound.previous(), timeMs, utcMs, sound.nonce(), kind, count, packed)
        .toBytes();
  }
}
