package org.tallyway.runtime.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;

/** A client that writes frames by hand, and opens no window for its answers. */
final class RawHttp2 {
  record Frame(byte type, int stream) {}

  private static final byte END_STREAM = 1;
  private static final byte END_HEADERS = 4;
  private static final byte[] NO_WINDOW = {0, 4, 0, 0, 0, 0};

  private final Socket socket;
  private final DefaultHttp2HeadersEncoder headers = new DefaultHttp2HeadersEncoder();
  private int stream = -1;

  RawHttp2(Socket socket) throws IOException {
    this.socket = socket;
    socket.getOutputStream().write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(UTF_8));
    write(Http2FrameTypes.SETTINGS, 0, 0, NO_WINDOW);
  }

  /** Returns the request's stream. */
  int get(String path, String caller) throws IOException {
    return start("GET", path, List.of(Map.entry("x-forwarded-for", caller)));
  }

  /** Only a GET ends with its headers. */
  int start(String method, String path, List<Map.Entry<String, String>> more) throws IOException {
    var head = new DefaultHttp2Headers().method(method).scheme("http").authority("a").path(path);
    more.forEach(each -> head.add(each.getKey(), each.getValue()));
    stream += 2;
    ByteBuf block = Unpooled.buffer();
    try {
      headers.encodeHeaders(stream, head, block);
    } catch (Http2Exception impossible) {
      throw new IOException(impossible);
    }
    int flags = method.equals("GET") ? END_STREAM | END_HEADERS : END_HEADERS;
    write(Http2FrameTypes.HEADERS, flags, stream, ByteBufUtil.getBytes(block));
    return stream;
  }

  void data(int id, byte[] bytes) throws IOException {
    write(Http2FrameTypes.DATA, 0, id, bytes);
  }

  void lastData(int id, byte[] bytes) throws IOException {
    write(Http2FrameTypes.DATA, END_STREAM, id, bytes);
  }

  /** Gives a request up, as a client does at its time-out. */
  void reset(int id) throws IOException {
    byte[] cancel = ByteBuffer.allocate(4).putInt((int) Http2Error.CANCEL.code()).array();
    write(Http2FrameTypes.RST_STREAM, 0, id, cancel);
  }

  /** Whether the server still answers a ping. */
  boolean isServed() throws SocketTimeoutException {
    try {
      ping();
      while (read().type() != Http2FrameTypes.PING) {
        // Other frames say nothing of that.
      }
      return true;
    } catch (SocketTimeoutException silent) {
      throw silent;
    } catch (IOException closed) {
      return false;
    }
  }

  void ping() throws IOException {
    write(Http2FrameTypes.PING, 0, 0, new byte[Long.BYTES]);
  }

  /** Throws once the server has closed the connection. */
  Frame read() throws IOException {
    var in = new DataInputStream(socket.getInputStream());
    int lengthAndType = in.readInt();
    in.readByte();
    var frame = new Frame((byte) lengthAndType, in.readInt());
    in.skipNBytes(lengthAndType >>> Byte.SIZE);
    return frame;
  }

  private void write(byte type, int flags, int id, byte[] payload) throws IOException {
    socket
        .getOutputStream()
        .write(
            ByteBuffer.allocate(9 + payload.length)
                .putInt((payload.length << Byte.SIZE) | type)
                .put((byte) flags)
                .putInt(id)
                .put(payload)
                .array());
  }
}
