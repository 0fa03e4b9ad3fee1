package org.tallyway.gateway.bank;

import org.tallyway.protocol.decision.Decision;

/** A logged decision, and the attempt under which it goes to its bank. */
public record Transfer(Attempt attempt, Decision decision) {}
