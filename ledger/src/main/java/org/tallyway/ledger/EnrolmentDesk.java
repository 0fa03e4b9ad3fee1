package org.tallyway.ledger;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.tallyway.ledger.rules.Setups;
import org.tallyway.ledger.store.BankRegister;
import org.tallyway.ledger.store.GatewayProcesses;
import org.tallyway.ledgerapi.Enrolling;
import org.tallyway.ledgerapi.Enrolment;
import org.tallyway.ledgerapi.LedgerWire;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.rpc.RpcRequest;

/**
 * Answers gateways' enrolments. They say the same again and again, and only a change goes through
 * the log. On the loop of a leader whose shard serves.
 */
final class EnrolmentDesk {
  /** The ways into the shard's log. */
  interface Writer {
    /** Answers the request itself unless the command is applied. */
    void submit(Command command, RpcRequest request, Consumer<byte[]> applied);

    /** For a command of the leader's own. */
    void offer(Command own, Runnable ended);
  }

  private final Loop loop;
  private final Supplier<LedgerMachine> machine;
  private final Writer writer;
  private final Setups setups = new Setups();
  private boolean inherited;
  private List<String> forgetting = List.of();

  EnrolmentDesk(Loop loop, Supplier<LedgerMachine> machine, Writer writer) {
    this.loop = loop;
    this.machine = machine;
    this.writer = writer;
  }

  /** Call whenever gateways' calls do not come here. */
  void close() {
    inherited = false;
  }

  /** Call it often. It has the log forget each gateway that is gone, or every leader would wait. */
  void review() {
    inherit();
    if (forgetting.isEmpty()) {
      long now = loop.nanoTime();
      forgetting =
          processes().running().stream()
              .map(BankRegister.Entry::gateway)
              .filter(gateway -> !setups.isRunning(gateway, now))
              .toList();
      if (!forgetting.isEmpty()) {
        writer.offer(
            new Command(Command.Type.FORGET_GATEWAYS, LedgerWire.NAMES.encode(forgetting)),
            () -> forgetting = List.of());
      }
    }
  }

  void introduce(RpcRequest request) {
    writer.submit(
        new Command(Command.Type.INTRODUCE, LedgerWire.NAMES.encode(List.of(request.caller()))),
        request,
        _ -> request.reply(machine.get().seen().toBytes()));
  }

  void enrol(RpcRequest request) {
    Enrolling said;
    try {
      said = Decoder.parse(request.body(), Enrolling::decode);
    } catch (InvalidException malformed) {
      request.decline(malformed.getMessage());
      return;
    }
    var entry = new BankRegister.Entry(request.caller(), said.banks());
    Consumer<Boolean> answer =
        taken ->
            request.reply(
                Enrolling.Reply.FORMAT.encode(
                    taken
                        ? new Enrolling.Reply(
                            false, hear(entry), machine.get().openClaims().millisSinceResumed())
                        : Enrolling.Reply.OVERTAKEN));
    if (register().has(entry) && processes().has(entry) && !forgetting.contains(entry.gateway())) {
      answer.accept(true);
    } else {
      writer.submit(
          Command.enrolIfNewest(entry, said.seen()),
          request,
          taken -> answer.accept(LedgerWire.YES_OR_NO.decode(taken)));
    }
  }

  /** For a gateway whose upgrade is not finished. */
  void enrolUnintroduced(RpcRequest request) {
    BankRegister.Entry entry;
    try {
      entry =
          new BankRegister.Entry(request.caller(), LedgerWire.ENROLMENTS.decode(request.body()));
    } catch (InvalidException malformed) {
      request.decline(malformed.getMessage());
      return;
    }
    Runnable answer = () -> request.reply(LedgerWire.ENROLMENT_ANSWERS.encode(hear(entry)));
    if (register().has(entry)) {
      answer.run();
    } else {
      writer.submit(new Command(Command.Type.ENROL, entry.toBytes()), request, _ -> answer.run());
    }
  }

  private List<Enrolment.Answer> hear(BankRegister.Entry entry) {
    inherit();
    setups.hear(entry.gateway(), entry.banks(), loop.nanoTime());
    return entry.banks().stream()
        .map(bank -> new Enrolment.Answer(register().recorded(bank.bank()), setups.beside(bank)))
        .toList();
  }

  private void inherit() {
    if (!inherited) {
      inherited = true;
      setups.inherit(processes().running(), loop.nanoTime());
    }
  }

  private BankRegister register() {
    return machine.get().store().banks();
  }

  private GatewayProcesses processes() {
    return machine.get().store().gateways();
  }
}
