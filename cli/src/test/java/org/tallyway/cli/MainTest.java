package org.tallyway.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.replication.GroupMarker;
import org.tallyway.runtime.config.JsonFiles;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import picocli.CommandLine;

class MainTest {
  private static final Pattern EXAMPLE = Pattern.compile("(?m)(?:^ +|[|&] )tallyway ([^|&>#\\n]+)");

  @Test
  void everyCommandHasHelpWithAnExample() {
    for (Commands.Entry entry : Commands.all()) {
      assertThat(run(0, "--help")).contains("  " + entry.name() + " ");
      assertThat(run(0, entry.name(), "--help")).containsPattern("Example:\\n  .*tallyway ");
      for (String inner : new CommandLine(entry.type()).getSubcommands().keySet()) {
        assertThat(run(0, "help", entry.name(), inner)).containsPattern("Example:\\n  .*tallyway ");
      }
    }
  }

  @Test
  void everyExampleInTheHelpIsAcceptedByItsCommand() {
    var all = new CommandLine(CommandLine.Model.CommandSpec.create());
    Commands.all().forEach(entry -> all.addSubcommand(entry.name(), entry.type()));
    List<String> examples =
        all.getSubcommands().values().stream()
            .flatMap(
                command ->
                    Stream.concat(Stream.of(command), command.getSubcommands().values().stream()))
            .map(command -> String.join("\n", command.getCommandSpec().usageMessage().footer()))
            .flatMap(footer -> EXAMPLE.matcher(footer.formatted().replace("\\\n", " ")).results())
            .map(example -> example.group(1).strip())
            .toList();
    assertThat(examples).hasSizeGreaterThan(Commands.all().size());
    assertThat(examples)
        .allSatisfy(
            example ->
                all.setCaseInsensitiveEnumValuesAllowed(true).parseArgs(example.split(" +", -1)));
  }

  @Test
  void theOperatorOfARealDeploymentJoinsOnlyOnceItHasStatedItsLimits(@TempDir Path root) {
    Map<String, List<String>> parties = new TreeMap<>();
    IntStream.range(0, 7).forEach(i -> parties.put("guild-" + i, List.of("board-" + i)));
    parties.put("acme", List.of("log-0-a", "log-0-b", "log-0-c"));
    parties.put("payer", List.of("ledger-0-a", "ledger-0-b", "ledger-0-c", "gateway-a", "watch-a"));
    String dir = "--dir=" + root.resolve("acme");
    List<String> genesis = new ArrayList<>(List.of("init", "genesis", dir));
    parties.forEach(
        (party, nodes) -> {
          List<String> words =
              new ArrayList<>(
                  List.of(
                      "init",
                      "party",
                      "--fewer-replicas",
                      "--name=" + party,
                      "--dir=" + root.resolve(party)));
          nodes.forEach(node -> words.add("--node=" + node + "=" + node + ".example:7100"));
          words.addAll(party.equals("acme") ? List.of("--bank=first") : List.of());
          run(0, words.toArray(String[]::new));
          genesis.add(root.resolve(party + "/card.json").toString());
        });
    run(0, genesis.toArray(String[]::new));
    var files = new PartyDirectory(root.resolve("acme"));
    String fingerprint = "--fingerprint=" + Trust.read(files.trust()).fingerprint();

    assertThat(run(2, "init", "join", fingerprint, dir)).contains("must state its limits");
    assertThat(run(2, "init", "join", fingerprint, dir, "--per-payout=EUR=5.000"))
        .contains("2 decimals");
    assertThat(run(2, "init", "join", fingerprint, dir, "--no-limits", "--machine-identity=id"))
        .contains("absolute path");
    run(0, "init", "join", fingerprint, dir, "--per-payout=EUR=5000", "--machine-identity=/run/id");
    run(0, "init", "pack", "log-0-b", dir, "--out=" + root.resolve("pack"));

    assertThat(new PartyDirectory(root.resolve("pack")).firstLimits("log-0-b"))
        .content()
        .contains("500000", "*");
    assertThat(new PartyDirectory(root.resolve("pack")).settings("log-0-b"))
        .content()
        .contains("\"identity\" : \"/run/id\"");
  }

  @Test
  void badUsageIsOneLineThatSaysWhatToDoNext(@TempDir Path empty) {
    String dir = "--dir=" + empty;
    assertThat(run(2, "frobnicate")).hasLineCount(1).contains("tallyway --help");
    assertThat(run(2, "init")).hasLineCount(1).contains("tallyway init --help");
    assertThat(run(2, "up", "--gateways", "many")).hasLineCount(1).contains("tallyway up --help");
    assertThat(run(2, "up", "--replicas", "0", dir)).hasLineCount(1).contains("Give 1 to 7");
    assertThat(run(2, "status", dir)).hasLineCount(1).contains("tallyway up");
    assertThat(run(2, "init", "party", "--name", "Acme Ltd", dir))
        .hasLineCount(1)
        .contains("lower-case");
    assertThat(run(2, "init", "party", "--name=a", "--node=log=a:1", dir))
        .hasLineCount(1)
        .contains("log-0-a");
  }

  @ParameterizedTest
  @ValueSource(strings = {"log", "ledger"})
  void aGroupOfUnderFiveReplicasMustBeAskedFor(String role, @TempDir Path dir) {
    String party = "init party --name=acme";
    for (int i = 0; i < 9; i++) {
      party += " --node=%s-%d-r%d=host%d.invalid:7100".formatted(role, i / 5, i, i);
    }
    String four = party + " --dir=" + dir.resolve("four");
    String five =
        party + " --dir=" + dir.resolve("five") + " --node=" + role + "-1-e=e.invalid:7100";

    assertThat(run(2, four.split(" ", -1)))
        .hasLineCount(1)
        .contains(role + " group 1 has only 4", "--fewer-replicas");
    assertThat(dir).isEmptyDirectory();
    run(0, (four + " --fewer-replicas").split(" ", -1));
    run(0, five.split(" ", -1));
  }

  @Test
  void onlyTheFirstPackCanFoundAGroupAndNoBackupCan(@TempDir Path temporary) throws IOException {
    String dir = "--dir=" + temporary.resolve("all");
    Path backup = temporary.resolve("backup");
    run(0, "init", "sandbox", "--hosts", "a.invalid", dir);
    for (String part : List.of("raft", "state")) {
      Path data = temporary.resolve("all/parties/operator/data/log-0-0");
      Files.writeString(Files.createDirectory(data.resolve(part)).resolve("file"), "kept");
    }
    run(0, "backup", "log-0-0", "--to=" + backup, dir);
    run(0, "init", "pack", "log-0-0", "--out=" + temporary.resolve("first"), dir);
    run(0, "init", "pack", "log-0-0", "--out=" + temporary.resolve("second"), dir);

    assertThat(temporary.resolve("first/data/log-0-0")).isNotEmptyDirectory();
    assertThat(temporary.resolve("second/data/log-0-0")).doesNotExist();
    assertThat(names(backup.resolve("data"))).containsExactlyInAnyOrder("raft", "state");
  }

  @Test
  void aBackupCarriesNoNoteThatObjectsWereFetched(@TempDir Path temporary) throws IOException {
    String dir = "--dir=" + temporary.resolve("all");
    Path backup = temporary.resolve("backup");
    run(0, "init", "sandbox", "--hosts", "a.invalid", dir);
    Path data = temporary.resolve("all/parties/operator/data/log-0-0");
    for (String part : List.of("raft", "state", "objects")) {
      Files.writeString(Files.createDirectory(data.resolve(part)).resolve("file"), "kept");
    }
    Files.writeString(data.resolve("objects/_progress"), "newer than the list of files");
    run(0, "backup", "log-0-0", "--to=" + backup, dir);

    assertThat(names(backup.resolve("data/objects"))).containsExactly("file");
  }

  @Test
  void aFounderWithADiskOfItsOwnGetsItsMarkerOnce(@TempDir Path temporary) throws IOException {
    String dir = "--dir=" + temporary.resolve("all");
    run(0, "init", "sandbox", "--hosts", "a.invalid", dir);
    Path disk = temporary.resolve("disk");
    Path settings = temporary.resolve("all/parties/operator/nodes/log-0-0/node.json");
    Files.writeString(
        settings, Files.readString(settings).replace("data/log-0-0", disk.toString()));
    var pack = new PartyDirectory(temporary.resolve("first"));
    run(0, "init", "pack", "log-0-0", "--out=" + pack.root(), dir);
    run(0, "init", "pack", "log-0-0", "--out=" + temporary.resolve("second"), dir);
    assertThat(GroupMarker.in(pack.root().resolve("data/log-0-0"))).exists();
    assertThat(temporary.resolve("second/data/log-0-0")).doesNotExist();

    GroupMarker.fetch(NodeConfig.load(pack, "log-0-0"));
    Files.delete(GroupMarker.in(disk));
    GroupMarker.fetch(NodeConfig.load(pack, "log-0-0"));
    assertThat(disk).isEmptyDirectory();
  }

  @Test
  void aBackupFollowsLinksAndFailsRatherThanLeaveDataOut(@TempDir Path temporary)
      throws IOException {
    String dir = "--dir=" + temporary.resolve("all");
    run(0, "init", "sandbox", "--hosts", "a.invalid", dir);
    Path data = temporary.resolve("all/parties/payments/data/ledger-0-0");
    Path disk = Files.move(data, temporary.resolve("disk"));
    Files.createSymbolicLink(data, disk);
    String to = "--to=" + temporary.resolve("backup");
    assertThat(run(1, "backup", "ledger-0-0", to, dir)).contains("holds no data");

    Files.writeString(Files.createDirectory(disk.resolve("state")).resolve("file"), "state");
    Path fast = temporary.resolve("fast");
    Files.createSymbolicLink(disk.resolve("raft"), fast);
    assertThat(run(1, "backup", "ledger-0-0", to, dir)).contains("leads to no file");
    Files.createDirectory(fast);
    assertThat(run(1, "backup", "ledger-0-0", to, dir)).contains("no file of raft/");
    Files.writeString(fast.resolve("one.wal"), "log");
    assertThat(run(2, "backup", "ledger-0-0", "--to=" + disk.resolve("backup"), dir))
        .contains("inside");
    run(0, "backup", "ledger-0-0", to, dir);

    assertThat(temporary.resolve("backup/data/state/file")).hasContent("state");
    assertThat(temporary.resolve("backup/data/raft/one.wal")).hasContent("log");
  }

  @Test
  void anEmptyBackupIsNotRestored(@TempDir Path temporary) throws IOException {
    String dir = "--dir=" + temporary.resolve("all");
    Path data = temporary.resolve("all/parties/payments/data/watch-0");
    Path list = temporary.resolve("backup/backup.json");
    run(0, "init", "sandbox", "--hosts", "a.invalid", dir);
    Files.writeString(data.resolve("state"), "kept");
    run(0, "backup", "watch-0", "--to=" + list.getParent(), dir);
    Files.delete(data.resolve("state"));
    Files.writeString(list, Files.readString(list).replaceAll("\"state\"\\s*:\\s*\\d+", ""));

    assertThat(run(1, "restore", "watch-0", "--from=" + list.getParent(), dir))
        .contains("holds no data");
  }

  @Test
  void aDamagedOrForeignBackupRestoresNothing(@TempDir Path temporary) throws IOException {
    String dir = "--dir=" + temporary.resolve("all");
    Path data = temporary.resolve("all/parties/payments/data/watch-0");
    Path backup = temporary.resolve("backup");
    run(0, "init", "sandbox", "--hosts", "a.invalid", dir);
    Files.writeString(data.resolve("state"), "kept");
    run(0, "backup", "watch-0", "--to=" + backup, dir);
    Files.delete(data.resolve("state"));

    assertThat(run(2, "restore", "watch-1", "--from=" + backup, dir)).contains("is of watch-0");
    Files.writeString(backup.resolve("data/state"), "kepT");
    assertThat(run(1, "restore", "watch-0", "--from=" + backup, dir)).contains("damaged");
    assertThat(data).isEmptyDirectory();
    Files.writeString(backup.resolve("data/state"), "kept");
    run(0, "restore", "watch-0", "--from=" + backup, dir);
    assertThat(data.resolve("state")).hasContent("kept");
  }

  @Test
  void aRestoredWatchHasNoMarksOfTheLedger(@TempDir Path temporary) throws IOException {
    String dir = "--dir=" + temporary.resolve("all");
    Path data = temporary.resolve("all/parties/payments/data/watch-0");
    Path backup = temporary.resolve("backup");
    run(0, "init", "sandbox", "--hosts", "a.invalid", dir);
    Files.writeString(data.resolve("state"), "kept");
    Files.writeString(data.resolve("witness-0-a"), "old");
    run(0, "backup", "watch-0", "--to=" + backup, dir);
    Files.delete(data.resolve("state"));
    Files.delete(data.resolve("witness-0-a"));

    run(0, "restore", "watch-0", "--from=" + backup, dir);
    assertThat(data.resolve("state")).hasContent("kept");
    assertThat(data.resolve("witness-0-a")).doesNotExist();
  }

  @Test
  void aMergeTakesTheSendersNodesAndNobodyElses(@TempDir Path temporary) throws IOException {
    run(0, "init", "sandbox", "--hosts", "a.invalid", "--dir=" + temporary);
    Path ours = temporary.resolve("parties/operator/trust.json");
    Path theirs = temporary.resolve("parties/payments/trust.json");
    String dir = "--dir=" + ours.getParent();
    run(0, "init", "node", "log-0-f=f.invalid:7100", dir);
    run(0, "init", "node", "gateway-9=g.invalid:7500", "--dir=" + theirs.getParent());
    Trust sent = Trust.read(theirs);
    List<Node> fewer =
        sent.nodes().stream()
            .filter(node -> !List.of("gateway-0", "log-0-0").contains(node.name()))
            .toList();
    Files.writeString(
        theirs, JsonFiles.text(sent.withNodes(fewer)).replace("a.invalid", "moved.invalid"));
    Trust before = Trust.read(ours);

    assertThat(run(2, "init", "merge", theirs.toString(), "--from=operator", dir))
        .contains("other party");
    run(0, "init", "merge", theirs.toString(), "--from=payments", dir);

    Trust merged = Trust.read(ours);
    assertThat(merged.nodes(Role.LOG)).isEqualTo(before.nodes(Role.LOG)).hasSize(4);
    assertThat(merged.nodes(Role.BOARD)).isEqualTo(before.nodes(Role.BOARD));
    assertThat(merged.nodes(Role.GATEWAY)).isEqualTo(Trust.read(theirs).nodes(Role.GATEWAY));

    Node board = Trust.read(theirs).nodes(Role.BOARD).get(3);
    run(0, "init", "merge", theirs.toString(), "--from=" + board.party(), dir);
    assertThat(Trust.read(ours).nodes()).contains(board).hasSameSizeAs(merged.nodes());
  }

  @Test
  void aMergeRefusesAnotherDeploymentOrAnotherPartysRole(@TempDir Path temporary)
      throws IOException {
    String dir = "--dir=" + temporary.resolve("ours");
    Path theirs = temporary.resolve("theirs/trust.json");
    run(0, "init", "sandbox", "--hosts", "a.invalid", dir);
    run(0, "init", "sandbox", "--hosts", "a.invalid", "--dir=" + theirs.getParent());
    Trust before = Trust.read(temporary.resolve("ours/trust.json"));

    assertThat(run(2, "init", "merge", theirs.toString(), "--from=payments", dir))
        .contains("another deployment");
    Files.writeString(
        theirs,
        JsonFiles.text(before).replace("\"party\" : \"operator\"", "\"party\" : \"payments\""));
    assertThat(run(2, "init", "merge", theirs.toString(), "--from=payments", dir))
        .contains("a role not its own");
    assertThat(Trust.read(temporary.resolve("ours/trust.json"))).isEqualTo(before);
  }

  private static List<String> names(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.map(file -> file.getFileName().toString()).toList();
    }
  }

  static String run(int expectedCode, String... arguments) {
    var output = new StringWriter();
    var writer = new PrintWriter(output, true);
    assertThat(Main.run(writer, writer, arguments)).as("%s", output).isEqualTo(expectedCode);
    return output.toString();
  }
}
