package org.tallyway.cli.shell;

/** Ends a command with one line on standard error: what went wrong, then what to do next. */
public final class Failure extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Exit exit;

  /**
   * @param problem what went wrong, with no full stop
   * @param next what to do about it, as a sentence
   */
  public Failure(Exit exit, String problem, String next) {
    super(problem + ". " + next);
    this.exit = exit;
  }

  public Exit exit() {
    return exit;
  }
}
