package org.tallyway.board.assembly;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.tallyway.board.assembly.chain.AssemblyWorld;
import org.tallyway.board.assembly.vote.Rejoining;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.replication.Administration;
import org.tallyway.replication.model.Members;
import org.tallyway.replication.model.Progress;

/** What a party may ask of its node. */
record Recovery(AssemblyWorld premises, Assembly assembly) implements Administration {
  @Override
  public Members members() {
    return Members.voting(premises.names());
  }

  @Override
  public void add(String node, Consumer<Progress> done) {
    done.accept(BOARD_IS_FIXED);
  }

  @Override
  public void remove(String node, Consumer<Progress> done) {
    done.accept(BOARD_IS_FIXED);
  }

  @Override
  public Progress recover(boolean force) {
    String self = premises.names().get(premises.party());
    Rejoining rejoining = assembly.rejoining();
    List<Integer> absent = rejoining.absent();
    if (rejoining.admitted() || assembly.leader().isPresent()) {
      return Progress.done(self + " waits for no absent node, so there is nothing to force.");
    }
    if (rejoining.isUnsureWhoIsAbsent()) {
      return STILL_CALLING;
    }
    if (absent.isEmpty() && rejoining.rooted()) {
      return Progress.done("Every voter answers, so there is nothing to force.");
    }
    String risk = risk(self, absent, assembly);
    if (!force) {
      return Progress.refused(risk);
    }
    rejoining.excuse(absent);
    return Progress.done("Forced. " + risk);
  }

  private String risk(String self, List<Integer> absent, Assembly seat) {
    List<String> sentences = new ArrayList<>();
    if (!absent.isEmpty()) {
      sentences.add(
          "%s gets no answer from %s."
              .formatted(
                  self, String.join(", ", absent.stream().map(premises.names()::get).toList())));
    }
    sentences.add(
        seat.rejoining().rooted()
            ? "Its blocks end at height %d.".formatted(seat.decided().height())
            : "It started empty, so it would vote as if it had never confirmed anything.");
    sentences.add(
        "Going on loses every confirmed block that no answering node still holds: none if 4 of them have the very disks that they last ran on, and otherwise any number.");
    if (Genesis.PARTIES - absent.size() < Genesis.QUORUM) {
      sentences.add(
          "A quorum is 4 of 7, so also start empty nodes under the absent names, and force those too.");
    }
    return String.join(" ", sentences);
  }
}
