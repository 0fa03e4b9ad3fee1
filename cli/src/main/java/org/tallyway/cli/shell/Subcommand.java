package org.tallyway.cli.shell;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * A command. Give it {@code @Command(name, description, footer)}, where the footer is an example.
 * Results go to {@link #out}, and everything else to {@link #err}.
 */
@Command(footerHeading = "%nExample:%n", sortOptions = false, abbreviateSynopsis = true)
@SuppressWarnings("NullAway.Init") // picocli fills the fields.
public abstract class Subcommand implements Callable<Integer> {
  @Option(names = "--json", order = 98, description = "Print results as JSON.")
  protected boolean json;

  @Option(
      names = {"-h", "--help"},
      order = 99,
      usageHelp = true,
      description = "Show this help.")
  boolean help;

  @Spec CommandSpec spec;

  /** Does the work. Throw {@link Failure} to stop with a message. */
  protected abstract Exit run() throws Exception;

  @Override
  public final Integer call() throws Exception {
    try {
      return run().code();
    } finally {
      out().flush();
    }
  }

  /** Standard output in UTF-8. It is buffered: flush it to show progress. */
  protected final PrintWriter out() {
    return spec.commandLine().getOut();
  }

  protected final PrintWriter err() {
    return spec.commandLine().getErr();
  }

  /** Prints a record or map as one line of JSON, in snake case and without nulls. */
  protected final void printJson(Object value) {
    try {
      out().println(Json.MAPPER.writeValueAsString(value));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Prints {@code value} under {@code --json}, and otherwise {@code text}. */
  protected final void report(Object value, String text) {
    if (json) {
      printJson(value);
    } else {
      out().println(text);
    }
  }

  /** Prints a record as JSON: on one line under {@code --json}, and otherwise a field a line. */
  protected final void printFields(Object value) throws JsonProcessingException {
    report(value, Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value));
  }

  /** Loaded only by a command that prints JSON. */
  private static final class Json {
    static final ObjectMapper MAPPER =
        new ObjectMapper()
            .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .setDefaultPropertyInclusion(JsonInclude.Include.NON_NULL);
  }
}
