package org.tallyway.log;

import java.util.List;

/** Backs up and restores the lane of a rig that has only one. */
record Backups(Rig rig) {
  List<RigNode> take() {
    List<RigNode> old = rig.node(0).startCopyOfLane();
    old.forEach(node -> node.reachesBoard = false);
    return old;
  }

  /** Kills the lane, and gives the backup time to catch up. */
  void restore(List<RigNode> old) {
    rig.nodes.forEach(RigNode::crash);
    rig.nodes.clear();
    rig.nodes.addAll(old);
    old.forEach(node -> node.reachesBoard = true);
    old.forEach(node -> node.reachesWatch = true);
    rig.run(10);
  }
}
