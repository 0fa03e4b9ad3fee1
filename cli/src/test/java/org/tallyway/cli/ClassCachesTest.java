package org.tallyway.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.spi.ToolProvider;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The release's launcher and the real Java, with a product that only prints its name. */
class ClassCachesTest {
  private static final String PRODUCT =
      """
      package org.tallyway.cli;
      class Main {
        public static void main(String[] args) { System.out.println("NAME"); }
      }
      class ClientTraining extends Main {}
      class Training {
        public static void main(String[] args) throws Exception {
          Main.main(args);
          if (args.length > 1) {
            new ProcessBuilder(java.util.List.of(args).subList(1, args.length)).inheritIO().start().waitFor();
          }
        }
      }
      """;

  private final Path home;

  ClassCachesTest(@TempDir Path home) throws IOException {
    this.home = home;
    for (String folder : new String[] {"bin", "lib"}) {
      Files.createDirectory(home.resolve(folder));
    }
    for (String file : new String[] {"bin/tallyway", "lib/common.options"}) {
      Files.copy(Path.of("../packaging", file), home.resolve(file));
    }
    Files.createSymbolicLink(home.resolve("runtime"), Path.of(System.getProperty("java.home")));
  }

  /** One test, since preparing takes seconds. */
  @Test
  void aCacheFitsAnyProcessorAndNeverChangesWhichCodeRuns() throws Exception {
    var each = new SoftAssertions();
    install("first release");
    run("prepare", "");
    for (String command : new String[] {"node", "status"}) {
      each.assertThat(run(command, "-Xlog:class+load -Xlog:aot+codecache+init").lines())
          .filteredOn(line -> line.contains("cli.Main ") || line.contains("AOT code entries"))
          .isNotEmpty()
          .allMatch(line -> line.contains("cli.Main source: shared objects file"));
    }

    Path cache = home.resolve("lib/tallyway.aot");
    String sound = Files.readString(cache, ISO_8859_1);
    replace(cache, sound.replace("first release", "worst release"));
    each.assertThat(run("node", "")).isEqualTo("first release\n");
    replace(cache, sound);

    install("second release");
    each.assertThat(run("node", "")).isEqualTo("second release\n");
    each.assertThat(run("status", "")).isEqualTo("second release\n");
    each.assertAll();
  }

  private static void replace(Path readOnly, String bytes) throws IOException {
    Files.delete(readOnly);
    Files.writeString(readOnly, bytes, ISO_8859_1);
  }

  private void install(String name) throws IOException {
    Path source = Files.writeString(home.resolve("Main.java"), PRODUCT.replace("NAME", name));
    use("javac", "-d", home + "/classes", source.toString());
    use("jar", "cf", home + "/lib/tallyway.jar", "-C", home + "/classes", ".");
  }

  private static void use(String tool, String... args) {
    assertThat(ToolProvider.findFirst(tool).orElseThrow().run(System.out, System.err, args))
        .isZero();
  }

  private String run(String command, String javaOptions) throws Exception {
    Path output = home.resolve("output");
    var launcher = new ProcessBuilder("bash", home + "/bin/tallyway", command);
    launcher.environment().put("TALLYWAY_JAVA_OPTS", javaOptions);
    launcher.redirectOutput(output.toFile()).redirectError(ProcessBuilder.Redirect.INHERIT);
    assertThat(launcher.directory(home.toFile()).start().waitFor()).isZero();
    return Files.readString(output);
  }
}
