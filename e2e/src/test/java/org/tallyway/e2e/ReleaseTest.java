package org.tallyway.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.config.Trust;
import org.tallyway.sandbox.cluster.Shell;
import org.tallyway.sandbox.cluster.Throwaway;

/** The release archive, as a newcomer finds it. */
@Tag("long")
class ReleaseTest {
  @TempDir static Path temporary;

  @BeforeAll
  static void unpack() throws IOException, InterruptedException {
    Release.unpack(home());
  }

  @Test
  void noLinkInItIsDead() throws IOException {
    assertThat(Pages.deadLinks(Pages.under(home()))).isEmpty();
  }

  @Test
  void itLeavesOutWhatOnlyDevelopersNeed() throws Exception {
    assertThat(home().resolve("docs/guide.md")).exists();
    assertThat(home().resolve("journal")).doesNotExist();
    assertThat(home().resolve("experiments")).doesNotExist();
    assertThat(tallyway("--help")).contains(" drill ").doesNotContain(" scale ");
    try (Stream<Path> files = Files.list(home().resolve("lib"))) {
      for (Path jar : files.filter(file -> file.toString().endsWith(".jar")).toList()) {
        assertThat(entriesOf(jar)).noneMatch(name -> name.matches("org/tallyway/.*/scale/.*"));
      }
    }
  }

  @Test
  void itBelievesTheMachinesAuthoritiesAndShipsNone() throws Exception {
    assertThat(home().resolve("runtime/lib/security/cacerts")).doesNotExist();
    try (var bank = new HttpsStandIn(Files.createDirectory(temporary.resolve("bank")))) {
      bank.checkBy(home().resolve("tallyway"), Map.of());
      assertThat(bank.requests()).isZero();

      bank.checkBy(
          home().resolve("tallyway"), Map.of("SSL_CERT_FILE", bank.authority().toString()));
      assertThat(bank.requests()).isPositive();
    }
  }

  @Test
  void theCommandIsWhereTheReadmeSays() throws Exception {
    try (var shell = new Shell(home().resolve("tallyway"), temporary)) {
      assertThat(shell.run("--version").expect(0).out()).isEqualTo(tallyway("--version"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"LANG=xx_XX.UTF-8", "LANG=C.UTF-8 LC_TIME=xx_XX.UTF-8"})
  void anArgumentKeepsItsAccentUnderALocaleThatIsNotInstalled(String locale) throws Exception {
    String script = "unset LC_ALL LC_CTYPE; " + locale + " \"$0\" $'m\\xc3\\xbcller'";
    Process command =
        new ProcessBuilder("bash", "-c", script, home().resolve("tallyway").toString())
            .redirectErrorStream(true)
            .start();

    assertThat(command.getInputStream().readAllBytes()).asString(UTF_8).contains("m\u00fcller");
  }

  @Test
  void itsPagesAndItsClientHaveTheVersionThatItsCommandReports() throws Exception {
    String version = tallyway("--version").strip().replace("tallyway ", "");

    assertThat(home().resolve("CHANGELOG.md")).content().contains("\n## " + version + "\n");
    assertThat(home().resolve("docs/openapi.yaml")).content().contains("version: " + version);
    for (String page : List.of("docs/operating/install.md", "examples/java/pom.xml")) {
      assertThat(home().resolve(page)).content().contains("<version>" + version + "<");
    }
    String stem = "maven/org/tallyway/tallyway-client/%1$s/tallyway-client-%1$s".formatted(version);
    assertHoldsTheClient(stem + ".jar", ".class");
    assertHoldsTheClient(stem + "-sources.jar", ".java");
    assertHoldsTheClient(stem + "-javadoc.jar", ".html");
  }

  @Test
  void theClientsJarsHoldNoServer() throws IOException {
    List<String> classes = new ArrayList<>();
    try (Stream<Path> files = Files.walk(home().resolve("maven"))) {
      for (Path jar : files.filter(file -> file.toString().matches(".*\\d\\.jar")).toList()) {
        classes.addAll(entriesOf(jar));
      }
    }

    assertThat(classes)
        .contains("org/tallyway/runtime/http/HttpClient.class")
        .noneMatch(
            name -> name.matches(".*/(HttpServer|TlsRpc|NodeContext|DemandResponder)\\.class"))
        .noneMatch(name -> name.matches(".*/(store|metrics|ceremony|ledgerapi)/.*"));
  }

  @Test
  void aNodesClassPathHoldsNothingThatCheatsOrMakesLoad() throws Exception {
    try (var shell = new Shell(Path.of("env"), temporary)) {
      String settings =
          shell
              .run(
                  "TALLYWAY_JAVA_OPTS=-XshowSettings:properties",
                  command().toString(),
                  "node",
                  "--help")
              .expect(0)
              .err();
      assertThat(settings).contains("lib/tallyway.jar").doesNotContain("sandbox.jar");
    }
    assertThat(entriesOf(home().resolve("lib/tallyway.jar")))
        .contains("org/tallyway/log/node/LogNode.class")
        .noneMatch(name -> name.matches("org/tallyway/sandbox/(crooked|drill|bench|scale)/.*"));
  }

  @Test
  void theGuidePaysOneWorkerOnce() throws Exception {
    List<String> steps = Pages.codeBlocks(home().resolve("docs/guide.md"), "sh");
    try (var trial = new Throwaway(command())) {
      // The guide's own `up` then finds a cluster whose ports are free.
      trial.up();

      assertThat(follow(steps.subList(0, steps.size() - 1), trial))
          .contains("\"status\":\"executed\"", "\"events\":[{", "Complete and verified");
      Trust trust = Trust.read(trial.dir().resolve("trust.json"));
      assertThat(
              Payroll.paidIds(
                  trust.nodes(Role.BANK).getFirst().url(), trial.cluster().token(Token.SANDBOX)))
          .containsExactly("wk01-17");
      follow(List.of(steps.getLast()), trial);
    }
  }

  @Test
  void theDemoPaysOnceAndCatchesACheat() throws Exception {
    assertThat(tallyway("demo"))
        .containsSubsequence(
            "tallyway payout",
            "executed",
            "already_spent",
            "Complete and verified",
            "double_receipt");
  }

  private static String follow(List<String> steps, Throwaway trial)
      throws IOException, InterruptedException {
    Path script = Files.write(trial.scratch().resolve("guide.sh"), steps);
    String path = "PATH=" + command().getParent() + ":" + System.getenv("PATH");
    try (var shell = new Shell(Path.of("env"), trial.scratch())) {
      return shell.run(path, "bash", "-euo", "pipefail", script.toString()).expect(0).out();
    }
  }

  private static List<String> entriesOf(Path jar) throws IOException {
    try (var zip = new ZipFile(jar.toFile())) {
      return zip.stream().map(ZipEntry::getName).toList();
    }
  }

  private static void assertHoldsTheClient(String jar, String extension) throws IOException {
    try (var zip = new ZipFile(home().resolve(jar).toFile())) {
      assertThat(zip.getEntry("org/tallyway/client/engine/TallywayClient" + extension)).isNotNull();
    }
  }

  private static String tallyway(String argument) throws IOException, InterruptedException {
    try (var shell = new Shell(command(), temporary)) {
      return shell.run(argument).expect(0).out();
    }
  }

  private static Path command() {
    return home().resolve("bin/tallyway");
  }

  private static Path home() {
    return temporary.resolve("release");
  }
}
