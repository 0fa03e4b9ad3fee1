package org.tallyway.runtime.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallyway.testkit.SimulatedClock;

class ReadBeatTest {
  @ParameterizedTest
  @CsvSource({
    "100, 10, 100, true",
    "100, 2, 100, true",
    "1, 10, 100, false",
    "100, 1, 100, false",
    "100, 10, 1024, false"
  })
  void onlyAConnectionWithManyShortRequestsAtOnceWaitsAndOnlyUntilTheNextBeat(
      int open, int messages, int bytesOf1024, boolean waits) {
    var clock = new SimulatedClock();
    var beat = new ReadBeat(clock.newLoop(), () -> open, ReadBeat.LEAST_CASH_OUTS);
    var channel =
        new EmbeddedChannel(
            beat,
            new SimpleChannelInboundHandler<ByteBuf>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
                IntStream.range(0, messages).forEach(_ -> beat.heard());
              }
            });

    channel.writeInbound(Unpooled.buffer(1024).writeZero(bytesOf1024));

    assertThat(channel.config().isAutoRead()).isEqualTo(!waits);
    clock.runFor(Duration.ofNanos(ReadBeat.BEAT_NANOS));
    assertThat(channel.config().isAutoRead()).isTrue();
  }
}
