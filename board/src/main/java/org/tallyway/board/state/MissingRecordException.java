package org.tallyway.board.state;

/**
 * A record that the head promises is not in the store. A reader of an older head has been overtaken
 * by pruning and should ask again; under the newest head it is damage.
 */
public final class MissingRecordException extends RuntimeException {
  private static final long serialVersionUID = 1;

  MissingRecordException() {
    super("a record is missing from the board's store");
  }
}
