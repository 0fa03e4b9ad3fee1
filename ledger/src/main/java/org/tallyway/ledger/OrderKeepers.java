package org.tallyway.ledger;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallyway.ledger.store.OrderChain;
import org.tallyway.ledger.store.OrderLink;
import org.tallyway.ledger.store.Roster;
import org.tallyway.ledgerapi.Keeping;
import org.tallyway.ledgerapi.Keeping.Answer;
import org.tallyway.ledgerapi.Keeping.Page;
import org.tallyway.ledgerapi.Keeping.Place;
import org.tallyway.ledgerapi.Keeping.Step;
import org.tallyway.ledgerapi.Mark;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.SameRelease;
import org.tallyway.runtime.rpc.RpcRequest;

/**
 * One leader's dealings with the watches that keep its chain of orders. While the shard serves, it
 * gives them each new link. While it does not, it fetches what they have and it lacks. A watch of
 * release 0.4.0 never calls, and so never counts. On the replica's loop.
 */
final class OrderKeepers {
  /**
   * A call waits this long for a new link. A longer wait would send its caller seeking a leader.
   */
  private static final Duration PACE = Duration.ofMillis(80);

  /** A watch in good order takes far less. */
  private static final long LATE_NANOS = Duration.ofMillis(100).toNanos();

  /** What they need of the {@link RollbackGuard}. */
  interface Guard {
    /** The last entry whose links may be given out, or zero while the shard does not serve. */
    long sureIndex();

    /** Whether the shard serves, and a watch with this mark has seen no more than it holds. */
    boolean isAheadOf(Optional<Mark> mark);

    /** Says whether a new entry has become sure, which shows that no other leader has gone on. */
    void proveLead(Consumer<Boolean> leads);
  }

  /** One watch's chain, as of its last call. */
  static final class Copy {
    final Place last;

    /** The last place that this shard is known to have too. */
    final Place shared;

    /** What follows that, as far as it has been fetched. */
    final List<OrderLink> fetched = new ArrayList<>();

    Optional<Mark> mark = Optional.empty();
    long heardAt;
    @Nullable Long grewAt;

    Copy(Place last, Place shared) {
      this.last = last;
      this.shared = shared;
    }

    Place reach() {
      return fetched.isEmpty() ? shared : fetched.getLast().place();
    }

    boolean isFetched() {
      return reach().equals(last);
    }
  }

  /** The chain's first so many links. It only grows. */
  private final class Prefix {
    long links;

    /** The index of the next link, once it has been looked up. */
    private long nextIndex;

    boolean isWhole() {
      return links >= chain.get().count();
    }

    void growTo(long more) {
      if (more > links) {
        links = more;
        nextIndex = 0;
      }
    }

    /** The last entry that has no further link. */
    long lastIndex() {
      if (isWhole()) {
        return Long.MAX_VALUE;
      }
      if (nextIndex == 0) {
        nextIndex = chain.get().indexOf(links + 1);
      }
      return nextIndex - 1;
    }
  }

  private record Waiting(RpcRequest request, long after) {}

  private final Loop loop;
  private final Supplier<OrderChain> chain;
  private final OrderLink.Cipher cipher;
  private final Guard guard;
  private final Map<String, Copy> copies = new TreeMap<>();
  private final List<Waiting> waiting = new ArrayList<>();
  private final Prefix kept = new Prefix();
  private final Prefix copied = new Prefix();

  /** How many links there were when the watches had last caught up. */
  private long owed;

  private long owedSince;

  OrderKeepers(Loop loop, Supplier<OrderChain> chain, OrderLink.Cipher cipher, Guard guard) {
    this.loop = loop;
    this.chain = chain;
    this.cipher = cipher;
    this.guard = guard;
  }

  /** By the watch's name. */
  Map<String, Copy> copies() {
    return copies;
  }

  /** Whether a watch is still giving links back. */
  boolean isFetching() {
    return copies.values().stream()
        .anyMatch(copy -> !copy.isFetched() && copy.grewAt != null && isRecent(copy.grewAt));
  }

  void hear(RpcRequest request) {
    Keeping.Call call = Decoder.parse(request.body(), Keeping.Call::decode);
    Copy copy = copies.get(request.caller());
    if (copy == null || !copy.last.equals(call.last())) {
      Place shared =
          call.places().stream().filter(chain.get()::has).findFirst().orElse(Place.START);
      copy = new Copy(call.last(), shared);
      copies.put(request.caller(), copy);
    }
    copy.mark = call.mark();
    copy.heardAt = loop.nanoTime();
    if (copy.shared.equals(copy.last)) {
      var one = new Waiting(request, copy.last.number());
      waiting.add(one);
      loop.schedule(PACE, () -> answer(one, Answer.NOTHING));
    } else if (guard.isAheadOf(call.mark())) {
      overwrite(request, copy.shared.number());
    } else if (take(copy, call.shown()) && !copy.isFetched()) {
      request.reply(new Answer(Step.SHOW, new Page(copy.reach().number(), List.of())).toBytes());
    } else {
      loop.schedule(PACE, () -> request.reply(Answer.NOTHING.toBytes()));
    }
  }

  /** Its further links have been replayed by a resumption, or nobody was told of them. */
  private void overwrite(RpcRequest request, long after) {
    guard.proveLead(
        leads -> {
          Page page = leads ? chain.get().after(after, guard.sureIndex()) : Page.NONE;
          request.reply((leads ? new Answer(Step.KEEP, page) : Answer.NOTHING).toBytes());
        });
  }

  /** Says whether the watch is worth asking for more at once. */
  private boolean take(Copy copy, Page shown) {
    if (shown.equals(Page.NONE)) {
      return true;
    }
    try {
      for (Bytes encrypted : shown.links()) {
        OrderLink link = cipher.open(copy.reach().number() + 1, encrypted);
        InvalidException.require(link.before().last().equals(copy.reach()), "another chain's");
        copy.fetched.add(link);
        copy.grewAt = loop.nanoTime();
      }
      return !shown.links().isEmpty();
    } catch (InvalidException notThisShards) {
      return false;
    }
  }

  /** Gives each waiting watch the links that are new to it. */
  void giveNews() {
    long count = chain.get().count();
    if (waiting.stream().anyMatch(one -> one.after() < count)) {
      for (Waiting one : List.copyOf(waiting)) {
        Page page = chain.get().after(one.after(), guard.sureIndex());
        if (!page.links().isEmpty()) {
          answer(one, new Answer(Step.KEEP, page));
        }
      }
    }
  }

  private void answer(Waiting one, Answer answer) {
    if (waiting.remove(one)) {
      one.request().reply(answer.toBytes());
    }
  }

  /**
   * The last entry whose links two watches have synced, or the board has counted.
   *
   * @param counted by the board
   */
  long keptIndex(Roster roster, long counted) {
    if (!kept.isWhole()) {
      kept.growTo(Math.max(counted, keptByTwo(roster, false)));
    }
    return kept.lastIndex();
  }

  /** How many links some watch has synced. The board's count would not give them back. */
  long linksCopied() {
    if (!SameRelease.isFinished()) {
      // Release 0.5.0 needs no copy, and no leader could tell the next which links have one.
      copied.growTo(chain.get().count());
    }
    if (!copied.isWhole()) {
      copied.growTo(chain.get().copied());
      copies.values().forEach(copy -> copied.growTo(copy.shared.number()));
    }
    return copied.links;
  }

  /** The last entry whose links are all among those. */
  long copiedIndex() {
    var _ = linksCopied();
    return copied.lastIndex();
  }

  /** The entry that the board should record at once, since the watches are late, or zero. */
  long wantedOfTheBoard(Roster roster) {
    long count = chain.get().count();
    if (kept.isWhole()) {
      owed = 0;
      return 0;
    }
    long byWatches = keptByTwo(roster, true);
    if (byWatches >= owed) {
      owed = count;
      owedSince = loop.nanoTime();
    }
    return byWatches == 0 || loop.nanoTime() - owedSince > LATE_NANOS
        ? chain.get().indexOf(count)
        : 0;
  }

  private long keptByTwo(Roster roster, boolean running) {
    var furthest = new HashMap<PublicKey, Long>();
    for (Roster.Member member : roster.members()) {
      Copy copy = copies.get(member.name());
      if (copy != null && member.relied() && (!running || isRecent(copy.heardAt))) {
        furthest.merge(member.key(), copy.shared.number(), Math::max);
      }
    }
    return furthest.values().stream()
        .sorted(Comparator.reverseOrder())
        .skip(1)
        .findFirst()
        .orElse(0L);
  }

  private boolean isRecent(long moment) {
    return loop.nanoTime() - moment < WitnessReplies.PRESENT_NANOS;
  }
}
