package org.tallyway.gateway.bank.keyed;

import java.time.Duration;
import org.tallyway.gateway.bank.Fault;
import org.tallyway.ledgerapi.Return;

/** What a provider said to one request. */
public sealed interface Word {
  record Executed() implements Word {}

  /**
   * It was executed, and some or all of the money has come back.
   *
   * @param code the provider's reason, or empty
   */
  record Returned(Return.Extent extent, String code) implements Word {
    public Returned() {
      this(Return.WHOLE, "");
    }

    /** {@code minor} is all that has come back, as in a {@link Provider.Part}. */
    public static Returned inPart(long minor, long paidMinor, String code) {
      return new Returned(ReturnFollower.totalOf(minor, paidMinor), code);
    }
  }

  /** It is accepted, and not settled. */
  record Pending() implements Word {}

  /** A look-up found nothing. That proves nothing. */
  record NotFound() implements Word {}

  /**
   * This request moved no money, and its code names the {@link Fault}. One that is not known may be
   * the provider's own for a duplicate, so it leaves the payment in doubt.
   *
   * @param kept whether the provider is known to give this answer to every request with the key
   */
  record Rejected(String code, String words, boolean kept) implements Word {}

  /**
   * The same, from a provider that never refuses a duplicate so. With no known code, it waits.
   *
   * @param kept as for {@link Rejected}
   */
  record Refused(String code, String words, boolean kept) implements Word {}

  /**
   * The funding account is short, and this request moved no money.
   *
   * @param kept as for {@link Rejected}
   */
  record NoFunds(boolean kept) implements Word {}

  /**
   * This request never left, or was turned away at the door.
   *
   * @param why completes a sentence that begins with the bank's name
   * @param ofEveryCopy whether that holds even if a proxy resends, as when the request never left
   */
  record NotTaken(String why, boolean ofEveryCopy) implements Word {
    public NotTaken(String why) {
      this(why, false);
    }
  }

  /**
   * The same, because the payer's key is wrong or lacks the right.
   *
   * @param why as for {@link NotTaken}
   * @param ofEveryCopy as for {@link NotTaken}
   */
  record Denied(String why, boolean ofEveryCopy) implements Word {
    public Denied(String why) {
      this(why, false);
    }
  }

  /**
   * The same, because of a rate limit.
   *
   * @param ofEveryCopy as for {@link NotTaken}
   */
  record Limited(Duration pause, boolean ofEveryCopy) implements Word {
    public Limited(Duration pause) {
      this(pause, false);
    }
  }

  /**
   * No copy of this transfer has left, since it needs a look-up that the payer's key may not make.
   * Others need none.
   */
  record LookUpDenied() implements Word {}

  /** Something that this one request needs is locked. That says nothing of other requests. */
  record Locked() implements Word {}

  /**
   * The provider failed, and gives that answer to every request with the key. Only a look-up can
   * show what it did.
   */
  record KeptFailure() implements Word {}

  /**
   * The provider does not know what was asked for. That proves nothing of a payment: it may be its
   * way to say that a look-up found nothing, or the address may be wrong.
   *
   * @param why as for {@link NotTaken}
   */
  record Unrecognised(String why) implements Word {}

  /**
   * No usable answer came.
   *
   * @param why as for {@link NotTaken}
   */
  record Unknown(String why) implements Word {}
}
