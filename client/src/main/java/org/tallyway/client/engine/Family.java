package org.tallyway.client.engine;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Items of one call that must reach the log in their order. An item leaves only with every earlier
 * one that has not ended, and so in the same request. Items are known by their places in the call.
 */
final class Family {
  private final List<Integer> places;

  /** By an item's place in the call, less that of the first. */
  private final BitSet ready = new BitSet();

  private final BitSet ended = new BitSet();
  private int firstOpen;
  private boolean broken;

  Family(List<Integer> places) {
    this.places = places;
  }

  int head() {
    return places.getFirst();
  }

  void ready(int place) {
    ready.set(place - head());
  }

  void ended(int place) {
    ended.set(place - head());
  }

  /** An item has ended without the log's last word, so no later one may overtake it. */
  void breakOff() {
    broken = true;
  }

  boolean isBroken() {
    return broken;
  }

  /** The ready items that may leave now. */
  List<Integer> take(int most) {
    List<Integer> leaving = new ArrayList<>();
    while (firstOpen < places.size() && ended.get(places.get(firstOpen) - head())) {
      firstOpen++;
    }
    for (int place : places.subList(firstOpen, places.size())) {
      if (ready.get(place - head()) && leaving.size() < most) {
        ready.clear(place - head());
        leaving.add(place);
      } else if (!ended.get(place - head())) {
        break;
      }
    }
    return leaving;
  }

  /** All the ready items, for a family that is broken. */
  List<Integer> takeAll() {
    List<Integer> all = ready.stream().mapToObj(bit -> bit + head()).toList();
    ready.clear();
    return all;
  }
}
