package org.tallyway.replication.model;

import java.util.List;
import java.util.stream.Stream;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** Who is in a group. A learner gets the log, but does not vote or count towards a quorum. */
public record Members(List<String> voters, List<String> learners) implements Wire {
  /** The most members, learners included. */
  public static final int MAX_COUNT = 15;

  private static final int MAX_NAME_BYTES = 127;

  /** The most that {@link #encode} takes. */
  public static final int MAX_BYTES = (MAX_COUNT + 1) * (MAX_NAME_BYTES + 1);

  public Members {
    voters = List.copyOf(voters);
    learners = List.copyOf(learners);
  }

  public static Members voting(List<String> voters) {
    return new Members(voters, List.of());
  }

  public List<String> all() {
    return learners.isEmpty() ? voters : Stream.concat(voters.stream(), learners.stream()).toList();
  }

  public boolean contains(String node) {
    return voters.contains(node) || learners.contains(node);
  }

  public int quorum() {
    return voters.size() / 2 + 1;
  }

  public Members withLearner(String node) {
    return new Members(voters, plus(learners, node));
  }

  public Members withVoter(String node) {
    return new Members(plus(voters, node), minus(learners, node));
  }

  public Members without(String node) {
    return new Members(minus(voters, node), minus(learners, node));
  }

  @Override
  public void encode(Encoder out) {
    out.list(voters, Encoder::text).list(learners, Encoder::text);
  }

  public static Members decode(Decoder in) {
    return new Members(decodeNames(in), decodeNames(in));
  }

  public static List<String> decodeNames(Decoder in) {
    return in.list(MAX_COUNT, Members::decodeName);
  }

  static String decodeName(Decoder in) {
    return in.text(MAX_NAME_BYTES);
  }

  private static List<String> plus(List<String> nodes, String node) {
    return Stream.concat(nodes.stream(), Stream.of(node)).toList();
  }

  private static List<String> minus(List<String> nodes, String node) {
    return nodes.stream().filter(each -> !each.equals(node)).toList();
  }
}
