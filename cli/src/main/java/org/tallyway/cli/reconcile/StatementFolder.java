package org.tallyway.cli.reconcile;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Target;
import org.tallyway.reconcile.Profile;
import org.tallyway.runtime.config.PrivateFiles;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.runtime.store.RocksKeyValue;
import org.tallyway.runtime.text.Terminal;

/** Where a bank's profile and the memory of its statements are kept. One run has it at a time. */
final class StatementFolder implements AutoCloseable {
  private static final String PROFILE = "profile.json";
  private static final ObjectMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  private final Path folder;

  /** The system frees its lock when the process ends, however it does. */
  private final FileChannel lock;

  private StatementFolder(Path folder, FileChannel lock) {
    this.folder = folder;
    this.lock = lock;
  }

  static Path of(String bank, Target target, @Nullable Path given) {
    var _ = target.bankKey(bank); // Refuses a name that is no bank's, before it becomes a path.
    return ofKnown(bank, target, given);
  }

  static Path ofKnown(String bank, Target target, @Nullable Path given) {
    Path usual = target.party(party -> party.bankKey(bank)).root().resolve("statements");
    return requireNonNullElse(given, usual).resolve(bank);
  }

  /** Waits while another run has the folder. */
  static StatementFolder lock(Path folder, PrintWriter err) throws IOException {
    PrivateFiles.createDirectory(folder);
    FileChannel lock =
        FileChannel.open(
            folder.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (lock.tryLock() == null) {
        err.println("Waiting for another run that has " + folder + ".");
        err.flush();
        var _ = lock.lock();
      }
      return new StatementFolder(folder, lock);
    } catch (IOException | RuntimeException failure) {
      lock.close();
      throw failure;
    }
  }

  /** It is replaced whole, so reading it takes no lock. */
  static Profile profileIn(Path folder) throws IOException {
    Path file = folder.resolve(PROFILE);
    if (!Files.exists(file)) {
      return Profile.USUAL;
    }
    try {
      if (!(JSON.readTree(file.toFile()) instanceof ObjectNode saved)) {
        throw unusable(file, "it is no JSON object");
      }
      // Release 0.4.0 had no such setting.
      var _ = saved.putIfAbsent("accepts_sums", BooleanNode.FALSE);
      return JSON.treeToValue(saved, Profile.class);
    } catch (JsonProcessingException malformed) {
      throw unusable(file, malformed.getOriginalMessage());
    }
  }

  static String text(Profile profile) throws JsonProcessingException {
    return JSON.writeValueAsString(profile);
  }

  void save(Profile profile) throws JsonProcessingException {
    PrivateFiles.write(
        folder.resolve(PROFILE), JSON.writerWithDefaultPrettyPrinter().writeValueAsString(profile));
  }

  KeyValue openMemory() {
    return RocksKeyValue.open(memoryIn(folder));
  }

  static Path memoryIn(Path folder) {
    return folder.resolve("memory");
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  private static Failure unusable(Path file, String why) {
    return new Failure(
        Exit.USAGE,
        file + " cannot be read: " + Terminal.printable(why),
        "Mend it, or delete it and run `tallyway profile` again.");
  }
}
