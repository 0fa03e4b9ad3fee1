package org.tallyway.runtime.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.System.Logger.Level;
import java.security.cert.X509Certificate;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Identity;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.store.DamagedException;

/** The serving end of one connection: learns who is calling, and hands its calls to services. */
final class Caller implements Link.Listener {
  private static final System.Logger LOG = System.getLogger(Caller.class.getName());

  private final Loop loop;
  private final Map<Integer, TlsRpc.Service> services;
  private final PeerTls tls;
  private final Predicate<Identity> newEnough;
  private @Nullable Recognised caller;

  Caller(
      Loop loop,
      Map<Integer, TlsRpc.Service> services,
      PeerTls tls,
      Predicate<Identity> newEnough) {
    this.loop = loop;
    this.services = services;
    this.tls = tls;
    this.newEnough = newEnough;
  }

  @Override
  public void secured(Link link, X509Certificate peer) {
    Trust trust = tls.trust();
    Identity identity = trust.identify(peer).orElse(null);
    if (identity == null) {
      LOG.log(
          Level.WARNING,
          "Refused {0}: its party may not run such a node, or has retired it or its certificate.",
          peer.getSubjectX500Principal());
      link.close("refused");
    } else if (!newEnough.test(identity)) {
      link.close("its release is older");
    } else {
      caller = new Recognised(identity, peer, trust);
      link.recognise(identity, tls.isOwnParty(identity));
      // In TLS 1.3 the caller finishes first, so this is how it learns that it was accepted.
      link.send(Frame.HEARTBEAT);
    }
  }

  @Override
  public void received(Link link, Frame frame) {
    if (caller == null
        || caller.cutsOff(link, tls.trust())
        || (frame.kind() != Frame.Kind.CALL && frame.kind() != Frame.Kind.MESSAGE)) {
      return;
    }
    if (!newEnough.test(caller.identity())) {
      link.close("its release is older");
      return;
    }
    var request = new Request(loop, link, caller.identity(), frame);
    TlsRpc.Service service = services.get(frame.method());
    if (!link.hasRoom()) {
      link.close("the caller does not read its replies");
    } else if (service == null) {
      request.decline(RpcResult.NotDone.UNKNOWN_METHOD.why());
    } else if (!service.method().callers().contains(request.callerRole())) {
      request.decline(
          "a " + request.callerRole().label() + " node may not call " + service.method().name());
    } else {
      link.handOver(frame, service.loop(), () -> request.serve(service));
    }
  }

  private record Request(Loop loop, Link link, Identity identity, Frame frame)
      implements RpcRequest {
    void serve(TlsRpc.Service service) {
      try {
        service.handler().accept(this);
      } catch (InvalidException | DamagedException failure) {
        LOG.log(Level.WARNING, service.method().name() + " failed for " + caller(), failure);
        answer(Frame.Kind.FAILED, "the call failed on the peer".getBytes(UTF_8));
      }
    }

    @Override
    public String caller() {
      return identity.name();
    }

    @Override
    public Role callerRole() {
      return identity.role();
    }

    @Override
    public byte[] body() {
      return frame.body();
    }

    @Override
    public void reply(byte[] body) {
      if (body.length > Rpc.MAX_MESSAGE_BYTES) {
        answer(Frame.Kind.FAILED, "the reply was too large".getBytes(UTF_8));
      } else {
        answer(Frame.Kind.REPLY, body);
      }
    }

    @Override
    public void replyInPart(byte[] body) {
      answer(Frame.Kind.PART, body);
    }

    @Override
    public void decline(String why) {
      answer(Frame.Kind.DECLINED, why.getBytes(UTF_8));
    }

    private void answer(Frame.Kind kind, byte[] body) {
      if (frame.kind() == Frame.Kind.CALL) {
        loop.dispatch(() -> link.send(new Frame(kind, frame.call(), frame.method(), body)));
      }
    }
  }
}
