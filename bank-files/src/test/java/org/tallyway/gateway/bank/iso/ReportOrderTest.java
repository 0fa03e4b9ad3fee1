package org.tallyway.gateway.bank.iso;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallyway.gateway.bank.iso.BankSite.attempt;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallyway.gateway.bank.BankNews;
import org.tallyway.ledgerapi.Return;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.runtime.http.SameRelease;
import org.tallyway.testkit.Iso20022;

/**
 * A wage ends as the bank's last word on it says, whatever the order in which the reports are read,
 * and whenever the ledger gets to hear of them.
 */
@SuppressWarnings("NullAway.Init")
class ReportOrderTest {
  private static final List<String> WORDS =
      List.of("ACSC", "ACSC", "ACCC", "RJCT AC04", "RJCT AC04", "RJCT AC01", "file ACSC");

  @TempDir Path home;
  private BankSite site;
  private FileExchange gateway;

  @BeforeEach
  void open() throws IOException {
    site = new BankSite(home, new PaperRegister());
    gateway = site.gateway(0);
  }

  @Test
  void theOrderOfReadingChangesNothing() throws IOException {
    for (int seed = 0; seed < 200; seed++) {
      var random = new Random(seed);
      var story = new ArrayList<String>();
      boolean paid = true;
      for (int hour = 2 + random.nextInt(4); hour > 0; hour--) {
        String word = WORDS.get(random.nextInt(WORDS.size()));
        story.add(String.format(Locale.ROOT, "%02d %s", 20 - hour, word));
        paid = word.startsWith("file") ? paid : !word.startsWith("RJCT");
      }
      story.add(story.get(random.nextInt(story.size())));
      Collections.shuffle(story, random);

      var wage = new Wage(2 * seed + 1);
      for (String report : story) {
        wage.read(report);
        IntStream.range(0, random.nextInt(4)).forEach(_ -> wage.takeAStep(random));
      }
      wage.settleDown(random);

      assertThat(wage.outcome)
          .as("seed %s: %s", seed, story)
          .isIn(
              paid
                  ? List.of(PaymentOutcome.PAID)
                  : List.of(PaymentOutcome.RETURNED, PaymentOutcome.REJECTED));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "08 ACSC; 10 RJCT AC04, RETURNED",
    "10 RJCT AC04; 08 file ACSC, RETURNED",
    "10 RJCT AC04; 11 file ACSC, REJECTED",
    "11 ACSC; 10 RJCT AC04, PAID",
    "11 ACSC; 10 RJCT AM02, PAID",
    "10 ACSC; 10 RJCT AC04, IN_DOUBT",
    "10 file ACSC; 10 RJCT AC04, IN_DOUBT",
    "08 ACSC; 10 RJCT AM02, IN_DOUBT",
    "08 ACSC; 10 RJCT AC04; 11 ACSP, IN_DOUBT"
  })
  void reportsThatAreReadTogetherEndAWageOnlyIfTheirTimesTell(String story, PaymentOutcome outcome)
      throws IOException {
    var wage = new Wage(1);
    List.of(story.split("; ", -1)).forEach(wage::read);

    wage.enquire();

    assertThat(wage.outcome).as("with no moment of reading paid").isEqualTo(outcome);
    assertThat(gateway.openDisputes()).isOne();
  }

  @Test
  void beforeTheUpgradeIsFinishedWordsAreKeptAsTheEarlierReleaseReadsThem() throws IOException {
    SameRelease.usePrevious();
    try {
      var wage = new Wage(1);
      wage.read("08 ACSC");
      wage.read("10 RJCT AC04");
      assertThat(Folders.names(home.resolve("records/returns"), "*"))
          .containsExactly("TW3FA91C-0-1");
      wage.read("11 ACSC");
      assertThat(Folders.names(home.resolve("records/returns"), "*"))
          .containsExactly("TW3FA91C-0-1.undo");
    } finally {
      SameRelease.useNewest();
    }
  }

  /** The first of a file's two transfers, with a ledger that words take any time to reach. */
  private final class Wage implements BankNews {
    private final int slot;
    private final String file;
    private final List<Runnable> onTheirWay = new ArrayList<>();
    private final List<ReturnWord> heard = new ArrayList<>();
    private PaymentOutcome outcome = PaymentOutcome.IN_DOUBT;
    private boolean foundReturned;
    private boolean toldOfOne;
    private long lastTurn;

    Wage(int slot) throws IOException {
      this.slot = slot;
      file = site.send(gateway, slot, slot + 1);
      gateway.tellRejectionsTo(this);
      site.register.stillHeld.add(attempt(slot));
    }

    void read(String hourAndWord) {
      String report =
          hourAndWord.contains("file")
              ? Iso20022.report(file, "ACSC")
              : Iso20022.report(file, "", attempt(slot).reference() + hourAndWord.substring(2));
      site.deliver("next.xml", report.replace("T09:", "T" + hourAndWord.substring(0, 2) + ":"));
      gateway.collectReports();
    }

    void takeAStep(Random random) {
      switch (random.nextInt(4)) {
        case 0 -> enquire();
        case 1 -> tellOfLateExecutions();
        case 2 -> sendReturns();
        default -> deliver(random, 1);
      }
    }

    void settleDown(Random random) {
      for (int round = 0; round < 3; round++) {
        enquire();
        tellOfLateExecutions();
        sendReturns();
        deliver(random, onTheirWay.size());
      }
      assertThat(gateway.returnsBut(heard)).isEmpty();
    }

    void enquire() {
      if (outcome == PaymentOutcome.IN_DOUBT) {
        outcome =
            switch (BankSite.ask(gateway, slot).getFirst()) {
              case EXECUTED -> foundReturned ? PaymentOutcome.RETURNED : PaymentOutcome.PAID;
              case REJECTED -> PaymentOutcome.REJECTED;
              default -> PaymentOutcome.IN_DOUBT;
            };
      }
      if (outcome != PaymentOutcome.IN_DOUBT) {
        site.register.stillHeld.remove(attempt(slot));
      }
    }

    private void tellOfLateExecutions() {
      gateway.tellOfLateExecutions();
      if (site.register.executedLate.remove(attempt(slot)) && outcome == PaymentOutcome.REJECTED) {
        outcome = PaymentOutcome.PAID;
      }
    }

    private void sendReturns() {
      var words = gateway.returnsBut(heard);
      heard.clear();
      words.forEach((word, code) -> word.tell(this, code, () -> heard.add(word)));
    }

    private void deliver(Random random, int most) {
      for (int i = 0; i < most && !onTheirWay.isEmpty(); i++) {
        onTheirWay.remove(random.nextInt(onTheirWay.size())).run();
      }
    }

    @Override
    public void rejected(String reference, String code, String words) {}

    @Override
    public void foundReturned(String reference, Return.Extent extent, String code) {
      foundReturned = true;
    }

    /** The ledger takes only a bank's first return that has no turn. */
    @Override
    public void returned(String reference, Return.Extent extent, String code, Runnable done) {
      send(extent, () -> extent.equals(Return.UNDO) || !toldOfOne, () -> toldOfOne = true, done);
    }

    @Override
    public void returnedInTurn(
        String reference, Return.Extent extent, String code, long turn, Runnable done) {
      send(extent, () -> turn > lastTurn, () -> lastTurn = turn, done);
    }

    private void send(Return.Extent extent, BooleanSupplier counts, Runnable note, Runnable done) {
      onTheirWay.add(
          () -> {
            if (outcome == PaymentOutcome.IN_DOUBT) {
              return;
            }
            if (outcome != PaymentOutcome.REJECTED && counts.getAsBoolean()) {
              note.run();
              outcome = extent.equals(Return.UNDO) ? PaymentOutcome.PAID : PaymentOutcome.RETURNED;
            }
            done.run();
          });
    }
  }
}
