package org.tallyway.log.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.System.Logger;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.tallyway.log.windows.RebootProof;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.Sha256;
import org.tallyway.replication.world.NoteFile;
import org.tallyway.runtime.NodeContext;
import org.tallyway.runtime.config.ConfigException;
import org.tallyway.runtime.config.MachineSettings;
import org.tallyway.runtime.config.NodeConfig;

/** Gives a {@link RebootProof} its real machine and its file. */
final class MachineWiring {
  private static final Logger LOG = System.getLogger(MachineWiring.class.getName());
  private static final String RECORD = "tenure-held";

  private MachineWiring() {}

  /** A replica that stayed down over a bad identity could cost the bond, so it only says so. */
  static RebootProof of(NodeContext context) {
    NodeConfig config = context.config();
    MachineSettings machine = config.settings().machine();
    if (machine == null) {
      return RebootProof.none();
    }
    try {
      // Only one process can lock that directory, and only one can listen at that address.
      String place = config.peerListen() + " " + config.dataDir().toRealPath();
      var own =
          new RebootProof.Start(
              hash(machine.readIdentity()), hash(place), hash(machine.readBootId()));
      Executor writer = context.newWorker("log-tenure");
      return new RebootProof(
          Optional.of(own),
          NoteFile.read(config.dataDir().resolve(RECORD), RebootProof.Held::decode),
          held -> writer.execute(() -> save(config.dataDir(), held)));
    } catch (ConfigException | IOException unusable) {
      String concern =
          "It cannot prove which machine it runs on, so a power cut may keep its lane waiting. "
              + unusable.getMessage();
      LOG.log(Logger.Level.WARNING, concern);
      context.reportConcerns(() -> List.of(concern));
      return RebootProof.none();
    }
  }

  private static void save(Path dataDir, RebootProof.Held held) {
    try (FileChannel file = NoteFile.open(dataDir.resolve(RECORD));
        FileChannel names = FileChannel.open(dataDir)) {
      NoteFile.write(file, held);
      file.force(true);
      names.force(true);
    } catch (IOException e) {
      LOG.log(Logger.Level.WARNING, "Could not record the tenure for the next boot: " + e);
    }
  }

  private static Hash hash(String text) {
    return Sha256.of(text.getBytes(UTF_8));
  }
}
