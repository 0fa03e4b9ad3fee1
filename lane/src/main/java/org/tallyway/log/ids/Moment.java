package org.tallyway.log.ids;

/**
 * How far the stored ids had come when a look-up began.
 *
 * @param absentBelow an id that it found free has no slot or bar below this slot
 * @param bars how many ids had been barred since the store opened. Bars take no slot, so the slot
 *     alone would not tell a look-up's age.
 */
public record Moment(long absentBelow, long bars) {
  static final Moment FIRST = new Moment(0, 0);

  boolean isBefore(Moment other) {
    return absentBelow < other.absentBelow || bars < other.bars;
  }
}
