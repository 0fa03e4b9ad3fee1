import module java.base;

import org.tallyway.cli.shell.Network;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.BoardClient;
import org.tallyway.client.board.wire.BoardCalls;
import org.tallyway.protocol.complaint.Complaint;
import org.tallyway.protocol.complaint.ComplaintItem;
import org.tallyway.protocol.complaint.ReachReport;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.PartyDirectory;

/** For freeze-data: complains of lane 0 in a watch's name, given the folder of its node.json. */
void main(String[] arguments) throws InterruptedException {
  Path folder = Path.of(arguments[0]).toAbsolutePath();
  NodeConfig watch =
      NodeConfig.load(
          new PartyDirectory(folder.getParent().getParent()), folder.getFileName().toString());
  try (var network = new Network(watch::trust)) {
    BoardApi board = BoardClient.overHttp(watch.trust(), network.loop(), network.http());
    long now = board.status(0, false).join().certificate().status().timeMs();
    var lack = new ComplaintItem.Lack(0, watch.self().party(), 0, now + 60_000, false);
    var signed = Signed.sign(lack, watch.trust().genesis(), watch.accountKey());
    board.askAll(BoardCalls.COMPLAIN, new ComplaintItem.Lodge(signed)).join();
    for (int tries = 0; tries < 100; tries++) {
      List<Complaint> open = board.reach(0).join().map(ReachReport::open).orElse(List.of());
      if (!open.isEmpty()) {
        IO.println(open.getFirst());
        return;
      }
      Thread.sleep(100);
    }
    throw new IllegalStateException("The board did not take the complaint.");
  }
}
