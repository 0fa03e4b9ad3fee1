package org.tallyway.simulator.faults;

/** The kinds of fault. Each run draws from a subset of its own. */
enum Fault {
  CRASH,
  POWER_CUT_OF_GROUP,
  POWER_CUT_OF_ALL,
  REPLACED_DISK,
  DAMAGED_STATE,
  SECOND_COPY,
  SLOW_DISK,
  LOW_DISK,
  PAUSE,
  HAND_OVER,
  ISOLATION,
  PARTITION,
  LOG_CUT_FROM_BOARD,
  BAD_NETWORK,
  REPEATED_MESSAGES,
  BANK_FAULT,
  CLOCK_JUMP
}
