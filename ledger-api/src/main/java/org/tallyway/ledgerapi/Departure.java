package org.tallyway.ledgerapi;

import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * Names the one file in which a held attempt may leave for its bank, if the ledger still has the
 * name {@code expected} for it. A bank's directory can be restored, copied or mistaken for another,
 * so it cannot keep this itself. With the same name twice, it only asks.
 */
public record Departure(HeldAttempt held, String bank, String expected, String file)
    implements Wire {
  /** What the ledger has for an attempt until it is told a file. */
  public static final String UNNAMED = "";

  /** Bars an attempt from every file. It is also the answer for one that is not held. */
  public static final String NEVER = "never";

  /** The answer in its place if the payment has been executed or rejected. */
  public static final String SPENT = "spent";

  /**
   * Given as both names, it asks whether the attempt was freed after it had left in a file. If so,
   * it is also the answer, whatever has become of the payment since.
   */
  public static final String FREED = "freed";

  /**
   * The answer if a file would be named at a frozen bank. Given as both names, it asks for the
   * name, unless the bank is frozen.
   */
  public static final String FROZEN = "frozen";

  /**
   * Given as the file, it withdraws the attempt if a cancellation has met it or the log wants it
   * back, even at a frozen bank. The caller vouches that nothing has left under the expected name.
   * It is also the answer to that if the attempt is withdrawn or the payment cancelled, now or
   * before.
   */
  public static final String CANCELLED = "cancelled";

  /** The answer to that under a rollback's bar: a cancellation may have been forgotten. */
  public static final String BARRED = "barred";

  public static final int MAX_FILE_BYTES = 64;

  private static final String BEFORE_TICKET = "+";

  /**
   * A file's name once it has been handed to a transport.
   *
   * @param ticket tells a repeat of that call from another hand-over of the same file
   */
  public static String handedOver(String file, String ticket) {
    return file + BEFORE_TICKET + ticket;
  }

  public static boolean isHandedOver(String name) {
    return name.contains(BEFORE_TICKET);
  }

  /** One of the ledger's answers, as it was before any hand-over. */
  public static String withoutTicket(String name) {
    return isHandedOver(name) ? name.substring(0, name.indexOf(BEFORE_TICKET)) : name;
  }

  /** Whether one of the ledger's answers is a file's name. */
  public static boolean isFile(String name) {
    return !name.equals(UNNAMED)
        && !name.equals(NEVER)
        && !name.equals(SPENT)
        && !name.equals(FREED)
        && !isVoid(name);
  }

  /** Whether the answer to a withdrawal says that nobody may send the transfer, even by hand. */
  public static boolean isVoid(String name) {
    return name.equals(CANCELLED) || name.equals(BARRED);
  }

  @Override
  public void encode(Encoder out) {
    out.put(held).text(bank).text(expected).text(file);
  }

  static Departure decode(Decoder in) {
    return new Departure(
        HeldAttempt.decode(in),
        in.text(Genesis.MAX_NAME_BYTES),
        in.text(MAX_FILE_BYTES),
        in.text(MAX_FILE_BYTES));
  }
}
