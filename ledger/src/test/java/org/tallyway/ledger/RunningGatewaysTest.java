package org.tallyway.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.tallyway.ledgerapi.Enrolling;
import org.tallyway.ledgerapi.Enrolment;
import org.tallyway.ledgerapi.LedgerClient;
import org.tallyway.ledgerapi.LedgerMethods;
import org.tallyway.ledgerapi.LedgerWire;
import org.tallyway.ledgerapi.Seen;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.runtime.rpc.RpcResult;
import org.tallyway.spend.AttemptNumber;

class RunningGatewaysTest extends WitnessedShard {
  private static final long FILES = AttemptNumber.railOf(Enrolment.FILE_RAIL);
  private static final Enrolment ONE_ACCOUNT = new Enrolment("bank-0", FILES, false, 1, 0);
  private static final Enrolment ANOTHER = new Enrolment("bank-0", FILES, false, 2, 0);

  private final LedgerClient other = process("other");

  RunningGatewaysTest() {
    super(true);
  }

  @Test
  void aNewLeaderAndAColdShardKnowThemBeforeTheyCall() {
    var api = new Enrolment("bank-0", AttemptNumber.railOf("api"), false);
    var _ = enrol(other, ANOTHER);

    for (Runnable change :
        List.<Runnable>of(() -> group.elect(REPLICAS.get(1)), () -> start(group))) {
      change.run();
      pause();

      assertThat(enrol(gateway, ONE_ACCOUNT).running().differing()).containsExactly("other");
      Enrolment.Running beside = enrol(gateway, api).running();
      assertThat(beside.otherRails()).containsExactly(FILES);
      assertThat(beside.fileBanks()).containsExactly("bank-0");
    }
  }

  @Test
  void oneThatIsGoneHoldsUpNoLaterLeader() {
    var _ = enrol(other, ANOTHER);
    clock.runFor(Duration.ofSeconds(50));

    group.elect(REPLICAS.get(1));
    pause();

    assertThat(enrol(gateway, ONE_ACCOUNT).running().differing()).isEmpty();
  }

  @Test
  void aResumedShardSaysHowShortlyItHasHeardThem() {
    assertThat(enrol(gateway, ONE_ACCOUNT).running().hearingMillis()).isGreaterThan(60_000);

    resume();

    assertThat(enrol(gateway, ONE_ACCOUNT).running().hearingMillis()).isLessThan(10_000);
  }

  @Test
  void aDeadProcessesLateWordDoesNotUndoItsSuccessors() {
    Rpc name = network.attach("twice", Role.GATEWAY);
    RpcPeer dead = name.connect(REPLICAS.getFirst(), outside);
    Seen introduced =
        Seen.FORMAT.decode(call(dead, LedgerMethods.INTRODUCE, LedgerWire.DONE.encode(true)));
    var _ =
        enrol(
            new LedgerClient(name, outside, List.of(REPLICAS)),
            new Enrolment("bank-0", FILES, true, 1, 0));

    var _ =
        call(dead, LedgerMethods.ENROLLING, new Enrolling(introduced, List.of(ANOTHER)).toBytes());

    Enrolment.Answer answer = enrol(gateway, ONE_ACCOUNT);
    assertThat(answer.recorded().waitingForSeal()).containsExactly("twice");
    assertThat(answer.running().differing()).isEmpty();
  }

  private byte[] call(RpcPeer peer, RpcMethod method, byte[] body) {
    var result = new CompletableFuture<RpcResult>();
    peer.call(method, body, Duration.ofSeconds(1), result::complete);
    return ((RpcResult.Reply) clock.await(result)).body();
  }

  private LedgerClient process(String name) {
    return new LedgerClient(network.attach(name, Role.GATEWAY), outside, List.of(REPLICAS));
  }

  private Enrolment.Answer enrol(LedgerClient from, Enrolment bank) {
    var answers = new CompletableFuture<Optional<List<Enrolment.Answer>>>();
    from.enrol(0, List.of(bank), answers::complete);
    return clock.await(answers).orElseThrow().getFirst();
  }
}
