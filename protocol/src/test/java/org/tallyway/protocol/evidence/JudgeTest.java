package org.tallyway.protocol.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.tallyway.protocol.Cheat;
import org.tallyway.protocol.Model;
import org.tallyway.protocol.Verdicts;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.merkle.Proven;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.wire.Decoder;

class JudgeTest {
  @Property(tries = 30, seed = "1")
  void everyCheatConvictsAndEveryOffenceIsReached(@ForAll long seed) {
    Set<Offence> reached = new HashSet<>();
    for (Cheat cheat : Cheat.values()) {
      Model model = Model.honest(seed);
      Evidence evidence = Decoder.parse(cheat.commit(model).toBytes(), Evidence::decode);
      assertThat(new Judge(model, model.genesis).judge(evidence).lane()).as(cheat.name()).isZero();
      reached.add(evidence.offence());
    }
    assertThat(reached).containsExactlyInAnyOrder(Offence.values());
  }

  @Property(tries = 30, seed = "2")
  void noMixOfHonestDataConvicts(@ForAll long seed) {
    Model model = Model.honest(seed);
    List<PublicPart> parts =
        new ArrayList<>(model.receipts.stream().map(Receipt::publicPart).toList());
    List<Witness.SealedLeaf> sealedLeaves = new ArrayList<>();
    List<Witness.SealedCount> counts = new ArrayList<>();
    for (PublicPart part : parts) {
      for (long window = 0; window < 3; window++) {
        if (model.random.nextInt(4) == 0 || counts.isEmpty()) {
          counts.add(
              model.lane(model.random.nextInt(Model.LANES)).sealedCount(window, part.leaf().tag()));
        }
      }
      if (part.window() < 3) {
        sealedLeaves.add(model.lane(part.lane()).sealedLeaf(part.slot() + model.random.nextInt(2)));
      }
    }
    // The same leaf signed again in another batch is no offence, nor is another deployment's.
    PublicPart first = parts.getFirst();
    parts.addAll(
        model
            .lane(0)
            .sign(0, first.header().blockHash(), first.slot(), List.of(first.leafBytes())));
    parts.add(Model.honest(seed + 1).receipts.getFirst().publicPart());
    List<Witness.OfLeaf> leaves = new ArrayList<>(sealedLeaves);
    parts.forEach(part -> leaves.add(new Witness.SignedLeaf(part)));
    model.open(new Demand.Inclusion(first));

    Judge judge = new Judge(model, model.genesis);
    for (int round = 0; round < 200; round++) {
      PublicPart part = model.pick(parts);
      assertThat(
              List.<Evidence>of(
                  new Evidence.MissedSeal(model.random.nextInt(3), model.random.nextInt(6)),
                  new Evidence.MissedDemand(new Demand.Inclusion(part).id()),
                  new Evidence.DoubleReceipt(first, part),
                  new Evidence.DoubleReceipt(model.pick(parts), part),
                  new Evidence.ReceiptContradictsSeal(part, Optional.empty()),
                  new Evidence.ReceiptContradictsSeal(
                      part, Optional.of(model.pick(sealedLeaves).proof())),
                  new Evidence.ReceiptOutsideWindow(part),
                  new Evidence.MalformedLeaf(model.pick(leaves)),
                  new Evidence.OrdinalMisuse(model.pick(leaves), model.pick(leaves)),
                  new Evidence.OrdinalMisuse(model.pick(counts), model.pick(leaves)),
                  new Evidence.CountTooLow(model.pick(counts), model.pick(leaves)),
                  new Evidence.CountTooLow(model.pick(counts), model.pick(counts))))
          .noneMatch(evidence -> Verdicts.accepts(() -> judge.judge(evidence)));
    }
  }

  @Test
  void aSealIsDueUpToTheLastMillisecond() {
    Model model = Model.honest(1);
    ReservedWindow open = model.lane(0).open();
    Evidence missed = new Evidence.MissedSeal(0, open.window());
    model.timeMs = open.deadlineMs();
    assertThat(convicts(model, missed)).isFalse();
    model.lane(0).seal();
    model.timeMs += 1_000_000;
    assertThat(convicts(model, missed)).isFalse();
  }

  @Test
  void aDemandIsOverdueOnlyAfterBothItsTimeAndItsBlocks() {
    Model model = Model.honest(1);
    Evidence missed = Cheat.IGNORES_DEMAND.commit(model);
    model.height--;
    assertThat(convicts(model, missed)).isFalse();
    model.height++;
    model.timeMs--;
    assertThat(convicts(model, missed)).isFalse();
  }

  @Test
  void anOldOffenceIsChargedToTheBondThatBackedIt() {
    for (Cheat cheat : Cheat.values()) {
      Model model = Model.honest(1);
      Evidence evidence = cheat.commit(model);
      model.bondNumber = 2;
      assertThat(new Judge(model, model.genesis).judge(evidence).bond())
          .as(cheat.name())
          .isEqualTo(cheat == Cheat.SIGNS_UNRESERVED_WINDOW ? 2 : 1);
    }
  }

  @Test
  void aConvictionChecksOfflineAndFailsWithAnyByteChanged() {
    for (Cheat cheat : Cheat.values()) {
      Model model = Model.honest(1);
      Conviction conviction =
          Conviction.of(cheat.commit(model), model, 1, model.genesis).forfeiting(1_000, "union");
      model.convictions.add(Merkle.leaf(conviction.toBytes()));
      Status status = model.status();
      Verdicts.assertEveryByteCounts(
          new Proven<>(conviction, 0, List.of()).toBytes(),
          bytes ->
              Conviction.verify(
                  Decoder.parse(bytes, in -> Proven.decode(in, Conviction::decode)),
                  status,
                  model.genesis));
    }
  }

  @Property(tries = 60, seed = "3")
  void mangledEvidenceIsJudgedOrRefusedButNeverCrashes(@ForAll long seed, @ForAll Cheat cheat) {
    Model model = Model.honest(seed);
    byte[] bytes = cheat.commit(model).toBytes();
    int refused = 0;
    for (int round = 0; round < 200; round++) {
      byte[] mangled =
          Arrays.copyOf(
              bytes, round % 4 == 0 ? 1 + model.random.nextInt(bytes.length + 9) : bytes.length);
      mangled[model.random.nextInt(round % 2 == 0 ? mangled.length : Math.min(8, mangled.length))] =
          (byte) model.random.nextInt();
      refused +=
          Verdicts.accepts(
                  () ->
                      Conviction.of(
                          Decoder.parse(mangled, Evidence::decode), model, 1, model.genesis))
              ? 0
              : 1;
    }
    assertThat(refused).isGreaterThan(150);
  }

  private static boolean convicts(Model model, Evidence evidence) {
    return Verdicts.accepts(() -> new Judge(model, model.genesis).judge(evidence));
  }
}
