package org.tallyway.ledgerapi;

import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.store.ActList;

/** The next acts of each shard, or nothing for one that gave no answer. */
public record LedgerActs(List<Optional<List<ActList.Placed>>> byShard) implements Wire {
  public static final String PATH = "/v1/acts";

  /** Callers' names for the payment side's two tokens. No token of the log's can have them. */
  public static final String ADMIN = "payment-side:admin";

  public static final String GATEWAY = "payment-side:gateway";

  /** The action of the first act after a rollback. It says whether any before it are lost. */
  public static final String RESUME_SHARD = "resume_shard";

  public static final LedgerWire.Format<List<ActList.Placed>> PAGE =
      new LedgerWire.Format<>((acts, out) -> out.list(acts), ActList.Placed::decodeAll);

  /** A cursor's place in each group. Throws the 400. */
  public static List<Long> places(String cursor) {
    List<String> each = cursor.isEmpty() ? List.of() : List.of(cursor.split("\\.", -1));
    if (!each.stream().allMatch(place -> place.matches("[0-9]{1,15}"))) {
      throw Problem.badRequest("'after' must be the 'next' of an earlier answer.");
    }
    return each.stream().map(Long::valueOf).toList();
  }

  public static String cursor(List<Long> places) {
    return places.stream().map(String::valueOf).collect(Collectors.joining("."));
  }

  public static long placeOf(int group, List<Long> places) {
    return group < places.size() ? places.get(group) : 0;
  }

  public static LedgerActs decode(Decoder in) {
    return new LedgerActs(
        in.list(in.remaining(), from -> from.optional(ActList.Placed::decodeAll)));
  }

  @Override
  public void encode(Encoder out) {
    out.list(
        byShard,
        (to, page) -> {
          to.bool(page.isPresent());
          page.ifPresent(to::list);
        });
  }
}
