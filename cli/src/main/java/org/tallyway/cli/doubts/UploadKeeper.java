package org.tallyway.cli.doubts;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.File;
import java.lang.ProcessBuilder.Redirect;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * A process that runs one upload, and lives for as long as anything that a failed upload has
 * started. Linux makes it the parent of every orphan below it, whatever user, session or limits
 * that has taken. It uses only the JDK, so that it starts quickly.
 */
@SuppressWarnings("restricted") // Java has no call of its own for this.
public final class UploadKeeper {
  /** Printed if the upload has failed, and something that it started still runs. */
  static final String OUTLIVED = "outlived";

  private static final int PR_SET_CHILD_SUBREAPER = 36;
  private static final int ANY_CHILD = -1;
  private static final int WNOHANG = 1;
  private static final long LOOK_AGAIN_MILLIS = 50;

  /** They are meant for the upload, and could keep this process from starting. */
  private static final List<String> JAVA_OPTIONS =
      List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS");

  private static final String HIDDEN = "TALLYWAY_UPLOADS_";

  private UploadKeeper() {}

  static void hideJavaOptions(Map<String, String> environment) {
    JAVA_OPTIONS.forEach(name -> rename(environment, name, HIDDEN + name));
  }

  private static void rename(Map<String, String> environment, String from, String to) {
    String value = environment.remove(from);
    if (value != null) {
      environment.put(to, value);
    }
  }

  /** Runs the command once it has read a byte, which a caller that dies first never sends. */
  public static void main(String[] command) throws Throwable {
    Linker linker = Linker.nativeLinker();
    MethodHandle prctl =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("prctl"),
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
    if ((int) prctl.invokeExact(PR_SET_CHILD_SUBREAPER, 1L) != 0 || System.in.read() < 0) {
      System.exit(1);
    }
    var exit = new CompletableFuture<Integer>();
    // A signal to the whole group, such as Ctrl-C, may end this and spare the upload.
    Runtime.getRuntime().addShutdownHook(new Thread(exit::join));
    try {
      exit.complete(keep(command, linker));
    } finally {
      exit.complete(1);
    }
    System.exit(exit.join());
  }

  private static int keep(String[] command, Linker linker) throws Throwable {
    ProcessBuilder upload =
        new ProcessBuilder(command)
            .redirectInput(new File("/dev/null"))
            .redirectOutput(Redirect.DISCARD)
            .redirectError(Redirect.INHERIT);
    JAVA_OPTIONS.forEach(name -> rename(upload.environment(), HIDDEN + name, name));
    if (upload.start().waitFor() == 0) {
      return 0;
    }
    MethodHandle waitpid =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("waitpid"),
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT));
    if (hasChildren(waitpid)) {
      System.out.println(OUTLIVED);
      while (hasChildren(waitpid)) {
        Thread.sleep(LOOK_AGAIN_MILLIS);
      }
    }
    return 1;
  }

  /** It collects those that have ended. */
  private static boolean hasChildren(MethodHandle waitpid) throws Throwable {
    int ended;
    do {
      ended = (int) waitpid.invokeExact(ANY_CHILD, MemorySegment.NULL, WNOHANG);
    } while (ended > 0);
    return ended == 0;
  }
}
