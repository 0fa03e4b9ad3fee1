package org.tallyway.ledgerapi;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.Optional;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.json.JsonValue;

/** Where a shard stands with its witnesses, as its leader tells the payment side's admin. */
public enum ShardState {
  SERVING,
  /** It started cold, and cannot tell yet whether its disks are old. */
  WAITING,
  /** The board or a witness has seen it further on. */
  ROLLED_BACK;

  public static final String PATH = "/v1/shard";
  public static final String BOARD_HEIGHT = "board_height";
  public static final String RESUME_PATH = "/v1/shard/resume";
  public static final String RETURNS_RECORDED_PATH = "/v1/shard/returns-recorded";
  public static final String FREEZES_CHECKED_PATH = "/v1/shard/freezes-checked";

  /** The field by which an order to resume bars a shard that nothing has stopped. */
  public static final String EVEN_IF_SERVING = "even_if_serving";

  /**
   * The field that a leader gives once no other copy of its shard can be paying. An order to resume
   * repeats it, to show that its windows were read afterwards.
   */
  public static final String STILL_SINCE = "still_since";

  /** How the health of a rolled-back shard's replicas begins. No wait will mend it. */
  public static final String ROLLED_BACK_WORDS = "Its shard was rolled back";

  /**
   * What a resumed shard could not get back of its orders.
   *
   * @param freezes it grants nothing until a person, or a shard that is sure, has ended that doubt
   * @param cancellations no slot that its last resumption barred can be freed
   */
  public record Doubts(boolean freezes, boolean cancellations) {
    private static final String FREEZES = "may_lack_freezes";
    private static final String CANCELLATIONS = "may_lack_cancellations";

    /** Reads the leader's answer to any of the routes. */
    public static Doubts read(JsonValue answer) {
      return new Doubts(answer.bool(FREEZES), answer.bool(CANCELLATIONS));
    }

    public void writeFields(JsonGenerator out) throws IOException {
      out.writeBooleanField(FREEZES, freezes);
      out.writeBooleanField(CANCELLATIONS, cancellations);
    }
  }

  /** What a person must do for a shard that may lack a freeze. */
  public static String checkTheFreezes(int shard) {
    return "Ask everyone who may freeze whether `tallyway freeze --list` lacks one of theirs, and have them freeze again. Then run `tallyway doubts resume %d --freezes-checked`."
        .formatted(shard);
  }

  /** Reads the answer to any of the routes. Only the leader's has a state. */
  public static Optional<ShardState> read(JsonValue answer) {
    return answer.bool("leader")
        ? Optional.of(Codes.read(answer, "state", values()))
        : Optional.empty();
  }
}
