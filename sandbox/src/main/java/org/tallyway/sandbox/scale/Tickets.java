package org.tallyway.sandbox.scale;

import java.net.URI;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.tallyway.client.engine.Outcome;
import org.tallyway.client.engine.TallywayClient;
import org.tallyway.client.gateway.PaymentJson;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.receipt.Reference;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Results;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.json.Json;
import org.tallyway.sandbox.bench.BankRecords;
import org.tallyway.sandbox.scale.preload.Accounts;

/** A race's receipts, and the judge of everything that gateways and banks say about them. */
final class Tickets {
  private static final int ACCOUNTS = 100_000;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** One receipt. */
  static final class Ticket {
    private final String receipt;
    private final String reference;
    private final AtomicBoolean executed = new AtomicBoolean();
    private final AtomicInteger atBank = new AtomicInteger();
    private volatile boolean paid;

    private Ticket(String receipt, String reference) {
      this.receipt = receipt;
      this.reference = reference;
    }
  }

  private final Site site;
  private final TallywayClient client;
  private final Counts faults;
  private final Accounts accounts;
  private final String gatewayToken;
  private final String idPrefix = "race-" + Long.toHexString(new SecureRandom().nextLong()) + "-";
  private final AtomicLong numbers = new AtomicLong();
  private final Map<String, Ticket> byId = new ConcurrentHashMap<>();
  private final Counts replies = new Counts();
  private final AtomicLong presented = new AtomicLong();
  private final BankRecords bank;
  private final long firstTransfer;

  Tickets(Site site, TallywayClient client, Counts faults) {
    this.site = site;
    this.client = client;
    this.faults = faults;
    accounts = Accounts.of(site.operator());
    gatewayToken = site.cluster().token(Token.GATEWAY);
    bank =
        new BankRecords(
            site.asideHttp(), site.urls(Role.BANK).getFirst(), site.cluster().token(Token.SANDBOX));
    firstTransfer = bank.end();
  }

  long issued() {
    return byId.size();
  }

  /** How many presentations a gateway has answered. */
  long presented() {
    return presented.get();
  }

  Map<String, Long> replies() {
    return replies.byName();
  }

  /** Gets receipts for new decisions. */
  List<Ticket> issue(int count) {
    List<Decision> decisions =
        LongStream.generate(numbers::getAndIncrement)
            .limit(count)
            .mapToObj(number -> accounts.payment(idPrefix + number, (int) (number % ACCOUNTS)))
            .toList();
    List<Ticket> lot = new ArrayList<>();
    for (Outcome<DecisionResult> outcome :
        client.decide(decisions, TallywayClient.DEFAULT_PATIENCE).join()) {
      if (outcome instanceof Outcome.Answered<DecisionResult>(DecisionResult.Issued issued)) {
        lot.add(
            new Ticket(
                issued.receipt(),
                new Reference(issued.lane(), issued.slot()).format(site.genesis())));
        byId.put(issued.id(), lot.getLast());
      } else {
        faults.add("a decision got no sound receipt");
      }
    }
    return lot;
  }

  /** Sends receipts to one gateway, once. Gives its results, or none if it gave none. */
  CompletableFuture<List<PaymentResult>> present(List<Ticket> lot, URI gateway, HttpClient http) {
    List<Boolean> paidBefore = lot.stream().map(ticket -> ticket.paid).toList();
    byte[] body = Json.list("receipts", lot, (out, ticket) -> out.writeString(ticket.receipt));
    return http.send(Request.post(gateway, "/v1/payments", body, TIMEOUT).withToken(gatewayToken))
        .thenApply(
            result -> {
              if (!(result instanceof HttpResult.Answered(Response response))
                  || response.status() != 200) {
                replies.add("requests with no results");
                return List.of();
              }
              List<PaymentResult> results =
                  Results.read(response.body(), lot.size(), PaymentJson::read);
              for (int i = 0; i < lot.size(); i++) {
                judge(lot.get(i), results.get(i), paidBefore.get(i));
              }
              presented.addAndGet(lot.size());
              return results;
            });
  }

  /** Pays whatever the race left unpaid, and then reads the banks' own records. */
  void settle() {
    List<Ticket> unpaid = byId.values().stream().filter(ticket -> !ticket.paid).toList();
    List<Outcome<PaymentResult>> outcomes =
        client
            .pay(
                unpaid.stream().map(ticket -> ticket.receipt).toList(),
                TallywayClient.DEFAULT_PATIENCE)
            .join();
    for (int i = 0; i < unpaid.size(); i++) {
      if (outcomes.get(i) instanceof Outcome.Answered<PaymentResult>(PaymentResult result)) {
        judge(unpaid.get(i), result, false);
      }
    }
    bank.read(
        firstTransfer,
        bank.end(),
        transfer -> {
          Ticket ticket = byId.get(transfer.text("id"));
          if (ticket != null) {
            ticket.atBank.incrementAndGet();
            checkReference(ticket, transfer.text("reference"));
          }
        });
    for (Ticket ticket : byId.values()) {
      faults.unless(ticket.atBank.get() <= 1, "a bank executed a payment twice");
      faults.unless(ticket.paid && ticket.atBank.get() > 0, "a receipt was never paid");
    }
  }

  static String nameOf(PaymentResult result) {
    return switch (result) {
      case PaymentResult.Executed _ -> "executed";
      case PaymentResult.AlreadySpent _ -> "already_spent";
      case PaymentResult.InDoubt _ -> "in_doubt";
      case PaymentResult.Retry retry -> "retry " + Codes.of(retry.reason());
      case PaymentResult.Refused _ -> "refused";
      case PaymentResult.Cancelled _ -> "cancelled";
      case PaymentResult.Barred _ -> "barred";
    };
  }

  private void judge(Ticket ticket, PaymentResult result, boolean paidBefore) {
    replies.add(nameOf(result));
    switch (result) {
      case PaymentResult.Executed(String reference, _) -> {
        faults.unless(
            !ticket.executed.getAndSet(true) && !paidBefore,
            "a paid receipt was reported as executed again");
        checkReference(ticket, reference);
        ticket.paid = true;
      }
      case PaymentResult.AlreadySpent(String reference, _) -> {
        checkReference(ticket, reference);
        ticket.paid = true;
      }
      case PaymentResult.InDoubt _, PaymentResult.Retry _ -> {}
      case PaymentResult.Refused _, PaymentResult.Cancelled _, PaymentResult.Barred _ ->
          faults.add("a sound receipt was refused");
    }
  }

  private void checkReference(Ticket ticket, String reference) {
    faults.unless(
        reference.equals(ticket.reference), "a reference does not name its receipt's slot");
  }
}
