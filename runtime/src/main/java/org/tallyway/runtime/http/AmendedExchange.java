package org.tallyway.runtime.http;

import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.Loop;

/** An exchange whose answer is changed on its way out. */
record AmendedExchange(Exchange inner, UnaryOperator<Response> amendment) implements Exchange {
  @Override
  public Loop loop() {
    return inner.loop();
  }

  @Override
  public String remoteAddress() {
    return inner.remoteAddress();
  }

  @Override
  public Caller caller() {
    return inner.caller();
  }

  @Override
  public Requester requester() {
    return inner.requester();
  }

  @Override
  public String routeName() {
    return inner.routeName();
  }

  @Override
  public void reserve(long answerBytes) {
    inner.reserve(answerBytes);
  }

  @Override
  public byte[] body() {
    return inner.body();
  }

  @Override
  public @Nullable String parameter(String name) {
    return inner.parameter(name);
  }

  @Override
  public List<String> queryNames() {
    return inner.queryNames();
  }

  @Override
  public @Nullable String header(String name) {
    return inner.header(name);
  }

  @Override
  public boolean canRespondInParts() {
    return inner.canRespondInParts();
  }

  @Override
  public void respondInPart(Response part) {
    Response amended = amendment.apply(part);
    if (amended.status() == part.status()) {
      inner.respondInPart(amended);
    } else {
      inner.respond(amended);
    }
  }

  @Override
  public void forgetBody() {
    inner.forgetBody();
  }

  @Override
  public void respond(Response response) {
    inner.respond(amendment.apply(response));
  }

  @Override
  public boolean isAbandoned() {
    return inner.isAbandoned();
  }

  @Override
  public boolean wasHeldBack() {
    return inner.wasHeldBack();
  }

  @Override
  public Optional<InstantWindow> instantWindow() {
    return inner.instantWindow();
  }

  @Override
  public void pushBack(boolean instant) {
    inner.pushBack(instant);
  }

  @Override
  public void passedOn() {
    inner.passedOn();
  }

  @Override
  public void leaveDoor() {
    inner.leaveDoor();
  }
}
