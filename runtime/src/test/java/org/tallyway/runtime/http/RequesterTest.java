package org.tallyway.runtime.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequesterTest {
  @ParameterizedTest
  @CsvSource({
    "127.0.0.1, , 127.0.0.1",
    "127.0.0.1, '192.0.2.1, 192.0.2.2', 192.0.2.2",
    "127.0.0.1, 2001:db8::7, 2001:db8:0:0",
    "127.0.0.1, unknown, 127.0.0.1",
    "192.0.2.9, 192.0.2.2, 192.0.2.9"
  })
  void onlyAProxyOnLoopbackNamesItsCaller(String peer, String header, String caller) {
    assertThat(Requester.at(Requester.addressBehind(InetAddress.ofLiteral(peer), header)).name())
        .isEqualTo(caller);
  }
}
