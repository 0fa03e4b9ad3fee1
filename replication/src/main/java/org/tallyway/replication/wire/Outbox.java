package org.tallyway.replication.wire;

/** Sends a message to a node of the group, or loses it. It never calls back. */
@FunctionalInterface
public interface Outbox {
  void send(String node, Message message);
}
