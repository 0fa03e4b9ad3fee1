package org.tallyway.ledger.store;

import java.nio.ByteBuffer;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.Run;
import org.tallyway.protocol.payment.SlotId;

/** The store's kinds of record. A key is the kind's letter, a lane, and a run or slot number. */
enum Keys {
  /** The applied index, and how far each lane is checked. */
  POSITION('a'),
  /** The packed receipts of a bundle, under the lowest slot that it was the first to claim. */
  BUNDLE('b'),
  /** The receipt of a claim that contradicts the seal, for ever. */
  CONTRADICTED('c'),
  /** The files that a run's held attempts have left in. */
  DEPARTURES('d'),
  EARMARKS('e'),
  /** Some of a lane's {@link Facts}, under the epoch and then the number of the last. */
  FACTS('F'),
  /** Those that have no number yet, and the last number. */
  OPEN_FACTS('O'),
  /** A bank's words for a rejection. */
  EXPLANATION('x'),
  /** A slot that a person has freed from the {@link Bar}. */
  FREED('f'),
  /** A slot's attempts that were freed after they had left in a file, for ever. */
  FREED_DEPARTURES('i'),
  /** The group's {@link Origin}. */
  ORIGIN('g'),
  HISTORY('h'),
  /** How many windows of each lane the {@link Bar} covers. */
  BAR('k'),
  /** The {@link BankRegister}. */
  BANKS('l'),
  /** See {@link ReturnsReadUntil}. */
  RETURNS_READ('R'),
  /** The shard map, once the ledger has grown. */
  MAP('m'),
  /** See {@link LateAcceptances}. */
  LATE_ACCEPTANCE('y'),
  /** See {@link LatePayers}. */
  LATE_PAYERS('n'),
  /** A note on a page that is unchecked or has held claims, so that no start reads every page. */
  OPEN('o'),
  /** See {@link ClaimSources}. */
  CLAIM_SOURCE('j'),
  /** A run's {@link ParkedSlots}. */
  PARKED('q'),
  /** The same for those whose cancellations met a doubt. */
  CANCELLING('C'),

  /** The same for the held attempts that the log wants back. See {@link TakeBacks}. */
  WANTED_BACK('W'),

  /** A slot's attempts that were taken back, for ever. */
  TAKEN_BACK('T'),
  /** See {@link StoredFreezes}. */
  FREEZES('Z'),
  /** The {@code ActList}, which has keys of its own form. */
  ACTS('A'),
  /** A link of the {@link OrderChain}, under its number. */
  ORDER_LINK('K'),
  ORDERS_HEAD('H'),
  /** See {@link LostOrders}. */
  LOST_ORDERS('L'),
  /** How many links a watch is known to have had. */
  ORDERS_COPIED('Q'),

  /** Since when the {@link LastWords} are kept. The next three are a run's, by subject. */
  LAST_WORDS_BEGUN('B'),

  LAST_ON_RETURN('V'),
  LAST_STOP('P'),
  LAST_RELEASE('G'),

  /** See {@link GatewayProcesses}. */
  GATEWAYS('E'),

  PAGE('p'),
  /** See {@link UnnumberedReturns}. */
  UNNUMBERED_RETURNS('r'),
  /** The {@link Roster} of witnesses. */
  ROSTER('w'),
  /** What came back of a run's executed payments. */
  RETURNS('s'),
  /** A slot's {@link ListedWords}. */
  LISTED_WORDS('S'),
  /** See {@link BankTurns}. */
  BANK_TURN('N'),
  /** See {@link UnsureReturns}. */
  UNSURE_RETURN('U'),
  /** The generation in which a slot's return was last recorded, if that is not the first. */
  RETURN_GENERATION('v'),
  /** A change to a lane's returns, under its number. */
  RETURN_CHANGE('t'),
  /** The number of the last such change. */
  LAST_RETURN_CHANGE('u');

  private static final int BYTES = 2 + Long.BYTES;

  private final byte letter;

  Keys(char letter) {
    this.letter = (byte) letter;
  }

  byte[] of(int lane, long number) {
    return ByteBuffer.allocate(BYTES).put(letter).put((byte) lane).putLong(number).array();
  }

  byte[] of(Run run) {
    return of(run.lane(), run.number());
  }

  boolean has(byte[] key) {
    return key[0] == letter;
  }

  byte[] first() {
    return of(0, 0);
  }

  byte[] end() {
    return of(Genesis.MAX_LANES, 0);
  }

  static SlotId slotOf(byte[] key) {
    return new SlotId(key[1], ByteBuffer.wrap(key).getLong(2));
  }

  static Run runOf(byte[] key) {
    return new Run(key[1], ByteBuffer.wrap(key).getLong(2));
  }
}
