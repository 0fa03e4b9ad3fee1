package org.tallyway.ledgerapi;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.LeaderCalls;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcResult;
import org.tallyway.spend.Earmark;
import org.tallyway.spend.OpenClaim;
import org.tallyway.spend.Presentation;
import org.tallyway.spend.SlotState;

/** Makes the calls of {@link EarlyApi} over the peer network. */
public final class EarlyClient implements EarlyApi {
  public static final RpcMethod EARMARK = RpcMethod.of("ledger.earmark", Role.GATEWAY);
  public static final RpcMethod CLAIM = RpcMethod.of("ledger.claimEarly", Role.GATEWAY);

  /** Gives every replica the claims that were granted early. */
  public static final RpcMethod COPY = RpcMethod.of("ledger.copyEarly", Role.GATEWAY);

  /** Answered by every replica, like the next. */
  public static final RpcMethod STRAYS = RpcMethod.of("ledger.strays", Role.WATCH);

  public static final RpcMethod STRAYS_CHECKED = RpcMethod.of("ledger.straysChecked", Role.WATCH);

  public static final LedgerWire.Format<List<Earmark>> EARMARKS =
      new LedgerWire.Format<Earmark>(Earmark::encode, Earmark::decode).list();

  private static final int TRIES_TO_COPY = 10;

  private final PerShard<LeaderCalls> shards;

  EarlyClient(PerShard<LeaderCalls> shards) {
    this.shards = shards;
  }

  @Override
  public void earmark(int shard, List<Earmark> earmarks, Runnable ended) {
    shards.get(shard).call(EARMARK, EARMARKS.encode(earmarks), (_, _) -> ended.run());
  }

  @Override
  public void claim(int shard, List<Bundle> bundles, LedgerApi.Ending<List<SlotState>> done) {
    shards
        .get(shard)
        .call(
            CLAIM,
            LedgerWire.BUNDLES.encode(bundles),
            (result, otherCopy) -> {
              if (result instanceof RpcResult.Reply(byte[] bytes)) {
                List<SlotState> states = LedgerWire.STATES.decode(bytes);
                copy(shard, bundles, states);
                done.ended(
                    Optional.of(
                        otherCopy ? states.stream().map(EarlyClient::overdue).toList() : states),
                    true);
              } else {
                done.ended(Optional.empty(), !(result instanceof RpcResult.NotDone));
              }
            });
  }

  /** So that the evidence of a payment outlasts the disk of the leader that granted it. */
  private void copy(int shard, List<Bundle> bundles, List<SlotState> states) {
    var granted = new ArrayList<Bundle>();
    Iterator<SlotState> each = states.iterator();
    for (Bundle bundle : bundles) {
      var early = new ArrayList<Presentation>();
      for (Presentation presented : bundle.presentations()) {
        if (each.next() instanceof SlotState.GrantedEarly) {
          early.add(presented);
        }
      }
      if (!early.isEmpty()) {
        granted.add(new Bundle(early, bundle.receipts()));
      }
    }
    if (!granted.isEmpty()) {
      shards.get(shard).deliverToEach(COPY, LedgerWire.BUNDLES.encode(granted), TRIES_TO_COPY);
    }
  }

  /** The holder may be a copy of this very call, whose early grant was lost on its way here. */
  private static SlotState overdue(SlotState state) {
    return state instanceof SlotState.Held(OpenClaim doubt)
        ? new SlotState.Held(doubt.overdue())
        : state;
  }

  @Override
  public void strays(int shard, Check.Begin windows, Consumer<List<PublicPart>> found) {
    shards
        .get(shard)
        .askEach(
            STRAYS,
            LedgerWire.BEGIN_CHECK.encode(windows),
            reply ->
                Optional.of(LedgerWire.RECEIPTS.decode(reply))
                    .filter(strays -> !strays.isEmpty())
                    .ifPresent(found));
  }

  @Override
  public void straysChecked(int shard, List<PublicPart> strays) {
    shards.get(shard).askEach(STRAYS_CHECKED, LedgerWire.RECEIPTS.encode(strays), _ -> {});
  }
}
