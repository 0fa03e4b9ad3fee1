package org.tallyway.ledgerapi;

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

  /** The field by which an order to resume bars a shard that nothing has stopped. */
  public static final String EVEN_IF_SERVING = "even_if_serving";

  /** How the health of a rolled-back shard's replicas begins. No wait will mend it. */
  public static final String ROLLED_BACK_WORDS = "Its shard was rolled back";

  /** Reads the answer to either route. Only the leader's has a state. */
  public static Optional<ShardState> read(JsonValue answer) {
    return answer.bool("leader")
        ? Optional.of(Codes.read(answer, "state", values()))
        : Optional.empty();
  }
}
