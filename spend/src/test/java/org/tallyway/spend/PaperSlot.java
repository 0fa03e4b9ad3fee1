package org.tallyway.spend;

import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.crypto.Hash;

/** One slot in memory, for the real rules to work on. */
final class PaperSlot implements Slot {
  /** All that a slot holds, as a value. */
  record Snapshot(
      ClaimState state,
      @Nullable Hash leaf,
      long attempt,
      @Nullable Earmark earmark,
      boolean underSeal,
      boolean barred) {
    static final Snapshot EMPTY = new Snapshot(ClaimState.OPEN, null, 0, null, false, false);
  }

  ClaimState state;
  @Nullable Hash leaf;
  long attempt;
  @Nullable Earmark earmark;
  boolean underSeal;
  boolean barred;

  PaperSlot(Snapshot from) {
    state = from.state();
    leaf = from.leaf();
    attempt = from.attempt();
    earmark = from.earmark();
    underSeal = from.underSeal();
    barred = from.barred();
  }

  Snapshot snapshot() {
    return new Snapshot(state, leaf, attempt, earmark, underSeal, barred);
  }

  @Override
  public ClaimState state() {
    return state;
  }

  @Override
  public @Nullable Hash leaf() {
    return leaf;
  }

  @Override
  public long attempt() {
    return attempt;
  }

  @Override
  public boolean isUnderSeal() {
    return underSeal;
  }

  @Override
  public boolean isBarred() {
    return barred;
  }

  @Override
  public void take(ClaimState next, Hash leaf, long attempt, String bank) {
    state = next;
    this.leaf = leaf;
    this.attempt = attempt;
    earmark = null;
  }

  @Override
  public void become(ClaimState next) {
    state = next;
    if (next == ClaimState.OPEN) {
      leaf = null;
      attempt = 0;
    }
  }

  @Override
  public void correctToExecuted(String bank) {
    become(ClaimState.EXECUTED);
  }

  @Override
  public void renumber(long attempt) {
    this.attempt = attempt;
  }

  @Override
  public void unbar() {
    barred = false;
  }
}
