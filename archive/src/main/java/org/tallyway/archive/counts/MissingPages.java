package org.tallyway.archive.counts;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.store.DamagedException;

/** Pages of the counts that are needed, and are damaged or not held. */
public final class MissingPages extends DamagedException {
  private static final long serialVersionUID = 1;

  private final transient List<Page> pages;

  MissingPages(List<Page> pages, @Nullable Throwable cause) {
    super("The counts lack " + pages.size() + " pages, from " + pages.getFirst() + " on.", cause);
    this.pages = pages;
  }

  List<Page> pages() {
    return pages;
  }
}
