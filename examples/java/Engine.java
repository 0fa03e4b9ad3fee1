import java.nio.file.Path;
import java.util.List;
import org.tallyway.client.engine.Endpoints;
import org.tallyway.client.engine.Outcome;
import org.tallyway.client.engine.TallywayClient;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.runtime.config.Trust;

/** Pays two workers. The argument is trust.json; LOG_TOKEN and GATEWAY_TOKEN hold the tokens. */
public final class Engine {
  public static void main(String[] arguments) {
    // An id names one payment for ever, which is what makes a second run safe.
    List<Decision> payouts =
        List.of(
            pay("java-wk01-1", "w-48211", 12_550, "DE89370400440532013000"),
            pay("java-wk01-2", "w-50377", 9_900, "NL91ABNA0417164300"));
    Trust trust = Trust.read(Path.of(arguments[0]));
    var endpoints = Endpoints.of(trust, System.getenv("LOG_TOKEN"), System.getenv("GATEWAY_TOKEN"));

    try (var client = new TallywayClient(endpoints)) {
      for (Decision payout : payouts) {
        Outcome<DecisionResult> decided = client.decide(payout).join();
        if (!(decided instanceof Outcome.Answered<DecisionResult>(DecisionResult.Issued issued))) {
          throw new IllegalStateException(payout.id() + " has no receipt: " + decided);
        }
        String status =
            switch (client.pay(issued.receipt()).join()) {
              case Outcome.Answered<PaymentResult>(PaymentResult.Executed _) -> "executed";
              case Outcome.Answered<PaymentResult>(PaymentResult.AlreadySpent _) -> "already_spent";
              case Outcome<PaymentResult> other ->
                  throw new IllegalStateException(payout.id() + " is not known as paid: " + other);
            };
        System.out.println(payout.id() + " slot " + issued.slot() + " " + status);
      }
    }
  }

  private static Decision pay(String id, String worker, long cents, String account) {
    return Decision.of(id, worker, Kind.PAY, cents, "EUR", "bank-3", account, "week 1", null, null);
  }
}
