/** Commands with which a party founds a deployment and looks after its own nodes. */
package org.tallyway.cli.deploy;
