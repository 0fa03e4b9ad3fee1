package org.tallyway.log.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.testkit.SimulatedClock;

class PracticeBoardTest {
  /** A replica halts its process on a certificate from its peer that does not verify. */
  @Test
  void itsCertificatesPassTheCheckOfAReplicaThatGetsThemFromItsPeer() {
    var clock = new SimulatedClock();
    var random = new SplittableRandom(1);
    var board = new PracticeBoard(clock.newLoop(), SigningKey.generate(random).publicKey(), random);

    Certificate certificate = clock.await(board.status(0, false)).certificate();

    assertThat(certificate.verify(board.genesis())).isEqualTo(certificate.status());
  }
}
