package org.tallyway.runtime.rpc;

/**
 * One message on a connection. On the wire: the body's length (4 bytes), kind (1), call number (4),
 * method (4), body.
 */
record Frame(Kind kind, int call, int method, byte[] body) {
  static final int HEADER_BYTES = 13;
  static final Frame HEARTBEAT = new Frame(Kind.HEARTBEAT, 0, 0, new byte[0]);

  /** The order is the wire format. */
  enum Kind {
    HEARTBEAT,
    CALL,
    MESSAGE,
    REPLY,
    DECLINED,
    FAILED,
    PART
  }
}
