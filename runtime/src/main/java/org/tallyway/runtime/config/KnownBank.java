package org.tallyway.runtime.config;

import com.fasterxml.jackson.annotation.JsonIgnore;

/**
 * A bank that decisions may name.
 *
 * @param keyCheck a hash of the bank's secret key, by which a node notices a wrong copy. A mirror
 *     bank's has a mark before it, which is so signed with the bank and can never change. An
 *     earlier release takes no key for such a check, and so pays that bank nothing.
 */
public record KnownBank(String name, String keyCheck) {
  private static final String MIRROR_NAME = "mirror-";
  private static final String MIRROR_MARK = "mirror:";

  public KnownBank {
    Names.require(name);
  }

  /** A bank that is new now, and so is a mirror if it has such a name. */
  public static KnownBank added(String name, String checkOfKey) {
    return new KnownBank(name, (hasMirrorsName(name) ? MIRROR_MARK : "") + checkOfKey);
  }

  public static boolean hasMirrorsName(String name) {
    return name.startsWith(MIRROR_NAME);
  }

  /** Whether its payouts only report what an old system did. The name alone does not say. */
  @JsonIgnore
  public boolean isMirror() {
    return keyCheck.startsWith(MIRROR_MARK);
  }

  /** As {@link KeyFiles#checkOf} gives it. */
  public String checkOfKey() {
    return isMirror() ? keyCheck.substring(MIRROR_MARK.length()) : keyCheck;
  }
}
