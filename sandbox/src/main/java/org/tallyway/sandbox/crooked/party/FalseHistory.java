package org.tallyway.sandbox.crooked.party;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.tallyway.board.assembly.Era;
import org.tallyway.board.assembly.chain.BlockRequest;
import org.tallyway.board.assembly.chain.Snapshot;
import org.tallyway.board.assembly.message.Mark;
import org.tallyway.board.block.Block;
import org.tallyway.board.state.Head;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Level;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.replication.model.Anchor;
import org.tallyway.replication.model.Entry;
import org.tallyway.replication.model.Members;
import org.tallyway.replication.model.Payload;
import org.tallyway.replication.model.Position;
import org.tallyway.replication.wire.Message;
import org.tallyway.replication.wire.MessageCodec;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcRequest;

/** What a liar gives a node that is catching up. */
final class FalseHistory {
  private static final RpcMethod RAFT = RpcMethod.of("raft.message", Role.BOARD);

  private final LiarState liarState;
  private final Map<String, Long> heights = new HashMap<>();

  /**
   * Whether it describes its true state, and only then sends the false one. Nobody need take the
   * bait, so it changes its way for each copy.
   */
  private boolean baits;

  FalseHistory(LiarState liarState) {
    this.liarState = liarState;
    baits = liarState.random.nextBoolean();
  }

  /** A false reply, or none to let the real node answer. */
  Optional<Wire> answer(RpcMethod method, RpcRequest request) {
    if (method.equals(Era.METHOD)) {
      callBackToRaft(liarState.names.indexOf(request.caller()));
      return Optional.of(Era.RAFT);
    }
    if (method.equals(BlockRequest.METHOD)) {
      Mark last = Decoder.parse(request.body(), BlockRequest::decode).last();
      Block invented = liarState.blockAfter(new Mark(last.height() - 1, Hash.ZERO), 0);
      return Optional.of(new BlockRequest.Given(List.of(Bytes.wrap(invented.toBytes()))));
    }
    if (method.equals(Snapshot.OFFER)) {
      long height = Decoder.parse(request.body(), Decoder::number);
      if (!Objects.equals(heights.put(request.caller(), height), height)) {
        baits = !baits;
      }

      Snapshot described =
          new Snapshot(new Mark(height, Hash.ZERO), 0, Hash.ZERO).plus(blankState(height));
      return baits
          ? Optional.empty()
          : Optional.of(new Snapshot.Offer(true, Optional.of(described)));
    }
    return method.equals(Snapshot.READ)
        ? Optional.of(blankState(heights.getOrDefault(request.caller(), 0L)))
        : Optional.empty();
  }

  /** A store in which nothing was ever sealed, and nobody convicted. */
  private Snapshot.Page blankState(long height) {
    Head first = Head.genesis(liarState.genesis);
    Status blank = first.status();
    var status =
        new Status(
            height,
            Hash.ZERO,
            height * Block.MIN_GAP_MS,
            0,
            blank.standing(),
            blank.bondNumber(),
            blank.bond(),
            blank.balancesHash(),
            blank.keys(),
            blank.lanes(),
            blank.convictions(),
            blank.notices(),
            0);
    var head =
        new Head(
            status,
            first.funds(),
            first.logs(),
            0,
            new Head.Kept(height + 1, 0, 0),
            Level.NEWEST,
            List.of());
    Wire saved = out -> out.put(liarState.genesis.fingerprint()).number(height).put(head);
    return new Snapshot.Page(
        List.of(new Snapshot.Item(Bytes.wrap(new byte[] {0}), Bytes.wrap(saved.toBytes()))));
  }

  /** Under Raft, these two messages alone would halt a node. */
  private void callBackToRaft(int victim) {
    var start = new Position(1000, 100_000);
    List<Entry> pill =
        List.of(
            new Entry(
                start.index() + 1, start.term(), new Payload.Command(new byte[] {Byte.MAX_VALUE})));
    Stream.of(
            new Message.Jump(
                start.term(), 1, new Anchor(start, 0, 0, Members.voting(liarState.names))),
            new Message.Append(start.term(), 2, start, start.index() + 1, 0, true, pill))
        .forEach(message -> liarState.send(victim, RAFT, MessageCodec.encode(message)));
  }
}
