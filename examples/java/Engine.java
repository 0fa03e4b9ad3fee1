import java.nio.file.Path;
import java.util.List;
import org.tallyway.client.engine.Endpoints;
import org.tallyway.client.engine.Outcome;
import org.tallyway.client.engine.TallywayClient;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.runtime.config.Trust;

/** Pays two workers. The argument is trust.json, and LOG_TOKEN holds the log's token. */
public final class Engine {
  public static void main(String[] arguments) {
    // An id names one payment for ever, which is what makes a second run safe.
    List<Decision> payouts =
        List.of(
            pay("java-wk01-1", "w-48211", 12_550, "DE89370400440532013000"),
            pay("java-wk01-2", "w-50377", 9_900, "NL91ABNA0417164300"));
    Trust trust = Trust.read(Path.of(arguments[0]));

    try (var client = new TallywayClient(Endpoints.of(trust, System.getenv("LOG_TOKEN")))) {
      for (Decision payout : payouts) {
        Outcome<PayoutResult> answer = client.payOut(payout).join();
        if (!(answer instanceof Outcome.Answered<PayoutResult>(PayoutResult.Logged logged))
            || logged.refusal().isPresent()) {
          throw new IllegalStateException(payout.id() + " is refused or unanswered: " + answer);
        }
        if (logged.needsPerson()) {
          throw new IllegalStateException(
              payout.id() + " needs a person: " + logged.remarks().reason().orElseThrow());
        }
        // Any other pending payout needs no further call: the log finishes it.
        // An engine that follows the feed stores this only if logged.isNewerThan(its last event).
        String status = logged.isExecuted() ? "executed" : logged.isReturned() ? "returned" : "pending";
        System.out.println(payout.id() + " slot " + logged.issued().slot() + " " + status);
      }
    }
  }

  private static Decision pay(String id, String worker, long cents, String account) {
    return Decision.of(id, worker, Kind.PAY, cents, "EUR", "bank-3", account, "week 1", null, null);
  }
}
