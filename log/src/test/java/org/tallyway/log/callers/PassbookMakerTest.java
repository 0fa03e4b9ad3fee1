package org.tallyway.log.callers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallyway.client.control.PassbookOrder;
import org.tallyway.client.statement.JointPassbook;
import org.tallyway.log.state.BankStanding;
import org.tallyway.log.state.Banks;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.AccountForm;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.http.Problem;
import org.tallyway.testkit.ReceiptPrinter;

class PassbookMakerTest {
  private static final String IBAN = "DE89370400440532013000";
  private static final Genesis GENESIS = new ReceiptPrinter(1).genesis();
  private static final BankKey OLD = new BankKey(new Hash(1, 0, 0, 0));
  private static final BankKey NEW = new BankKey(new Hash(2, 0, 0, 0));
  private static final Banks BANKS =
      new Banks(Map.of("old", OLD, "new", NEW), Map.of("old", BankStanding.RETIRED));

  private final PassbookMaker maker = new PassbookMaker(BANKS, List.of("old", "new"));

  @Test
  void anIbanIsCoveredAtEveryBankTheRetiredOnesToo() {
    JointPassbook made =
        maker.make(
            order(anywhere("de89 3704 0044 0532 0130 00"), at("new", "acct_1"), at("new", IBAN)));

    assertThat(made.parts())
        .containsExactly(OLD.passbook(IBAN), NEW.passbook(IBAN), NEW.passbook("acct_1"));
    assertThat(made.lacksOneOf(List.of("old", "new"))).isFalse();
    assertThat(made.lacksOneOf(List.of("old", "new", "newer"))).isTrue();
    assertThat(JointPassbook.parse(made.format(GENESIS), GENESIS)).isEqualTo(made);
  }

  @Test
  void anIbanThatIsAlsoNamedAtOneBankKeepsItsRun() {
    assertThat(maker.make(order(at("new", IBAN), anywhere(IBAN))).parts())
        .containsExactly(OLD.passbook(IBAN), NEW.passbook(IBAN));
  }

  @Test
  void noBeginningOfALinkPassesForAWholeOne() {
    String text = maker.make(order(anywhere(IBAN), at("old", "1234"))).format(GENESIS);

    assertThat(IntStream.range(0, text.length()).mapToObj(end -> text.substring(0, end)))
        .allSatisfy(
            cut ->
                assertThatThrownBy(() -> JointPassbook.parse(cut, GENESIS))
                    .isInstanceOf(InvalidException.class));
  }

  @Test
  void oneAccountAtOneBankIsThePassbookThatItsBankWouldMake() {
    assertThat(maker.make(order(at("new", IBAN))).format(GENESIS))
        .isEqualTo(NEW.passbook(IBAN).format(GENESIS));
  }

  @Test
  void aSlipGivesNoLink() {
    assertThatThrownBy(() -> maker.make(order(at("new", IBAN.replace("89", "98")))))
        .hasMessageContaining("check digits");
    assertThatThrownBy(() -> maker.make(order(anywhere("12345678"))))
        .hasMessageContaining("needs its bank");
    assertThatThrownBy(() -> maker.make(order(at("other", IBAN)))).hasMessageContaining("no bank");
    assertThatThrownBy(() -> maker.make(order())).hasMessageContaining("1 to 128");
  }

  @Test
  void anAccountThatItsBanksFormRulesOutIsAMisfit() {
    var key = new BankKey(NEW.secret(), AccountForm.matching("[0-9]{8}|acct_[a-z]+"));
    var strict = new PassbookMaker(new Banks(Map.of("new", key), Map.of()), List.of("new"));

    assertThat(
            strict.misfitsIn(
                order(
                    at("new", "0012 3456"),
                    at("new", "acct_abc"),
                    anywhere(IBAN),
                    at("new", "123456"))))
        .containsOnlyKeys(key.passbook("123456").tag());
  }

  @Test
  void aNodeThatLacksABanksKeyLeavesNothingOut() {
    var lacking = new PassbookMaker(BANKS, List.of("old", "new", "added"));

    assertThatThrownBy(() -> lacking.make(order(anywhere(IBAN))))
        .isInstanceOfSatisfying(
            Problem.class, problem -> assertThat(problem.status()).isEqualTo(503));
  }

  private static PassbookOrder order(PassbookOrder.Account... accounts) {
    return new PassbookOrder("w", List.of(accounts));
  }

  private static PassbookOrder.Account anywhere(String account) {
    return new PassbookOrder.Account(account, Optional.empty());
  }

  private static PassbookOrder.Account at(String bank, String account) {
    return new PassbookOrder.Account(account, Optional.of(bank));
  }
}
