package org.tallyway.objects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallyway.runtime.store.ObjectId;
import org.tallyway.runtime.store.ObjectRead;

/** Answers that a real server cannot be made to give at will. */
class S3StoreTest {
  private static final ObjectId ID = ObjectId.of("history/1", new byte[100]);

  private final List<Headers> asked = new CopyOnWriteArrayList<>();
  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
  private final S3Store store =
      new S3Store(StoreUrl.parse("http://127.0.0.1:" + server.getAddress().getPort() + "/bucket"));

  S3StoreTest() throws IOException {
    server.start();
  }

  @AfterEach
  void stop() {
    store.close();
    server.stop(0);
  }

  @ParameterizedTest
  @CsvSource({
    "403,AccessDenied",
    "404,NotAnS3Server",
    "500,InternalError",
    "503,SlowDown",
    "507,StorageFull"
  })
  void aRefusalSaysNothingAboutTheObject(int status, String code, @TempDir Path folder)
      throws IOException {
    byte[] body = ("<Error><Code>" + code + "</Code></Error>").getBytes(UTF_8);
    answer(status, "", body.length, body);
    assertThat(store.get(ID, 0, 10).join()).isInstanceOf(ObjectRead.Unavailable.class);
    assertThat(store.put(ID, Files.write(folder.resolve("object"), new byte[100])).join())
        .hasValueSatisfying(why -> assertThat(why).contains("" + status));
  }

  @Test
  void anAnswerThatBreaksOffIsNotDamage() {
    answer(206, "bytes 0-9/100", 10, new byte[4]);
    assertThat(store.get(ID, 0, 10).join()).isInstanceOf(ObjectRead.Unavailable.class);
  }

  @Test
  void theStartOfAnObjectIsNotTakenForALaterRange() {
    answer(200, "", 100, new byte[100]);
    assertThat(store.get(ID, 50, 10).join()).isInstanceOf(ObjectRead.Unavailable.class);
    assertThat(store.get(ID, 0, 100).join()).isInstanceOf(ObjectRead.Found.class);
  }

  @Test
  void anArchivedObjectIsOneToReplace() {
    byte[] body = "<Error><Code>InvalidObjectState</Code></Error>".getBytes(UTF_8);
    answer(403, "", body.length, body);

    assertThat(store.get(ID, 0, 10).join()).isInstanceOf(ObjectRead.Damaged.class);
  }

  @Test
  void anUploadBearsTheChecksumThatALockedBucketDemands(@TempDir Path folder) throws IOException {
    answer(200, "", -1, new byte[0]);

    assertThat(store.put(ID, Files.writeString(folder.resolve("object"), "abc")).join()).isEmpty();
    assertThat(asked.getLast().getFirst("Content-MD5")).isEqualTo("kAFQmDzST7DWlj99KOF/cg==");
  }

  private void answer(int status, String range, int statedLength, byte[] body) {
    server.createContext(
        "/",
        exchange -> {
          asked.add(exchange.getRequestHeaders());
          exchange.getRequestBody().readAllBytes();
          if (!range.isEmpty()) {
            exchange.getResponseHeaders().add("Content-Range", range);
          }
          exchange.sendResponseHeaders(status, statedLength);
          try (var out = exchange.getResponseBody()) {
            out.write(body);
            out.flush();
          }
        });
  }
}
