package org.tallyway.log.ids;

import java.util.BitSet;

/**
 * What a replica's own files say of some ids.
 *
 * @param absentBelow no id but a suspect has a slot or a bar below this slot
 * @param suspects the positions of those that need {@link StoredIds#statesOf}. A few are free.
 */
public record Sifted(long absentBelow, BitSet suspects) {}
