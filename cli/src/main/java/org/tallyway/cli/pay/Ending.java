package org.tallyway.cli.pay;

import org.tallyway.cli.shell.Exit;

/** What became of one line, as the summary and the exit code count it. */
enum Ending {
  ISSUED("issued", Exit.DONE),
  PAID("executed", Exit.DONE),
  PAID_EARLIER("already spent", Exit.DONE),
  PAID_NOW_OR_EARLIER("paid by this run or an earlier one", Exit.DONE),
  RECORDED("recorded with no money moved", Exit.DONE),
  IN_BATCH("logged and not sent", Exit.DONE),
  IMPORTED("imported with the old system's outcome", Exit.DONE),
  DIFFERS("logged with another outcome than the table's", Exit.REFUSED),
  PROVEN("proven", Exit.DONE),
  CANCELLED("cancelled", Exit.DONE),
  /** Not {@link Exit#DONE}, so that no script pays anew after cancelling a mistyped id. */
  BARRED("barred", Exit.REFUSED),
  TOO_LATE("already spent, so not cancelled", Exit.REFUSED),
  RETURNED("returned", Exit.REFUSED),
  PARTLY_RETURNED("executed and partly returned", Exit.REFUSED),
  NEEDS_PERSON("waiting for a person", Exit.REFUSED),
  REFUSED("refused", Exit.REFUSED),
  UNVERIFIED("not verified", Exit.REFUSED),
  PENDING("logged and pending", Exit.UNKNOWN),
  NO_RECEIPT("not final, and only copied for lack of a receipt", Exit.UNKNOWN),
  UNSETTLED("not final", Exit.UNKNOWN);

  final String words;
  final Exit exit;

  Ending(String words, Exit exit) {
    this.words = words;
    this.exit = exit;
  }
}
