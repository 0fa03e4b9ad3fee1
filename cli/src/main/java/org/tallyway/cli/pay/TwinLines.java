package org.tallyway.cli.pay;

import java.util.Optional;
import java.util.OptionalLong;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.IdMarks;
import org.tallyway.client.payout.IdTwins;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Slips;

/**
 * Finds the rows of one table whose ids are {@link IdTwins}. Nobody can tell which of two is meant.
 */
final class TwinLines {
  private final IdNumbers firstLines = new IdNumbers();

  /** The first line whose id leads to each of these forms, which may not lead back to it. */
  private final IdNumbers plainerForms = new IdNumbers();

  private final IdNumbers twinOfLine = new IdNumbers();

  void add(long line, String id, String worker, String account) {
    // The log gives no slot to an id with a slip, so that row cannot be paid beside another.
    if (firstLines.putIfAbsent(id, line).isPresent() || Slips.inId(id).isPresent()) {
      return;
    }
    pair(line, plainerForms.get(id));
    IdTwins.of(id).forEach(form -> pair(line, firstLines.get(form)));
    IdTwins.asNumberOrDate(id).forEach(form -> pair(line, plainerForms.get(form)));
    IdTwins.plainer(id).forEach(form -> plainerForms.putIfAbsent(form, line));
    IdMarks.sharedBySpellings(id, worker, account)
        .forEach(form -> pair(line, plainerForms.putIfAbsent(form, line)));
  }

  boolean has(String id) {
    return firstLines.get(id).isPresent();
  }

  /** The refusal of a row that has a twin, once all rows are added. Any thread may then ask. */
  Optional<Row<Decision>> refusalOf(Row.Send<Decision> row) {
    String id = row.item().id();
    return twinOfLine.get(Long.toString(firstLines.get(id).orElse(row.line()))).stream()
        .boxed()
        .findFirst()
        .map(
            line ->
                "line %s has this id in another spelling, so both may be one payment; delete the row that is not meant, or send them as JSON lines with --exact-ids if they are two"
                    .formatted(line))
        .map(detail -> new DecisionResult.Refused(id, DecisionResult.Refusal.INVALID, detail))
        .map(refusal -> new Row.Settled<>(ResultLine.of(row.line(), refusal)));
  }

  private void pair(long line, OptionalLong earlier) {
    if (earlier.orElse(line) != line) {
      twinOfLine.putIfAbsent(Long.toString(line), earlier.getAsLong());
      twinOfLine.putIfAbsent(Long.toString(earlier.getAsLong()), line);
    }
  }
}
