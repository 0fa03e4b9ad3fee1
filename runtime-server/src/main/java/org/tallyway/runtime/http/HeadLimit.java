package org.tallyway.runtime.http;

import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;

/**
 * Decodes HTTP/1.1, and limits the number of a request's headers as they come, for which the
 * library has no setting. An empty header takes thirty times its bytes of heap, and an unfinished
 * request is charged to nobody.
 */
final class HeadLimit extends HttpRequestDecoder {
  static final int MAX_HEADERS = 100;

  /** The most heap that a request takes before its body, in either version of HTTP. */
  static final int HEAP_BYTES = 28 << 10;

  private int headers;

  HeadLimit() {
    super(new HttpDecoderConfig().setMaxChunkSize(Body.CHUNK_BYTES));
  }

  @Override
  protected HttpMessage createMessage(String[] initialLine) throws Exception {
    headers = 0;
    return super.createMessage(initialLine);
  }

  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    if (++headers > MAX_HEADERS) {
      throw new TooLongHttpHeaderException("too many headers");
    }
    return super.splitHeaderName(line, start, length);
  }
}
