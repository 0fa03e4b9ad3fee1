package org.tallyway.log.windows;

/** What a replica is about to run out of. These are sent by their position. */
enum Shortage {
  NONE,
  DISK,
  HEAP
}
