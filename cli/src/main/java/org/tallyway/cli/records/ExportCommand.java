package org.tallyway.cli.records;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.client.records.Coverage;
import org.tallyway.client.records.ExportPage;
import org.tallyway.client.records.RecordQueries;
import org.tallyway.runtime.http.Problem;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tallyway export}. */
@Command(
    name = "export",
    description = {
      "Write a row for each decision of a period, and for each later change.",
      "The file appears only once it is whole. Its count, its SHA-256 and a cursor are printed."
    },
    footer = {
      "  tallyway export --from 2027-01-01 --to 2027-02-01 --out january.parquet",
      "  tallyway export --after 1801440000000-0-d0 --out since.csv"
    })
public final class ExportCommand extends RecordsCommand {
  private static final long PROGRESS_NANOS = Duration.ofSeconds(2).toNanos();

  @Option(names = "--from", order = 1, paramLabel = "TIME", description = FROM_HELP)
  private @Nullable String from;

  @Option(names = "--to", order = 2, paramLabel = "TIME", description = TO_HELP + " Default: now")
  private String to = "9999-12-31";

  @Option(
      names = "--after",
      order = 3,
      paramLabel = "CURSOR",
      description = "Go on from where an earlier export ended.")
  private @Nullable String after;

  @Option(
      names = "--out",
      order = 4,
      required = true,
      paramLabel = "FILE",
      description = "A .csv, .jsonl or .parquet file.")
  private Path file = Path.of("");

  private record Report(
      String file, long rows, String sha256, String next, String until, boolean closed) {}

  private long rows;

  @Override
  void ask(RecordQueries records) throws IOException {
    ExportFormat format = ExportFormat.of(file);
    if (from == null && after == null) {
      throw new Failure(Exit.USAGE, "the export has no start", "Give --from or --after.");
    }
    Instant start = from == null ? Instant.EPOCH : time("--from", from);
    Instant end = time("--to", to);
    Path folder = Objects.requireNonNull(file.toAbsolutePath().getParent());
    if (!Files.isDirectory(folder) || Files.isDirectory(file)) {
      throw new Failure(
          Exit.USAGE, file + " cannot be written", "Give --out a file in a folder that exists.");
    }
    if (!format.mayReplace(file)) {
      throw new Failure(Exit.USAGE, file + " exists, and is no export", "Give --out another name.");
    }
    // Such a file is closed to other users, as personal data should be.
    Path unfinished = Files.createTempFile(folder, "." + file.getFileName(), ".part");
    unfinished.toFile().deleteOnExit();
    try (FileChannel channel = FileChannel.open(unfinished, StandardOpenOption.WRITE)) {
      var summed = new DigestOutputStream(Channels.newOutputStream(channel), sha256());
      ExportPage last =
          writeAll(
              records.export(start, end, Optional.ofNullable(after)).iterator(),
              format.open(summed));
      channel.force(true);
      Files.move(unfinished, file, StandardCopyOption.ATOMIC_MOVE);
      String sum = HexFormat.of().formatHex(summed.getMessageDigest().digest());
      Coverage coverage = last.coverage();
      report(
          new Report(
              file.toString(),
              rows,
              sum,
              last.next(),
              coverage.until().toString(),
              coverage.closed()),
          String.format(
              Locale.ROOT,
              "rows    %d%nsha256  %s%nnext    %s%n%s",
              rows,
              sum,
              last.next(),
              inWords(coverage)));
    } finally {
      Files.deleteIfExists(unfinished);
    }
  }

  /** Decodes each page while the one before is written, and gives the last. */
  private ExportPage writeAll(Iterator<ExportPage> pages, RowWriter writer) throws IOException {
    long toldNanos = System.nanoTime();
    ExportPage page = pages.next();
    try (ExecutorService fetcher = Executors.newSingleThreadExecutor()) {
      while (page.more()) {
        CompletableFuture<ExportPage> next = CompletableFuture.supplyAsync(pages::next, fetcher);
        write(page, writer);
        if (System.nanoTime() - toldNanos >= PROGRESS_NANOS) {
          toldNanos = System.nanoTime();
          err()
              .printf(
                  Locale.ROOT,
                  "%,d rows, up to %s of %s%n",
                  rows,
                  Instant.ofEpochMilli(page.rows().getLast().after().atMs()),
                  page.coverage().until())
              .flush();
        }
        page = next.join();
      }
    } catch (CompletionException failure) {
      throw failure.getCause() instanceof Problem problem ? problem : failure;
    }
    write(page, writer);
    writer.finish();
    return page;
  }

  private void write(ExportPage page, RowWriter writer) throws IOException {
    writer.write(page.rows());
    rows += page.rows().size();
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}
