package org.tallyway.gateway;

import static org.tallyway.gateway.Declarations.IDEMPOTENCY_KEY;
import static org.tallyway.gateway.Declarations.NEVER_RESENT;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.gateway.bank.Bank;
import org.tallyway.gateway.bank.BankAdapter;
import org.tallyway.gateway.bank.BankNews;
import org.tallyway.gateway.bank.Capacity;
import org.tallyway.gateway.bank.HttpBank;
import org.tallyway.gateway.bank.NewsToLedger;
import org.tallyway.gateway.bank.Places;
import org.tallyway.gateway.bank.RecentRejections;
import org.tallyway.gateway.bank.Refusals;
import org.tallyway.gateway.bank.RequestPacer;
import org.tallyway.gateway.bank.SharedPlaces;
import org.tallyway.gateway.bank.iso.Debtor;
import org.tallyway.gateway.bank.iso.DebtorAddress;
import org.tallyway.gateway.bank.iso.FileBank;
import org.tallyway.gateway.bank.iso.FileExchange;
import org.tallyway.gateway.bank.iso.Identifiers;
import org.tallyway.gateway.bank.iso.LedgerRegister;
import org.tallyway.gateway.bank.iso.Share;
import org.tallyway.gateway.bank.iso.ShareClock;
import org.tallyway.gateway.bank.keyed.HttpProvider;
import org.tallyway.gateway.bank.keyed.KeyedBank;
import org.tallyway.gateway.bank.keyed.Provider;
import org.tallyway.gateway.bank.keyed.ReadLimits;
import org.tallyway.gateway.bank.keyed.Standing;
import org.tallyway.gateway.bank.mirror.Awaited;
import org.tallyway.gateway.bank.mirror.MirrorProvider;
import org.tallyway.gateway.bank.stripe.StripeAccount;
import org.tallyway.gateway.bank.stripe.StripeLimits;
import org.tallyway.gateway.bank.stripe.StripeProvider;
import org.tallyway.gateway.doubt.AmountCheck;
import org.tallyway.gateway.doubt.CheckedParts;
import org.tallyway.ledgerapi.LedgerApi;
import org.tallyway.ledgerapi.LedgerClient;
import org.tallyway.ledgerapi.RateShare;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.NodeContext;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.config.BankSettings;
import org.tallyway.runtime.config.ConfigException;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Tokens;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.flow.Greeter;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;

/** Builds the adapter that each bank's settings name. */
final class BankAdapters {
  /** Makes a bank's adapter for one of the process's loops. */
  interface Factory {
    Bank on(Loop loop);
  }

  private static final int DEFAULT_REQUESTS = 1024;

  /** A mirror asks in lists, so these take a few requests. */
  private static final int MIRROR_QUESTIONS = 8192;

  private static final int SANDBOX_REQUESTS_ON_LOOP = 4096;

  /**
   * Without HTTP/2, all gateways together could use up the sockets of the sandbox's one process.
   */
  private static final int SANDBOX_CONNECTIONS_BY_ALL = 12_000;

  private final Map<Loop, HttpClient> sandboxClients = new HashMap<>();
  private static final String KEY_LIFE = "key_life_seconds";

  /**
   * Spares the first transfer after a quiet spell its handshake. It is off because a transfer that
   * crosses the bank's own close is left in doubt. Set it for a bank that states how long it keeps
   * an idle connection (journal/starting-fast.md).
   */
  private static final String KEEP_OPEN = "keep_open_seconds";

  /**
   * Lets waiting requests share a few connections. It is off because one close then leaves many in
   * doubt. Set it for a bank with fences that limits connections
   * (journal/waiting-without-connections.md).
   */
  private static final String HTTP2 = "http2";

  private static final int LONGEST_KEEP_OPEN_SECONDS = 3600;

  /**
   * Lets transfers in Stripe's test mode count as paid. It is off because they move no money. Set
   * it to try a deployment out (journal/whose-fault.md).
   */
  private static final String TEST_MODE = "test_mode";

  /**
   * Asks a file bank for SEPA Instant, so that money arrives in seconds. It is off because a bank
   * may reject such files or charge more. Set it if your contract has it (journal/file-rail.md).
   */
  private static final String SEPA_INSTANT = "sepa_instant";

  private static final String RATE = "requests_per_second";
  private static final int LONGEST_KEY_LIFE_SECONDS = 365 * 24 * 3600;

  private record Listed(Trust trust, int gateways) {
    Listed(Trust trust) {
      this(trust, trust.nodes(Role.GATEWAY).size());
    }
  }

  private volatile Listed listed;
  private final int loops;
  private final LedgerApi ledger;
  private final RecentRejections rejections;
  private final Supplier<OptionalLong> boardUtcMillis;
  private final Map<String, FileExchange> exchanges = new HashMap<>();
  private final Map<String, FileBank> fileBanks = new ConcurrentHashMap<>();
  private final Map<String, BankNews> newsByBank = new HashMap<>();
  private final CompletableFuture<AmountCheck> amounts = new CompletableFuture<>();
  private final CompletableFuture<Function<String, CompletableFuture<Optional<String>>>> reversals =
      amounts.thenApply(AmountCheck::reversals);
  private final NodeContext context;
  private final Map<Path, Supplier<Tokens>> tokenFiles = new HashMap<>();

  BankAdapters(
      NodeContext context,
      int loops,
      LedgerClient ledger,
      Supplier<OptionalLong> boardUtcMillis,
      RecentRejections rejections) {
    this.boardUtcMillis = boardUtcMillis;
    this.loops = loops;
    this.context = context;
    this.rejections = rejections;
    this.ledger = ledger;
    listed = new Listed(context.trust());
  }

  /** Reads a bank's settings, or throws the {@link ConfigException} that says what is wrong. */
  Factory of(BankSettings bank) {
    Factory factory = factoryOf(BankOptions.checked(bank));
    gauge(
        bank,
        "tallyway_gateway_bank_disputes",
        "Notes in the attention folder, as on a transfer that was called both settled and rejected.",
        FileExchange::openDisputes);
    gauge(
        bank,
        "tallyway_gateway_bank_unread_reports",
        "Files in the bank's inbox that cannot be taken in.",
        FileExchange::unreadReports);
    gauge(
        bank,
        "tallyway_gateway_bank_name_mismatches",
        "Files with a payee whose name the bank has found not to match the account.",
        FileExchange::mismatchNotes);
    return factory;
  }

  /** It reads zero at a bank that takes no files. */
  private void gauge(
      BankSettings bank, String name, String help, ToIntFunction<FileExchange> read) {
    FileExchange exchange = exchanges.get(bank.name());
    IntSupplier value = () -> exchange == null ? 0 : read.applyAsInt(exchange);
    context.metrics().gauge(name, help, value::getAsInt, "bank", bank.name());
  }

  /** See {@link Declarations#lackingIn}. */
  Optional<String> lackingIn(BankSettings bank) {
    return Declarations.lackingIn(bank, now());
  }

  private Instant now() {
    return Instant.ofEpochMilli(context.loop().utcMillis());
  }

  /** The adapter, on the first loop, of a bank that takes files. Any thread may ask. */
  Optional<FileBank> fileBank(String name) {
    return Optional.ofNullable(fileBanks.get(name));
  }

  private BankNews newsOf(BankSettings bank) {
    return newsByBank.computeIfAbsent(
        bank.name(),
        name -> {
          var checked =
              new CheckedParts(
                  new NewsToLedger(
                      name, context.loop(), ledger, context.trust().genesis(), rejections),
                  amounts);
          context.reportConcerns(checked::concerns);
          return checked;
        });
  }

  /** No part of a payment is recorded as returned until this is called. */
  void checkAmountsBy(AmountCheck check) {
    amounts.complete(check);
  }

  private Factory factoryOf(BankSettings bank) {
    BankNews news = newsOf(bank);
    return switch (bank.adapter()) {
      case "sandbox_keys" ->
          overHttp(
              bank,
              new Provider.Terms(
                  "sandbox keys", kinds(bank), keyLife(bank), Declarations.payeeCodes(bank)),
              isSet(bank, NEVER_RESENT),
              SANDBOX_REQUESTS_ON_LOOP * loops,
              loop -> sandboxClient(loop, url(bank)));
      case "http_keys" ->
          overHttp(
              bank,
              new Provider.Terms(
                  "keys " + rail(bank), kinds(bank), keyLife(bank), Declarations.payeeCodes(bank)),
              isSet(bank, NEVER_RESENT),
              DEFAULT_REQUESTS,
              loop -> outside(bank, loop));
      case MirrorRule.ADAPTER -> {
        URI url = url(bank);
        Supplier<String> token = token(bank);
        Set<Kind> kinds = bank.options().containsKey("kinds") ? kinds(bank) : Set.of(Kind.PAY);
        var keyed = new Keyed(bank, MIRROR_QUESTIONS, ReadLimits.none());
        var decisions = amounts.thenApply(AmountCheck::decisions);
        var awaited = new Awaited(reference -> decisions.thenCompose(log -> log.apply(reference)));
        yield loop ->
            keyed.bank(
                loop,
                new MirrorProvider(outside(bank, loop), url, bank.name(), token, kinds, awaited));
      }
      case "stripe" -> {
        URI url = url(bank);
        int atOnce = requestsAtOnce(bank, loops * StripeLimits.transfersOnLoop(gateways(), loops));
        var keyed =
            new Keyed(
                bank,
                atOnce,
                bank.options().containsKey("requests_at_once")
                    ? StripeLimits.onReads(() -> atOnce, this::gateways, place())
                    : StripeLimits.shared(ledger, bank.name(), this::gateways, place()));
        var options =
            new StripeProvider.Options(
                isSet(bank, TEST_MODE), isSet(bank, NEVER_RESENT), Declarations.payeeCodes(bank));
        var account =
            new StripeAccount(
                outside(bank, context.loop()),
                url,
                bank.name(),
                "stripe " + rail(bank),
                token(bank));
        yield loop ->
            keyed.bank(
                loop,
                new StripeProvider(
                    outside(bank, loop),
                    url,
                    account::rail,
                    account::railOfKey,
                    account::key,
                    account::isInvalid,
                    options));
      }
      case "sandbox" -> {
        HttpBank.Terms terms = httpTerms(bank, "sandbox");
        Capacity capacity = capacity(bank, SANDBOX_REQUESTS_ON_LOOP * loops);
        RequestPacer requestPacer = pacer(bank);
        var refusals = new Refusals(bank.name());
        SharedPlaces places = placesOfLoops(bank);
        yield loop ->
            new HttpBank(
                sandboxClient(loop, terms.url()),
                terms,
                capacity,
                places,
                requestPacer,
                news,
                refusals);
      }
      case "http" -> {
        HttpBank.Terms terms = httpTerms(bank, rail(bank));
        Capacity capacity = capacity(bank, DEFAULT_REQUESTS, usualList(bank, terms));
        Optional<Duration> idle = idleLife(bank);
        var serial =
            HttpClient.Settings.DEFAULT
                .withMaxIdle(idle.orElse(HttpClient.Settings.DEFAULT.maxIdle()))
                .withConnections(capacity.requests() + HttpBank.SPARE_CONNECTIONS);
        var fenced = isSet(bank, HTTP2) ? serial.multiplexed().readingOnBeat() : serial;
        var settings = terms.fences() ? fenced : serial.resettingOnClose();
        RequestPacer requestPacer = pacer(bank);
        var refusals = new Refusals(bank.name());
        SharedPlaces places = placesOfLoops(bank);
        yield loop -> {
          var opened =
              new HttpBank(
                  HttpClient.open(loop, settings),
                  terms,
                  capacity,
                  places,
                  requestPacer,
                  news,
                  refusals);
          idle.map(life -> life.dividedBy(2))
              .ifPresent(
                  period -> new Greeter(period, period).start(loop, () -> true, opened::probe));
          return opened;
        };
      }
      case "iso20022" -> {
        FileExchange exchange = exchange(bank);
        Executor worker = context.newWorker("files-" + bank.name());
        var keeper = new FileBank(bank.name(), context.loop(), worker, exchange, boardUtcMillis);
        fileBanks.put(bank.name(), keeper);
        context.loop().execute(keeper::startRounds);
        exchange.tellRejectionsTo(news);
        context.loop().execute(() -> keeper.startTellingOfReturns(news));
        exchanges.put(bank.name(), exchange);
        context.reportConcerns(() -> exchange.concerns(bank.name()));
        yield loop -> new FileBank(bank.name(), loop, worker, exchange, boardUtcMillis);
      }
      default -> {
        BankAdapter adapter = fromJar(bank);
        var keyed = new Keyed(bank);
        yield loop ->
            adapter.open(
                new BankAdapter.Setup(
                    bank,
                    context.config().resolve("."),
                    loop,
                    outside(bank, loop),
                    news,
                    provider -> keyed.bank(loop, provider)));
      }
    };
  }

  private BankAdapter fromJar(BankSettings bank) {
    if (!bank.options().containsKey("jar")) {
      throw wrong(
          bank,
          "adapter",
          "there is no such adapter",
          "Use http, http_keys, iso20022, stripe, mirror or sandbox, or name its jar in options.jar.");
    }
    Path jar = context.config().resolve(bank.option("jar"));
    try {
      return AdapterJar.load(jar, bank.adapter());
    } catch (IOException unusable) {
      throw wrong(
          bank,
          "options.jar",
          String.valueOf(unusable.getMessage()),
          "See docs/bank-protocols.md on writing an adapter.");
    }
  }

  private Factory overHttp(
      BankSettings bank,
      Provider.Terms terms,
      boolean neverResent,
      int usualRequests,
      Function<Loop, HttpClient> http) {
    URI url = url(bank);
    Supplier<String> token = token(bank);
    var keyed = new Keyed(bank, usualRequests, ReadLimits.among(this::gateways, place()));
    return loop ->
        keyed.bank(
            loop, new HttpProvider(http.apply(loop), url, bank.name(), token, terms, neverResent));
  }

  /** What the loops of one bank with keys share. */
  private final class Keyed {
    private final Standing standing;
    private final int requests;

    Keyed(BankSettings bank) {
      this(bank, DEFAULT_REQUESTS, ReadLimits.none());
    }

    Keyed(BankSettings bank, int usualRequests, ReadLimits reads) {
      ReadLimits limits = reads.atMost(requestsAtOnce(bank, usualRequests));
      standing = new Standing(bank.name(), newsOf(bank), pacer(bank), limits, boardUtcMillis);
      requests = capacity(bank, usualRequests).requests();
    }

    Bank bank(Loop loop, Provider provider) {
      var bank =
          new KeyedBank(
              loop,
              provider,
              standing,
              requests,
              reference -> reversals.thenCompose(log -> log.apply(reference)));
      if (loop.equals(context.loop())) {
        loop.execute(bank::followReturns);
        loop.execute(bank::checkRights);
      }
      return bank;
    }
  }

  /** Each look-up takes a connection too. */
  private HttpClient outside(BankSettings bank, Loop loop) {
    return HttpClient.open(
        loop,
        HttpClient.Settings.DEFAULT
            .resettingOnClose()
            .withConnections(2 * capacity(bank, DEFAULT_REQUESTS).requests()));
  }

  private RequestPacer pacer(BankSettings bank) {
    long now = context.loop().nanoTime();
    if (!bank.options().containsKey(RATE)) {
      return new RequestPacer(() -> Double.POSITIVE_INFINITY, now);
    }
    int limit = count(bank, RATE, 1, 1_000_000);
    return new RequestPacer(
        new RateShare(context.loop(), bank.name(), limit, this::gateways, ledger::borrowRate), now);
  }

  private int place() {
    return context.trust().nodes(Role.GATEWAY).stream()
        .map(Node::name)
        .toList()
        .indexOf(context.config().name());
  }

  @SuppressWarnings("ReferenceEquality") // Asked for each request, and a reload makes a new one.
  private int gateways() {
    Listed known = listed;
    if (known.trust() != context.trust()) {
      known = new Listed(context.trust());
      listed = known;
    }
    return known.gateways();
  }

  /**
   * Saves the first transfer after a quiet spell its handshake. It is off unless set, since only
   * the bank can say how long it keeps a connection, and a transfer that crosses its close is left
   * in doubt. See journal/starting-fast.md.
   */
  private static Optional<Duration> idleLife(BankSettings bank) {
    return bank.options().containsKey(KEEP_OPEN)
        ? Optional.of(Duration.ofSeconds(count(bank, KEEP_OPEN, 1, LONGEST_KEEP_OPEN_SECONDS)))
        : Optional.empty();
  }

  private static Duration keyLife(BankSettings bank) {
    var _ = bank.option(KEY_LIFE);
    return Duration.ofSeconds(count(bank, KEY_LIFE, 1, LONGEST_KEY_LIFE_SECONDS));
  }

  private static String rail(BankSettings bank) {
    return bank.options().getOrDefault("rail", bank.option("url"));
  }

  private static int requestsAtOnce(BankSettings bank, int usual) {
    return count(bank, "requests_at_once", usual, 1_000_000);
  }

  /** Each loop's share is one at least, so they must take turns if the bank allows fewer. */
  private SharedPlaces placesOfLoops(BankSettings bank) {
    int atOnce = requestsAtOnce(bank, loops);
    return atOnce < loops
        ? new Places(() -> atOnce, SharedPlaces.NOT_NEEDED)
        : SharedPlaces.NOT_NEEDED;
  }

  /** One loop's share of what the bank allows a gateway. */
  private Capacity capacity(BankSettings bank, int usualRequests) {
    return capacity(bank, usualRequests, Capacity.LONGEST_LIST);
  }

  private Capacity capacity(BankSettings bank, int usualRequests, int usualList) {
    return new Capacity(
        Math.max(1, requestsAtOnce(bank, usualRequests) / loops),
        count(bank, "transfers_in_request", usualList, Capacity.LONGEST_LIST));
  }

  /**
   * A worker chooses their own name, and must not be able to put a whole list in doubt with it.
   * Under a limit on requests, single transfers would make a payday last days.
   */
  static int usualList(BankSettings bank, HttpBank.Terms terms) {
    boolean isLimited =
        bank.options().containsKey(RATE)
            || requestsAtOnce(bank, DEFAULT_REQUESTS) < DEFAULT_REQUESTS;
    return terms.freesRefusedLists() || isLimited ? Capacity.LONGEST_LIST : 1;
  }

  /** The sandbox's banks share a process, and so each loop's connections to it. */
  private HttpClient sandboxClient(Loop loop, URI url) {
    int share = SANDBOX_CONNECTIONS_BY_ALL / (context.trust().nodes(Role.GATEWAY).size() * loops);
    var settings = HttpClient.Settings.forNodes(context::trust).withConnections(Math.max(1, share));
    return sandboxClients.computeIfAbsent(
        loop,
        _ -> {
          HttpClient http = context.httpClient(loop, settings.multiplexed().readingOnBeat());
          Request health = Request.get(url, "/health", Greeter.OF_NODES.period());
          Greeter.OF_NODES.start(
              loop,
              () -> true,
              answered ->
                  http.send(
                      health, result -> answered.accept(result instanceof HttpResult.Answered)));
          return http;
        });
  }

  private static int count(BankSettings bank, String key, int usual, int most) {
    String text = bank.options().getOrDefault(key, Integer.toString(usual));
    if (!text.matches("[1-9][0-9]{0,8}") || Integer.parseInt(text) > most) {
      throw wrong(
          bank,
          "options." + key,
          "it must be a whole number from 1 to " + most,
          "Give what the bank allows.");
    }
    return Integer.parseInt(text);
  }

  private HttpBank.Terms httpTerms(BankSettings bank, String rail) {
    return new HttpBank.Terms(
        bank.name(),
        rail,
        url(bank),
        token(bank),
        kinds(bank),
        flag(bank, "fences"),
        isSet(bank, IDEMPOTENCY_KEY),
        isSet(bank, NEVER_RESENT),
        Declarations.payeeCodes(bank),
        isSet(bank, Declarations.NOT_TAKEN_ON_4XX));
  }

  private Supplier<String> token(BankSettings bank) {
    Supplier<Tokens> tokens =
        tokenFiles.computeIfAbsent(
            context.config().resolve(bank.option("token_file")),
            file -> context.reloaded(file, () -> Tokens.read(file)));
    return () -> tokens.get().newest();
  }

  private static URI url(BankSettings bank) {
    try {
      URI url = URI.create(bank.option("url"));
      if (url.getHost() != null
          && ("https".equals(url.getScheme())
              || ("http".equals(url.getScheme()) && Address.of(url).loopback()))) {
        return url;
      }
    } catch (IllegalArgumentException malformed) {
      // The same refusal as for any other unusable address.
    }
    throw wrong(
        bank,
        "options.url",
        "it must be an https address, or http on loopback",
        "Ask the bank for its address.");
  }

  private static Set<Kind> kinds(BankSettings bank) {
    try {
      return Arrays.stream(bank.option("kinds").split(",", -1))
          .map(String::strip)
          .map(Kind::of)
          .collect(Collectors.toSet());
    } catch (InvalidException unknown) {
      throw wrong(
          bank,
          "options.kinds",
          unknown.getMessage(),
          "List the kinds that the bank carries, with commas.");
    }
  }

  private FileExchange exchange(BankSettings bank) {
    Debtor debtor;
    try {
      debtor =
          new Debtor(
              bank.option("debtor_name"),
              debtorsAddress(bank),
              bank.option("debtor_account"),
              bank.option("debtor_bic"),
              // No file is written while it is lacking.
              Declarations.zone(bank, now()).orElse(ZoneOffset.UTC),
              flag(bank, "sepa_characters"),
              flag(bank, bank.options().containsKey("sepa") ? "sepa" : "sepa_characters"),
              isSet(bank, SEPA_INSTANT),
              identifiers(bank));
    } catch (InvalidException invalid) {
      throw wrong(bank, "options", invalid.getMessage(), "Give them as the bank does.");
    }
    Path directory = context.config().resolve(bank.option("directory"));
    Genesis genesis = context.trust().genesis();
    String owner = bank.name() + " of the deployment " + genesis.fingerprint().hex();
    return new FileExchange(
        new Share(
            directory,
            owner,
            new ShareClock(directory),
            isSet(bank, Declarations.REFUSES_REPEATED_FILES)),
        debtor,
        gatherPeriod(bank),
        new LedgerRegister(context.loop(), ledger, genesis, bank.name()),
        new SecureRandom(),
        Declarations.payeeCodes(bank));
  }

  private static @Nullable DebtorAddress debtorsAddress(BankSettings bank) {
    List<String> parts =
        Stream.of("debtor_street", "debtor_postcode", "debtor_town", "debtor_country")
            .map(key -> bank.options().getOrDefault(key, ""))
            .toList();
    return parts.stream().allMatch(String::isEmpty)
        ? null
        : new DebtorAddress(parts.get(0), parts.get(1), parts.get(2), parts.get(3));
  }

  private static Identifiers identifiers(BankSettings bank) {
    UnaryOperator<String> given = key -> bank.options().getOrDefault(key, "");
    return new Identifiers(
        given.apply("initiator_id"),
        given.apply("initiator_scheme"),
        given.apply("initiator_issuer"),
        given.apply("payee_bic"));
  }

  private static Duration gatherPeriod(BankSettings bank) {
    String seconds = bank.options().getOrDefault("gather_seconds", "10");
    if (!seconds.matches("[0-9]{1,5}")) {
      throw wrong(
          bank,
          "options.gather_seconds",
          "it must be a whole number from 0 to 99999",
          "Give the time between files.");
    }
    return Duration.ofSeconds(Integer.parseInt(seconds));
  }

  private static boolean flag(BankSettings bank, String key) {
    return switch (bank.option(key)) {
      case "true" -> true;
      case "false" -> false;
      default ->
          throw wrong(
              bank,
              "options." + key,
              "it must be true or false",
              "See docs/banks.md for what true promises.");
    };
  }

  static boolean isSet(BankSettings bank, String key) {
    return bank.options().containsKey(key) && flag(bank, key);
  }

  static ConfigException wrong(BankSettings bank, String key, String problem, String fix) {
    return new ConfigException("node.json: banks: " + bank.name() + ": " + key, problem, fix);
  }
}
