import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import org.tallyway.runtime.*;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.http.*;
import org.tallyway.runtime.metrics.Metrics;

/** Arguments: port, requests a second, milliseconds until each is answered, seconds of warm-up. */
void main(String[] arguments) throws Exception {
  var address = new Address("127.0.0.1", Integer.parseInt(arguments[0]));
  long rate = Long.parseLong(arguments[1]);
  long waitNanos = Long.parseLong(arguments[2]) * 1_000_000;
  var loops = new EventLoops();
  Loop serving = loops.newLoop("server");
  Loop calling = loops.newLoop("client");

  record Waiting(Exchange call, long dueAt) {}
  var waiting = new ArrayDeque<Waiting>();
  var fresh = new ArrayList<Exchange>();
  Consumer<Exchange> pushBack = ifItExists("pushBack", true);
  Consumer<Exchange> passedOn = ifItExists("passedOn");
  var server = new HttpServer(new Metrics(), 1, _ -> "t".repeat(43)::equals);
  server.routes().post("/v1/payouts", Routes.Access.TOKEN, call -> {
    pushBack.accept(call);
    call.forgetBody();
    fresh.add(call);
    waiting.add(new Waiting(call, System.nanoTime() + waitNanos));
  });
  server.listen(address, null, List.of(serving));
  Response answer = Response.json(200, new byte[700]);
  serving.every(Duration.ofMillis(5), () -> {
    fresh.forEach(passedOn);
    fresh.clear();
    for (long now = System.nanoTime(); !waiting.isEmpty() && waiting.peek().dueAt() <= now; ) {
      waiting.remove().call().respond(answer);
    }
  });

  var client = HttpClient.open(calling, HttpClient.Settings.DEFAULT.multiplexed());
  Request request =
      Request.post(address.url(), "/v1/payouts", new byte[200], Duration.ofSeconds(30)).withToken("t".repeat(43));
  var sent = new AtomicLong();
  var answered = new AtomicLong();
  var failed = new AtomicLong();
  Consumer<HttpResult> count = result ->
      (result instanceof HttpResult.Answered(var got) && got.body().length == 700 ? answered : failed).incrementAndGet();
  long began = System.nanoTime();
  calling.every(Duration.ofNanos(100_000), () -> {
    long due = (System.nanoTime() - began) / 1000 * rate / 1_000_000;
    sent.accumulateAndGet(due - 200, Math::max);
    for (; sent.get() < due; sent.incrementAndGet()) {
      client.send(request, count);
    }
  });

  var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  long[] ids = Stream.of(serving, calling)
      .mapToLong(loop -> CompletableFuture.supplyAsync(() -> Thread.currentThread().threadId(), loop).join()).toArray();
  Thread.sleep(1000 * Long.parseLong(arguments[3]));
  for (int span = 0; span < 3; span++) {
    long[] time = threads.getThreadCpuTime(ids), bytes = threads.getThreadAllocatedBytes(ids);
    long before = answered.get();
    Thread.sleep(2000);
    long done = answered.get() - before;
    System.out.printf("%d a second, %d failed", done / 2, failed.get());
    for (int i = 0; i < 2; i++) {
      System.out.printf("; %s %.1f us, %d B", i == 0 ? "server" : "client",
          (threads.getThreadCpuTime(ids[i]) - time[i]) / 1e3 / done, (threads.getThreadAllocatedBytes(ids[i]) - bytes[i]) / done);
    }
    System.out.println();
  }
  System.gc();
  System.out.printf("%d wait, in a heap of %d KB%n",
      waiting.size(), ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getCollectionUsage() != null).mapToLong(pool -> pool.getCollectionUsage().getUsed()).sum() >> 10);
}

/** Older builds lack some calls. -Dplain=true leaves them out of a newer one, which then has no beat. */
Consumer<Exchange> ifItExists(String name, Object... arguments) {
  for (var method : Exchange.class.getMethods()) {
    if (method.getName().equals(name) && !Boolean.getBoolean("plain")) {
      return call -> {
        try {
          method.invoke(call, arguments);
        } catch (ReflectiveOperationException failure) {
          throw (RuntimeException) failure.getCause();
        }
      };
    }
  }
  return _ -> {};
}
