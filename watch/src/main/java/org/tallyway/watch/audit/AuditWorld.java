package org.tallyway.watch.audit;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.tallyway.archive.board.ReachFeed;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.metrics.Metrics;
import org.tallyway.watch.board.Prosecutor;
import org.tallyway.watch.mirror.Download;
import org.tallyway.watch.mirror.LostLeaves;
import org.tallyway.watch.mirror.LostSlots;
import org.tallyway.watch.mirror.Sources;

/**
 * What the audit of a lane is handed.
 *
 * @param loop the lane's own, on which its archive is written
 * @param mayVouch false while something beyond this lane forbids vouching
 * @param onReport told on {@code loop} whenever the lane's report changes
 */
public record AuditWorld(
    Genesis genesis,
    SigningKey vouchKey,
    Loop loop,
    RandomGenerator random,
    Sources sources,
    ReachFeed reach,
    Prosecutor prosecutor,
    LostLeaves lostLeaves,
    BooleanSupplier mayVouch,
    Runnable onReport,
    Metrics metrics) {
  Download download(LostSlots lost, Download.Reader reader) {
    return new Download(loop, sources, prosecutor, lost, lostLeaves, reader);
  }

  /** The wait of a demand that names a seal, while the account has another open. */
  Duration pauseAfterRefusal() {
    return Duration.ofMillis(genesis.timing().demandMs() / 4);
  }
}
