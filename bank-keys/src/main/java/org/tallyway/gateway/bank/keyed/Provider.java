package org.tallyway.gateway.bank.keyed;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.Transfer;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;

/**
 * A bank that acts once on each idempotency key, for as long as it keeps the key. Each method makes
 * <em>one</em> request, and never retries it. The rules for calls and callbacks are those of {@link
 * Bank}.
 */
public interface Provider {
  /**
   * @param rail names the records that hold the keys; see {@link Bank#rail}
   * @param keyLife the least time for which the provider promises to keep a key
   * @param payeeCodes the provider's own codes for a refusal that is about the payee
   */
  record Terms(String rail, Set<Kind> kinds, Duration keyLife, Set<String> payeeCodes) {
    public Terms(String rail, Set<Kind> kinds, Duration keyLife) {
      this(rail, kinds, keyLife, Set.of());
    }
  }

  /**
   * Payments that came back.
   *
   * @param next the cursor to go on from
   * @param more whether to go on at once
   */
  record Returns(
      List<Whole> wholes, List<Part> parts, List<Unclear> unclear, String next, boolean more) {
    /**
     * @param references of those that came back whole
     * @param codes the provider's reason for each reference that has one
     */
    public Returns(
        List<String> references,
        List<Part> parts,
        Map<String, String> codes,
        List<Unclear> unclear,
        String next,
        boolean more) {
      this(
          references.stream().map(its -> new Whole(its, codes.getOrDefault(its, ""), "")).toList(),
          parts.stream()
              .map(its -> its.coded(codes.getOrDefault(its.reference(), its.code())))
              .toList(),
          unclear,
          next,
          more);
    }

    public Returns(
        List<String> references,
        List<Part> parts,
        Map<String, String> codes,
        String next,
        boolean more) {
      this(references, parts, codes, List.of(), next, more);
    }

    public Returns(List<String> references, List<Part> parts, String next, boolean more) {
      this(references, parts, Map.of(), next, more);
    }

    public Returns(List<String> references, String next, boolean more) {
      this(references, List.of(), next, more);
    }

    /** Of those that came back whole. */
    public List<String> references() {
      return wholes.stream().map(Whole::reference).toList();
    }
  }

  /**
   * A payment that came back whole.
   *
   * @param code the provider's reason, or empty
   * @param id tells this return from an earlier one of the payment, or is empty
   */
  record Whole(String reference, String code, String id) {}

  /**
   * A payment of which only some came back. The code and id are as for a {@link Whole}.
   *
   * @param minor all that had come back by then. The largest such sum counts, in any order.
   */
  record Part(String reference, long minor, long paidMinor, String code, String id) {
    public Part(String reference, long minor, long paidMinor) {
      this(reference, minor, paidMinor, "", "");
    }

    Part coded(String given) {
      return new Part(reference, minor, paidMinor, given, id);
    }
  }

  /**
   * An item of the list that cannot be read, and is left to a person.
   *
   * @param reference empty if it gives none
   * @param minor what it gives as returned, or else {@link Long#MAX_VALUE}
   */
  record Unclear(String reference, long minor, String why) {}

  Terms terms();

  /** See {@link Bank#isMirror}. */
  default boolean isMirror() {
    return false;
  }

  /** What a person must see to, in a sentence that names the bank. Any thread may ask. */
  default Optional<String> concern() {
    return Optional.empty();
  }

  /** How many requests {@link #send} makes for it. Each counts against the rate limit. */
  default int requestsToSend(Transfer transfer) {
    return 1;
  }

  /** See {@link org.tallyway.gateway.bank.Bank#railAlias}. */
  default Optional<String> railAlias() {
    return Optional.empty();
  }

  /** See {@link Bank#reversesPayments}. */
  default boolean reversesPayments() {
    return false;
  }

  /** See {@link Bank#obstacleTo}. */
  default Optional<String> obstacleTo(Decision decision) {
    return Optional.empty();
  }

  /**
   * Whether nothing on the way ever sends a request twice. Otherwise a request that was turned away
   * may be a proxy's copy of one that was paid.
   */
  default boolean isNeverResent() {
    return false;
  }

  /**
   * Sends a transfer under {@link #keyOf} its attempt, with the same content every time.
   *
   * @param mayLeave must be asked once the connection is open, and just before the first byte is
   *     written. The request then leaves on that connection or not at all.
   */
  void send(Transfer transfer, BooleanSupplier mayLeave, Consumer<Word> done);

  /** Looks a payment up by its reference. What another attempt did there is {@code Unknown}. */
  void lookUp(Attempt attempt, Consumer<Word> done);

  /**
   * Looks a claw-back up at the payment that it reverses. It is asked if the provider {@link
   * #reversesPayments}, and has no transfer under the claw-back's own reference.
   */
  default void lookUpReversal(Attempt attempt, String reverses, Consumer<Word> done) {
    lookUp(attempt, done);
  }

  /** Lists returns from a cursor, which is empty at first. It calls one of the two. */
  void returns(String cursor, Consumer<Returns> done, Consumer<Word> failed);

  /** Whether one cursor gives one page, so that to meet it again in a pass is to go in a circle. */
  default boolean cursorsNamePages() {
    return true;
  }

  /** For how long {@link #returns} lists one, if not for ever. */
  default Optional<Duration> returnsListedFor() {
    return Optional.empty();
  }

  /** As {@link #returns}, however old they are. It may take very many requests. */
  default void allReturns(String cursor, Consumer<Returns> done, Consumer<Word> failed) {
    returns(cursor, done, failed);
  }

  /** The reference in a text that has the form of a {@linkplain #keyOf key}. */
  static Optional<String> referenceInKey(String text) {
    return Optional.of(text.strip())
        .filter(key -> key.matches("[^.]+\\.\\p{XDigit}{16}"))
        .map(key -> key.substring(0, key.indexOf('.')));
  }

  static String keyOf(Attempt attempt) {
    return attempt.reference() + "." + attempt.numberInHex();
  }
}
