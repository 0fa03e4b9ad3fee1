package org.tallyway.replication.engine;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.replication.Administration;
import org.tallyway.replication.leader.Leadership;
import org.tallyway.replication.leader.MemberChanges;
import org.tallyway.replication.log.GroupLog;
import org.tallyway.replication.model.Anchor;
import org.tallyway.replication.model.Members;
import org.tallyway.replication.model.Progress;
import org.tallyway.replication.wire.Links;
import org.tallyway.replication.world.Seat;
import org.tallyway.replication.world.World;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.runtime.rpc.RpcResult;

/** What an operator may ask of a replica. Used on the replica's loop. */
public final class GroupAdmin implements Administration {
  private static final Duration FORWARD_TIMEOUT = Duration.ofSeconds(2);
  private static final int MAX_NAME_BYTES = 1024;

  private record Change(boolean add, String node) implements Wire {
    @Override
    public void encode(Encoder out) {
      out.bool(add).text(node);
    }

    static Change decode(Decoder in) {
      return new Change(in.bool(), in.text(MAX_NAME_BYTES));
    }
  }

  private final Seat seat;
  private final World world;
  private final GroupLog log;
  private final Links links;
  private final RestartRollCall restartRollCall;
  private final RosterCheck rosterCheck;
  private final Voter voter;
  private final Supplier<@Nullable Leadership> leadership;
  private final Runnable handOver;
  private final BiPredicate<String, String> lists;
  private final RpcMethod changeMethod;
  private volatile Function<Boolean, Optional<Progress>> role = _ -> Optional.empty();

  GroupAdmin(
      Seat seat,
      World world,
      GroupLog log,
      Links links,
      RestartRollCall restartRollCall,
      RosterCheck rosterCheck,
      Voter voter,
      Supplier<@Nullable Leadership> leadership,
      Runnable handOver,
      BiPredicate<String, String> lists) {
    this.seat = seat;
    this.world = world;
    this.log = log;
    this.links = links;
    this.restartRollCall = restartRollCall;
    this.rosterCheck = rosterCheck;
    this.voter = voter;
    this.leadership = leadership;
    this.handOver = handOver;
    this.lists = lists;
    changeMethod = RpcMethod.of("raft.members", seat.role());
  }

  @Override
  public Members members() {
    return log.blank() ? Members.voting(List.of()) : log.outline().members();
  }

  @Override
  public void add(String node, Consumer<Progress> done) {
    request(new Change(true, node), done);
  }

  @Override
  public void remove(String node, Consumer<Progress> done) {
    request(new Change(false, node), done);
  }

  @Override
  public Progress recover(boolean force) {
    if (restartRollCall.caughtUp() || voter.leader().isPresent()) {
      return role.apply(force)
          .orElse(
              Progress.done(
                  seat.name() + " waits for no absent node, so there is nothing to force."));
    }
    if (restartRollCall.dispute().isPresent()) {
      return Progress.done("Forcing would not help. " + restartRollCall.dispute().get());
    }
    if (restartRollCall.isUnsureWhoIsAbsent()) {
      return STILL_CALLING;
    }
    List<String> absent = restartRollCall.absent();
    if (absent.isEmpty()
        && !log.blank()
        && restartRollCall.loss().isEmpty()
        && !restartRollCall.awaitsBoard()) {
      return Progress.done("Every voter answers, so there is nothing to force.");
    }
    String risk = risk(absent);
    if (!force) {
      return Progress.refused(risk);
    }
    restartRollCall.force();
    if (log.blank()) {
      voter.restartAt(Anchor.founding(restartRollCall.voters()));
    }
    return Progress.done("Forced. " + risk);
  }

  void recoverThrough(Function<Boolean, Optional<Progress>> next) {
    role = next;
  }

  void listen() {
    world
        .rpc()
        .serve(
            changeMethod,
            world.loop(),
            request -> {
              if (seat.lists(request.caller())) {
                request.reply(step(Decoder.parse(request.body(), Change::decode)).toBytes());
              } else {
                request.decline("the caller is not of this group");
              }
            });
  }

  private String risk(List<String> absent) {
    int voters = restartRollCall.voters().size();
    int quorum = voters / 2 + 1;
    var risk = new StringBuilder();
    if (!absent.isEmpty()) {
      risk.append("%s gets no answer from %s. ".formatted(seat.name(), String.join(", ", absent)));
    }
    risk.append(
        log.blank()
            ? "%s has no log, so it would vote as if it had never confirmed anything. "
                .formatted(seat.name())
            : "Its log ends at entry %d. ".formatted(log.last().index()));
    risk.append(
        restartRollCall.loss().isPresent()
            ? restartRollCall.whatIsLost().orElseThrow() + " Going on gives them up."
            : "Going on loses every confirmed command that no answering node still holds: none if %d of them have the very disks that they last ran on, and otherwise any number."
                .formatted(voters - quorum + 1));
    if (voters - absent.size() < quorum) {
      risk.append(
          " A quorum is %d of %d, so also start empty nodes under the absent names, and force those too."
              .formatted(quorum, voters));
    }
    return risk.toString();
  }

  private void request(Change change, Consumer<Progress> done) {
    Optional<RpcPeer> leader =
        leadership.get() == null ? voter.leader().flatMap(links::to) : Optional.empty();
    if (leader.isEmpty()) {
      done.accept(step(change));
      return;
    }
    leader
        .get()
        .call(
            changeMethod,
            change.toBytes(),
            FORWARD_TIMEOUT,
            result ->
                done.accept(
                    result instanceof RpcResult.Reply(byte[] body)
                        ? Decoder.parse(body, Progress::decode)
                        : Progress.waiting("The leader did not answer.")));
  }

  private Progress step(Change change) {
    if (seat.role() == Role.BOARD) {
      return BOARD_IS_FIXED;
    }
    Leadership leading = leadership.get();
    if (leading == null) {
      return Progress.waiting(seat.name() + " knows of no leader.");
    }
    var changes = new MemberChanges(seat, leading, members(), rosterCheck.hasRecordedLastChange());
    return change.add()
        ? changes.add(change.node(), lists)
        : changes.remove(change.node(), handOver);
  }
}
