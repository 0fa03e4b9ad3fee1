package org.tallyway.gateway.bank.iso;

/** How far a transport has come with a file that it has fetched. */
public enum Upload {
  BEGUN,
  /** The file may have reached the bank all the same. */
  FAILED,
  /** It has succeeded, or the transport answers for it by itself. */
  DONE
}
