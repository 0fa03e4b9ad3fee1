package org.tallyway.log.windows;

/** What a replica is about to run out of. These are sent by their position. */
enum Shortage {
  NONE,
  DISK,
  HEAP,
  /** Its indexes are damaged. It says so until it runs on a copy. */
  SOUND_FILES
}
