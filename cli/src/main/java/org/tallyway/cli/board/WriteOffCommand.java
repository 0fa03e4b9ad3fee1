package org.tallyway.cli.board;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.ReasonOption;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.cli.shell.Target;
import org.tallyway.cli.worker.Input;
import org.tallyway.client.board.Funds;
import org.tallyway.client.log.SlotRun;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.evidence.Stretches;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Level;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "write-off",
    description = {
      "Find the entries that no replica or watch has, give them up for good, and settle for them on the board.",
      "Without --confirm it gives up nothing. Run it between bonds, as often as it asks."
    },
    footer = "  tallyway write-off receipts.jsonl --confirm 12")
public final class WriteOffCommand extends Subcommand {
  /**
   * @param lost the entries that nobody has, and that are not written off
   * @param watchSilent whether a watch that may have those did not answer
   * @param settled the written-off entries whose leaves the board has in a stretch that is paid for
   * @param bondsOwed how many stretches no bond has paid for
   */
  private record Result(
      long lost,
      boolean watchSilent,
      long writtenOff,
      long withoutLeaf,
      long settled,
      int bondsOwed,
      List<Run> runs) {}

  private record Run(int lane, long window, long firstSlot, long count) {}

  @Parameters(
      paramLabel = "FILE",
      description =
          "The engine's receipts from the time of the loss, as `demand` takes them. Others in it are passed over.")
  private List<String> files = new ArrayList<>();

  @Option(
      names = "--confirm",
      paramLabel = "N",
      description =
          "Write off what is lost, if that is N entries. No backup can put them back afterwards.")
  private @Nullable Long confirmed;

  @Option(
      names = "--without-silent-watches",
      description =
          "With --confirm, write entries off though a watch that may have them is silent.")
  private boolean withoutSilentWatches;

  @Option(
      names = "--forfeit",
      description =
          "Give up a bond for a stretch that none has paid for: the standing one, with the log paused, or one that is lost already.")
  private boolean forfeit;

  @Option(
      names = "--from-window",
      paramLabel = "W",
      description =
          "Also read all packed history from this window on, for losses that no read has met yet.")
  private @Nullable Long fromWindow;

  @Mixin private ReasonOption reason = new ReasonOption();
  @Mixin private Target target = new Target();

  private String lastSaid = "";

  @Override
  protected Exit run() throws InterruptedException, IOException {
    if (fromWindow != null && (fromWindow < 0 || fromWindow > Windows.MAX_WINDOW)) {
      throw new Failure(Exit.USAGE, "--from-window is out of range", "Give a window's number.");
    }
    OptionalLong from = fromWindow == null ? OptionalLong.empty() : OptionalLong.of(fromWindow);
    try (var board = new BoardSession(target)) {
      Map<LaneWriteOff, LaneWriteOff.Losses> lanes = new LinkedHashMap<>();
      var stretches = new LostStretches(board);
      long bondAtFirst = board.funds().status().bondNumber();
      for (LaneWriteOff lane : LaneWriteOff.ofEachLane(board, target)) {
        LaneWriteOff.Losses losses =
            lane.survey(from, why -> say("Lane " + lane.lane + ": " + why));
        lanes.put(lane, losses);
        stretches.add(lane.lane, losses.all());
      }
      Map<Integer, NavigableMap<Long, PublicPart>> receipts =
          receipts(lanes, stretches, board.genesis());
      long lost = sum(lanes, LaneWriteOff.Losses::lost);
      if (lost > 0
          && (!Objects.equals(confirmed, lost)
              || (isWatchSilent(lanes) && !withoutSilentWatches))) {
        return propose(lanes, stretches.toMiss(stretches.paid()).size(), receipts);
      }
      for (var each : lanes.entrySet()) {
        LaneWriteOff lane = each.getKey();
        lane.confirm(
            from,
            LaneWriteOff.Losses.entriesIn(each.getValue().lost()),
            withoutSilentWatches,
            reason.text());
        lane.supply(receipts.getOrDefault(lane.lane, new TreeMap<>()).values());
      }
      var searches = new EndedSearches(List.copyOf(lanes.keySet()), true);
      for (Optional<String> why = searches.obstacle(); why.isPresent(); why = searches.obstacle()) {
        say(why.get());
        requireNoFurtherLoss(lanes.keySet());
        Thread.sleep(LaneWriteOff.PAUSE);
      }
      requireNoFurtherLoss(lanes.keySet());
      // A person's word is for the bond that they saw.
      forfeit &= board.funds().status().bondNumber() == bondAtFirst;
      return settle(board, lanes, stretches);
    }
  }

  /** The search reads old history that nothing else has read, and cannot pass a loss there. */
  private static void requireNoFurtherLoss(Collection<LaneWriteOff> lanes) {
    for (LaneWriteOff lane : lanes) {
      if (lane.hasFoundMore()) {
        throw new Failure(
            Exit.REFUSED,
            "lane %d has found more lost entries meanwhile".formatted(lane.lane),
            "Run this again without --confirm, before you post a bond.");
      }
    }
  }

  /** By lane and slot, those in the files that are for lost entries. */
  private Map<Integer, NavigableMap<Long, PublicPart>> receipts(
      Map<LaneWriteOff, LaneWriteOff.Losses> lanes, LostStretches stretches, Genesis genesis)
      throws IOException, InterruptedException {
    Map<Integer, NavigableMap<Long, SlotRun>> runs = new HashMap<>();
    lanes.forEach(
        (lane, losses) ->
            losses
                .all()
                .forEach(
                    run ->
                        runs.computeIfAbsent(lane.lane, _ -> new TreeMap<>())
                            .put(run.firstSlot(), run)));
    List<PublicPart> wanted = new ArrayList<>();
    for (String file : files) {
      try (var input = new Input(file)) {
        input.forEach(
            (item, line) ->
                receiptIn(item, file, line)
                    .filter(
                        part ->
                            Optional.ofNullable(runs.get(part.lane()))
                                .map(own -> own.floorEntry(part.slot()))
                                .filter(run -> run.getValue().has(part.slot()))
                                .isPresent())
                    .ifPresent(wanted::add));
      }
    }
    Map<Integer, NavigableMap<Long, PublicPart>> found = new HashMap<>();
    for (PublicPart part : wanted) {
      if (!part.batch()
          .isSignedBy(stretches.seal(part.lane(), part.window()).signingKey(), genesis)) {
        throw new Failure(
            Exit.USAGE,
            "the receipt for slot %d of lane %d is not signed by this deployment"
                .formatted(part.slot(), part.lane()),
            "Check that it is the right file. Nothing was written off.");
      }
      found.computeIfAbsent(part.lane(), _ -> new TreeMap<>()).put(part.slot(), part);
    }
    return found;
  }

  /** A line of results has none if its decision was refused. */
  private static Optional<PublicPart> receiptIn(JsonNode item, String file, long line) {
    try {
      return Optional.ofNullable(
              item.isTextual() ? item.textValue() : item.path("receipt").textValue())
          .filter(text -> !text.isEmpty())
          .map(Receipt::publicPartOf);
    } catch (InvalidException damaged) {
      throw new Failure(
          Exit.USAGE,
          "line %d of %s: %s".formatted(line, file, damaged.getMessage()),
          "Mend or remove that line. Nothing was written off.");
    }
  }

  private Exit propose(
      Map<LaneWriteOff, LaneWriteOff.Losses> lanes,
      int bondsOwed,
      Map<Integer, NavigableMap<Long, PublicPart>> receipts) {
    long lost = sum(lanes, LaneWriteOff.Losses::lost);
    List<Run> runs = runs(lanes, LaneWriteOff.Losses::lost);
    long withReceipt =
        runs.stream()
            .mapToLong(
                run ->
                    receipts
                        .getOrDefault(run.lane(), new TreeMap<>())
                        .subMap(run.firstSlot(), run.firstSlot() + run.count())
                        .size())
            .sum();
    String advice =
        isWatchSilent(lanes)
            ? "A watch did not answer, and may have them. Bring it back (see `tallyway status`), and run this again."
                + " Only if it will never return, and no backup has them, give --without-silent-watches --confirm "
            : "If no backup has them either, run this again with --confirm ";
    report(
        new Result(
            lost,
            isWatchSilent(lanes),
            sum(lanes, LaneWriteOff.Losses::writtenOff),
            lost - withReceipt,
            0,
            bondsOwed,
            runs),
        table(runs)
            + """
            No replica%s has these entries: %d. Your files have the receipts of %d.
            Stretches that no bond has paid for yet: %d.
            Nothing was written off. %s\
            """
                .formatted(
                    isWatchSilent(lanes) ? "" : " or watch",
                    lost,
                    withReceipt,
                    bondsOwed,
                    advice + lost + "."));
    return Exit.REFUSED;
  }

  private static boolean isWatchSilent(Map<LaneWriteOff, LaneWriteOff.Losses> lanes) {
    return lanes.values().stream().anyMatch(LaneWriteOff.Losses::watchWasSilent);
  }

  private Exit settle(
      BoardSession board, Map<LaneWriteOff, LaneWriteOff.Losses> lanes, LostStretches stretches)
      throws InterruptedException {
    long all = sum(lanes, LaneWriteOff.Losses::all);
    if (all > 0 && !board.isAtLevel(Level.SIXTH)) {
      throw new Failure(
          Exit.REFUSED,
          "the entries are written off, but a board below level 6 cannot settle for them",
          "Run this again once the board's nodes are upgraded.");
    }
    Stretches paid = stretches.paid();
    List<WindowRecord> owed = stretches.toMiss(paid);
    if (!owed.isEmpty() && mayMiss(forfeit, board.funds().status(), paid)) {
      say(
          "Demanding an entry of window %d in lane %d, so that a bond pays for its stretch. That takes %d s of board time."
              .formatted(
                  owed.getFirst().window(),
                  owed.getFirst().lane(),
                  board.genesis().timing().demandMs() / 1000));
      stretches.miss(owed.getFirst());
      paid = stretches.paid();
      owed = stretches.toMiss(paid);
    }
    long proven = 0;
    long settled = 0;
    for (LaneWriteOff lane : lanes.keySet()) {
      Collection<PublicPart> receipts = lane.provenReceipts();
      proven += receipts.size();
      settled += stretches.show(receipts, paid);
    }
    var result =
        new Result(
            0,
            false,
            all,
            all - proven,
            settled,
            owed.size(),
            runs(lanes, LaneWriteOff.Losses::all));
    report(
        result,
        all == 0
            ? "No entry is lost."
            : table(result.runs()) + words(result, board.funds().value(), paid));
    return settled == all ? Exit.DONE : Exit.REFUSED;
  }

  /**
   * Even a demand against a lost bond needs a person's word, since it takes any bond that is posted
   * just before it arrives. A bond that is doomed must back no new window.
   */
  static boolean mayMiss(boolean forfeit, Status status, Stretches paid) {
    if (status.bond() == 0) {
      return forfeit && paid.isOwedOne(status.bondNumber());
    }
    if (forfeit && status.lanes().stream().anyMatch(lane -> !lane.open().isEmpty())) {
      throw new Failure(
          Exit.REFUSED,
          "the log has open windows, so the bond was not given up",
          "Run `tallyway pause`, and then this again.");
    }
    return forfeit;
  }

  private static String words(Result result, Funds funds, Stretches paid) {
    boolean bondStands = funds.bond() > 0;
    var text =
        new StringBuilder(
            "Written off: %d. Settled on the board: %d."
                .formatted(result.writtenOff(), result.settled()));
    text.append(
        "%nBack the log up again, since a backup from before these entries cannot catch up past them."
            .formatted());
    if (result.withoutLeaf() > 0) {
      text.append(
          "%nWithout a leaf that can be proven: %d. A worker's demand for one can cost a bond. Run this again with any receipts that turn up."
              .formatted(result.withoutLeaf()));
    }
    if (result.bondsOwed() > 0 && !bondStands && paid.isOwedOne(funds.bondNumber())) {
      text.append(
          "%nStretches that no bond has paid for: %d. The bond that is lost can still pay for one. Run this again with --forfeit. `tallyway bond post` waits for that."
              .formatted(result.bondsOwed()));
    } else if (result.bondsOwed() > 0) {
      text.append(
          "%nStretches that no bond has paid for: %d. Each costs one bond. Run `tallyway pause`%s, and then this again with --forfeit."
              .formatted(result.bondsOwed(), bondStands ? "" : " and `tallyway bond post`"));
    } else if (!bondStands) {
      text.append("%nPost the next bond with `tallyway bond post`.".formatted());
    }
    return text.toString();
  }

  private static String table(List<Run> runs) {
    return runs.stream()
        .map(
            run ->
                "lane %d, window %d: %d from slot %d%n"
                    .formatted(run.lane(), run.window(), run.count(), run.firstSlot()))
        .collect(Collectors.joining());
  }

  private static List<Run> runs(
      Map<LaneWriteOff, LaneWriteOff.Losses> lanes,
      Function<LaneWriteOff.Losses, List<SlotRun>> which) {
    return lanes.entrySet().stream()
        .flatMap(
            each ->
                which.apply(each.getValue()).stream()
                    .map(
                        run ->
                            new Run(
                                each.getKey().lane, run.window(), run.firstSlot(), run.count())))
        .toList();
  }

  private static long sum(
      Map<LaneWriteOff, LaneWriteOff.Losses> lanes,
      Function<LaneWriteOff.Losses, List<SlotRun>> which) {
    return lanes.values().stream().map(which).mapToLong(LaneWriteOff.Losses::entriesIn).sum();
  }

  private void say(String progress) {
    if (!progress.equals(lastSaid)) {
      lastSaid = progress;
      err().println(progress);
      err().flush();
    }
  }
}
