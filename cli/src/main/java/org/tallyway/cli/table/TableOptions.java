package org.tallyway.cli.table;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.tallyway.csv.Columns;
import org.tallyway.csv.DecimalMark;
import picocli.CommandLine.Option;

/** What a person may say of a table, where the file cannot. Use it as a mixin. */
public final class TableOptions {
  /**
   * @param ignored headings, as {@link Columns#key} gives them
   */
  public record Given(
      Optional<DecimalMark> mark,
      Set<String> ignored,
      Set<String> nulls,
      Set<String> literals,
      boolean whole) {}

  @Option(
      names = "--ignore-column",
      order = 2,
      paramLabel = "HEADING",
      description = "Pass over this column of a table. '' means those with no heading.")
  List<String> ignored = new ArrayList<>();

  @Option(
      names = "--null",
      order = 2,
      paramLabel = "WORD",
      description = "Read a table's cell as empty if it holds just this word, such as NULL.")
  List<String> nulls = new ArrayList<>();

  @Option(
      names = "--literal",
      order = 2,
      paramLabel = "WORD",
      description = "Read such a word as the value that it spells.")
  List<String> literals = new ArrayList<>();

  /**
   * It spares a person from adding a line break. It is off because a file that is still being
   * copied looks the same, and would pay part of an amount or of an account. Turn it on only for a
   * file whose end someone has seen (journal/a-table-is-judged-whole.md).
   */
  @Option(
      names = "--whole",
      order = 2,
      description = "The table is whole, though its last row has no line break.")
  boolean whole;

  /** As if each had been given to {@code --ignore-column}. */
  public void ignore(List<String> headings) {
    ignored.addAll(headings);
  }

  public Given with(Optional<DecimalMark> mark) {
    return new Given(
        mark,
        ignored.stream().map(Columns::key).collect(Collectors.toSet()),
        Set.copyOf(nulls),
        Set.copyOf(literals),
        whole);
  }
}
