package org.tallyway.gateway.bank;

/** A logged decision, and the attempt under which it goes to its bank. */
public record Transfer(Attempt attempt, Decision decision) {}
