package org.tallyway.log.intake;

/** A step on the way from a request to its lanes' leaders. */
@FunctionalInterface
public interface Intake {
  /** Call it on the call's loop, with at least one row. Any call is safe to repeat. */
  void take(Call call);
}
