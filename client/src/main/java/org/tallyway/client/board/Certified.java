package org.tallyway.client.board;

import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.Status;

/** A value, and the certificate that it was read under. */
public record Certified<T>(Certificate certificate, T value) {
  public Status status() {
    return certificate.status();
  }
}
