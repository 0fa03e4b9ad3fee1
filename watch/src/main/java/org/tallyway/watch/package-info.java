/** An independent mirror that audits every seal and files what it finds. */
package org.tallyway.watch;
