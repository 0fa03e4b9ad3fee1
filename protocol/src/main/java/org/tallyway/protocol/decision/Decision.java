package org.tallyway.protocol.decision;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.Currency;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.crypto.Domain;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;

/**
 * One instruction from the payout engine. Every instance is well formed. {@link #of} makes one from
 * what an engine sent, and the log spells its account by the bank's {@link AccountForm}.
 */
public record Decision(
    String id,
    String worker,
    Kind kind,
    long amountMinor,
    String currency,
    String bank,
    String account,
    @Nullable String reason,
    @Nullable String payeeName,
    @Nullable String ref,
    Details details)
    implements Wire {
  public static final int MAX_ID_BYTES = 128;
  public static final int MAX_BANK_BYTES = 64;
  public static final int MAX_ACCOUNT_CHARS = 34;
  public static final int MAX_REASON_BYTES = 512;
  public static final int MAX_PAYEE_BYTES = 140;

  private static final int SECOND_VERSION = 2;
  private static final int MAX_TOKEN_CHARS = 128;
  private static final int USUAL_BYTES = 144;
  private static final int CURRENCY_CHARS = 3;
  private static final String ACCOUNT_RULE =
      "account must be 1 to 34 ASCII letters and digits or, where the bank has those, a token of up to 128 ASCII characters with no space";

  /** What a body holds beside the cipher's tag. Any decision of version 1 fits. */
  private static final int MAX_BYTES = Body.MAX_CIPHERTEXT_BYTES - 16;

  private static final String CURRENCY_RULE = "currency must be an ISO 4217 code, such as EUR";

  public Decision(
      String id,
      String worker,
      Kind kind,
      long amountMinor,
      String currency,
      String bank,
      String account,
      @Nullable String reason,
      @Nullable String payeeName,
      @Nullable String ref,
      Details details) {
    checkId(id);
    checkName("worker", worker, MAX_ID_BYTES);
    checkName("bank", bank, MAX_BANK_BYTES);
    require(
        amountMinor >= 1 && amountMinor <= Decoder.MAX_NUMBER,
        "amount_minor must be a whole number from 1 to 2^53 - 1");
    require(currency.length() == CURRENCY_CHARS && isCapitalsAndDigits(currency), CURRENCY_RULE);
    require(isToken(account), ACCOUNT_RULE);
    checkText("reason", reason, MAX_REASON_BYTES);
    checkText("payee_name", payeeName, MAX_PAYEE_BYTES);
    checkOptionalName("ref", ref, MAX_ID_BYTES);
    this.id = id;
    this.worker = worker;
    this.kind = kind;
    this.amountMinor = amountMinor;
    this.currency = currency;
    this.bank = bank;
    this.account = account;
    this.reason = reason;
    this.payeeName = payeeName;
    this.ref = ref;
    this.details = details;
    int excess = version() == VERSION ? 0 : toBytes().length - MAX_BYTES;
    if (excess > 0) {
      throw new InvalidException(
          "the decision's fields are %s bytes too long together; shorten reason".formatted(excess));
    }
  }

  /** With the fields and the accounts of version 1. */
  public Decision(
      String id,
      String worker,
      Kind kind,
      long amountMinor,
      String currency,
      String bank,
      String account,
      @Nullable String reason,
      @Nullable String payeeName,
      @Nullable String ref) {
    this(
        id,
        worker,
        kind,
        amountMinor,
        currency,
        bank,
        account,
        reason,
        payeeName,
        ref,
        Details.NONE);
    require(isAccount(account), ACCOUNT_RULE);
  }

  /** Also takes any spelling of the account, and refuses a currency that ISO 4217 lacks. */
  public static Decision of(
      String id,
      String worker,
      Kind kind,
      long amountMinor,
      String currency,
      String bank,
      String account,
      @Nullable String reason,
      @Nullable String payeeName,
      @Nullable String ref) {
    decimalsOf(currency);
    return new Decision(
        id,
        worker,
        kind,
        amountMinor,
        currency,
        bank,
        asTyped(account),
        reason,
        payeeName,
        ref,
        Details.NONE);
  }

  /** The same decision with these details. Refuses one that is then too long for the log. */
  public Decision with(Details given) {
    return new Decision(
        id, worker, kind, amountMinor, currency, bank, account, reason, payeeName, ref, given);
  }

  /** Whether it names another decision, by {@code ref} or {@code replaces}. */
  public boolean follows() {
    return ref != null || details.replaces() != null;
  }

  /** The ids that it names. */
  public List<String> namedIds() {
    return follows()
        ? Stream.concat(Stream.ofNullable(ref), Stream.ofNullable(details.replaces())).toList()
        : List.of();
  }

  /** The digits after the point in a currency's major unit. Refuses a code that is not money. */
  public static int decimalsOf(String currency) {
    int decimals;
    try {
      decimals = Currency.getInstance(currency).getDefaultFractionDigits();
    } catch (IllegalArgumentException unknown) {
      throw new InvalidException(CURRENCY_RULE);
    }
    require(decimals >= 0, CURRENCY_RULE);
    return decimals;
  }

  /** The same decision with its account in canonical form. */
  public Decision inCapitals() {
    String canonical = canonicalAccount(account);
    return canonical.equals(account)
        ? this
        : new Decision(
            id,
            worker,
            kind,
            amountMinor,
            currency,
            bank,
            canonical,
            reason,
            payeeName,
            ref,
            details);
  }

  /** Letter case counts at some banks, but never in an IBAN or an account with spaces. */
  private static String asTyped(String account) {
    String canonical = canonicalAccount(account);
    return canonical.equals(account) || account.indexOf(' ') >= 0 || Ibans.isValid(canonical)
        ? canonical
        : account;
  }

  /** The account without spaces and in capitals, so that it has one subject however it is typed. */
  public static String canonicalAccount(String account) {
    if (isToken(account)) {
      return account.toUpperCase(Locale.ROOT);
    }
    // ASCII is checked first: upper-casing turns some other letters into ASCII ones.
    require(account.chars().allMatch(c -> c < 0x80), ACCOUNT_RULE);
    String canonical = account.replace(" ", "").toUpperCase(Locale.ROOT);
    require(isAccount(canonical), ACCOUNT_RULE);
    return canonical;
  }

  /** Returns the id, unless no decision could have it. */
  public static String checkId(String id) {
    checkName("id", id, MAX_ID_BYTES);
    return id;
  }

  /** What the log's index knows an id by. It also picks the lane. */
  public static Hash hashOfId(String id) {
    return Domain.ID.hash(id.getBytes(UTF_8));
  }

  /** The lowest that can hold it, so that each decision has one encoding. */
  public int version() {
    return kind != Kind.RELEASE && details.equals(Details.NONE) && isAccount(account)
        ? VERSION
        : SECOND_VERSION;
  }

  /** Reads what {@link #toBytes} wrote, in either version. */
  public static Decision parse(byte[] bytes) {
    return Decoder.parseUpTo(SECOND_VERSION, bytes, in -> decodeVersion(in, bytes[0]));
  }

  private static Decision decodeVersion(Decoder in, int version) {
    var decision =
        new Decision(
            in.text(MAX_ID_BYTES),
            in.text(MAX_ID_BYTES),
            in.choice(Kind.values()),
            in.number(),
            in.text(CURRENCY_CHARS),
            in.text(MAX_BANK_BYTES),
            in.text(MAX_TOKEN_CHARS),
            in.optionalText(MAX_REASON_BYTES),
            in.optionalText(MAX_PAYEE_BYTES),
            in.optionalText(MAX_ID_BYTES),
            version == VERSION ? Details.NONE : Details.decode(in));
    require(decision.version() == version, "the decision is not in its own version");
    return decision;
  }

  @Override
  public byte[] toBytes() {
    return write(new Encoder(USUAL_BYTES)).toArray();
  }

  /** Adds what {@link #toBytes} gives. */
  public Encoder write(Encoder out) {
    int version = version();
    encode(out.u8(version), version);
    return out;
  }

  @Override
  public void encode(Encoder out) {
    encode(out, version());
  }

  private void encode(Encoder out, int version) {
    out.text(id)
        .text(worker)
        .choice(kind)
        .number(amountMinor)
        .text(currency)
        .text(bank)
        .text(account)
        .optionalText(reason)
        .optionalText(payeeName)
        .optionalText(ref);
    if (version == SECOND_VERSION) {
      out.put(details);
    }
  }

  /** Printable ASCII with no space, as a provider's name for a payee or an e-mail address is. */
  private static boolean isToken(String account) {
    return !account.isEmpty() && isPlain(account, MAX_TOKEN_CHARS) && account.indexOf(' ') < 0;
  }

  private static boolean isAccount(String account) {
    for (int i = 0; i < account.length(); i++) {
      char c = account.charAt(i);
      int small = c | ' ';
      if ((c < '0' || c > '9') && (small < 'a' || small > 'z') && c != '_') {
        return false;
      }
    }
    return !account.isEmpty() && account.length() <= MAX_ACCOUNT_CHARS;
  }

  private static boolean isCapitalsAndDigits(String text) {
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if ((c < 'A' || c > 'Z') && (c < '0' || c > '9')) {
        return false;
      }
    }
    return true;
  }

  /** Printable ASCII that is short enough needs no other check. */
  private static boolean isPlain(String text, int maxBytes) {
    int outside = maxBytes - text.length();
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      outside |= (c - ' ') | ('~' - c);
    }
    return outside >= 0;
  }

  static void checkOptionalName(String field, @Nullable String text, int maxBytes) {
    if (text != null) {
      checkName(field, text, maxBytes);
    }
  }

  private static void checkName(String field, String text, int maxBytes) {
    if (text.isEmpty()) {
      throw new InvalidException(field + " must not be empty");
    }
    if (isPlain(text, maxBytes)) {
      return;
    }
    checkText(field, text, maxBytes);
    for (int i = 0; i < text.length(); i++) {
      if (Character.isISOControl(text.charAt(i))) {
        throw new InvalidException(field + " must not hold control characters");
      }
    }
  }

  private static void checkText(String field, @Nullable String text, int maxBytes) {
    if (text == null || isPlain(text, maxBytes)) {
      return;
    }
    int bytes = 0;
    for (int i = 0; i < text.length(); ) {
      int c = text.codePointAt(i);
      // Half a surrogate pair has no UTF-8 form, and would be stored as a question mark.
      if (c >= Character.MIN_SURROGATE && c <= Character.MAX_SURROGATE) {
        throw new InvalidException(field + " must be valid Unicode");
      }
      bytes += c < 0x80 ? 1 : c < 0x800 ? 2 : c < 0x10000 ? 3 : 4;
      i += Character.charCount(c);
    }
    if (bytes > maxBytes) {
      throw new InvalidException(field + " must be at most " + maxBytes + " bytes of UTF-8");
    }
  }
}
