package org.tallyway.board;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.protocol.wire.Level;

/**
 * Runs a class once with each level, since an older one still serves a board until it is upgraded.
 */
@Target(ElementType.TYPE)
@Retention(RetentionPolicy.RUNTIME)
@ParameterizedClass(name = "level {0}")
@ValueSource(
    ints = {Level.FIRST, Level.SECOND, Level.THIRD, Level.FOURTH, Level.FIFTH, Level.SIXTH})
public @interface AtEachLevel {}
