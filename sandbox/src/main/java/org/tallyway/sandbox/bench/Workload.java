package org.tallyway.sandbox.bench;

import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.apache.commons.validator.routines.checkdigit.CheckDigitException;
import org.apache.commons.validator.routines.checkdigit.IBANCheckDigit;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;

/**
 * A run's decisions. Each is a function of its number, which its id carries, so that an answer can
 * be checked without anything having been kept.
 */
public final class Workload {

  /** One decision in ten goes to a busy account, and the busiest gets a tenth of those. */
  private static final int BUSY_ACCOUNTS = 1000;

  private static final int BUSY_PERCENT = 10;
  private static final int HOLD_PERCENT = 7;
  private static final int CLAWBACK_PERCENT = 3;
  private static final int MAX_AMOUNT_MINOR = 100_000;
  private static final long FIRST_ACCOUNT = 89_370_400_440_000_000L;
  private static final HexFormat HEX = HexFormat.of();
  private static final int NOISE_CHARS = 12;

  private final long seed;
  private final long run;
  private final int accounts;
  private final String runMark;
  private final List<String> banks;
  private final Predicate<String> wantedId;

  /** {@code run} is random, so that no two runs share an id whatever their seeds. */
  Workload(long seed, long run, int accounts, List<String> banks, Predicate<String> wantedId) {
    this.wantedId = wantedId;
    this.accounts = accounts;
    this.seed = new SplittableRandom(seed).nextLong();
    this.run = run;
    this.runMark = "-" + HEX.toHexDigits(run, NOISE_CHARS) + "-";
    this.banks = banks;
  }

  /** How a numbered account is written. */
  public static String account(int number) {
    String national = "3" + (FIRST_ACCOUNT + number);
    try {
      return "DE" + IBANCheckDigit.IBAN_CHECK_DIGIT.calculate("DE00" + national) + national;
    } catch (CheckDigitException impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  Decision decision(long number) {
    var random = new SplittableRandom(seed + number);
    int account =
        random.nextInt(100) < BUSY_PERCENT
            ? (int) Math.pow(BUSY_ACCOUNTS, random.nextDouble())
            : random.nextInt(accounts);
    int percent = random.nextInt(100);
    Kind kind =
        percent < CLAWBACK_PERCENT
            ? Kind.CLAWBACK
            : percent < CLAWBACK_PERCENT + HOLD_PERCENT ? Kind.HOLD : Kind.PAY;
    return new Decision(
        idOf(number),
        "w-" + account,
        kind,
        1 + random.nextInt(MAX_AMOUNT_MINOR),
        "EUR",
        banks.get(account % banks.size()),
        account(account),
        "week 1 trips",
        null,
        null);
  }

  /** The noise comes first, so that ids arrive in no order. */
  private String idOf(long number) {
    for (var noise = new SplittableRandom(run + number); ; ) {
      String id = HEX.toHexDigits(noise.nextLong(), NOISE_CHARS) + runMark + number;
      if (wantedId.test(id)) {
        return id;
      }
    }
  }

  /** The number in one of this run's ids, or empty for anyone else's. */
  OptionalLong numberOf(String id) {
    return id.startsWith(runMark, NOISE_CHARS)
        ? OptionalLong.of(Long.parseLong(id, NOISE_CHARS + runMark.length(), id.length(), 10))
        : OptionalLong.empty();
  }
}
