package org.tallyway.client.statement;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.LinkedHashSet;
import java.util.Set;
import org.tallyway.protocol.amendment.Amendments;
import org.tallyway.protocol.amendment.Charter;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.genesis.Genesis;

/**
 * The certified moment that a statement speaks of. Its parts come under certificates of their own,
 * and each of those is checked here: against the trust file, and against the others.
 */
final class Moment {
  private final Charter charter;
  private final Certificate board;
  private final boolean saved;
  private final Set<Certificate> noted = new LinkedHashSet<>();
  private Status latest;
  private boolean signedByLeavers;

  private Moment(Charter charter, Certificate board, boolean saved) {
    this.charter = charter;
    this.board = board;
    this.saved = saved;
    latest = board.status();
    note(board);
  }

  /** For a statement that is being fetched, where another server can give a better certificate. */
  static Moment now(Charter charter, Certificate board) {
    return new Moment(charter, board, false);
  }

  /** For a saved statement, which still opens after its signers have left the board. */
  static Moment saved(Charter charter, Certificate board) {
    return new Moment(charter, board, true);
  }

  Genesis genesis() {
    return charter.genesis();
  }

  Certificate board() {
    return board;
  }

  /** The newest status that has been noted. */
  Status latest() {
    return latest;
  }

  /** Whether a certificate of a saved statement rests on keys that have lost their seats. */
  boolean signedByLeavers() {
    return signedByLeavers;
  }

  /** Refuses a certificate that is false, or cannot be from the same board as the others. */
  synchronized Status verify(Certificate certificate) {
    Status status = charter.verify(certificate);
    checkSigners(certificate, charter.summary());
    for (Certificate other : noted) {
      require(
          other.status().height() != status.height() || other.status().equals(status),
          "two certificates differ at one height");
      other.status().amendments().checkShownBy(status);
      status.amendments().checkShownBy(other.status());
      checkSigners(certificate, other.status().amendments());
      checkSigners(other, status.amendments());
    }
    return status;
  }

  /** Verifies a certificate, and holds the statement to what it shows. */
  synchronized Status note(Certificate certificate) {
    if (!noted.contains(certificate)) {
      Status status = verify(certificate);
      noted.add(certificate);
      latest = status.height() > latest.height() ? status : latest;
    }
    return certificate.status();
  }

  private void checkSigners(Certificate certificate, Amendments known) {
    if (known.outdates(certificate)) {
      require(saved, Amendments.SIGNED_BY_LEAVERS);
      signedByLeavers = true;
    }
  }
}
