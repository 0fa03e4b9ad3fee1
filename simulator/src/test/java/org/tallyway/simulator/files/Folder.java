package org.tallyway.simulator.files;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.tallyway.gateway.bank.iso.Share;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.runtime.store.FileWork;
import org.tallyway.simulator.Dice;
import org.tallyway.simulator.Journal;
import org.tallyway.testkit.Iso20022;

/** The directory that a bank's gateways share, and what goes wrong with it. */
final class Folder {
  private static final int CALLS_FOR_PAUSE = 8;
  private static final int CALLS_FOR_HANG = 5000;

  final Path root;

  private final FileSystem files;
  private final Loop loop;
  private final Dice dice;
  private final Mount mount;

  /** The references in each bank file that was seen here, by its message id. */
  private final Map<String, List<String>> seen = new HashMap<>();

  private BiConsumer<String, Object> notes = (_, _) -> {};
  private boolean faulty;
  private boolean unreachable;
  private int backups;

  Folder(Loop loop, Dice dice) {
    this.loop = loop;
    this.dice = dice;
    files =
        Jimfs.newFileSystem(
            Configuration.unix().toBuilder()
                .setFileTimeSource(() -> FileTime.fromMillis(loop.utcMillis()))
                .build());
    root = files.getPath("/bank");
    mount = new Mount(files, this::step, this::note);
    makeFolders();
  }

  /** As a gateway sees it. */
  Path mounted() {
    return mount.viewOf(root);
  }

  private void step() throws IOException {
    if (faulty && dice.oneIn(CALLS_FOR_HANG)) {
      notes.accept("a file call hung", "");
      Worker.sleep(dice.millis(500, 7000));
    } else if (dice.oneIn(CALLS_FOR_PAUSE)) {
      Worker.sleep(dice.millis(0, 2));
    }
    if (unreachable) {
      throw new IOException("the folder's server does not answer");
    }
  }

  void startFaults(Journal journal) {
    notes = journal::note;
    faulty = true;
    if (dice.oneIn(2)) {
      strikeNowAndThen();
    }
  }

  void stopFaults() {
    faulty = false;
    unreachable = false;
  }

  private void strikeNowAndThen() {
    whileFaulty(
        dice.millis(500, 10_000),
        () -> {
          dice.oneOf(
                  List.<Runnable>of(
                      this::cutOff, this::cutOff, this::backUp, this::backUp, this::empty))
              .run();
          strikeNowAndThen();
        });
  }

  private void cutOff() {
    notes.accept("the folder was cut off", "");
    unreachable = true;
    loop.schedule(dice.millis(1, 2000), () -> unreachable = false);
  }

  private void backUp() {
    Path backup = files.getPath("/backup-" + backups++);
    copy(root, backup);
    whileFaulty(
        dice.millis(100, 4000),
        () -> {
          notes.accept("the folder was restored", backup);
          noteFiles();
          copy(backup, root);
        });
  }

  private void empty() {
    Path lost = dice.oneIn(2) ? root : root.resolve("records");
    notes.accept("the folder was emptied", lost);
    noteFiles();
    FileWork.orHalt("empty a folder", () -> FileTrees.delete(lost));
    makeFolders();
  }

  /** It also knows the files that have gone since. */
  boolean hasEverHeld(String messageId, String reference) {
    noteFiles();
    return seen.getOrDefault(messageId, List.of()).contains(reference);
  }

  private void noteFiles() {
    FileWork.orHalt("list the folder", () -> FileTrees.walk(root).forEach(this::note));
  }

  /** Call it before a file is deleted. */
  void note(Path path) {
    if (path.toString().endsWith(".xml") && Files.isRegularFile(path)) {
      FileWork.orHalt(
          "read " + path,
          () -> {
            String text = Files.readString(path);
            if (text.contains("</CstmrCdtTrfInitn>")) {
              seen.computeIfAbsent(
                  Iso20022.texts(text, "MsgId").getFirst(),
                  _ -> Iso20022.texts(text, "EndToEndId"));
            }
          });
    }
  }

  private void whileFaulty(Duration delay, Runnable blow) {
    loop.schedule(
        delay,
        () -> {
          if (faulty) {
            blow.run();
          }
        });
  }

  private void makeFolders() {
    for (String folder : Share.FOLDERS) {
      FileWork.orHalt("make " + folder, () -> Files.createDirectories(root.resolve(folder)));
    }
  }

  private static void copy(Path from, Path to) {
    FileWork.orHalt(
        "copy " + from,
        () -> {
          FileTrees.delete(to);
          for (Path path : FileTrees.walk(from)) {
            Files.copy(path, to.resolve(from.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
          }
        });
  }

  void deliver(String name, String report) {
    FileWork.orHalt(
        "deliver " + name, () -> Files.writeString(root.resolve("inbox").resolve(name), report));
  }

  /** Deletes the files that a glob finds in one of its folders, and gives their texts. */
  List<String> take(String folder, String glob) {
    List<String> texts = new ArrayList<>();
    Path within = root.resolve(folder);
    if (Files.isDirectory(within)) {
      FileWork.orHalt(
          "empty " + folder,
          () -> {
            try (var found = Files.newDirectoryStream(within, glob)) {
              for (Path file : found) {
                texts.add(Files.readString(file));
                note(file);
                Files.delete(file);
              }
            }
          });
    }
    return texts;
  }

  void close() {
    FileWork.orHalt("drop the folder", files::close);
  }
}
