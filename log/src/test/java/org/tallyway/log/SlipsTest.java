package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallyway.log.Rig.decision;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.log.DecisionResult.Issued;
import org.tallyway.client.log.DecisionResult.Refusal;
import org.tallyway.client.log.DecisionResult.Refused;
import org.tallyway.log.ids.IdKey;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Draft;
import org.tallyway.protocol.decision.AccountForm;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.Passbook;
import org.tallyway.protocol.receipt.Receipt;

class SlipsTest {
  private static final Decision HARD_SPACE = decision("a\u00A0");
  private static final Decision MISTYPED =
      Decision.of(
          "b", "w", Kind.PAY, 1, "EUR", Rig.BANK, "DE62370400440532013007", null, null, null);

  private final Rig rig = new Rig(1, 1);

  @Test
  void aSlipTakesNoSlotAndSparesItsNeighbour() {
    var results =
        rig.clock.await(rig.send(rig.node(1), List.of(decision("a"), HARD_SPACE, MISTYPED)));

    assertThat(results.getFirst()).isInstanceOf(Issued.class);
    assertThat(((Refused) results.get(1)).reason()).isEqualTo(Refusal.INVALID);
    assertThat(((Refused) results.get(1)).detail()).contains("U+00A0");
    assertThat(((Refused) results.get(2)).detail()).contains("check digits");
    rig.assertSealsMatchReceipts();
  }

  @Test
  void anIdThatWasIssuedUncheckedKeepsItsReceiptAtOnceAndUnderAnotherLeader() {
    List<Decision> old = List.of(HARD_SPACE, MISTYPED);
    byte[] unchecked = new Command.Issue(0, 0, old.stream().map(this::draft).toList()).toBytes();
    rig.clock.await(rig.node(0).core.lane().replica().submit(unchecked));

    var results = rig.clock.await(rig.send(rig.node(2), old));
    assertThat(results).allMatch(Issued.class::isInstance);
    rig.node(1).lead();
    rig.run(3);
    assertThat(rig.clock.await(rig.send(rig.node(0), old))).isEqualTo(results);
    assertThat(((Refused) rig.decide(decision(HARD_SPACE.id(), 2, 5))).reason())
        .isEqualTo(Refusal.ID_CONFLICT);
  }

  @Test
  void aBanksOwnFormKeepsLetterCaseAndChangesNoTagOrOldReceipt() {
    Receipt before = receipt(ask(to("old", "1Nv0FGQ9RKHgCVdK")));
    assertThat(before.open().account()).isEqualTo("1NV0FGQ9RKHGCVDK");
    assertThat(ask(to("new", "acct_1Nv0FGQ9RKHgCVdK"))).isInstanceOf(Refused.class);

    var key = new BankKey(rig.bankKey.secret(), AccountForm.matching("(acct_)?[A-Za-z0-9]{16}"));
    rig.nodes.forEach(node -> node.operator.updateBanks(Map.of(Rig.BANK, key)));

    assertThat(receipt(ask(to("old", "1Nv0FGQ9RKHgCVdK")))).isEqualTo(before);
    Receipt after = receipt(ask(to("next", "1Nv0FGQ9RKHgCVdK")));
    assertThat(after.open().account()).isEqualTo("1Nv0FGQ9RKHgCVdK");
    assertThat(after.publicPart().leaf().tag()).isEqualTo(before.publicPart().leaf().tag());
    assertThat(ask(to("new", "acct_1Nv0FGQ9RKHgCVdK"))).matches(RigEngine::isWithheld);
    assertThat(receipt(ask(to("newer", "acct_1Nv0FGQ9RKHgCVdK"))).open().account())
        .isEqualTo("acct_1Nv0FGQ9RKHgCVdK");
    assertThat(((Refused) ask(to("short", "acct_1Nv0"))).detail()).contains("must match");
    assertThat(((Refused) ask(to("next", "1nv0FGQ9RKHgCVdK"))).reason())
        .isEqualTo(Refusal.ID_CONFLICT);
  }

  private static Decision to(String id, String account) {
    return Decision.of(id, "w", Kind.PAY, 1, "EUR", Rig.BANK, account, null, null, null);
  }

  /** Past the rig, which expects each receipt to spell its account as it was sent. */
  private DecisionResult ask(Decision decision) {
    var answer = new CompletableFuture<List<DecisionResult>>();
    RigNode follower = rig.node(1);
    follower.decide(List.of(decision), answer::complete);
    return rig.clock.await(answer).getFirst();
  }

  private static Receipt receipt(DecisionResult result) {
    return Receipt.parse(((Issued) result).receipt());
  }

  private Draft draft(Decision decision) {
    Passbook passbook = rig.bankKey.passbook(decision.account());
    Body body = passbook.encrypt(decision).published();
    return new Draft(
        IdKey.of(Decision.hashOfId(decision.id())), passbook.tag(), body.commitment(), body);
  }
}
