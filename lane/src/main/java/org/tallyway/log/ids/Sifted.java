package org.tallyway.log.ids;

import java.util.BitSet;

/**
 * What a replica's own files say of some ids.
 *
 * @param at no id but a suspect had a slot or a bar by then
 * @param suspects the positions of those that need {@link StoredIds#statesOf}. A few are free.
 */
public record Sifted(Moment at, BitSet suspects) {}
