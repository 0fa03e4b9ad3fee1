package org.tallyway.sandbox.crooked;

import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallyway.archive.Archive;
import org.tallyway.board.follow.AmendmentFollower;
import org.tallyway.client.board.BoardApi;
import org.tallyway.log.LogCore;
import org.tallyway.log.intake.Intake;
import org.tallyway.log.node.LogNode;
import org.tallyway.log.state.Operator;
import org.tallyway.log.store.Bookkeeper;
import org.tallyway.runtime.NodeContext;
import org.tallyway.runtime.NodeProcess;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.http.Routes;

/** The program that {@code up --crooked} runs in place of each log node. */
public final class CrookedLog implements LogNode.Parts {
  /** Arms a cheat: {@code {"cheat": "double_receipt", "id": "…"}}. */
  public static final String FAULTS = "/v1/faults";

  /** The field of a result that holds the other receipt for its slot. */
  public static final String SECOND_RECEIPT = "second_receipt";

  private final int lane;
  private final Operator operator;
  private final Plot plot;
  private final Forger forger;
  private volatile @Nullable CookedBooks books;
  private volatile @Nullable TwoFacedBoard board;

  private CrookedLog(NodeContext context) {
    NodeConfig config = context.config();
    lane = config.group();
    operator = new Operator(config.trust().genesis(), config.signingKeys(), config.bankKeys());
    plot = new Plot(context);
    forger = new Forger(operator, plot, () -> Objects.requireNonNull(board));
  }

  /** Takes {@code NAME --dir PARTY_DIRECTORY}. */
  public static void main(String[] args) {
    NodeProcess.run(
        NodeConfig.load(new PartyDirectory(Path.of(args[2])), args[0]),
        context -> {
          AmendmentFollower.keepInformed(context);
          return LogNode.start(context, new CrookedLog(context));
        });
  }

  @Override
  public BoardApi board(BoardApi client) {
    var twoFaced = new TwoFacedBoard(client, lane, operator, plot, this::falseCounts);
    board = twoFaced;
    return twoFaced;
  }

  @Override
  public Bookkeeper bookkeeper(Archive archive) {
    var cooked = new CookedBooks(archive, plot);
    books = cooked;
    return cooked;
  }

  @Override
  public Intake intake(Intake honest) {
    return forger.before(honest);
  }

  @Override
  public Routes routes(Routes server, LogCore core) {
    return new CrookedRoutes(
        server,
        lane,
        plot,
        forger,
        page -> falseCounts().map(counts -> FalseStatements.doctor(page, counts)).orElse(page));
  }

  private Optional<FalseCounts> falseCounts() {
    return Optional.ofNullable(books).flatMap(CookedBooks::falseCounts);
  }
}
