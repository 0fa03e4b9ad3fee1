package org.tallyway.board;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.client.board.DemandAnswer;
import org.tallyway.protocol.board.AccountOrder;
import org.tallyway.protocol.complaint.ComplaintItem;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.demand.Answer;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.demand.Filing;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.merkle.Frontier;
import org.tallyway.protocol.merkle.MemoryTree;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.receipt.BatchHeader;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.Reservation;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.window.Seal;
import org.tallyway.protocol.window.WindowProof;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;

/** The keys and the genesis of a seeded deployment, and an operator that signs what a test asks. */
public final class Cast {
  public static final long BOND = 1_000_000;
  public static final long OPERATOR_FUNDS = 50 * BOND;

  public final Random random;
  public final List<SigningKey> parties;
  public final SigningKey account;
  public final SigningKey signing;
  public final SigningKey union;
  public final Genesis genesis;

  public Cast(long seed, Timing timing) {
    random = new Random(seed);
    parties = Stream.generate(this::newKey).limit(Genesis.PARTIES).toList();
    account = newKey();
    signing = newKey();
    union = newKey();
    genesis =
        new Genesis(
            IntStream.range(0, Genesis.PARTIES)
                .mapToObj(i -> new Genesis.Party("party-" + i, parties.get(i).publicKey()))
                .toList(),
            List.of(
                new Genesis.Account("operator", account.publicKey(), OPERATOR_FUNDS),
                new Genesis.Account("union", union.publicKey(), 0)),
            new Genesis.Operator("operator", signing.publicKey(), BOND),
            2,
            1,
            timing,
            Hash.random(random));
  }

  public SigningKey newKey() {
    return SigningKey.generate(random);
  }

  public Signed<Reservation> reservation(int lane, long window) {
    return Signed.sign(new Reservation(lane, window, Decoder.MAX_NUMBER), genesis, signing);
  }

  public Signed<Seal> emptySeal(int lane, long window) {
    return Signed.sign(
        new Seal(lane, window, Frontier.EMPTY, CountsTree.EMPTY_ROOT), genesis, signing);
  }

  public Signed<AccountOrder> order(long sequence, AccountOrder.Action action) {
    return Signed.sign(new AccountOrder(sequence, action), genesis, account);
  }

  public Filing byUnion(Demand demand) {
    return Filing.byAccount(demand, "union", Decoder.MAX_NUMBER, union, genesis);
  }

  /** A complaint of the first lane, by the union or the operator. */
  public ComplaintItem complaint(String name, long from) {
    return complaint(name, from, false);
  }

  public ComplaintItem complaint(String name, long from, boolean withCounts) {
    var lack = new ComplaintItem.Lack(0, name, from, Decoder.MAX_NUMBER, withCounts);
    return new ComplaintItem.Lodge(
        Signed.sign(lack, genesis, name.equals("union") ? union : account));
  }

  /** Fills a reserved window with leaves of distinct tags. Filling it twice gives other leaves. */
  public Filled fill(ReservedWindow window, int used) {
    return new Filled(window, used, -1);
  }

  /** The same, but the leaf at one index is malformed. */
  public Filled fillSpoiling(ReservedWindow window, int used, int malformed) {
    return new Filled(window, used, malformed);
  }

  /** A window's leaves, as the operator holds them. */
  public final class Filled {
    private final ReservedWindow window;
    private final List<Bytes> leaves = new ArrayList<>();
    private final MemoryTree tree = new MemoryTree();
    private final Map<Integer, List<PublicPart>> batches = new HashMap<>();

    private Filled(ReservedWindow window, int used, int malformed) {
      this.window = window;
      for (int i = 0; i < used; i++) {
        Leaf leaf =
            new Leaf(
                Windows.firstSlot(window.window()) + i,
                Hash.random(random),
                1,
                Hash.random(random));
        leaves.add(i == malformed ? Bytes.wrap(new byte[] {1, 2, 3}) : leaf.bytes());
        tree.add(Merkle.leaf(leaves.getLast().array()));
      }
    }

    public Signed<Seal> seal() {
      return seal(CountsTree.EMPTY_ROOT);
    }

    public Signed<Seal> seal(Hash countsRoot) {
      return Signed.sign(
          new Seal(window.lane(), window.window(), Frontier.of(leaves.size(), tree), countsRoot),
          genesis,
          signing);
    }

    /** From a batch of the largest size, which makes the largest demand. */
    public PublicPart receipt(int index) {
      int offset = index % BatchHeader.MAX_COUNT;
      return batches.computeIfAbsent(index - offset, this::signBatch).get(offset);
    }

    public Filing demand(int index) {
      return Filing.ofReceipt(receipt(index));
    }

    /** Proves the demand's slot, and the slots at {@code padding} after it. */
    public DemandAnswer answer(Demand demand, int... padding) {
      int index = Windows.indexOf(((Demand.Inclusion) demand).part().slot());
      List<WindowProof.Placed> placed =
          IntStream.concat(IntStream.of(index), IntStream.of(padding))
              .mapToObj(
                  i ->
                      new WindowProof.Placed(
                          i, i < leaves.size() ? leaves.get(i) : Windows.VOID_LEAF))
              .toList();
      return new DemandAnswer(
          demand.id(),
          new Answer.Leaves(
              window.lane(), window.window(), WindowProof.of(placed, leaves.size(), tree)));
    }

    private List<PublicPart> signBatch(int first) {
      List<Bytes> own =
          leaves.subList(first, Math.min(leaves.size(), first + BatchHeader.MAX_COUNT));
      MemoryTree batch = new MemoryTree();
      own.forEach(leaf -> batch.add(Merkle.leaf(leaf.array())));
      var header =
          Signed.sign(
              new BatchHeader(
                  window.lane(),
                  window.window(),
                  window.blockHash(),
                  Windows.firstSlot(window.window()) + first,
                  own.size(),
                  batch.head().root()),
              genesis,
              signing);
      return IntStream.range(0, own.size())
          .mapToObj(i -> PublicPart.of(header, i, own.get(i), batch))
          .toList();
    }
  }
}
