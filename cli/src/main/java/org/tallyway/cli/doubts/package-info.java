/** Commands for payments in doubt. */
package org.tallyway.cli.doubts;
