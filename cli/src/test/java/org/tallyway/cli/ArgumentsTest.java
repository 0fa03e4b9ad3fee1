package org.tallyway.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

class ArgumentsTest {
  @Test
  void anArgumentThatLostALetterIsNotTakenForAnotherId() {
    var said = new StringWriter();
    var out = new PrintWriter(said);

    assertThat(Main.run(out, out, "payout", "--id", "m\uFFFDller", "--cancel")).isEqualTo(2);
    assertThat(said.toString()).contains("UTF-8");
  }
}
