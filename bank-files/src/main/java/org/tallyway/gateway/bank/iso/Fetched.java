package org.tallyway.gateway.bank.iso;

/** What a transport gets when it asks for a bank's next file. */
public sealed interface Fetched {
  /** The ledger has recorded that it was handed over, so nobody gets it again. */
  record File(String messageId, String xml) implements Fetched {}

  record Nothing() implements Fetched {}

  /** No file is handed over. Ask again later. */
  record Unavailable(String why) implements Fetched {}

  /** What came of the transport's word that it has a file. */
  enum Confirmed {
    NOT_RECORDED,
    RECORDED,
    /** It is recorded, and the bank has reported on the file, so that has arrived. */
    REPORTED,
    /** A person has ruled on a transfer in it, so nobody may send it. */
    RULED_ON
  }
}
