/** The operator's commands to its running log. */
package org.tallyway.cli.log;
