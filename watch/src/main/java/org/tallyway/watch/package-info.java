/**
 * The watch: it mirrors the log, audits it from scratch, vouches for what passes, and files what
 * does not.
 */
package org.tallyway.watch;
