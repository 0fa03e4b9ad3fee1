package org.tallyway.cli.reconcile;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.cli.shell.Failure;
import org.tallyway.reconcile.DateOrder;
import org.tallyway.reconcile.Profile;
import org.tallyway.reconcile.TableLayout;

@SuppressWarnings("NullAway.Init")
class StatementFolderTest {
  @TempDir Path folder;

  @Test
  void aProfileReadsBackAsItWasSaved() throws IOException {
    var layout =
        new TableLayout(
            List.of(
                new TableLayout.Column("Összeg", TableLayout.Role.AMOUNT_MINOR, Map.of()),
                new TableLayout.Column(
                    "Fázis", TableLayout.Role.STATUS, Map.of("", TableLayout.Meaning.BOOKED))),
            Map.of("nyitó", TableLayout.Meaning.OPENING_BALANCE),
            TableLayout.Debits.PLAIN,
            "HUF",
            null,
            DateOrder.YMD);
    var profile =
        new Profile(
            Charset.forName("windows-1250"),
            "Europe/Budapest",
            1,
            new BigDecimal("0.50"),
            true,
            List.of(layout));
    try (var locked = StatementFolder.lock(folder, new PrintWriter(new StringWriter()))) {
      locked.save(profile);
    }

    assertThat(StatementFolder.profileIn(folder)).isEqualTo(profile);
  }

  @Test
  void aProfileThatDoesNotSayAcceptsNoSums() throws IOException {
    String older = StatementFolder.text(Profile.USUAL).replaceFirst("\"accepts_sums\"[^,]*,", "");
    assertThat(older).doesNotContain("sums");
    Files.writeString(folder.resolve("profile.json"), older);

    assertThat(StatementFolder.profileIn(folder).acceptsSums()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "null", "{}", "{\"encoding\": \"UTF-8\", \"time_zo"})
  void aDamagedProfileIsRefusedAndNotTakenForNone(String text) throws IOException {
    Files.writeString(folder.resolve("profile.json"), text);

    assertThatThrownBy(() -> StatementFolder.profileIn(folder))
        .isInstanceOf(Failure.class)
        .hasMessageContaining("profile.json");
  }

  @Test
  @Timeout(120)
  void aSecondRunWaitsUntilTheFirstEndsEvenIfThatIsKilled() throws IOException {
    Process first =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Holder.class.getName(),
                folder.toString())
            .start();
    var said = new StringWriter();
    var killsOnceWaiting =
        new PrintWriter(said) {
          @Override
          public void flush() {
            first.destroyForcibly();
          }
        };
    try {
      assertThat(first.inputReader(UTF_8).readLine()).isEqualTo("locked");
      StatementFolder.lock(folder, killsOnceWaiting).close();
    } finally {
      first.destroyForcibly();
    }

    assertThat(said.toString()).contains("Waiting for another run");
  }

  /** A run that keeps the folder until it is killed. */
  static final class Holder {
    private Holder() {}

    public static void main(String[] arguments) throws IOException {
      try (var _ =
          StatementFolder.lock(Path.of(arguments[0]), new PrintWriter(new StringWriter()))) {
        System.out.println("locked");
        var _ = System.in.read();
      }
    }
  }
}
