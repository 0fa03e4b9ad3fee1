package org.tallyway.reconcile;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallyway.csv.Columns;
import org.tallyway.csv.UnusableFileException;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.reconcile.TableLayout.Role;
import org.tallyway.runtime.text.Terminal;

/** A bank's statement, as camt or as a table, with the way in which it is to be read. */
public final class BankStatement implements AutoCloseable {
  private final Path file;
  private final Profile profile;
  private final Answers answers;

  /** A copy in UTF-8, if the bank's tables have another encoding. */
  private @Nullable Path recoded;

  // These are null for a camt.
  private @Nullable TableFile table;
  private @Nullable TableLayout layout;

  private List<String> guesses = List.of();

  private BankStatement(Path file, Profile profile, Answers answers) {
    this.file = file;
    this.profile = profile;
    this.answers = answers;
  }

  /** Throws an {@link UnusableFileException} if nothing of it can be read. */
  public static BankStatement open(Path file, Profile profile, Answers answers) throws IOException {
    var statement = new BankStatement(file, profile, answers);
    try {
      if (!XmlFile.isXml(file)) {
        statement.openTable();
      }
      return statement;
    } catch (InvalidException senseless) {
      statement.close();
      throw new UnusableFileException(
          Terminal.printable(String.valueOf(senseless.getMessage())),
          "Mend that, or say what the columns hold with `tallyway profile`.");
    } catch (IOException | RuntimeException failure) {
      statement.close();
      throw failure;
    }
  }

  /** What its reading rests on that nobody has confirmed. If there is any, it proves nothing. */
  public List<String> guesses() {
    return guesses;
  }

  public boolean hasLayoutIn(Profile other) {
    TableFile its = table;
    return its != null && other.tables().stream().anyMatch(each -> each.isFor(its.header()));
  }

  /** A layout for it, which keeps what was confirmed for its header before. Empty for a camt. */
  public Optional<Proposal> proposal() throws IOException {
    return table == null
        ? Optional.empty()
        : Optional.of(new Proposal(table, confirmed(table).map(answers::over).orElse(answers)));
  }

  /**
   * @param otherBanks a table's rows that name one of these are passed over
   */
  public Coverage read(Set<String> otherBanks, Consumer<Booking> bookings) throws IOException {
    return read(otherBanks, bookings, _ -> {});
  }

  /** The same, and shows what is passed over. */
  public Coverage read(
      Set<String> otherBanks, Consumer<Booking> bookings, Consumer<PassedRows.Row> passed)
      throws IOException {
    if (table == null || layout == null) {
      return Camt.read(file, bookings, passed);
    }
    return Coverage.ofTable(
        StatementTable.read(table, layout, otherBanks, bookings, passed), profile.zone());
  }

  @Override
  public void close() throws IOException {
    if (recoded != null) {
      Files.deleteIfExists(recoded);
    }
  }

  private void openTable() throws IOException {
    var explained = new HashMap<String, Role>();
    // A heading may be text in one of the bank's tables, and the amount in another.
    profile.tables().stream()
        .flatMap(its -> its.columns().stream())
        .sorted(Comparator.comparing(column -> column.holds().isAmount()))
        .forEach(column -> explained.put(Columns.key(column.heading()), column.holds()));
    explained
        .entrySet()
        .removeIf(
            its ->
                its.getValue() == Role.TEXT && StatementColumns.listed(its.getKey()).isPresent());
    explained.putAll(answers.rolesByKey());
    table = new TableFile(inUtf8(), explained);
    layout = confirmed(table).map(answers::appliedTo).orElse(null);
    if (layout == null) {
      var proposal = new Proposal(table, answers);
      layout = proposal.cautiousLayout();
      guesses = proposal.guesses();
    }
  }

  private Optional<TableLayout> confirmed(TableFile of) {
    return profile.tables().stream().filter(its -> its.isFor(of.header())).findFirst();
  }

  private Path inUtf8() throws IOException {
    if (profile.encoding().equals(UTF_8)) {
      return file;
    }
    recoded = Files.createTempFile("tallyway", ".csv");
    try (Reader in = new InputStreamReader(Files.newInputStream(file), profile.encoding());
        Writer out = Files.newBufferedWriter(recoded)) {
      in.transferTo(out);
    }
    return recoded;
  }
}
