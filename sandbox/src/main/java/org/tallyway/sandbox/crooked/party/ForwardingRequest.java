package org.tallyway.sandbox.crooked.party;

import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.RpcRequest;

/** A request that is as it came, except where a subclass says otherwise. */
public abstract class ForwardingRequest implements RpcRequest {
  private final RpcRequest request;

  protected ForwardingRequest(RpcRequest request) {
    this.request = request;
  }

  @Override
  public String caller() {
    return request.caller();
  }

  @Override
  public Role callerRole() {
    return request.callerRole();
  }

  @Override
  public byte[] body() {
    return request.body();
  }

  @Override
  public void reply(byte[] body) {
    request.reply(body);
  }

  @Override
  public void replyInPart(byte[] body) {
    request.replyInPart(body);
  }

  @Override
  public void decline(String why) {
    request.decline(why);
  }
}
