package org.tallyway.objects;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.List;
import java.util.stream.Stream;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * Where a node's objects are to be kept.
 *
 * @param version counts the changes, so that the newer of two plans wins
 * @param former stores of earlier plans, newest first. They are still read as a last resort, so no
 *     change of plan can lose an object whose local copies are gone.
 */
public record StorePlan(
    long version, List<StoreUrl> stores, boolean dropLocalCopies, List<StoreUrl> former)
    implements Wire {
  public static final StorePlan NONE = new StorePlan(0, List.of(), false, List.of());

  private static final int MAX_STORES = 4;

  /** Keeps a plan under 1 MiB, since it is one command. */
  private static final int MAX_FORMER = 2000;

  public StorePlan {
    require(stores.size() <= MAX_STORES, "Give at most " + MAX_STORES + " object stores.");
    require(
        stores.stream().map(StoreUrl::place).distinct().count() == stores.size(),
        "The same object store is given twice.");
    require(
        !dropLocalCopies || stores.stream().map(StoreUrl::server).distinct().count() >= 2,
        "Local copies can be dropped only with two object stores on different servers.");
    // Two names of one server then lead to one bucket, which Independence finds out.
    require(
        !dropLocalCopies || stores.stream().map(StoreUrl::bucket).distinct().count() == 1,
        "To drop local copies, give the bucket the same name at every store. Only then can a node tell that the servers differ.");
  }

  public static StorePlan decode(Decoder in) {
    return new StorePlan(
        in.number(),
        in.list(MAX_STORES, StoreUrl::decode),
        in.bool(),
        in.list(Integer.MAX_VALUE, StoreUrl::decode));
  }

  @Override
  public void encode(Encoder out) {
    out.number(version).list(stores).bool(dropLocalCopies).list(former);
  }

  /** The plan that follows this one, or this one if nothing changes. */
  public StorePlan changedTo(List<StoreUrl> next, boolean drop) {
    if (next.equals(stores) && drop == dropLocalCopies) {
      return this;
    }
    List<StoreUrl> left =
        Stream.concat(stores.stream(), former.stream()).filter(url -> !next.contains(url)).toList();
    require(
        left.size() <= Math.max(MAX_FORMER, former.size()),
        "This log has had " + MAX_FORMER + " object stores. Go on with some of those.");
    return new StorePlan(version + 1, List.copyOf(next), drop, left);
  }

  public StorePlan orNewer(StorePlan other) {
    return other.version > version ? other : this;
  }
}
