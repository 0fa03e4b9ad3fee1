/** The commands that try a sandbox cluster at full size. */
package org.tallyway.cli.scale;
