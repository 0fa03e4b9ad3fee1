package org.tallyway.cli.csv;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import picocli.CommandLine.Option;

/** What stands between a number's whole part and its decimals. */
public enum DecimalMark {
  POINT('.'),
  COMMA(',');

  final char sign;

  DecimalMark(char sign) {
    this.sign = sign;
  }

  DecimalMark other() {
    return this == POINT ? COMMA : POINT;
  }

  /** The {@code --decimal-mark} option. Use it as a mixin. */
  public static final class Choice {
    @Option(
        names = "--decimal-mark",
        order = 2,
        paramLabel = "MARK",
        description = "point or comma: how to read an amount such as 1.234 in a CSV file.")
    private @Nullable String given;

    public Optional<DecimalMark> given() {
      return Optional.ofNullable(given)
          .map(
              name ->
                  switch (name) {
                    case "point", "." -> POINT;
                    case "comma", "," -> COMMA;
                    default ->
                        throw new Failure(
                            Exit.USAGE, "there is no such decimal mark", "Give point or comma.");
                  });
    }
  }
}
