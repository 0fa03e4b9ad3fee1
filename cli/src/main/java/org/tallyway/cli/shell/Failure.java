package org.tallyway.cli.shell;

import org.tallyway.runtime.http.Problem;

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

  /** The failure of a question that a node refused, or that none could answer. */
  public static Failure of(Problem problem) {
    String detail = problem.detail().replaceFirst("\\.$", "");
    return problem.status() >= 500
        ? new Failure(Exit.UNKNOWN, detail, "See `tallyway status`, then run this again.")
        : new Failure(Exit.USAGE, detail, "Check the arguments and the token.");
  }

  public Exit exit() {
    return exit;
  }
}
