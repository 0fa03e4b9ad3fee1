package org.tallyway.ledgerapi;

import java.util.List;
import org.tallyway.ledgerapi.LedgerWire.Format;

/**
 * A page of one shard's returns, or of the changes to them.
 *
 * @param mayLackSome whether a rollback has lost returns that a person has yet to record again
 */
public record ReturnList<T>(List<T> items, boolean mayLackSome) {
  static <T> Format<ReturnList<T>> format(Format<List<T>> items) {
    return new Format<>(
        (list, out) -> items.writer().accept(list.items, out.bool(list.mayLackSome)),
        in -> {
          boolean mayLackSome = in.bool();
          return new ReturnList<>(items.reader().apply(in), mayLackSome);
        });
  }
}
