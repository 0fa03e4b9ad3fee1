package org.tallyway.gateway.bank.stripe;

import com.stripe.Stripe;
import com.stripe.StripeClient;
import com.stripe.exception.IdempotencyException;
import com.stripe.exception.StripeException;
import com.stripe.model.StripeError;
import com.stripe.net.RequestOptions;
import com.stripe.param.TransferCreateParams;
import com.stripe.service.V1Services;
import java.net.URI;
import java.time.Duration;
import java.util.HashSet;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.Fault;
import org.tallyway.gateway.bank.Transfer;
import org.tallyway.gateway.bank.keyed.HttpProvider;
import org.tallyway.gateway.bank.keyed.Provider;
import org.tallyway.gateway.bank.keyed.Word;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Response;

/**
 * Pays connected accounts from the platform's Stripe balance. A payment's reference is its
 * transfer's {@code transfer_group}. Stripe's library blocks, so each request has a virtual thread.
 */
public final class StripeProvider implements Provider {
  private static final Duration KEY_LIFE = Duration.ofHours(24);
  private static final Duration EVENT_LIFE = Duration.ofDays(30);

  private static final Pattern ACCOUNT = Pattern.compile("acct_[A-Za-z0-9]+");
  private static final Word IN_TEST_MODE =
      new Word.Denied("is in test mode with this key, and the option test_mode is not set", true);
  private static final Word NOT_IN_TEST_MODE =
      new Word.Denied("has a live key, and the option test_mode is set", true);
  private static final Word INVALID_KEY = new Word.Denied("does not know the key", true);

  /** Stripe has no code of its own for a payee whose balance cannot cover a reversal. */
  private static final String PAYEE_IS_SHORT = "payee_balance_insufficient";

  /** Stripe counts these in other units than ISO 4217 does. */
  private static final Set<String> OTHER_UNITS = Set.of("ISK", "MGA", "UGX");

  static {
    Stripe.enableTelemetry = false;
  }

  /**
   * @param testMode whether a transfer in Stripe's test mode, which moves no money, counts as paid
   * @param neverResent see {@link Provider#isNeverResent}
   * @param payeeCodes those that the settings declare to be about the payee
   */
  public record Options(boolean testMode, boolean neverResent, Set<String> payeeCodes) {
    public Options(boolean testMode, boolean neverResent) {
      this(testMode, neverResent, Set.of());
    }
  }

  private interface Call<T> {
    T make(V1Services stripe) throws StripeException;
  }

  private final HttpClient http;
  private final URI url;
  private final Supplier<String> rail;
  private final Supplier<Optional<String>> railAlias;
  private final Supplier<String> secretKey;

  private final Predicate<String> isInvalid;
  private final boolean testMode;
  private final boolean neverResent;
  private final Set<String> payeeCodes;
  private final Reversals recent;
  private final Reversals all;
  private final UnusedLookUps unused;

  /** The last key that Stripe has shown to be a test key. No more transfers are sent with it. */
  private volatile String testKey = "";

  /**
   * @param rail see {@link StripeAccount}
   * @param isInvalid of a secret key, with which no transfer is then sent
   */
  public StripeProvider(
      HttpClient http,
      URI url,
      Supplier<String> rail,
      Supplier<Optional<String>> railAlias,
      Supplier<String> secretKey,
      Predicate<String> isInvalid,
      Options options) {
    this.isInvalid = isInvalid;
    testMode = options.testMode();
    neverResent = options.neverResent();
    payeeCodes = new HashSet<>(options.payeeCodes());
    payeeCodes.add(PAYEE_IS_SHORT);
    recent = new Reversals(testMode);
    all = new Reversals(testMode);
    unused = new UnusedLookUps(http.loop());
    this.http = http;
    this.url = URI.create(url.toString().replaceAll("/$", ""));
    this.rail = rail;
    this.railAlias = railAlias;
    this.secretKey = secretKey;
  }

  @Override
  public Terms terms() {
    return new Terms(rail.get(), Set.of(Kind.PAY), KEY_LIFE, payeeCodes);
  }

  @Override
  public boolean reversesPayments() {
    return true;
  }

  @Override
  public Optional<String> railAlias() {
    return railAlias.get();
  }

  @Override
  public boolean isNeverResent() {
    return neverResent;
  }

  @Override
  public Optional<String> obstacleTo(Decision decision) {
    if (!ACCOUNT.matcher(decision.account()).matches()) {
      return Optional.of("the account is not a Stripe account's id");
    }
    return OTHER_UNITS.contains(decision.currency())
        ? Optional.of("Stripe counts " + decision.currency() + " in other units")
        : Optional.empty();
  }

  @Override
  public void send(Transfer transfer, BooleanSupplier mayLeave, Consumer<Word> done) {
    Decision decision = transfer.decision();
    String reference = transfer.attempt().reference();
    TransferCreateParams params =
        TransferCreateParams.builder()
            .setAmount(decision.amountMinor())
            .setCurrency(decision.currency().toLowerCase(Locale.ROOT))
            .setDestination(decision.account())
            .setDescription(transfer.text())
            .setTransferGroup(reference)
            .putMetadata(TransferGroup.ATTEMPT, transfer.attempt().numberInHex())
            .build();
    RequestOptions key =
        RequestOptions.builder().setIdempotencyKey(Provider.keyOf(transfer.attempt())).build();
    String secret = secretKey.get();
    if (isInvalid.test(secret)) {
      http.loop().execute(() -> done.accept(INVALID_KEY));
      return;
    }
    if (testMode ? secret.contains("_live_") : secret.equals(testKey)) {
      http.loop().execute(() -> done.accept(testMode ? NOT_IN_TEST_MODE : IN_TEST_MODE));
      return;
    }
    if (decision.kind() == Kind.CLAWBACK) {
      clawBack(secret, transfer, key, mayLeave, done);
      return;
    }
    call(
        secret,
        stripe -> wordOf(stripe.transfers().create(params, key)),
        mayLeave,
        word -> {
          testKey = word.equals(IN_TEST_MODE) ? secret : testKey;
          done.accept(word);
        },
        done);
  }

  private void clawBack(
      String secret,
      Transfer clawBack,
      RequestOptions key,
      BooleanSupplier mayLeave,
      Consumer<Word> done) {
    String reference = clawBack.attempt().reference();
    Optional<TransferGroup> shown = unused.take(reference);
    if (shown.isPresent()) {
      http.loop().execute(() -> reverse(secret, clawBack, shown.get(), key, mayLeave, done));
      return;
    }
    call(
        secret,
        stripe -> TransferGroup.read(stripe, clawBack.reverses()),
        () -> true,
        group -> {
          if (!group.originals().isEmpty() && !mayLeave.getAsBoolean()) {
            unused.keep(reference, group);
          }
          reverse(secret, clawBack, group, key, mayLeave, done);
        },
        word -> done.accept(ofUnsentReversal(word)));
  }

  /** Its look-up has failed, so no copy of the reversal has left. */
  private static Word ofUnsentReversal(Word failure) {
    return switch (failure) {
      case Word.Denied _ -> new Word.LookUpDenied();
      case Word.Limited limited -> new Word.Limited(limited.pause(), true);
      default -> new Word.NotTaken("did not show the transfer to reverse", true);
    };
  }

  @Override
  public int requestsToSend(Transfer transfer) {
    return transfer.decision().kind() == Kind.CLAWBACK ? 2 : 1;
  }

  /** A reversal cannot be looked up by its own reference, so a resend looks for it first. */
  private void reverse(
      String secret,
      Transfer clawBack,
      TransferGroup group,
      RequestOptions key,
      BooleanSupplier mayLeave,
      Consumer<Word> done) {
    if (group.originals().isEmpty()) {
      done.accept(
          new Word.Refused(
              "resource_missing",
              "This account has no transfer for " + clawBack.reverses() + ".",
              false));
      return;
    }
    com.stripe.model.Transfer paid = group.originals().getLast();
    if (wordOf(paid).equals(IN_TEST_MODE)) {
      done.accept(IN_TEST_MODE);
    } else if (OwnReversals.shows(paid, clawBack.attempt())) {
      done.accept(new Word.Executed());
    } else {
      var params =
          OwnReversals.of(clawBack.attempt(), clawBack.decision().amountMinor(), clawBack.text());
      this.<Word>call(
          secret,
          stripe ->
              "transfer_reversal"
                      .equals(
                          stripe
                              .transfers()
                              .reversals()
                              .create(paid.getId(), params, key)
                              .getObject())
                  ? new Word.Executed()
                  : new Word.Unknown("answered with something other than a reversal"),
          mayLeave,
          done,
          word ->
              done.accept(
                  word instanceof Word.Refused(String code, String words, boolean kept)
                          && isShortage(code, words)
                      ? new Word.Rejected(PAYEE_IS_SHORT, words, kept)
                      : word));
    }
  }

  /** This refusal may come in words alone. Left to wait, ten would pause every payment. */
  private static boolean isShortage(String code, String words) {
    Fault fault = Fault.of(code);
    return fault == Fault.FUNDS || (fault == Fault.UNKNOWN && words.contains("sufficient funds"));
  }

  @Override
  public void lookUp(Attempt attempt, Consumer<Word> done) {
    call(
        secretKey.get(),
        stripe -> wordOf(attempt, TransferGroup.read(stripe, attempt.reference())),
        () -> true,
        done,
        // A look-up that is refused says nothing of the payment.
        word -> done.accept(ofQuestion(word)));
  }

  @Override
  public void lookUpReversal(Attempt attempt, String reverses, Consumer<Word> done) {
    Consumer<Word> failed = word -> done.accept(ofQuestion(word));
    call(
        secretKey.get(),
        stripe -> TransferGroup.read(stripe, reverses),
        () -> true,
        group -> {
          if (group.originals().isEmpty()) {
            done.accept(new Word.NotFound());
            return;
          }
          com.stripe.model.Transfer paid = group.originals().getLast();
          if (wordOf(paid).equals(IN_TEST_MODE)) {
            done.accept(IN_TEST_MODE);
          } else if (OwnReversals.shows(paid, attempt)) {
            done.accept(new Word.Executed());
          } else if (OwnReversals.areAllShown(paid)) {
            done.accept(new Word.NotFound());
          } else {
            call(
                secretKey.get(),
                stripe -> OwnReversals.seek(stripe, paid, attempt),
                () -> true,
                done,
                failed);
          }
        },
        failed);
  }

  /** A page of events takes several calls, each with the same cursor. */
  @Override
  public boolean cursorsNamePages() {
    return false;
  }

  @Override
  public void returns(String cursor, Consumer<Returns> done, Consumer<Word> failed) {
    list(stripe -> recent.recent(stripe, cursor), done, failed);
  }

  @Override
  public Optional<Duration> returnsListedFor() {
    return Optional.of(EVENT_LIFE);
  }

  @Override
  public void allReturns(String cursor, Consumer<Returns> done, Consumer<Word> failed) {
    list(stripe -> all.all(stripe, cursor), done, failed);
  }

  private void list(Call<Returns> call, Consumer<Returns> done, Consumer<Word> failed) {
    call(secretKey.get(), call, () -> true, done, word -> failed.accept(ofQuestion(word)));
  }

  private Word wordOf(Attempt attempt, TransferGroup group) {
    return group
        .of(attempt.numberInHex())
        .map(this::wordOf)
        .orElse(
            group.isEmpty()
                ? new Word.NotFound()
                : new Word.Unknown("has another attempt's transfer for " + attempt.reference()));
  }

  /** A transfer that is reversed only in part, or perhaps by a claw-back, was still paid. */
  private Word wordOf(com.stripe.model.Transfer transfer) {
    if (!"transfer".equals(transfer.getObject())) {
      return new Word.Unknown("answered with something other than a transfer");
    }
    if (!testMode && Boolean.FALSE.equals(transfer.getLivemode())) {
      return IN_TEST_MODE;
    }
    return Boolean.TRUE.equals(transfer.getReversed())
            && OwnReversals.areAllShown(transfer)
            && OwnReversals.minorAmong(OwnReversals.shownBy(transfer)) == 0
        ? new Word.Returned()
        : new Word.Executed();
  }

  private static Word ofQuestion(Word failure) {
    return failure instanceof Word.Refused ? new Word.Unrecognised("refused a look-up") : failure;
  }

  private <T> void call(
      String key, Call<T> call, BooleanSupplier mayLeave, Consumer<T> done, Consumer<Word> failed) {
    var transport = new OneRequest(http, url, mayLeave);
    Thread.startVirtualThread(
        () -> {
          try {
            T answer =
                call.make(
                    StripeClient.builder()
                        .setApiKey(key)
                        .setApiBase(url.toString())
                        // A retry would skip the rate limit, and hide a first try that was
                        // executed.
                        .setMaxNetworkRetries(0)
                        .setHttpClient(transport)
                        .build()
                        .v1());
            http.loop().execute(() -> done.accept(answer));
          } catch (StripeException | RuntimeException failure) {
            Word word = failureOf(failure, transport.result());
            http.loop().execute(() -> failed.accept(word));
          }
        });
  }

  /** Stripe keeps only some refusals under their keys, and shows which by replaying them. */
  private Word failureOf(Exception failure, HttpResult result) {
    if (failure instanceof IdempotencyException) {
      return new Word.Unknown("has another request under this key");
    }
    if (!(result instanceof HttpResult.Answered(Response response)
        && failure instanceof StripeException refusal
        && refusal.getStripeError() != null)) {
      return HttpProvider.failureOf(result, http.loop().utcMillis());
    }
    StripeError error = refusal.getStripeError();
    int status = response.status();
    String code = Objects.requireNonNullElse(error.getCode(), "");
    boolean kept = "true".equals(response.header("idempotent-replayed"));
    if (status == 429 && code.equals("lock_timeout")) {
      return new Word.Locked();
    }
    if (status >= 500 && kept) {
      return new Word.KeptFailure();
    }
    // A 402 is a valid request that failed. An api_error is Stripe's own, whatever its status.
    boolean refused =
        switch (Objects.requireNonNullElse(error.getType(), "")) {
          case "invalid_request_error", "card_error" -> true;
          default -> Fault.of(code) == Fault.FUNDS;
        };
    return refused && (status == 400 || status == 402)
        ? new Word.Refused(code, Objects.requireNonNullElse(error.getMessage(), ""), kept)
        : HttpProvider.failureOf(result, http.loop().utcMillis());
  }
}
