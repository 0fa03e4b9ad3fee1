package org.tallyway.client.ledger;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.runtime.rpc.RpcResult;

/** One question put to every replica of a shard at once. */
final class Poll {
  /** How long a split vote waits for the replicas that are slower than the majority. */
  private static final Duration STRAGGLERS = Duration.ofMillis(2);

  private record Reply(List<Long> boots, List<SlotState> states) {}

  private final Map<Integer, Reply> replies = new TreeMap<>();
  private final Loop loop;
  private final int slots;
  private final int majority;
  private final Consumer<List<Votes>> done;
  private int awaited;
  private boolean finished;

  /** Calls back once, with the votes on each of the slots: as soon as all are decided, if so. */
  Poll(Loop loop, int replicas, int slots, Consumer<List<Votes>> done) {
    this.loop = loop;
    this.slots = slots;
    this.done = done;
    awaited = replicas;
    majority = replicas / 2 + 1;
  }

  void ask(
      List<RpcPeer> replicas,
      RpcMethod method,
      byte[] body,
      LedgerWire.Format<List<SlotState>> answer) {
    for (int i = 0; i < replicas.size(); i++) {
      int replica = i;
      replicas.get(i).call(method, body, QuorumLedger.PATIENCE, end -> heard(replica, end, answer));
    }
  }

  private void heard(int replica, RpcResult result, LedgerWire.Format<List<SlotState>> answer) {
    awaited--;
    if (finished) {
      return;
    }
    if (result instanceof RpcResult.Reply(byte[] bytes) && bytes.length > 0) {
      Stamped stamped = Stamped.FORMAT.decode(bytes);
      replies.put(replica, new Reply(stamped.boots(), answer.decode(stamped.body())));
    }
    if (awaited > 0 && replies.size() < majority) {
      return;
    }
    List<Votes> votes = count();
    if (awaited == 0 || votes.stream().map(Votes::decided).allMatch(Optional::isPresent)) {
      finish(votes);
    } else {
      loop.schedule(STRAGGLERS, () -> finish(count()));
    }
  }

  private void finish(List<Votes> votes) {
    if (!finished) {
      finished = true;
      done.accept(votes);
    }
  }

  private List<Votes> count() {
    var current = new ArrayList<Reply>();
    replies.forEach(
        (replica, reply) -> {
          if (isCurrent(replica, reply)) {
            current.add(reply);
          }
        });
    return IntStream.range(0, slots)
        .mapToObj(i -> new Votes(current.stream().map(it -> it.states().get(i)).toList(), majority))
        .toList();
  }

  /** A vote from a life that another replica knows to be over may have been lost with its disk. */
  private boolean isCurrent(int replica, Reply reply) {
    Long boot = reply.boots().get(replica);
    return replies.values().stream().allMatch(other -> other.boots().get(replica).equals(boot));
  }
}
