package org.tallyway.log.dispatch;

import java.util.ArrayList;
import java.util.List;
import org.tallyway.log.link.Delivered;
import org.tallyway.runtime.Loop;

/** Passes the calls that came together on to a waiter on another loop. It has no caller to tell. */
final class Relayed implements Waiter {
  private final Loop loop;
  private final Waiter waiter;
  private List<Runnable> calls = new ArrayList<>();

  Relayed(Loop loop, Waiter waiter) {
    this.loop = loop;
    this.waiter = waiter;
  }

  @Override
  public void taken(int index) {
    calls.add(() -> waiter.taken(index));
  }

  @Override
  public void reachedBank(int index) {
    calls.add(() -> waiter.reachedBank(index));
  }

  @Override
  public void tried(int index, boolean foundNoRoom) {
    calls.add(() -> waiter.tried(index, foundNoRoom));
  }

  @Override
  public void ended(int index, Delivered delivered) {
    calls.add(() -> waiter.ended(index, delivered));
  }

  /** This alone is answered on the dispatcher's loop. */
  @Override
  public boolean isWanted() {
    return waiter.isWanted();
  }

  @Override
  public void caughtUp() {
    List<Runnable> due = calls;
    calls = new ArrayList<>();
    loop.execute(
        () -> {
          due.forEach(Runnable::run);
          waiter.caughtUp();
        });
  }
}
