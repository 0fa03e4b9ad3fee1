package org.tallyway.watch.board;

import org.tallyway.protocol.crypto.SigningKey;

/** The board account whose turns a watch uses for demands, and which gets its rewards. */
public record BoardAccount(String name, SigningKey key) {}
