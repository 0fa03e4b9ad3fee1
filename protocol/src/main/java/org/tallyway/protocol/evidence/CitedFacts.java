package org.tallyway.protocol.evidence;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.demand.BoardFacts;
import org.tallyway.protocol.demand.OpenDemand;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.window.WindowState;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;

/** The part of the board's state that one judgement read, kept so that anyone can repeat it. */
public record CitedFacts(
    long timeMs,
    long height,
    long bondNumber,
    List<WindowState> windows,
    Optional<OpenDemand> demand)
    implements BoardFacts, Wire {
  private static final int MAX_WINDOWS = 2;

  /** Judges the evidence, and gives the facts that it took. Refuses groundless evidence. */
  static CitedFacts readBy(Evidence evidence, BoardFacts board, Genesis genesis) {
    Recorder recorder = new Recorder(board);
    new Judge(recorder, genesis).judge(evidence);
    return new CitedFacts(
        board.timeMs(),
        board.height(),
        board.bondNumber(),
        recorder.windows.stream().distinct().toList(),
        recorder.demand);
  }

  public static CitedFacts decode(Decoder in) {
    return new CitedFacts(
        in.number(),
        in.number(),
        in.number(),
        in.list(MAX_WINDOWS, WindowState::decodeAny),
        in.optional(OpenDemand::decode));
  }

  @Override
  public void encode(Encoder out) {
    out.number(timeMs)
        .number(height)
        .number(bondNumber)
        .list(windows, WindowState::encodeAny)
        .optional(demand);
  }

  @Override
  public WindowState window(int lane, long window) {
    return windows.stream()
        .filter(cited -> cited.lane() == lane && cited.window() == window)
        .findFirst()
        .orElseThrow(
            () -> new InvalidException("the conviction does not cite a window that it needs"));
  }

  @Override
  public Optional<OpenDemand> openDemand(Hash id) {
    return demand.filter(cited -> cited.demand().id().equals(id));
  }

  private static final class Recorder implements BoardFacts {
    private final BoardFacts board;
    private final List<WindowState> windows = new ArrayList<>();
    private Optional<OpenDemand> demand = Optional.empty();

    Recorder(BoardFacts board) {
      this.board = board;
    }

    @Override
    public long timeMs() {
      return board.timeMs();
    }

    @Override
    public long height() {
      return board.height();
    }

    @Override
    public long bondNumber() {
      return board.bondNumber();
    }

    @Override
    public WindowState window(int lane, long window) {
      windows.add(board.window(lane, window));
      return windows.getLast();
    }

    @Override
    public Optional<OpenDemand> openDemand(Hash id) {
      demand = board.openDemand(id);
      return demand;
    }
  }
}
