package org.tallyway.cli.reconcile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.tallyway.cli.doubts.GatewayQueries;
import org.tallyway.cli.shell.Failure;
import org.tallyway.client.archive.ArchiveApi;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.Certified;
import org.tallyway.client.gateway.InTurn;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.KeySchedule;
import org.tallyway.protocol.board.LaneStatus;
import org.tallyway.protocol.board.Standing;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.merkle.TreeHead;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.testkit.ReceiptPrinter;

/** The board's first node gives a status from before the second lane, to whoever takes one. */
class LiveBooksTest {
  private static final long OLD_HEIGHT = 10;
  private static final long NEW_HEIGHT = 20;

  @Test
  void aLaneIsNotHiddenByAnOldStatus() {
    assertThat(books(OptionalLong.of(NEW_HEIGHT)).lanes()).isEqualTo(2);
  }

  @Test
  void oneNodesWordIsNotTaken() {
    assertThatThrownBy(() -> books(OptionalLong.empty()).lanes())
        .isInstanceOf(Failure.class)
        .hasMessageContaining("too few board nodes");
  }

  private static LiveBooks books(OptionalLong shownHeight) {
    BoardApi board =
        fake(
            BoardApi.class,
            asked ->
                CompletableFuture.completedFuture(
                    (Long) asked[0] <= OLD_HEIGHT ? status(OLD_HEIGHT, 1) : status(NEW_HEIGHT, 2)));
    return new LiveBooks(
        "bank-3",
        board,
        shownHeight,
        fake(ArchiveApi.class, _ -> unexpected()),
        new GatewayQueries(fake(HttpClient.class, _ -> unexpected()), List.of(), ""),
        new LoggedKeys(_ -> unexpected()));
  }

  private static Certified<List<String>> status(long height, int lanes) {
    var status =
        new Status(
            height,
            Hash.ZERO,
            0,
            0,
            Standing.ACTIVE,
            1,
            100,
            Hash.ZERO,
            KeySchedule.initial(new ReceiptPrinter(1).genesis()),
            Collections.nCopies(lanes, LaneStatus.EMPTY),
            TreeHead.EMPTY,
            TreeHead.EMPTY,
            0);
    return new Certified<>(new Certificate(status, List.of()), List.of());
  }

  private static <T> T fake(Class<T> type, Function<Object[], Object> answer) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(), new Class<?>[] {type}, (_, _, asked) -> answer.apply(asked)));
  }

  private static InTurn unexpected() {
    throw new AssertionError("only the board is asked for the lanes");
  }
}
