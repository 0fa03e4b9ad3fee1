package org.tallyway.watch.mirror;

import java.util.List;
import java.util.function.Supplier;
import org.tallyway.client.archive.ArchiveApi;
import org.tallyway.runtime.Loop;

/** The servers that may have a lane's entries, and which of them to ask first. For one loop. */
public final class Sources {
  private final Supplier<List<ArchiveApi>> servers;
  private final PartyCopies parties;
  private final Canvass canvass;
  private int preferred;

  /** Each of {@code servers} stands for one node, and there is at least one. */
  public Sources(Supplier<List<ArchiveApi>> servers, PartyCopies parties, Loop loop) {
    canvass = new Canvass(loop, this);
    this.parties = parties;
    this.servers = servers;
  }

  public PartyCopies parties() {
    return parties;
  }

  int size() {
    return servers.get().size();
  }

  int preferred() {
    return preferred;
  }

  ArchiveApi get(int position) {
    List<ArchiveApi> now = servers.get();
    return now.get(position % now.size());
  }

  public Canvass canvass() {
    return canvass;
  }

  /** Notes a server that gave a whole page, and promptly. */
  void servedWell(int position) {
    preferred = position % size();
  }
}
