package org.tallyway.board.assembly.vote;

import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.tallyway.board.assembly.message.Motion;
import org.tallyway.board.assembly.message.Quorum;
import org.tallyway.protocol.genesis.Genesis;

/**
 * What a life leaves for the next, in memory that outlasts the process and that no backup holds. It
 * is written before each message that it covers.
 *
 * @param term the last in which the node may have backed or proposed anything
 * @param lockTerm with {@code lockHeight}, the lock that the disk must hold; -1 if there is none
 * @param peers by seat
 */
public record RestartMark(
    int lineage, long term, long lockTerm, long lockHeight, long highestBacked, List<Peer> peers) {
  /**
   * What this node and one party know of each other. A count is kept modulo 2^16.
   *
   * @param lives how many lineages of the party this node has met
   * @param ownLives how many of this node's the party had met, or 0 if that is not known
   */
  public record Peer(int lineage, char lives, char ownLives) {}

  /**
   * Lives that follow one another through marks share the upper half of their boot ids. Between
   * them, a node has forgotten nothing.
   */
  public static int lineageOf(long boot) {
    return (int) (boot >>> Integer.SIZE);
  }

  /** The last life's mark, unless it left none or the disk has lost its lock. */
  public static Optional<RestartMark> read(ByteBuffer memory, Optional<Quorum> lockOnDisk) {
    ByteBuffer in = memory.duplicate().clear();
    if (in.get() == 0) {
      return Optional.empty();
    }
    var mark =
        new RestartMark(
            in.getInt(),
            in.getLong(),
            in.getLong(),
            in.getLong(),
            in.getLong(),
            Stream.generate(() -> new Peer(in.getInt(), in.getChar(), in.getChar()))
                .limit(Genesis.PARTIES)
                .toList());
    return Optional.of(mark)
        .filter(
            _ ->
                mark.lockTerm < 0
                    || lockOnDisk.map(Quorum::motion).filter(mark::isHeldBy).isPresent());
  }

  public static void erase(ByteBuffer memory) {
    setValid(memory, false);
  }

  /** A process that is killed in mid-write leaves no mark. */
  public void write(ByteBuffer memory) {
    erase(memory);
    ByteBuffer out = memory.duplicate().position(1);
    out.putInt(lineage).putLong(term).putLong(lockTerm).putLong(lockHeight).putLong(highestBacked);
    peers.forEach(
        peer -> out.putInt(peer.lineage()).putChar(peer.lives()).putChar(peer.ownLives()));
    setValid(memory, true);
  }

  private boolean isHeldBy(Motion lock) {
    return lock.term() == lockTerm ? lock.mark().height() >= lockHeight : lock.term() > lockTerm;
  }

  private static void setValid(ByteBuffer memory, boolean valid) {
    VarHandle.storeStoreFence();
    memory.put(0, (byte) (valid ? 1 : 0));
    VarHandle.storeStoreFence();
  }
}
