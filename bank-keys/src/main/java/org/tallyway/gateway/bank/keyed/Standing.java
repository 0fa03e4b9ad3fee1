package org.tallyway.gateway.bank.keyed;

import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.BackOffs;
import org.tallyway.gateway.bank.BankNews;
import org.tallyway.gateway.bank.Places;
import org.tallyway.gateway.bank.Refusals;
import org.tallyway.gateway.bank.RequestPacer;

/** What one gateway process knows of a provider, for all its loops. */
public final class Standing {
  /**
   * Look-ups get half of the limit at most, and no more than this. A lost site leaves a second's
   * cash-outs to a few gateways, and each needs one. A sweep keeps to a fifth of it.
   */
  private static final double MOST_LOOK_UPS_PER_SECOND = 10_000;

  private static final Duration FIRST_WAIT = Duration.ofSeconds(1);
  private static final Duration LONGEST_WAIT = Duration.ofMinutes(1);

  final String name;
  final BankNews news;
  final RequestPacer requests;
  final RequestPacer lookUps;
  final Refusals refusals;
  final Supplier<OptionalLong> boardUtcMillis;

  /** The attempts that look-ups have missed, and those that were sent again in vain. */
  final BackOffs<Attempt> missed = new BackOffs<>(FIRST_WAIT, LONGEST_WAIT);

  final BackOffs<Attempt> resent = new BackOffs<>(FIRST_WAIT, LONGEST_WAIT);

  /** When the provider last gave a list of returns. */
  volatile OptionalLong listedAt = OptionalLong.empty();

  /** By reference, the returns that a look-up has found, and the ledger has yet to confirm. */
  final Map<String, Word.Returned> untoldReturns = new ConcurrentSkipListMap<>();

  /**
   * The same for the list's items, and those that are left to a person, with what tells of each.
   */
  final Map<Map.Entry<BankNews.Item, Record>, Runnable> untoldItems =
      Collections.synchronizedMap(new LinkedHashMap<>());

  final Map<Map.Entry<BankNews.Item, Provider.Unclear>, Runnable> unclearReturns =
      Collections.synchronizedMap(new LinkedHashMap<>());

  /** How many lists of returns in a row have failed. */
  final AtomicInteger failedLists = new AtomicInteger();

  /** How many passes over that list in a row have gone round in a circle. */
  final AtomicInteger circles = new AtomicInteger();

  final ReadLimits reads;
  final Semaphore lookUpsAtOnce;
  final Places transfers;

  /** Of a provider that sets no limit on reads. */
  public Standing(
      String name,
      BankNews news,
      DoubleSupplier perSecond,
      Supplier<OptionalLong> boardUtcMillis,
      long now) {
    this(name, news, perSecond, ReadLimits.none(), boardUtcMillis, now);
  }

  /**
   * @param perSecond this gateway's share of the provider's limit, which may be infinite
   * @param boardUtcMillis the calendar time by the board's clocks, if it is known
   */
  public Standing(
      String name,
      BankNews news,
      DoubleSupplier perSecond,
      ReadLimits reads,
      Supplier<OptionalLong> boardUtcMillis,
      long now) {
    this(name, news, new RequestPacer(perSecond, now), reads, boardUtcMillis);
  }

  public Standing(
      String name,
      BankNews news,
      RequestPacer requests,
      ReadLimits reads,
      Supplier<OptionalLong> boardUtcMillis) {
    this.boardUtcMillis = boardUtcMillis;
    this.name = name;
    this.reads = reads;
    lookUpsAtOnce = new Semaphore(reads.lookUpsAtOnce());
    transfers = new Places(reads.transfersAtOnce(), reads.shared());
    this.news = news;
    this.requests = requests;
    lookUps = requests.halfUpTo(MOST_LOOK_UPS_PER_SECOND);
    refusals = new Refusals(name);
  }
}
