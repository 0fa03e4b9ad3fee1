package org.tallyway.objects;

import java.util.Optional;

/**
 * How one place stands, as one node sees it.
 *
 * @param place {@link #LOCAL}, or a store's number in the plan, from 1
 * @param lacking the objects that belong there, and have not been seen there yet or were found bad
 * @param failing those of them that the node has tried to put there
 * @param failure why the store last gave no answer or took no upload, if it has not since
 */
public record PlaceReport(String place, long lacking, long failing, Optional<String> failure) {
  public static final String LOCAL = "local";

  boolean isWell() {
    return failing == 0 && failure.isEmpty();
  }

  PlaceReport lackingSome() {
    return new PlaceReport(place, Math.max(1, lacking), failing, failure);
  }
}
