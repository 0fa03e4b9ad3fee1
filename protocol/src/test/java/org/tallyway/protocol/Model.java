package org.tallyway.protocol;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.KeySchedule;
import org.tallyway.protocol.board.PartySignature;
import org.tallyway.protocol.board.Standing;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.demand.BoardFacts;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.demand.OpenDemand;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signable;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.merkle.MemoryTree;
import org.tallyway.protocol.merkle.TreeHead;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.window.WindowState;

/** A whole deployment in memory, written the plain slow way, that can be told to cheat. */
public final class Model implements BoardFacts {
  public static final int LANES = 2;

  public final Random random;
  public final SigningKey operator;
  public final SigningKey account;
  public final SigningKey union;
  public final BankKey bank;
  public final Genesis genesis;
  public final List<Receipt> receipts = new ArrayList<>();
  public final Map<Hash, OpenDemand> demands = new HashMap<>();
  public final MemoryTree convictions = new MemoryTree();
  public long timeMs;
  public long height;
  public long bondNumber = 1;

  public final List<SigningKey> parties;
  private final List<ModelLane> lanes = new ArrayList<>();

  public Model(long seed) {
    random = new Random(seed);
    parties = Stream.generate(() -> SigningKey.generate(random)).limit(Genesis.PARTIES).toList();
    operator = SigningKey.generate(random);
    union = SigningKey.generate(random);
    bank = new BankKey(Hash.random(random));
    account = SigningKey.generate(random);
    genesis =
        new Genesis(
            IntStream.range(0, Genesis.PARTIES)
                .mapToObj(i -> new Genesis.Party("party-" + i, parties.get(i).publicKey()))
                .toList(),
            List.of(
                new Genesis.Account("operator", account.publicKey(), 5_000),
                new Genesis.Account("union", union.publicKey(), 0)),
            new Genesis.Operator("operator", operator.publicKey(), 1_000),
            LANES,
            1,
            Timing.DEFAULT,
            Hash.random(random));
    for (int lane = 0; lane < LANES; lane++) {
      lanes.add(new ModelLane(this, lane));
    }
  }

  /** A few windows of uneven size in each lane, about four accounts, with the last one open. */
  public static Model honest(long seed) {
    Model model = new Model(seed);
    for (int window = 0; window < 4; window++) {
      for (ModelLane lane : model.lanes) {
        if (window > 0) {
          lane.seal();
        }
        for (int batch = model.random.nextInt(3) + (window == 0 ? 1 : 0); batch > 0; batch--) {
          lane.issue(
              Stream.generate(() -> model.decision("ACCT" + model.random.nextInt(4)))
                  .limit(1 + model.random.nextInt(6))
                  .toList());
        }
      }
      model.timeMs += 1_000;
      model.height += 10;
    }
    return model;
  }

  public ModelLane lane(int lane) {
    return lanes.get(lane);
  }

  public Decision decision(String account) {
    return Decision.of(
        "id-" + random.nextLong(),
        "w-" + account,
        pick(List.of(Kind.PAY, Kind.HOLD, Kind.CLAWBACK)),
        1 + random.nextInt(500_000),
        pick(List.of("EUR", "JPY", "KWD")),
        "bank-3",
        account,
        random.nextBoolean() ? "week 1 <b>trips</b> — ü" : null,
        null,
        null);
  }

  public <T> T pick(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  public Status status() {
    return new Status(
        height,
        Hash.ZERO,
        timeMs,
        1_800_000_000_000L + timeMs,
        Standing.ACTIVE,
        bondNumber,
        1_000,
        Hash.ZERO,
        KeySchedule.initial(genesis),
        lanes.stream().map(ModelLane::status).toList(),
        convictions.head(),
        TreeHead.EMPTY,
        demands.size());
  }

  public List<PartySignature> signatures(Signable message, int... signers) {
    return Arrays.stream(signers)
        .mapToObj(
            party ->
                new PartySignature(party, parties.get(party).sign(message.signedBytes(genesis))))
        .toList();
  }

  public Certificate certificate() {
    return new Certificate(status(), signatures(status(), 0, 2, 3, 6));
  }

  public OpenDemand open(Demand demand) {
    OpenDemand open =
        OpenDemand.confirmed(
            demand,
            bondNumber,
            lane(demand.lane()).status().sealedWindows(),
            timeMs,
            height,
            genesis.timing());
    demands.put(demand.id(), open);
    return open;
  }

  @Override
  public long timeMs() {
    return timeMs;
  }

  @Override
  public long height() {
    return height;
  }

  @Override
  public long bondNumber() {
    return bondNumber;
  }

  @Override
  public WindowState window(int lane, long window) {
    require(lane < genesis.lanes(), "there is no such lane");
    return lane(lane).state(window);
  }

  @Override
  public Optional<OpenDemand> openDemand(Hash id) {
    return Optional.ofNullable(demands.get(id));
  }
}
