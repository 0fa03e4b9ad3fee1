package org.tallyway.gateway.bank;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.tallyway.client.gateway.OwnWait;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.runtime.Halt;

/**
 * One bank's rail, as a gateway uses it. Methods are called on one loop and must not block. Each
 * callback runs exactly once, on that loop, never inside the call, and within a bounded time.
 */
public interface Bank {
  /** How many enquiries a loop makes at once, of each sort: with a fence, and without. */
  int ENQUIRIES_IN_FLIGHT = 4;

  /** A bank may take 20 s over a request. An adapter should give up after this long. */
  Duration PATIENCE = Duration.ofSeconds(25);

  /**
   * Names the records that this adapter's answers come from. Two adapters may share a name only if
   * a fence set through one stops a transfer sent through the other. The name may change, and is
   * empty while it is not known. The adapter is then sent no transfer.
   */
  String rail();

  /** Another name that a gateway may have had for the same records. */
  default Optional<String> railAlias() {
    return Optional.empty();
  }

  /**
   * What every gateway of this bank must have alike, or nothing. Where two differ, neither pays. By
   * default it is the kinds that it carries.
   */
  default String setup() {
    var kinds = new StringBuilder();
    for (Kind kind : Kind.values()) {
      kinds.append(carries(kind) ? '1' : '0');
    }
    return kinds.toString();
  }

  /**
   * Told after each enrolment whether the ledger has this {@link #setup}, and no gateway another.
   * An adapter that sends by itself sends nothing until it is so.
   */
  default void heedAgreement(boolean agreed) {}

  /**
   * Whether the rail can carry this kind of decision. {@link Carriage} says what becomes of the
   * others.
   */
  boolean carries(Kind kind);

  /**
   * Whether a rail that carries only payments can take one back. Its {@link Transfer} then says
   * which.
   */
  default boolean reversesPayments() {
    return false;
  }

  /** Why the rail cannot carry a decision of a kind that it does. Also asked before any claim. */
  default Optional<String> obstacleTo(Decision decision) {
    return Optional.empty();
  }

  /**
   * Whether the bank can promise never to execute an attempt that it has not seen. If it cannot, a
   * payment that it knows nothing of stays in doubt until a person settles it.
   */
  boolean canFence();

  /** Whether it is usual for a transfer to stay pending for hours. */
  default boolean answersLater() {
    return false;
  }

  /** How much this adapter may have at the bank. It is asked often, and may change. */
  default Capacity capacity() {
    return Capacity.MODEST;
  }

  /** How many attempts one call of {@link #enquire} may name. */
  default int longestEnquiry() {
    return Capacity.LONGEST_LIST;
  }

  /** Whether {@link #handOverEach} gives an answer without waiting for the rest of its list. */
  default boolean answersEach() {
    return false;
  }

  /** Whether it moves no money, and only tells what another system did with a decision's id. */
  default boolean isMirror() {
    return false;
  }

  /** Whether asking costs the bank nothing, as when the answers are in files. */
  default boolean enquiriesAreFree() {
    return false;
  }

  /** Whether new transfers would have to wait too long, as when the bank has asked for a pause. */
  default boolean isBusy() {
    return false;
  }

  /** What spaces its requests, if anything does. Little is claimed ahead of the turns there. */
  default Optional<RequestPacer> pacer() {
    return Optional.empty();
  }

  /**
   * Whether it is to be sent nothing new, for lack of funds or another fault of the payer, though
   * it still answers. Any thread may ask.
   */
  default boolean awaitsFunds() {
    return false;
  }

  /** Whether this decision is not to be claimed for now, because of what the bank has refused. */
  default boolean holdsBack(Decision decision) {
    return awaitsFunds();
  }

  /** Why it is held back, if that holds for no decision but it and its like. */
  default Optional<OwnWait> ownWaitOf(Decision decision) {
    return Optional.empty();
  }

  /**
   * The code under which it was last refused, if that may be about the payer or the payee, and the
   * bank has paid others since. The log lists such a payment for a person if that lasts.
   */
  default Optional<String> unclearCodeOf(Decision decision) {
    return Optional.empty();
  }

  /**
   * How long a list this decision may go in. It shares one only with those that get this answer.
   */
  default int longestListWith(Decision decision) {
    return Capacity.LONGEST_LIST;
  }

  /**
   * What the payer must mend at this bank, in sentences that name it. They go to {@code status} and
   * raise a gauge. Any thread may ask.
   */
  default List<String> payerFaults() {
    return List.of();
  }

  /**
   * Attempts of its own that the gateway is to ask about now, even if another has settled them. It
   * is asked once a second.
   */
  default List<Attempt> toFollowUp() {
    return List.of();
  }

  /** Present if an attempt that the bank cannot find may be sent again under its key. */
  default Optional<Resends> resends() {
    return Optional.empty();
  }

  /**
   * Has the last say on a ruling, and gives the reason if it is not to be recorded. That is for a
   * rail that may still have the transfer in hand. It may answer inside the call.
   */
  default void admit(RulingOn ruling, Consumer<Optional<String>> obstacle) {
    obstacle.accept(Optional.empty());
  }

  /** Whether {@link #admit} itself decides when a pending transfer may be ruled rejected. */
  default boolean weighsRulings() {
    return false;
  }

  /** Cancels those of these recalled payments that still wait to leave, on a rail where any do. */
  default void withdraw(List<String> references, Runnable done) {
    done.run();
  }

  /** Finds out whether the bank is taking transfers, without sending any. */
  void probe(Consumer<Boolean> up);

  /**
   * Hands transfers over, <em>at most once</em>: whatever goes wrong, an adapter never sends them
   * again. Gives one answer for each, in order.
   */
  void handOver(List<Transfer> transfers, Consumer<List<BankAnswer>> answers);

  /** As {@link #handOver}, but gives each answer by itself, with its transfer's index. */
  default void handOverEach(List<Transfer> transfers, ObjIntConsumer<BankAnswer> each) {
    handOver(
        transfers,
        answers -> {
          Halt.check(
              answers.size() == transfers.size(), "a bank adapter must answer for each transfer");
          for (int i = 0; i < answers.size(); i++) {
            each.accept(answers.get(i), i);
          }
        });
  }

  /**
   * Asks what became of attempts, which any gateway may have made. Gives one answer for each, in
   * order.
   *
   * @param fence whether the bank should also bar those that it has not seen; only if {@link
   *     #canFence}
   */
  void enquire(List<Attempt> attempts, boolean fence, Consumer<List<BankAnswer>> answers);
}
