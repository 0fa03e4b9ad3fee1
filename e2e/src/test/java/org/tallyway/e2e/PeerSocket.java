package org.tallyway.e2e;

import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.tallyway.runtime.config.Credentials;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.http.SameRelease;
import org.tallyway.runtime.tls.Tls;

/** A bare connection to a node's peer port, made as runtime/README.md describes. */
final class PeerSocket {
  static final int VERSION = SameRelease.PEER_VERSION;

  private static final int MAGIC = 0x54575250;
  private static final int GREETING_BYTES = 12;

  private PeerSocket() {}

  static Socket greet(Node node, int version) throws IOException {
    Socket socket = Web.connect(node.peerAddress());
    socket
        .getOutputStream()
        .write(ByteBuffer.allocate(GREETING_BYTES).putInt(MAGIC).putInt(version).array());
    return socket;
  }

  /** Ready for frames. */
  static SSLSocket secure(Node node, Trust trust, Credentials own)
      throws IOException, GeneralSecurityException {
    Socket plain = greet(node, VERSION);
    plain.getInputStream().readNBytes(GREETING_BYTES);
    SSLContext tls = SSLContext.getInstance("TLSv1.3");
    tls.init(
        Tls.presenting(own).getKeyManagers(),
        new TrustManager[] {Tls.trusting(trust.authorities())},
        null);
    var secured =
        (SSLSocket)
            tls.getSocketFactory()
                .createSocket(plain, node.peerAddress().host(), node.peerAddress().port(), true);
    secured.startHandshake();
    return secured;
  }

  /** The certificate that the node shows a new caller. */
  static X509Certificate presented(Node node, Trust trust, Credentials own) {
    try (SSLSocket socket = secure(node, trust, own)) {
      return (X509Certificate) socket.getSession().getPeerCertificates()[0];
    } catch (IOException | GeneralSecurityException e) {
      throw new AssertionError("no handshake with " + node.name(), e);
    }
  }

  /** Whether the node hangs up on a caller with these credentials. */
  static boolean refuses(Node node, Trust trust, Credentials own) {
    try (SSLSocket socket = secure(node, trust, own)) {
      socket.setSoTimeout(500);
      return socket.getInputStream().read() < 0;
    } catch (SocketTimeoutException stillOpen) {
      return false;
    } catch (IOException | GeneralSecurityException hungUp) {
      return true;
    }
  }
}
