package org.tallyway.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.tallyway.cli.shell.Exit;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Ansi;

/** The {@code tallyway} command. */
public final class Main {
  private static final int HELP_WIDTH = 100;

  private Main() {}

  public static void main(String[] args) throws InterruptedException {
    var headStart = new HeadStart(List.of(args));
    var out = new PrintWriter(new FileOutputStream(FileDescriptor.out), false, UTF_8);
    var err = new PrintWriter(new FileOutputStream(FileDescriptor.err), true, UTF_8);
    int code = run(out, err, args);
    if (out.checkError()) {
      err.println("tallyway: the output could not be written in full. Run the command again.");
      code = Exit.UNKNOWN.code();
    }
    err.flush();
    headStart.finish();
    System.exit(code);
  }

  /** Runs one command in this process, and returns its exit code. */
  public static int run(PrintWriter out, PrintWriter err, String... args) {
    String name = args.length == 0 ? "help" : args[0];
    if (name.equals("help") && args.length > 1) {
      String[] rest = Arrays.copyOfRange(args, 1, args.length + 1);
      rest[rest.length - 1] = "--help";
      return run(out, err, rest);
    }
    switch (name) {
      case "help", "--help", "-h" -> printOverview(out);
      case "--version" ->
          out.println("tallyway " + Main.class.getPackage().getImplementationVersion());
      default -> {
        return dispatch(out, err, name, Arrays.copyOfRange(args, 1, args.length));
      }
    }
    return Exit.DONE.code();
  }

  private static int dispatch(PrintWriter out, PrintWriter err, String name, String[] args) {
    Optional<Commands.Entry> entry = Commands.named(name);
    if (entry.isEmpty()) {
      err.println(
          "tallyway: there is no command \"" + name + "\". Run `tallyway --help` for the list.");
      return Exit.USAGE.code();
    }
    if (Arrays.stream(args).anyMatch(arg -> arg.indexOf('\uFFFD') >= 0)) {
      err.println(
          "tallyway: an argument could not be read as UTF-8, so nothing was done. Use a UTF-8 terminal, and set LC_ALL to a UTF-8 locale that `locale -a` lists.");
      return Exit.USAGE.code();
    }
    return new CommandLine(entry.get().type())
        .setCommandName("tallyway " + name)
        .setOut(out)
        .setErr(err)
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setUsageHelpWidth(HELP_WIDTH)
        .setColorScheme(CommandLine.Help.defaultColorScheme(Ansi.OFF))
        .setParameterExceptionHandler((e, _) -> Errors.badUsage(e))
        .setExecutionExceptionHandler((e, command, _) -> Errors.failed(e, command.getErr()))
        .execute(args);
  }

  private static void printOverview(PrintWriter out) {
    out.println("Usage: tallyway COMMAND [OPTIONS]");
    out.println("A bonded, verifiable log between a payout engine and the banks.");
    for (Commands.Section section : Commands.Section.values()) {
      out.printf("%n%s:%n", section.heading);
      for (Commands.Entry entry : Commands.all()) {
        if (entry.section() == section) {
          String summary = entry.type().getAnnotation(Command.class).description()[0];
          out.printf("  %-12s %s%n", entry.name(), summary);
        }
      }
    }
    out.print(
        """

        In a checkout, `./tallyway test` runs the tests.
        Exit codes: 0 done, 1 refused or not verified, 2 bad usage or input, 3 outcome unknown.

        Example:
          tallyway demo
          tallyway decide --help
        """);
  }
}
