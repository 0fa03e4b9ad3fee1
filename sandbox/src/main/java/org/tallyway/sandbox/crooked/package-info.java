/** A log that cheats on request: the real one, with its routes, books and board client wrapped. */
package org.tallyway.sandbox.crooked;
